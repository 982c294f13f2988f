package kernel_test

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/celldb"
	"sluice.dev/sluice/internal/node/kernel"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/link"
)

// mending is a mailer whose OnRestore logs its cause, and then calls more. Its cells answer a question with their log.
func mending(more func(ctx context.Context) error) App {
	mailer := Mailer(nil)
	mailer.OnRestore = func(ctx context.Context, cause app.RestoreCause) error {
		Note(ctx, cause)
		return more(ctx)
	}
	mailer.OnAsk = func(ctx context.Context, _ string, _ []byte) (log []byte, err error) {
		err = From(ctx).Tx.QueryRow(`SELECT '(' || coalesce(group_concat(text, ' '), '') || ')' FROM log`).Scan(&log)
		return log, err
	}
	return mailer
}

// storedLog runs none of the app's code.
func storedLog(w *World, cell string) string {
	result := Must(w.Operator.Query(w.T.Context(), cellops.Target{Cell: cell, SQL: `SELECT coalesce(group_concat(text, ' '), '') FROM log`}))
	return strings.Trim(string(result.Rows[0][0]), `"`)
}

// restoreAndHold leaves some cells restored, with empty logs, while the restore still holds their timers.
func restoreAndHold(w *World, cells ...string) *MailRestore {
	for _, cell := range cells {
		w.ExpectLog(0, cell, "")
	}
	then := Moment()
	for _, cell := range cells {
		w.Expect(w.Script(cell, `INSERT INTO log VALUES ('bad')`, `SELECT 1`), "200 1.")
	}
	r := w.PlanMail(BackTo(then))
	r.Hold()
	r.TakeBack()
	return r
}

func TestOnRestoreRunsOnceAndBeforeAnyRequest(t *testing.T) {
	mender := mending(func(context.Context) error { return nil })
	mender.ReadOnly = func(r *http.Request) bool { return strings.HasSuffix(r.URL.Path, "read") }
	InWorld(t, mender, func(t *testing.T, w *World) {
		r := restoreAndHold(w, "used", "read", "idle")
		w.ExpectLog(time.Minute, "used", "restore")
		w.Expect(w.ScriptAt("read", "read", `SELECT group_concat(text) FROM log`), "200 restore.")
		if log := storedLog(w, "idle"); log != "" {
			t.Errorf("before the restore has ended, the idle cell has %q", log)
		}
		r.Release()
		w.Crash()
		time.Sleep(time.Minute)
		for _, cell := range []string{"used", "read", "idle"} {
			if log := storedLog(w, cell); log != "restore" {
				t.Errorf("%s has %q", cell, log)
			}
		}

		file := w.RawFile("idle")
		Check(w.Operator.ImportFile(nil, httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/?cell=new", bytes.NewReader(file))))
		w.ExpectLog(0, "new", "restore import")
		Check(w.Backups.PutBack(t.Context(), cellops.Parcel{Cell: "saved", Bytes: int64(len(file))}, celldb.NewSpool(file), cellops.WriteTerms{Key: "k"}))
		w.ExpectLog(0, "saved", "restore backup")
		Check(w.Operator.Delete(t.Context(), cellops.Deletion{Cell: "used", Key: "k"}))
		w.ExpectLog(time.Minute, "used", "")
	})
}

func TestACellIsClosedWhileItsOnRestoreFails(t *testing.T) {
	var mended atomic.Bool
	InWorld(t, mending(func(context.Context) error {
		if !mended.Load() {
			return errors.New("private")
		}
		return nil
	}), func(t *testing.T, w *World) {
		restoreAndHold(w, "a").Release()
		time.Sleep(time.Minute) // The timer has failed too, and has been put off.
		if got := <-w.Attempt(w.Script("a", `INSERT INTO log VALUES ('early')`)); got.Outcome != link.Refused || !strings.Contains(got.Reason, "OnRestore") || strings.Contains(got.Reason, "private") {
			t.Errorf("got %s", Describe(got))
		}
		mended.Store(true)
		w.ExpectLog(0, "a", "restore")
		w.ExpectLog(time.Hour, "a", "restore")
	})
}

func TestAQuestionWaitsForOnRestoreUnlessThatAsksIt(t *testing.T) {
	ask := func(ctx context.Context, cell string) ([]byte, error) {
		answer, err := kernel.Host{Call: From(ctx).Call}.Do(ctx, app.Effect{Op: app.Ask, Name: cell})
		return answer.Answer, err
	}
	mender := mending(func(ctx context.Context) error {
		answer, err := ask(ctx, map[string]string{"a": "b", "b": "a"}[From(ctx).Cell])
		Note(ctx, string(answer))
		return err
	})
	scripts := mender.Handler
	mender.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if From(r.Context()).Cell == "asker" {
			w.Write(append(Must(ask(r.Context(), "a")), '.'))
			return
		}
		scripts.ServeHTTP(w, r)
	})
	InWorld(t, mender, func(_ *testing.T, w *World) {
		restoreAndHold(w, "a", "b")
		w.Expect(w.Request("asker", "/"), "200 (restore ()).")
		w.ExpectLog(0, "b", "restore (restore ())")
	})
}
