package kernel

import (
	"errors"
	"io/fs"
	"log/slog"
	"net/http"
)

// tidyingUploads returns the app, with functions that remove the temporary files of a request's multipart form, as
// net/http's server does. Those hold users' data, which no purge would reach.
func (app App) tidyingUploads() App {
	handler, admit := app.Handler, app.Admit
	app.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		defer removeUploads(r)
		handler.ServeHTTP(w, r)
	})
	if admit != nil {
		app.Admit = func(w http.ResponseWriter, r *http.Request) (string, bool) {
			defer removeUploads(r)
			return admit(w, r)
		}
	}
	return app
}

func removeUploads(r *http.Request) {
	if r.MultipartForm == nil {
		return
	}
	if err := r.MultipartForm.RemoveAll(); err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("an upload's temporary file stays on this host", "error", err)
	}
}
