package kernel

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/testkit"
)

func TestUploadsOfACopiedRequestGoOnceNoHandlerCanHaveThem(t *testing.T) {
	dir := t.TempDir()
	temporary := filepath.Join(dir, "tmp")
	testkit.Must(0, os.Mkdir(temporary, 0o700))
	testkit.Must(0, os.WriteFile(filepath.Join(temporary, "the app's own"), nil, 0o600))
	t.Setenv("TMPDIR", temporary)
	var app App
	upload := func(path string) {
		const form = "--b\r\nContent-Disposition: form-data; name=file; filename=name\r\n\r\ndata\r\n--b--\r\n"
		r := httptest.NewRequestWithContext(t.Context(), http.MethodPost, path, strings.NewReader(form))
		r.Header.Set("Content-Type", "multipart/form-data; boundary=b")
		app.Handler.ServeHTTP(nil, r)
	}
	app = newUploads(dir, time.Hour).tidy(App{Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		r = r.WithContext(r.Context())
		testkit.Must(0, r.ParseMultipartForm(1))
		if r.URL.Path == "/slow" {
			upload("/quick")
		}
		file, _, err := r.FormFile("file")
		if err != nil {
			t.Fatalf("%s: %v", r.URL.Path, err)
		}
		file.Close()
	})})
	upload("/slow")
	if left := testkit.Must(os.ReadDir(temporary)); len(left) != 1 || left[0].Name() != "the app's own" {
		t.Errorf("%v are left", left)
	}
}
