package main

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice"
	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/sluicetest"
)

// start runs an app, and gives the cell a0 a long note and then enough remarks for a letter and a timer.
// It returns a function that gives the status of a read of that cell.
func start(t *testing.T, app sluice.App) (read func() (int, error)) {
	t.Helper()
	url := sluicetest.New(t, app).URL + "/a0/notes"
	status := func(response *http.Response, err error) (int, error) {
		if err != nil {
			return 0, err
		}
		defer response.Body.Close()
		_, err = io.Copy(io.Discard, response.Body)
		return response.StatusCode, err
	}
	text := strings.Repeat("long", rowBytes)
	for range followUpEvery {
		if got, err := status(http.Post(url, "text/plain", strings.NewReader(text))); got != http.StatusCreated {
			t.Fatalf("a write got %d, %v", got, err)
		}
		text = "a remark"
	}
	return func() (int, error) { return status(http.Get(url + "?limit=100&recall=1&settled=1")) }
}

func TestTheAppReportsWhatClientsCannotSee(t *testing.T) {
	beforeReads := func(statement string) func(*sluice.App) {
		return func(a *sluice.App) {
			handler := a.Handler
			a.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.Method == http.MethodGet {
					if err := exec(r.Context(), statement); err != nil {
						t.Error(err)
					}
				}
				handler.ServeHTTP(w, r)
			})
		}
	}
	for name, c := range map[string]struct {
		plant func(*sluice.App)
		want  int
	}{
		"nothing is wrong": {func(*sluice.App) {}, http.StatusOK},
		"a letter comes twice": {func(a *sluice.App) {
			a.OnMail = func(ctx context.Context, from string, payload []byte) error {
				return errors.Join(onMail(ctx, from, payload), onMail(ctx, from, payload))
			}
		}, http.StatusConflict},
		"a timer fires twice": {func(a *sluice.App) {
			a.OnTimer = func(ctx context.Context, name string, _ []byte) error {
				return errors.Join(onTimer(ctx, name, nil), onTimer(ctx, name, nil))
			}
		}, http.StatusConflict},
		"a letter is lost": {func(a *sluice.App) {
			a.OnMail = func(context.Context, string, []byte) error { return nil }
		}, http.StatusTooEarly},
		"an old row is damaged": {beforeReads(`UPDATE parts SET text = 'other'`), http.StatusConflict},
		"the index is lost":     {beforeReads(`INSERT INTO search (search) VALUES ('delete-all')`), http.StatusConflict},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			flawed := app()
			c.plant(&flawed)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			if _, err := rig.Poll(ctx, start(t, flawed), func(status int) bool { return status == c.want }); err != nil {
				t.Fatalf("no read got %d: %v", c.want, err)
			}
		})
	}
}
