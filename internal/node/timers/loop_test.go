package timers_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"sluice.dev/sluice"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/node/overwrite"
	"sluice.dev/sluice/internal/protocol/evidence"
	"sluice.dev/sluice/internal/protocol/launch"
)

// scheduler sets a timer for each line of a request to /timers, a second after the last. A line is "ask CELL" or SQL, and is noted once it has run.
func scheduler() App {
	return App{
		Migrations: []string{`CREATE TABLE t (v); CREATE TABLE fired (name)`},
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			body := string(Must(io.ReadAll(r.Body)))
			if r.URL.Path != "/timers" {
				Must(io.WriteString(w, RunScript(sluice.Tx(r.Context()), body)+"."))
				return
			}
			for i, line := range strings.Split(body, "\n") {
				Check(sluice.SetTimer(r.Context(), string(rune('A'+i)), time.Now().Add(time.Minute+time.Duration(i)*time.Second), []byte(line)))
			}
		}),
		OnTimer: func(ctx context.Context, name string, line []byte) (err error) {
			if cell, asks := strings.CutPrefix(string(line), "ask "); asks {
				_, err = sluice.Ask(ctx, cell, nil)
			} else {
				RunScript(sluice.Tx(ctx), string(line))
			}
			if err == nil {
				_, err = sluice.Tx(ctx).Exec(`INSERT INTO fired VALUES (?)`, name)
			}
			return err
		},
		OnAsk: func(context.Context, string, []byte) ([]byte, error) { return nil, nil },
	}
}

const fired = `SELECT coalesce(group_concat(name, ''), '') FROM fired`

func TestATimerThatIsRefusedHoldsUpNoOther(t *testing.T) {
	InWorld(t, scheduler(), func(t *testing.T, w *World) {
		w.Expect(w.Script("org", `INSERT INTO t VALUES (1), (1)`), "200")
		w.MigrateTo(`CREATE UNIQUE INDEX once ON t (v)`)
		w.Expect(w.ScriptAt("alice", "/timers", "ask org", "SELECT 1"), "200")
		time.Sleep(62 * time.Second)
		w.Expect(w.Script("alice", fired), "200 B.")
		commits := w.Commits("alice")
		if time.Sleep(10 * time.Minute); w.Commits("alice") > commits+30 {
			t.Errorf("the wait has cost %d commits", w.Commits("alice")-commits)
		}
		for _, series := range w.Kernel.Evidence.Report(0, nil).Series {
			if series.Work == evidence.Timers && series.Faults[evidence.Failed].Hits > 0 {
				t.Errorf("the release is blamed: %+v", series)
			}
		}
		Check(w.Overwrite("org", io.NewSectionReader(bytes.NewReader(w.RawFile("alice")), 0, w.BytesOf("alice")), 0, overwrite.UnlessEmpty(true)))
		time.Sleep(31 * time.Second)
		w.Expect(w.Script("alice", fired), "200 BA.")
	})
}

func TestATimerThatTheQuotaRefusesHoldsUpNoOther(t *testing.T) {
	InWorld(t, scheduler(), func(t *testing.T, w *World) {
		w.Expect(w.ScriptAt("alice", "/timers", `INSERT INTO t VALUES (randomblob(20000))`, "SELECT 1"), "200")
		for Describe(<-w.Attempt(w.Script("filler", `INSERT INTO t VALUES (randomblob(5000))`))) == "200 ." {
			continue
		}
		time.Sleep(62 * time.Second)
		w.Expect(w.Script("alice", fired), "200 B.")
		for range 600 {
			if time.Sleep(time.Second); !w.Traffic().TimersOverQuota {
				t.Fatal("the timer is not reported between its tries")
			}
		}
		w.Expect(w.Script("filler", `DELETE FROM t`), "200")
		time.Sleep(31 * time.Second)
		w.Expect(w.Script("alice", fired), "200 BA.")
	}, func(l *launch.Limits) { l.StoredBytes = 256 << 10 })
}

func TestARefusalIsNoFailureOfATimer(t *testing.T) {
	var failures atomic.Int32
	app := scheduler()
	asks := app.OnTimer
	app.OnTimer = func(ctx context.Context, name string, line []byte) error {
		if err := asks(ctx, name, line); err != nil || failures.Add(1) > 2 {
			return err
		}
		return errors.New("not yet")
	}
	InWorld(t, app, func(_ *testing.T, w *World) {
		w.Expect(w.Script("org", `INSERT INTO t VALUES (1), (1)`), "200")
		w.MigrateTo(`CREATE UNIQUE INDEX once ON t (v)`)
		w.Expect(w.ScriptAt("alice", "/timers", "ask org"), "200")
		time.Sleep(5 * time.Minute)
		Check(w.Overwrite("org", io.NewSectionReader(bytes.NewReader(w.RawFile("alice")), 0, w.BytesOf("alice")), 0, overwrite.UnlessEmpty(true)))
		time.Sleep(34 * time.Second)
		w.Expect(w.Script("alice", fired), "200 A.")
	})
}
