package runs_test

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice"
	. "sluice.dev/sluice/internal/node/nodetest"
)

// pause lets signals and moves come between a run's calls. A slow store would too, but a transaction that waits for a move holds a mutex, which stops virtual time.
const pause = 70 * time.Millisecond

// relay is an app whose run notes two signals, and then hands over in the way that its input names. /say signals the newest run.
func relay() App {
	app := agent(func(ctx context.Context, run *sluice.Run, way []byte) error {
		for range 2 {
			text, err := run.WaitFor(ctx, "go", 0)
			if time.Sleep(pause); err == nil {
				err = note(ctx, run, string(text))
			}
			if err != nil {
				return err
			}
		}
		_, err := run.Transact(ctx, "again", func(ctx context.Context) ([]byte, error) {
			next, function := run.ID()+"+", "agent"
			if string(way) == "new function" && len(next)%2 == 0 {
				function = "twin"
			}
			if string(way) == "same id" {
				next = run.ID()
			}
			if string(way) != "return" {
				Check(sluice.CancelRun(ctx, run.ID()))
			}
			return nil, sluice.StartRun(ctx, next, function, way)
		})
		time.Sleep(pause)
		return err
	})
	app.Runs["twin"] = app.Runs["agent"]
	others := app.Handler
	app.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		text, says := strings.CutPrefix(r.URL.Path, "/say/")
		if !says {
			others.ServeHTTP(w, r)
			return
		}
		var newest string
		Check(sluice.Tx(r.Context()).QueryRow(`SELECT max(id) FROM _sluice_runs`).Scan(&newest))
		Check(sluice.SignalRun(r.Context(), newest, "go", []byte(text)))
	})
	return app
}

func TestEverySignalReachesARunOrItsSuccessors(t *testing.T) {
	for seed := range uint64(12) {
		way := []string{"same id", "cancel", "return", "new function"}[seed%4]
		t.Run(fmt.Sprint(way, seed), func(t *testing.T) {
			InWorld(t, relay(), func(t *testing.T, w *World) {
				w.Linked = true
				random := rand.New(rand.NewPCG(seed, 0))
				start(w, way)
				var said []string
				for i := range 26 {
					said = append(said, string(rune('a'+i)))
					post(w, "/say/"+said[i], "", "200")
					switch random.IntN(12) {
					case 0:
						rollOut(w)
					case 1:
						time.Sleep(time.Second)
					default:
						time.Sleep(time.Duration(random.IntN(60)) * time.Millisecond)
					}
				}
				time.Sleep(time.Minute)
				order := "rowid"
				if way == "return" { // The successor is under way before the run has ended.
					order = "text"
				}
				w.Expect(w.Script("x", `SELECT group_concat(substr(text, 1, 1), '' ORDER BY `+order+`) FROM log`), "200 "+strings.Join(said, "")+".")
			}, WithGrace)
		})
	}
}

func TestANewJobGetsNoSignalOfTheLast(t *testing.T) {
	inWorld(t, func(_ *testing.T, w *World, _ *service) {
		start(w, "sleep:5")
		post(w, "/signal", "stale", "200")
		expectState(w, 6*time.Second, "done")
		start(w, "wait:5")
		w.ExpectLog(time.Minute, "x", "late@1")
	})
}

// The first run outlasts its successor, whose id then goes to its own successor or to a new job.
func TestALeftSignalFollowsTheSuccessorAndNotItsID(t *testing.T) {
	for heir, want := range map[string]string{"successor": "yes@1", "job": ""} {
		t.Run(heir, func(t *testing.T) {
			app := agent(func(ctx context.Context, run *sluice.Run, role []byte) error {
				handOver := func(next string) error {
					_, err := run.Transact(ctx, "again", func(ctx context.Context) ([]byte, error) {
						return nil, cmp.Or(sluice.CancelRun(ctx, "next"), sluice.StartRun(ctx, "next", "agent", []byte(next)))
					})
					return err
				}
				switch {
				case string(role) == "first":
					return cmp.Or(handOver("second"), run.Sleep(ctx, "nap", 10*time.Second))
				case string(role) == "second" && heir == "successor":
					return handOver("last")
				case string(role) == "second":
					return nil
				}
				text, err := run.WaitFor(ctx, "go", 0)
				if err != nil {
					return err
				}
				return note(ctx, run, string(text))
			})
			others := app.Handler
			app.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.URL.Path != "/job" {
					others.ServeHTTP(w, r)
				} else if heir == "job" {
					Check(sluice.StartRun(r.Context(), "next", "agent", nil))
				}
			})
			InWorld(t, app, func(_ *testing.T, w *World) {
				start(w, "first")
				time.Sleep(time.Second)
				post(w, "/signal", "yes", "200")
				post(w, "/job", "", "200")
				w.ExpectLog(time.Minute, "x", want)
			})
		})
	}
}

// A run that is held wakes as late as anyone likes.
func TestAWaitTakesNoSignalThatCameAfterItsDeadline(t *testing.T) {
	for after, want := range map[time.Duration]string{time.Second: "yes@1 late@1", time.Minute: "late@1 yes@1"} {
		t.Run(after.String(), func(t *testing.T) {
			inWorld(t, func(_ *testing.T, w *World, _ *service) {
				start(w, "wait:30 wait:1")
				time.Sleep(time.Second)
				waiting := Moment()
				steer(w, true)
				w.RestoreCell("x", waiting)
				time.Sleep(after)
				post(w, "/signal", "yes", "200")
				time.Sleep(time.Minute)
				steer(w, false)
				w.ExpectLog(time.Minute, "x", want)
			})
		})
	}
}

func TestAnEmptyResultIsTheSameInAReplay(t *testing.T) {
	InWorld(t, agent(func(ctx context.Context, run *sluice.Run, _ []byte) error {
		page, err := run.Step(ctx, "fetch", func(context.Context, string) ([]byte, error) { return []byte{}, nil })
		return cmp.Or(err, run.Sleep(ctx, fmt.Sprint(page == nil), time.Second))
	}), func(_ *testing.T, w *World) {
		start(w, "")
		expectState(w, time.Minute, "done")
	})
}
