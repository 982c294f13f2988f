package comparison_test

import (
	"net/http"
	"testing"
	"time"

	"sluice.dev/sluice"
	"sluice.dev/sluice/internal/base/rpc"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/node/sealed"
	"sluice.dev/sluice/internal/protocol/compare"
	"sluice.dev/sluice/internal/protocol/launch"
	"sluice.dev/sluice/internal/protocol/link"
)

// tryWriting has a sealed process run a handler with a statement.
func tryWriting(t *testing.T, statement string) sealed.Result {
	if testing.Short() {
		t.Skip("writes megabytes, which starves the other tests under the race detector")
	}
	app := answering(func(r *http.Request) string {
		Must(sluice.Tx(r.Context()).Exec(statement))
		return ""
	})
	th := NewTheatre(t, app, func(l *launch.Limits) { l.HandlerMillis = time.Hour.Milliseconds() })
	client := rpc.NewClient(TheatreCredentials)
	defer client.Close()
	trial := sealed.Trial{Task: sealed.Replay, Cell: "ada", Patience: time.Hour, Request: &link.Request{Cell: "ada", Method: http.MethodPut, URI: "/ada/"}}
	result, err := sealed.Process{Client: client, Addr: lastMoments(th, app, app).Set.New}.Try(t.Context(), trial)
	if err != nil {
		t.Fatal(err)
	}
	return result
}

// An answer of over 64 MiB is cut off, which would break each round that has the sample.
func TestAWriteThatNoAnswerHasRoomForIsSkipped(t *testing.T) {
	got := tryWriting(t, `WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i+1 FROM n LIMIT 70) INSERT INTO t SELECT randomblob(1 << 20) FROM n`)
	if got.Skip != compare.CellTooLarge {
		t.Errorf("it ends with %q, and is skipped for %q", got.Ending, got.Skip)
	}
}

func TestTheRowsOfALargeWriteDoNotReachTheHolder(t *testing.T) {
	got := tryWriting(t, `WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i+1 FROM n LIMIT 50000) INSERT INTO t SELECT i FROM n`).Tables["t"]
	if len(got.Written) > 0 || len(got.Digests) == 0 || got.Digests[0].Rows != 50000 {
		t.Errorf("it has got %d rows, and the digests %v", len(got.Written), got.Digests)
	}
}
