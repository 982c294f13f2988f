package sluicetest_test

import (
	"bytes"
	"io"
	"mime/multipart"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"sluice.dev/sluice"
	"sluice.dev/sluice/internal/testkit"
	"sluice.dev/sluice/sluicetest"
)

func TestUploadsLeaveNoFiles(t *testing.T) {
	t.Setenv("TMPDIR", t.TempDir())
	var seen atomic.Int64
	parse := func(r *http.Request) {
		testkit.Must(0, r.ParseMultipartForm(1))
		seen.Add(int64(formFiles()))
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
	upload(fleet.URL+"/ada/", "a user's data")
	if seen.Load() != 2 || formFiles() != 0 {
		t.Errorf("Admit and the handler saw %d files, and %d are left", seen.Load(), formFiles())
	}
}

// oneFile returns a form, and its content type.
func oneFile(content string) (body []byte, contentType string) {
	var b bytes.Buffer
	form := multipart.NewWriter(&b)
	testkit.Must(0, form.WriteField("note", "a field"))
	testkit.Must(testkit.Must(form.CreateFormFile("file", "name")).Write([]byte(content)))
	testkit.Must(0, form.Close())
	return b.Bytes(), form.FormDataContentType()
}

func upload(url, content string) string {
	body, contentType := oneFile(content)
	answer := testkit.Must(http.Post(url, contentType, bytes.NewReader(body)))
	defer answer.Body.Close()
	return string(testkit.Must(io.ReadAll(answer.Body)))
}

func formFiles() int {
	return len(testkit.Must(filepath.Glob(filepath.Join(os.TempDir(), "multipart-*"))))
}

// afterParsing answers with the request's file. It parses a copy of the request, and calls f before it opens the file.
func afterParsing(f func(*http.Request)) sluice.App {
	return sluice.App{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r = r.Clone(r.Context())
		r.Body = http.MaxBytesReader(w, r.Body, 1<<20)
		testkit.Must(0, r.ParseMultipartForm(1))
		f(r)
		file := testkit.Must(r.MultipartForm.File["file"][0].Open())
		defer file.Close()
		testkit.Must(io.Copy(w, file))
	})}
}

func TestAnUploadToACopyOfTheRequestLeavesOnlyOthersFiles(t *testing.T) {
	t.Setenv("TMPDIR", t.TempDir())
	parseOwn := func(content string) {
		body, contentType := oneFile(content)
		r := httptest.NewRequest(http.MethodPost, "/", bytes.NewReader(body))
		r.Header.Set("Content-Type", contentType)
		testkit.Must(0, r.ParseMultipartForm(1))
	}
	content := strings.Repeat("a user's data", 10_000)
	parseOwn(content)
	fleet := sluicetest.New(t, afterParsing(func(*http.Request) { parseOwn(content + " and more") }))
	if got := upload(fleet.URL+"/ada/", content); got != content || formFiles() != 2 {
		t.Errorf("the handler read %d bytes, and %d files are left where the app has parsed 2 forms of its own", len(got), formFiles())
	}
}

func TestAnUploadDoesNotTakeTheFileOfAnEqualOne(t *testing.T) {
	t.Setenv("TMPDIR", t.TempDir())
	parsed, goOn := make(chan struct{}), map[string]chan struct{}{"/first": make(chan struct{}), "/second": make(chan struct{})}
	fleet := sluicetest.New(t, afterParsing(func(r *http.Request) {
		parsed <- struct{}{}
		<-goOn[r.URL.Path]
	}))
	answers := make(chan string)
	for _, path := range []string{"/ada/first", "/bob/second"} {
		go func() { answers <- upload(fleet.URL+path, "the same") }()
		<-parsed
	}
	for _, path := range []string{"/first", "/second"} {
		close(goOn[path])
		if got := <-answers; got != "the same" {
			t.Errorf("%s got %q", path, got)
		}
	}
	if left := formFiles(); left != 0 {
		t.Errorf("%d files are left", left)
	}
}

// The first file stays in memory, and the others share a temporary one that begins with the same bytes.
func TestAnUploadOfManyFilesToACopyOfTheRequestLeavesNone(t *testing.T) {
	t.Setenv("TMPDIR", t.TempDir())
	var body bytes.Buffer
	form := multipart.NewWriter(&body)
	for i := range 40 {
		testkit.Must(testkit.Must(form.CreateFormFile("file", "name")).Write([]byte("a" + strings.Repeat("b", i))))
	}
	testkit.Must(0, form.Close())
	var seen atomic.Int64
	fleet := sluicetest.New(t, afterParsing(func(*http.Request) { seen.Store(int64(formFiles())) }))
	testkit.Must(http.Post(fleet.URL+"/ada/", form.FormDataContentType(), &body)).Body.Close()
	if seen.Load() != 1 || formFiles() != 0 {
		t.Errorf("the handler saw %d files, and %d are left", seen.Load(), formFiles())
	}
}
