package comparison_test

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"sluice.dev/sluice"
	"sluice.dev/sluice/internal/base/rpc"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/node/sealed"
	"sluice.dev/sluice/internal/protocol/compare"
	"sluice.dev/sluice/internal/protocol/control"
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

func TestACellThatIsTooLargeToTryIsListedOnlyForANewMigration(t *testing.T) {
	if testing.Short() {
		t.Skip("writes megabytes, which starves the other tests under the race detector")
	}
	old := answering(func(r *http.Request) string {
		if r.Method == http.MethodPost {
			Must(sluice.Tx(r.Context()).Exec(`INSERT INTO t VALUES (randomblob(5000000))`))
		}
		return ""
	})
	next := old
	next.Migrations = []string{old.Migrations[0], `CREATE TABLE more (n)`}
	th := NewTheatre(t, old, func(l *launch.Limits) { l.SampleBytes = 4 << 20 })
	th.Must(http.MethodPost, "huge", "/", "")
	th.Must(http.MethodPut, "small", "/", "")
	gap := compare.Gap{Route: compare.MigrationsRoute, Why: compare.CellLeftOut, Partly: true}
	if found := await(th, lastMoments(th, old, old), ended); slices.ContainsFunc(found.Findings.Gaps(), func(g compare.Gap) bool { return g.Route == gap.Route }) {
		t.Errorf("with no new migration, the gaps are %v", found.Findings.Gaps())
	}
	found := await(th, lastMoments(th, old, next), ended)
	if untried, _ := found.Untried(); !slices.Contains(found.Findings.Gaps(), gap) || len(untried)+len(found.Missed) > 0 {
		t.Errorf("the gaps are %v, it has not tried %q, and has missed %v", found.Findings.Gaps(), untried, found.Missed)
	}
	onlyLeftOut := compare.Findings{}
	if onlyLeftOut.Note(gap.Route, compare.Observation{Skip: gap.Why}); onlyLeftOut.HasTried(gap.Route) {
		t.Error("the cell that was left out counts as the migration's trial")
	}
}

func TestAMigrationThatNoAnswerHasRoomForIsComparedByItsRows(t *testing.T) {
	if testing.Short() {
		t.Skip("writes megabytes, which starves the other tests under the race detector")
	}
	const ballast = `CREATE TABLE ballast AS WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i+1 FROM n LIMIT 50) SELECT printf('%.*c', 1 << 20, 'x') FROM n`
	old := removing("1")
	th := NewTheatre(t, old, keepingSamples, func(l *launch.Limits) { l.HandlerMillis = time.Hour.Milliseconds() })
	th.Must(http.MethodPost, "ada", "/", "")
	th.Old.Comparison.Forget(func(string) bool { return true })
	next := old
	next.Migrations = []string{old.Migrations[0], ballast}
	found := await(th, lastMoments(th, old, next), ended)
	if gap := (compare.Gap{Route: compare.MigrationsRoute, Why: compare.WayBackUntried}); spots(found) != nil || !slices.Contains(found.Findings.Gaps(), gap) {
		t.Errorf("it has found %q, and has the gaps %v", spots(found), found.Findings.Gaps())
	}
	next.Migrations = []string{old.Migrations[0], ballast + `; DELETE FROM t`}
	await(th, lastMoments(th, old, next), func(found *control.Comparison) bool { return found.Findings.Doubts() != nil || spots(found) != nil })
}
