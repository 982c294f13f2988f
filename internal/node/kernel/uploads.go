package kernel

import (
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"
)

// uploads removes the files in which package multipart keeps the long parts of a form. They hold users' data, which no purge would reach.
type uploads struct {
	// dir is where they are made, if that is the node's own.
	dir string
	// longest is how long a handler may use one.
	longest time.Duration

	mu sync.Mutex
	// began has the requests with forms that the app is handling.
	began map[*http.Request]time.Time
}

func newUploads(nodeDir string, longest time.Duration) *uploads {
	u := &uploads{longest: longest, began: map[*http.Request]time.Time{}}
	if own := filepath.Join(nodeDir, "tmp"); filepath.Clean(os.TempDir()) == own {
		u.dir = own
	}
	return u
}

// tidy returns the app, with functions that leave no such files.
func (u *uploads) tidy(app App) App {
	handler, admit := app.Handler, app.Admit
	app.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		defer u.end(u.begin(r))
		handler.ServeHTTP(w, r)
	})
	if admit != nil {
		app.Admit = func(w http.ResponseWriter, r *http.Request) (string, bool) {
			defer u.end(u.begin(r))
			return admit(w, r)
		}
	}
	return app
}

// begin returns nil for a request that has no such form.
func (u *uploads) begin(r *http.Request) *http.Request {
	if r.ContentLength == 0 || !strings.Contains(strings.ToLower(r.Header.Get("Content-Type")), "multipart/") {
		return nil
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	u.began[r] = time.Now()
	return r
}

// end removes the request's files, as net/http does. If middleware has given the handler a copy of the request, only that
// knows them. So it also removes all that are too old to belong to a request that is still being handled.
func (u *uploads) end(r *http.Request) {
	if r == nil {
		return
	}
	if r.MultipartForm != nil {
		complainOfUpload(r.MultipartForm.RemoveAll())
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	delete(u.began, r)
	if u.dir == "" {
		return
	}
	entries, err := os.ReadDir(u.dir)
	complainOfUpload(err)
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && strings.HasPrefix(entry.Name(), "multipart-") && !u.mayBeInUse(info.ModTime()) {
			complainOfUpload(os.Remove(filepath.Join(u.dir, entry.Name())))
		}
	}
}

// mayBeInUse needs mu.
func (u *uploads) mayBeInUse(written time.Time) bool {
	const coarseness = 2 * time.Second // of a file's time
	for _, began := range u.began {
		if time.Since(began) < u.longest && written.After(began.Add(-coarseness)) {
			return true
		}
	}
	return false
}

func complainOfUpload(err error) {
	if err != nil && !os.IsNotExist(err) {
		slog.Warn("an upload's temporary file stays on this host", "error", err)
	}
}
