package runs_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"sluice.dev/sluice"
	"sluice.dev/sluice/internal/node/celldb/cellfile"
	"sluice.dev/sluice/internal/node/celldb/rundb"
	"sluice.dev/sluice/internal/node/celldb/timerdb"
	"sluice.dev/sluice/internal/node/heartbeat"
	"sluice.dev/sluice/internal/node/kernel"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/node/runs"
	"sluice.dev/sluice/internal/node/sched"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/control"
)

// agent is an app with one run, "agent". Its requests are /start, /signal, /cancel, /resume, /state and /follow, for the run of the id "r".
func agent(f sluice.RunFunc) App {
	app := Mailer(nil)
	others := app.Handler
	app.Runs = map[string]sluice.RunFunc{"agent": f}
	app.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ctx, body := r.Context(), func() []byte { return Must(io.ReadAll(r.Body)) }
		var said string
		var err error
		switch r.URL.Path {
		case "/start":
			err = sluice.StartRun(ctx, "r", "agent", body())
		case "/start/undo":
			Check(sluice.StartRun(ctx, "r", "agent", nil))
			w.WriteHeader(http.StatusInternalServerError)
		case "/signal":
			err = sluice.SignalRun(ctx, "r", "go", body())
		case "/cancel":
			err = sluice.CancelRun(ctx, "r")
		case "/purge":
			err = sluice.Purge(ctx)
		case "/resume":
			err = sluice.ResumeRun(ctx, "r")
		case "/state":
			said, err = sluice.RunState(ctx, "r")
			said += "."
		case "/follow":
			after, _ := strconv.ParseInt(string(body()), 10, 64)
			_, err = sluice.FollowRun(ctx, "r", after)
		default:
			others.ServeHTTP(w, r)
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusConflict)
		}
		fmt.Fprint(w, said)
	})
	return app
}

