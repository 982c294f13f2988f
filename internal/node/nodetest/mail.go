package nodetest

import (
	"context"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/node/mail"
	"sluice.dev/sluice/internal/protocol/launch"
	"sluice.dev/sluice/internal/protocol/link"
)

// Mailer is an app whose requests send each line of their body, "CELL TEXT", and whose cells log what they get.
func Mailer(refuse func(ctx context.Context, text string) error) App {
	app := Scripted(`CREATE TABLE log (text)`)
	scripts := app.Handler
	app.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !strings.HasPrefix(r.URL.Path, "/mail") {
			scripts.ServeHTTP(w, r)
			return
		}
		for line := range strings.SplitSeq(string(Must(io.ReadAll(r.Body))), "\n") {
			to, text, _ := strings.Cut(line, " ")
			Check(From(r.Context()).Mail(to, []byte(text)))
		}
		if r.URL.Path == "/mail/fail" {
			w.WriteHeader(http.StatusInternalServerError)
		}
	})
	app.OnMail = func(ctx context.Context, from string, payload []byte) error {
		if Note(ctx, from+":"+string(payload)); refuse == nil {
			return nil
		}
		return refuse(ctx, string(payload))
	}
	return app
}

func Note(ctx context.Context, text string) {
	Must(From(ctx).Tx.Exec(`INSERT INTO log VALUES (?)`, text))
}

func (w *World) Mailing(from string, lines ...string) *link.Request {
	r := w.Script(from, lines...)
	r.URI += "mail"
	return r
}

// ExpectLog lets time pass first.
func (w *World) ExpectLog(after time.Duration, cell, want string) {
	w.T.Helper()
	time.Sleep(after)
	w.Expect(w.Script(cell, `SELECT coalesce(group_concat(text, ' '), '') FROM log`), "200 "+want+".")
}

// Link has the present node and all earlier ones reach whichever is the present one then.
func (w *World) Link() {
	for _, n := range w.Nodes {
		if n.Sender.Relay == nil {
			n.Sender.Relay = func(_ context.Context, r *link.Request, _ *engine.MovedError) *link.Response { return <-w.Attempt(r) }
		}
		if n.Questions.Relay == nil {
			n.Questions.Relay = n.Sender.Relay
		}
		if n.Inquirer.Others == nil {
			n.Inquirer.Others = func(ctx context.Context, q mail.Question) []mail.Queue { return w.Inquirer.Answer(ctx, q) }
		}
	}
}

// RawFile reads a snapshot, since the node's own work may commit to the cell meanwhile.
func (w *World) RawFile(cell string) []byte {
	txn := Must(w.Kernel.Engine.Snapshot(w.T.Context(), cell))
	defer txn.Close()
	return Must(io.ReadAll(io.NewSectionReader(txn, 0, txn.Info().Bytes)))
}

func InWorld(t *testing.T, app App, f func(*testing.T, *World), adjust ...func(*launch.Limits)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { f(t, newWorld(t, app, true, adjust)) })
}
