package admin

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/testkit"
)

// serving returns the address of the world's first controller, with the routes that mount adds.
func (w *world) serving(mount func(*server)) string {
	s := newServer(Config{Controller: fakeController{w, 0}, Cluster: w.config, Bucket: w.bucket})
	mount(s)
	server := httptest.NewServer(s.authenticate(s.routes.handler()))
	w.t.Cleanup(server.Close)
	return server.URL
}

func (w *world) post(url, token string, body io.Reader) *http.Response {
	request := testkit.Must(http.NewRequestWithContext(w.t.Context(), http.MethodPost, url, body))
	request.Header.Set("Authorization", "Bearer "+token)
	return testkit.Must(http.DefaultClient.Do(request))
}

func TestAStreamEndsWithItsCredentials(t *testing.T) {
	for name, open := range map[string]func(*world) (token string, end func()){
		"a preview token is revoked": func(w *world) (string, func()) {
			token := NewPreviewToken("notes")
			_, err := AddToken.Call(t.Context(), w.client, NewChange("notes", fleet.Token{Name: "ci", Hash: fleet.HashToken(token)}))
			w.must(err)
			return token, func() {
				_, err := RevokeToken.Call(t.Context(), w.client, NewChange("notes", "ci"))
				w.must(err)
			}
		},
		"the next leader revokes a token": func(w *world) (string, func()) {
			token := w.token("ada", Viewer, "")
			return token, func() { w.epoch.Add(1); w.revoke("ada", token) }
		},
	} {
		w, ended := newWorld(t), make(chan struct{})
		token, end := open(w)
		url := w.serving(func(s *server) {
			serveStream(s, "/lines", looks(Viewer).orPreviewToken(always), func(_ context.Context, _ Ref, out io.Writer) error {
				_, first := io.WriteString(out, "before ")
				<-ended
				_, second := io.WriteString(out, "after")
				return errors.Join(first, second)
			})
		})
		answer := w.post(url+"/lines", token, strings.NewReader(`{"fleet": "notes"}`))
		end()
		close(ended)
		if read, err := io.ReadAll(answer.Body); string(read) != "before " || err == nil {
			t.Errorf("%s: read %q, and then %v", name, read, err)
		}
		answer.Body.Close()
	}
}

func TestALapsedTokenCanDoNothing(t *testing.T) {
	w := newWorld(t)
	token := w.token("local", Admin, "notes")
	w.remake()
	for path := range newServer(Config{}).routes {
		if status := w.knock(token, path, "notes"); status < http.StatusBadRequest && path != string(Leader) {
			t.Errorf("%s: status %d", path, status)
		}
	}
	if _, err := HasProgram.Call(t.Context(), w.clientWith(token), w.program); statusOf(err) != http.StatusUnauthorized {
		t.Errorf("asking for a program: %v", err)
	}
}

func TestAnUploadThatStallsIsEnded(t *testing.T) {
	w := newWorld(t)
	url := w.serving(func(s *server) {
		serveUpload(s, "/upload", looks(Admin), 50*time.Millisecond, func(*http.Request) None { return None{} }, func(_ context.Context, _ None, body io.Reader) error {
			_, err := io.Copy(io.Discard, body)
			return err
		})
	})
	never, writer := io.Pipe()
	defer writer.Close()
	answer := w.post(url+"/upload", w.config.Credentials(cluster.Admin).Token, io.MultiReader(strings.NewReader("a start"), never))
	defer answer.Body.Close()
	if answer.StatusCode != http.StatusServiceUnavailable {
		t.Errorf("status %d", answer.StatusCode)
	}
}