// script is an agent whose input lists its calls: "step:SECONDS", "note:TEXT", "sleep:SECONDS", "wait:SECONDS", "write:TEXT" and "fail".
// Each step writes its place and then calls the service.
func (s *service) script(ctx context.Context, run *sluice.Run, input []byte) (err error) {
	s.note(&s.legs, "")
	for i, call := range strings.Fields(string(input)) {
		verb, text, _ := strings.Cut(call, ":")
		seconds, _ := strconv.Atoi(text)
		var payload []byte
		switch span := time.Duration(seconds) * time.Second; verb {
		case "step":
			_, err = run.Step(ctx, "call", func(ctx context.Context, key string) ([]byte, error) {
				s.note(&s.calls, fmt.Sprintf("%d@%s", i, From(ctx).Stamp().Release))
				s.note(&s.keys, key)
				if err := run.Write(ctx, fmt.Sprint("s", i)); err != nil {
					return nil, err
				}
				select {
				case <-ctx.Done():
					s.note(&s.aborted, "")
					return nil, ctx.Err()
				case <-time.After(span):
					return nil, nil
				}
			})
		case "note":
			err = note(ctx, run, text)
		case "sleep":
			err = run.Sleep(ctx, "nap", span)
		case "fail":
			err = errors.New("on purpose")
		case "write":
			err = run.Write(ctx, text)
		case "wait":
			if payload, err = run.WaitFor(ctx, "go", span); errors.Is(err, sluice.ErrWaitTimedOut) {
				err = note(ctx, run, "late")
			} else if err == nil {
				err = note(ctx, run, string(payload))
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func note(ctx context.Context, run *sluice.Run, text string) error {
	_, err := run.Transact(ctx, "note", func(ctx context.Context) ([]byte, error) {
		Note(ctx, text+"@"+From(ctx).Stamp().Release)
		return nil, nil
	})
	return err
}

// service counts every outside call.
type service struct {
	mu                         sync.Mutex
	calls, keys, legs, aborted []string
}

func (s *service) note(list *[]string, text string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	*list = append(*list, text)
}

func (s *service) seen(list *[]string) []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(*list)
}

func (s *service) expectCalls(t *testing.T, want string) {
	t.Helper()
	if got := strings.Join(s.seen(&s.calls), " "); got != want {
		t.Errorf("the service has had the calls %q, want %q", got, want)
	}
}

func inWorld(t *testing.T, f func(*testing.T, *World, *service)) {
	s := new(service)
	InWorld(t, agent(s.script), func(t *testing.T, w *World) {
		w.Linked = true
		w.Link()
		f(t, w, s)
	}, WithGrace)
}

func post(w *World, path, body, want string) {
	w.T.Helper()
	r := w.Request("x", path)
	r.Body = []byte(body)
	w.Expect(r, want)
}

func expectState(w *World, after time.Duration, want string) {
	w.T.Helper()
	time.Sleep(after)
	post(w, "/state", "", "200 "+want+".")
}

func follow(w *World, after int64) (stream string) {
	r := w.Request("x", "/follow")
	r.Body = strconv.AppendInt(nil, after, 10)
	w.Expect(r, "200")
	return r.ID
}

func chunk(id int64, data string) string { return fmt.Sprintf("id: %d\ndata: %s\n\n", id, data) }
func restart(id int64) string            { return fmt.Sprintf("id: %d\nevent: restart\ndata: %d\n\n", id, id) }

// start returns the number from which the new run's chunks are counted.
func start(w *World, script string) (zero int64) {
	w.T.Helper()
	post(w, "/start", script, "200")
	return time.Now().UnixMicro() // No virtual time has passed.
}

const closed = "close 1000"

// long is more than any retry waits.
const long = 11 * time.Minute

func rollOut(w *World) {
	w.Link()
	w.RollOut()
	w.Link()
	w.TellTime()
}

func crash(w *World) {
	old := w.Node
	w.Kill()
	old.Close()
	w.Crash()
	w.Link()
}

func listed(w *World) cellops.Run {
	return Must(w.Operator.ListRuns(w.T.Context(), cellops.Target{Cell: "x"})).Runs[0]
}

func TestTheStepUnderWayFinishesOnTheOldNode(t *testing.T) {
	inWorld(t, func(t *testing.T, w *World, s *service) {
		n := start(w, "write:a step:20 write:b note:one step:20 step:20 note:two")
		stream := follow(w, 0)
		time.Sleep(10 * time.Second)
		rollOut(w)
		time.Sleep(20 * time.Second)
		rollOut(w)
		w.ExpectLog(31*time.Second, "x", "one@2 two@3")
		s.expectCalls(t, "1@1 4@2 5@3")
		w.ExpectMessages("x", stream, 0, chunk(n+1, "a"), chunk(n+2, "s1"), chunk(n+3, "b"), chunk(n+4, "s4"), chunk(n+5, "s5"), closed)
		expectState(w, 0, "done")
		if keys := s.seen(&s.keys); len(slices.Compact(slices.Sorted(slices.Values(keys)))) != 3 {
			t.Errorf("steps share keys: %q", keys)
		}
	})
}

func TestACrashRepeatsOnlyTheStepUnderWayAndMarksItsOutput(t *testing.T) {
	inWorld(t, func(t *testing.T, w *World, s *service) {
		n := start(w, "step:1 note:one write:a step:20 note:two")
		stream := follow(w, 0)
		time.Sleep(6 * time.Second)
		crash(w)
		time.Sleep(time.Second)
		s.expectCalls(t, "0@1 3@1 3@1")
		w.ExpectLog(20*time.Second, "x", "one@1 two@1")
		if keys := s.seen(&s.keys); keys[1] != keys[2] {
			t.Errorf("the step's key has changed: %q", keys)
		}
		w.ExpectMessages("x", stream, 0, chunk(n+1, "s0"), chunk(n+2, "a"), chunk(n+3, "s3"), restart(n+2), chunk(n+4, "s3"), closed)
		w.ExpectMessages("x", follow(w, 0), 0, chunk(n+1, "s0"), chunk(n+2, "a"), chunk(n+4, "s3"), closed)
		w.ExpectMessages("x", follow(w, n+3), 0, restart(0), chunk(n+1, "s0"), chunk(n+2, "a"), chunk(n+4, "s3"), closed)
		w.ExpectMessages("x", follow(w, n+4), 0, closed)
	})
}

func TestAStepGoesOnThroughASplit(t *testing.T) {
	inWorld(t, func(t *testing.T, w *World, s *service) {
		post(w, "/start", "step:100 note:end", "200")
		time.Sleep(time.Second)
		Check(w.Split(t.Context(), control.SplitOrder{Order: control.Order{Target: w.Kernel.Name}, Ranges: EveryCell}))
		w.TellTime()
		w.ExpectLog(100*time.Second, "x", "end@1")
		s.expectCalls(t, "0@1")
	})
}

// The first node is taken for dead, but its step goes on, and ends before the repeat does.
func TestTheResultOfALegThatWasGivenUpIsRefused(t *testing.T) {
	inWorld(t, func(t *testing.T, w *World, s *service) {
		post(w, "/start", "step:20 note:one step:0 note:two", "200")
		time.Sleep(10 * time.Second)
		w.Link()
		w.Crash()
		w.Link()
		w.ExpectLog(15*time.Second, "x", "")
		w.ExpectLog(10*time.Second, "x", "one@1 two@1")
		s.expectCalls(t, "0@1 0@1 2@1")
	})
}

func TestAPurgeEndsARunAndErasesItsJournal(t *testing.T) {
	inWorld(t, func(t *testing.T, w *World, s *service) {
		const secret = "write:a-secret-of-the-run"
		post(w, "/start", secret+" step:50 note:never", "200")
		if time.Sleep(time.Second); len(w.Stored(secret)) == 0 {
			t.Fatal("the input is not in the store")
		}
		post(w, "/purge", "", "200")
		time.Sleep(time.Minute)
		w.PurgeRound()
		if w.ExpectGone(secret); len(s.seen(&s.aborted)) != 1 || !kernel.IsEmpty(cellops.Info{Bytes: w.BytesOf("x")}) {
			t.Error("the run has outlasted its cell")
		}
	})
}

func TestAStepThatOutlastsItsGraceRunsAgain(t *testing.T) {
	inWorld(t, func(t *testing.T, w *World, s *service) {
		post(w, "/start", "step:100 note:end", "200")
		time.Sleep(time.Second)
		rollOut(w)
		w.ExpectLog(165*time.Second, "x", "end@2")
		s.expectCalls(t, "0@1 0@2")
	})
}

func TestARunThatWaitsCostsNothing(t *testing.T) {
	inWorld(t, func(t *testing.T, w *World, s *service) {
		post(w, "/start", "step:0 wait:0 sleep:100 wait:60", "200")
		expectState(w, time.Minute, "waiting")
		time.Sleep(long) // The requests' records expire.
		commits := w.Commits("x")
		rollOut(w)
		time.Sleep(long)
		crash(w)
		time.Sleep(long)
		if now, legs := w.Commits("x"), len(s.seen(&s.legs)); now != commits || legs != 1 || w.Features.Roster.Count() != 0 {
			t.Errorf("the wait has cost %d commits, and the function has been called %d times", now-commits, legs)
		}
		post(w, "/signal", "yes", "200")
		w.ExpectLog(time.Second, "x", "yes@2")
		w.ExpectLog(158*time.Second, "x", "yes@2")
		w.ExpectLog(2*time.Second, "x", "yes@2 late@2")
		s.expectCalls(t, "0@1")
		expectState(w, 0, "done")
		Must(kernel.Transact(t.Context(), w.Kernel, sched.Request, "x", kernel.Job[bool]{Run: func(c *kernel.Call) (bool, error) {
			r := Must(rundb.Of(c.DB).Find("r"))
			r.Due -= runs.Retention.Milliseconds() - 10_000
			return true, rundb.Of(c.DB).Save(r)
		}}))
		expectState(w, 5*time.Second, "done")
		expectState(w, 10*time.Second, "")
	})
}

func TestSignalsAreKeptInOrderUntilTheyAreAwaited(t *testing.T) {
	inWorld(t, func(t *testing.T, w *World, _ *service) {
		post(w, "/signal", "early", "409 the cell has no such run")
		post(w, "/start/undo", "", "500")
		expectState(w, time.Second, "")
		post(w, "/start", "step:5 wait:0 wait:0", "200")
		post(w, "/start", "", "409 the cell has a run of that id")
		post(w, "/signal", "a", "200")
		post(w, "/signal", "b", "200")
		w.ExpectLog(6*time.Second, "x", "a@1 b@1")
		post(w, "/signal", "c", "409 the cell has no such run")
		post(w, "/start", "note:again", "200")
		w.ExpectLog(time.Second, "x", "a@1 b@1 again@1")
	})
}

func TestCancellingAbortsTheStepWhereverItRuns(t *testing.T) {
	for _, moves := range []bool{false, true} {
		t.Run(fmt.Sprint("moves=", moves), func(t *testing.T) {
			inWorld(t, func(t *testing.T, w *World, s *service) {
				n := start(w, "step:50 note:never")
				stream := follow(w, 0)
				if time.Sleep(time.Second); moves {
					rollOut(w)
				}
				post(w, "/cancel", "", "200")
				if time.Sleep(2 * heartbeat.Interval); len(s.seen(&s.aborted)) != 1 {
					t.Error("the step goes on")
				}
				w.ExpectMessages("x", stream, 0, chunk(n+1, "s0"), "event: cancelled\ndata: the run was cancelled\n\n", closed)
				w.ExpectLog(time.Minute, "x", "")
				expectState(w, 0, "cancelled")
			})
		})
	}
}

func TestCancellingATask(t *testing.T) {
	var aborted sync.WaitGroup
	app := Starter(func(ctx context.Context) ([]byte, error) {
		defer aborted.Done()
		<-ctx.Done()
		return []byte("late"), nil
	})
	others := app.Handler
	app.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/cancel" {
			Check(sluice.CancelTask(r.Context(), "t"))
		} else {
			others.ServeHTTP(w, r)
		}
	})
	InWorld(t, app, func(t *testing.T, w *World) {
		aborted.Add(2)
		post(w, "/start", "", "200")
		rollOut(w)
		post(w, "/start", "", "200")
		began := time.Now()
		post(w, "/cancel", "", "200")
		if aborted.Wait(); time.Since(began) > 2*heartbeat.Interval {
			t.Errorf("the tasks went on for %v", time.Since(began))
		}
		w.ExpectLog(time.Minute, "x", "t=the task was cancelled@2 t=the task was cancelled@2")
	}, WithGrace)
}

