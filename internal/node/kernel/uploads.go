package kernel

import (
	"errors"
	"io/fs"
	"log/slog"
	"mime"
	"net/http"
	"runtime"
	"strings"
)

// tidyingUploads returns the app, with functions that remove the temporary files of a request's multipart form, as
// net/http's server does. Those hold users' data, which no purge would reach.
func (app App) tidyingUploads() App {
	handler, admit := app.Handler, app.Admit
	app.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		defer watchUploads(r)()
		handler.ServeHTTP(w, r)
	})
	if admit != nil {
		app.Admit = func(w http.ResponseWriter, r *http.Request) (string, bool) {
			defer watchUploads(r)()
			return admit(w, r)
		}
	}
	return app
}

// watchUploads returns the function that removes them.
func watchUploads(r *http.Request) (remove func()) {
	body, hasBody := r.Body.(*Body)
	if contentType := r.Header.Get("Content-Type"); hasBody && strings.HasPrefix(strings.ToLower(contentType), "multipart/") {
		_, parameters, _ := mime.ParseMediaType(contentType) // A form without a boundary has no files.
		body.form = openForm(body.all, parameters["boundary"])
	}
	return func() {
		reached := r.MultipartForm != nil && len(r.MultipartForm.File) > 0
		if reached {
			warnIfUploadStays(r.MultipartForm.RemoveAll())
		}
		if hasBody && body.form != nil {
			body.form.end(reached)
		}
	}
}

func warnIfUploadStays(err error) {
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("an upload's temporary file stays on this host", "error", err)
	}
}

// isCalledBy reports whether a function is among the nearest callers.
func isCalledBy(function string) bool {
	var stack [32]uintptr
	return hasFrames(stack[:runtime.Callers(2, stack[:])], function)
}
