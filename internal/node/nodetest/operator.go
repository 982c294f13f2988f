package nodetest

import (
	"database/sql"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/engine/patch"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/link"
)

func (w *World) OperatorClient() cellops.Node {
	mux, listener, credentials := http.NewServeMux(), Must(net.Listen("tcp", "127.0.0.1:0")), rpc.Credentials{Token: "token"}
	w.Mount(mux)
	go func() { _ = rpc.Serve(w.T.Context(), listener, credentials, mux) }()
	return cellops.Node{Client: rpc.NewClient(credentials), Addr: listener.Addr().String()}
}

func ExpectRefusal(t *testing.T, err error, status int, text string) {
	t.Helper()
	if refusal, ok := errors.AsType[*rpc.Error](err); !ok || refusal.Status != status || !strings.Contains(refusal.Message, text) {
		t.Errorf("got %v, want %d %q", err, status, text)
	}
}

func Second[T any](_ T, err error) error { return err }

func (w *World) Statement(cell, sql, key string) (cellops.Effect, error) {
	return w.Operator.Exec(w.T.Context(), cellops.Statement{Target: cellops.Target{Cell: cell, SQL: sql}, Key: key})
}

// Scripted is an app that runs each line of a request's body and ignores its errors, and answers with the last one's value.
func Scripted(migrations ...string) App {
	return App{Migrations: migrations, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		value := RunScript(From(r.Context()).Tx, string(Must(io.ReadAll(r.Body))))
		if r.URL.Path == "/fail" {
			w.WriteHeader(http.StatusInternalServerError)
		}
		fmt.Fprint(w, value, ".")
	})}
}

func RunScript(tx *sql.Tx, script string) (value string) {
	for line := range strings.Lines(script) {
		value = ""
		_ = tx.QueryRow(line).Scan(&value)
	}
	return value
}

func (w *World) Script(cell string, lines ...string) *link.Request {
	r := w.Request(cell, "/")
	r.Body = []byte(strings.Join(lines, "\n"))
	return r
}

// Damage leaves a cell that no session can open.
func (w *World) Damage(cell string) {
	txn := Must(w.Begin(w.T.Context(), cell))
	info := txn.Info()
	noHeader := patch.Patch{Keep: info.Bytes, Size: info.Bytes, Extents: []patch.Extent{{Data: make([]byte, 100)}}}
	Check(Must(txn.Commit(&engine.Change{Patch: noHeader, Wake: info.Wake})).Wait(w.T.Context()))
}

func (w *World) BytesOf(cell string) int64 { return Must(w.Begin(w.T.Context(), cell)).Info().Bytes }

const (
	Blobs    = `CREATE TABLE t (id INTEGER PRIMARY KEY, v)`
	Megabyte = `INSERT INTO t (v) SELECT randomblob(1 << 16) FROM generate_series(1, 16)`
)