func TestErrorsAreReplayedAsTheyWere(t *testing.T) {
	var tries int
	InWorld(t, agent(func(ctx context.Context, run *sluice.Run, _ []byte) error {
		_, refused := run.Step(ctx, "call", func(ctx context.Context, _ string) ([]byte, error) {
			tries++
			return nil, run.Sleep(ctx, "inside", time.Second)
		})
		_, undone := run.Transact(ctx, "try", func(ctx context.Context) ([]byte, error) {
			Note(ctx, "undone")
			return nil, errors.New("no")
		})
		_, long := run.Step(ctx, "long", func(context.Context, string) ([]byte, error) { return make([]byte, sluice.MaxPayloadBytes+1), nil })
		if err := run.Sleep(ctx, "nap", time.Second); err != nil {
			return err
		}
		return fmt.Errorf("%.30s, %s, %.9s", refused.(sluice.StepError), undone.(sluice.StepError), long.(sluice.StepError)) //nolint:errorlint // It is the very type.
	}), func(t *testing.T, w *World) {
		post(w, "/start", "", "200")
		w.ExpectMessages("x", follow(w, 0), 0, "event: failed\ndata: a run makes one call at a time, no, a result \n\n", closed)
		if w.ExpectLog(0, "x", ""); tries != 1 {
			t.Errorf("the step ran %d times", tries)
		}
	})
}

