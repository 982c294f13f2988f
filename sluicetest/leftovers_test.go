package sluicetest_test

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/hex"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"sluice.dev/sluice"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/testkit"
	"sluice.dev/sluice/sluicetest"
)

// formsApp parses a copy of each request, after the middleware that its path names. /task starts a task, which runs what it is sent.
type formsApp struct {
	*sluicetest.Fleet
	inTask chan func()
	// during, if set, runs in the handler after the parse.
	during func()
}

func newFormsApp(t *testing.T) *formsApp {
	t.Setenv("TMPDIR", t.TempDir())
	a := &formsApp{inTask: make(chan func())}
	a.Fleet = sluicetest.New(t, sluice.App{Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		r, memory := r.WithContext(r.Context()), int64(1)
		switch r.URL.Path {
		case "/task":
			sluice.Go(r.Context(), func(context.Context) {
				for f := range a.inTask {
					f()
				}
			})
			return
		case "/buffered":
			r.Body = io.NopCloser(bytes.NewReader(testkit.Must(io.ReadAll(r.Body))))
		case "/gzip":
			r.Body = testkit.Must(gzip.NewReader(r.Body))
		case "/hex":
			r.Body = io.NopCloser(hex.NewDecoder(r.Body))
		case "/in-memory":
			memory = 1 << 20
		}
		testkit.Must(0, r.ParseMultipartForm(memory))
		if a.during != nil {
			a.during()
		}
	})})
	return a
}

func (a *formsApp) post(t *testing.T, path, content string) {
	t.Helper()
	form, contentType := oneFile(content)
	var body bytes.Buffer
	switch path {
	case "/gzip":
		w := gzip.NewWriter(&body)
		testkit.Must(w.Write(form))
		testkit.Must(0, w.Close())
	case "/hex":
		body.WriteString(hex.EncodeToString(form))
	default:
		body.Write(form)
	}
	answer := testkit.Must(http.Post(a.URL+"/ada"+path, contentType, &body))
	if answer.Body.Close(); answer.StatusCode != http.StatusOK {
		t.Fatal(path, answer.Status)
	}
}

// startTask returns once the task runs.
func (a *formsApp) startTask(t *testing.T) {
	a.post(t, "/task", "")
	a.inTask <- func() {}
}

func TestAnUploadThatMiddlewareHasReadLeavesNoFile(t *testing.T) {
	a := newFormsApp(t)
	for _, path := range []string{"/buffered", "/gzip"} {
		a.post(t, path, "a user's data")
		testkit.Eventually(t, path+" has left no file", func() bool { return formFiles() == 0 })
	}
}

func TestATaskKeepsItsFileThroughAnEqualUpload(t *testing.T) {
	for _, path := range []string{"/direct", "/in-memory", "/buffered"} {
		t.Run(path[1:], func(t *testing.T) {
			a := newFormsApp(t)
			body, contentType := oneFile("the same")
			own := httptest.NewRequest(http.MethodPost, "/", bytes.NewReader(body))
			own.Header.Set("Content-Type", contentType)
			a.during = func() {
				a.inTask <- func() { testkit.Must(0, own.ParseMultipartForm(1)) }
				a.inTask <- func() {}
			}
			a.startTask(t)
			a.post(t, path, "the same")
			a.inTask <- func() {
				file, err := own.MultipartForm.File["file"][0].Open()
				if err != nil {
					t.Error(err)
					return
				}
				file.Close()
				testkit.Must(0, own.MultipartForm.RemoveAll())
			}
			a.inTask <- func() {}
			close(a.inTask)
			testkit.Eventually(t, "no file is left", func() bool { return formFiles() == 0 })
		})
	}
}

func TestATaskDoesNotHoldUpTheRemovalOfAFileThatWasSeenToBeARequests(t *testing.T) {
	a := newFormsApp(t)
	a.startTask(t)
	defer close(a.inTask)
	for _, content := range []string{"ab", "a line\r\n", strings.Repeat("a user's data", 10_000)} {
		if a.post(t, "/direct", content); formFiles() != 0 {
			t.Fatalf("a file of %d bytes is left", len(content))
		}
	}
}

func TestAPurgeRemovesTheUploadsThatAreLeft(t *testing.T) {
	a := newFormsApp(t)
	a.post(t, "/hex", "a user's data")
	a.startTask(t)
	defer close(a.inTask)
	a.post(t, "/buffered", "a user's data")
	for _, c := range []struct {
		purged string
		left   int
	}{{"bob", 2}, {"ada", 0}} {
		kernel.RemoveUploads(func(cell string) bool { return cell == c.purged })
		testkit.Eventually(t, "a purge of "+c.purged+" has left only others' files", func() bool { return formFiles() == c.left })
	}
}
