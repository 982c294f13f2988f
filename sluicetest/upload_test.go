package sluicetest_test

import (
	"bytes"
	"mime/multipart"
	"net/http"
	"path/filepath"
	"sync/atomic"
	"testing"

	"sluice.dev/sluice"
	"sluice.dev/sluice/internal/testkit"
	"sluice.dev/sluice/sluicetest"
)

func TestUploadsLeaveNoFiles(t *testing.T) {
	dir := t.TempDir()
	t.Setenv("TMPDIR", dir)
	files := func() int { return len(testkit.Must(filepath.Glob(filepath.Join(dir, "multipart-*")))) }
	var seen atomic.Int64
	parse := func(r *http.Request) {
		testkit.Must(0, r.ParseMultipartForm(1))
		seen.Add(int64(files()))
	}
	fleet := sluicetest.New(t, sluice.App{
		Admit: func(_ http.ResponseWriter, r *http.Request) (string, bool) {
			parse(r)
			return "", true
		},
		Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			parse(r)
			panic("even so")
		}),
	})
	var body bytes.Buffer
	form := multipart.NewWriter(&body)
	testkit.Must(testkit.Must(form.CreateFormFile("file", "name")).Write([]byte("a user's data")))
	testkit.Must(0, form.Close())
	testkit.Must(http.Post(fleet.URL+"/ada/", form.FormDataContentType(), &body)).Body.Close()
	if seen.Load() != 2 || files() != 0 {
		t.Errorf("Admit and the handler saw %d files, and %d are left", seen.Load(), files())
	}
}