func TestARunThatDivergesWaitsForAReleaseThatFits(t *testing.T) {
	for name, bad := range map[string]struct {
		f      sluice.RunFunc
		reason string
	}{
		"renamed": {func(ctx context.Context, run *sluice.Run, _ []byte) error { return note(ctx, run, "wrong") }, `its journal has step "call", and the code calls transact "note"`},
		"returns": {func(context.Context, *sluice.Run, []byte) error { return nil }, "and the code returns"},
		"panics":  {func(context.Context, *sluice.Run, []byte) error { panic("oops") }, "panics"},
		"lacks":   {nil, `the release has no run named "agent"`},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(t *testing.T, w *World, s *service) {
				post(w, "/start", "step:0 wait:0 step:0", "200")
				time.Sleep(time.Second)
				good := w.App
				if w.App = agent(bad.f); bad.f == nil {
					w.App.Runs = nil
				}
				rollOut(w)
				post(w, "/signal", "yes", "200")
				expectState(w, long, "stuck")
				if r, counted := listed(w), w.Traffic().StoppedRuns; !strings.Contains(r.Reason, bad.reason) || counted != (control.StoppedRuns{Stuck: 1, Cell: "x"}) {
					t.Errorf("the run is %+v, and counts as %+v", r, counted)
				}
				w.App = good
				rollOut(w)
				w.ExpectLog(time.Second, "x", "yes@3")
				s.expectCalls(t, "0@1 2@3")
				if counted := w.Traffic().StoppedRuns; counted.Stuck != 0 {
					t.Errorf("the run still counts as %+v", counted)
				}
			})
		})
	}
}

func TestARestoredRunWaitsToBeResumed(t *testing.T) {
	inWorld(t, func(t *testing.T, w *World, s *service) {
		n := start(w, "step:0 sleep:10 step:0 note:paid step:50")
		before := Moment()
		w.ExpectLog(11*time.Second, "x", "paid@1")
		w.RestoreCell("x", before)
		expectState(w, long, "held")
		s.expectCalls(t, "0@1 2@1 4@1")
		rollOut(w)
		if time.Sleep(time.Second); w.Traffic().StoppedRuns != (control.StoppedRuns{Held: 1, Cell: "x"}) || len(s.seen(&s.aborted)) != 1 {
			t.Errorf("the runs count as %+v, and %d steps were aborted", w.Traffic().StoppedRuns, len(s.seen(&s.aborted)))
		}
		w.ExpectMessages("x", follow(w, n+3), 0, restart(0), chunk(n+1, "s0"))
		Must(w.Operator.SteerRuns(t.Context(), cellops.SteerOrder{Cell: "x"}))
		w.ExpectLog(time.Minute, "x", "paid@2")
		if keys := s.seen(&s.keys); len(keys) != 5 || keys[1] != keys[3] {
			t.Errorf("the keys are %q", keys)
		}
	})
}

func TestAnImportedRunWaitsAndHasKeysOfItsOwn(t *testing.T) {
	inWorld(t, func(t *testing.T, w *World, s *service) {
		post(w, "/start", "step:0 sleep:10 step:0 note:end", "200")
		time.Sleep(time.Second)
		raw, spool := w.RawFile("x"), Must(w.Copier.NewSpool(t.Context()))
		size := Must(w.Kernel.Pool.Export(t.Context(), io.NewSectionReader(strings.NewReader(string(raw)), 0, int64(len(raw))), spool))
		imported := Must(w.Features.Overwriter.Imported(t.Context(), w.Kernel, cellops.ParseImport(nil), spool, size))
		Check(w.Overwrite("y", imported.File, imported.Wake, func(bool) error { return nil }))
		w.ExpectLog(time.Minute, "y", "")
		w.Expect(w.Request("y", "/state"), "200 held.")
		w.Expect(w.Request("y", "/resume"), "200")
		w.ExpectLog(time.Second, "y", "end@1")
		if keys := s.seen(&s.keys); len(keys) != 3 || keys[1] == keys[2] {
			t.Errorf("the keys are %q", keys)
		}
	})
}

// Sluice 0.5.0 has stored the time of the runs' timer, as it is in the table, as some cells' wake time.
func TestARunGoesOnThatAnOlderNodeHasLeftParked(t *testing.T) {
	inWorld(t, func(t *testing.T, w *World, _ *service) {
		post(w, "/start", "sleep:60 note:end", "200")
		time.Sleep(time.Second)
		w.Expect(w.Script("x", fmt.Sprintf(`SELECT count(*) FROM _sluice_timers WHERE due < %d OR name > '_sluice:'`, timerdb.Parked)), "200 0.")
		raw := w.RawFile("x")
		due := Must(cellfile.FirstTimer(t.Context(), w.Kernel.Pool, strings.NewReader(string(raw)), int64(len(raw))))
		Must(kernel.Transact(t.Context(), w.Kernel, sched.Request, "x", kernel.Job[bool]{Run: func(c *kernel.Call) (bool, error) {
			c.Replace(c.WakeAt(due + timerdb.Parked))
			return true, nil
		}}))
		time.Sleep(long)
		if got := w.Due(math.MaxInt64); len(got) != 1 || len(w.Due(timerdb.Parked-1)) != 0 {
			t.Fatalf("the cell is not parked: %q", got)
		}
		rollOut(w)
		time.Sleep(time.Second)
		if r := listed(w); r.State != "done" {
			t.Errorf("the run is %+v", r)
		}
	})
}

func TestARunFailsAtItsLimitsAndCallsNoMore(t *testing.T) {
	megabyte := strings.Repeat("x", sluice.MaxPayloadBytes)
	for reason, c := range map[string]struct {
		result, chunk string
		calls         int
	}{
		"limit of 10000 entries":              {"", "", sluice.MaxRunEntries},
		"journal is over the limit of 16 MiB": {megabyte, "", 17},
		"output is over the limit of 32 MiB":  {"", megabyte, 32},
	} {
		t.Run(reason, func(t *testing.T) {
			s := new(service)
			InWorld(t, agent(func(ctx context.Context, run *sluice.Run, _ []byte) (err error) {
				for err == nil {
					_, err = run.Step(ctx, "call", func(ctx context.Context, _ string) ([]byte, error) {
						if s.note(&s.calls, ""); c.chunk != "" {
							return nil, run.Write(ctx, c.chunk)
						}
						return []byte(c.result), nil
					})
				}
				return err
			}), func(t *testing.T, w *World) {
				post(w, "/start", "", "200")
				expectState(w, time.Minute, "failed")
				if r, calls := listed(w), len(s.seen(&s.calls)); !strings.Contains(r.Reason, reason) || calls != c.calls {
					t.Errorf("after %d calls the run is %+v", calls, r)
				}
			})
		})
	}
}
