package question_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice"
	"sluice.dev/sluice/internal/engine"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/node/question"
	"sluice.dev/sluice/internal/protocol/launch"
	"sluice.dev/sluice/internal/protocol/link"
)

// play runs a script, and returns the value of its last line. A line is SQL, "sleep TIME", "fail", "panic", or "ask CELL LINE".
func play(ctx context.Context, script string) (value string, err error) {
	for line := range strings.SplitSeq(script, "\n") {
		switch verb, rest, _ := strings.Cut(line, " "); verb {
		case "sleep":
			time.Sleep(Must(time.ParseDuration(rest)))
		case "fail":
			return "", errors.New("on purpose")
		case "panic":
			panic("a secret")
		case "ask":
			cell, payload, _ := strings.Cut(rest, " ")
			answer, err := sluice.Ask(ctx, cell, []byte(payload))
			if value = string(answer); err != nil {
				value = "error: " + err.Error()
			}
		default:
			value = RunScript(sluice.Tx(ctx), line)
		}
	}
	return value, nil
}

// player plays a request's body, its header Admit, and a question's payload.
func player() App {
	return App{
		Migrations: []string{`CREATE TABLE t (n); INSERT INTO t VALUES (0)`},
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			fmt.Fprint(w, sluice.Caller(r.Context()), Must(play(r.Context(), string(Must(io.ReadAll(r.Body))))), ".")
		}),
		Admit: func(_ http.ResponseWriter, r *http.Request) (string, bool) {
			if script := r.Header.Get("Admit"); script != "" {
				return Must(play(r.Context(), script)), true
			}
			return "", true
		},
		OnAsk: func(ctx context.Context, from string, payload []byte) ([]byte, error) {
			value, err := play(ctx, strings.ReplaceAll(string(payload), "$FROM", from))
			return []byte(value), err
		},
	}
}

const add, read = `UPDATE t SET n = n + 1`, `SELECT n FROM t`

func TestAQuestionGetsItsAnswerOrAClearError(t *testing.T) {
	InWorld(t, player(), func(t *testing.T, w *World) {
		w.Expect(w.Script("b", add), "200")
		commits := w.Commits("b")
		for script, want := range map[string]string{
			"ask b SELECT '$FROM' || n FROM t":      "a1.",
			"ask nobody " + read:                    "error: the cell does not exist.",
			"ask a/b " + read:                       "error: ",
			"ask b fail":                            "error: OnAsk failed: on purpose.",
			"ask b panic":                           "error: OnAsk failed: the handler panicked.",
			"ask b " + add:                          "error: OnAsk failed: App.ReadOnly",
			"ask b ask a " + read:                   "error: OnAsk cannot ask a question itself.",
			"ask b SELECT zeroblob(1048577)":        "error: OnAsk failed: an answer of 1048577 bytes is over the limit",
			"ask b " + strings.Repeat("x", 1<<20+1): "error: a question of 1048577 bytes is over the limit",
		} {
			w.Expect(w.Script("a", script), "200 "+want)
		}
		if w.Commits("b") != commits || w.BytesOf("nobody") != 0 {
			t.Error("a question has written")
		}
		w.Expect(w.Script("b", add, "ask b "+read), "200 1.")
		r := w.Script("a", "SELECT '!'")
		r.Header.Set("Admit", "ask b "+read)
		w.Expect(r, "200 2!.")

		w.App.OnAsk = nil
		w.RollOut()
		w.Expect(w.Script("a", "ask b "+read), "200 error: the cell's release has no OnAsk")
	}, func(l *launch.Limits) { l.BodyBytes = 2 << 20 })
}

// Each of the handlers has its cell's turn when it asks, and together they have all of the node's places.
func TestCellsThatAskEachOtherDoNotWait(t *testing.T) {
	InWorld(t, player(), func(t *testing.T, w *World) {
		cells := w.Kernel.Scheduler.Gate.Most()
		var asked []<-chan *link.Response
		for i := range cells {
			w.Expect(w.Script(CellName(i), add), "200")
		}
		for i := range cells {
			asked = append(asked, w.Attempt(w.Script(CellName(i), add, "sleep 1s", "ask "+CellName(i^1)+" "+read, "sleep 1s")))
		}
		for _, done := range asked {
			w.ExpectFrom(done, "200 1.")
		}
	}, func(l *launch.Limits) { l.MemoryBytes = 128 << 20 })
}

func TestACellThatMustMigrateIsAskedWhileItAsks(t *testing.T) {
	InWorld(t, player(), func(t *testing.T, w *World) {
		for _, cell := range []string{"a", "b", "idle"} {
			w.Expect(w.Script(cell, add), "200")
		}
		w.MigrateTo(`UPDATE t SET n = hex(randomblob(8))`)
		ofB, ofA := w.Attempt(w.Script("a", "sleep 1s", "ask b "+read)), w.Attempt(w.Script("b", "sleep 1s", "ask a "+read))
		told := map[string]string{"a": Describe(<-ofA), "b": Describe(<-ofB), "idle": Describe(<-w.Attempt(w.Script("a", "ask idle "+read)))}
		w.Crash()
		for cell, value := range told {
			if w.Expect(w.Script(cell, read), value); len(value) != len("200 0123456789ABCDEF.") {
				t.Errorf("%s answered %q", cell, value)
			}
		}
	})
}

func TestAMigrationThatFailsIsReportedAsInAnyApp(t *testing.T) {
	InWorld(t, player(), func(t *testing.T, w *World) {
		w.Expect(w.Script("b", `INSERT INTO t VALUES (0)`), "200")
		w.MigrateTo(`CREATE UNIQUE INDEX once ON t (n)`)
		w.Expect(w.Script("b", read), "500")
		if failures := w.Traffic().MigrationFailures; failures != 1 {
			t.Errorf("%d failures are counted", failures)
		}
		w.Expect(w.Script("a", "ask b "+read), "refused: a question to another cell had no answer: migration 2")
	})
}

func TestAnAnswerShowsNoCommitBeforeThatIsSaved(t *testing.T) {
	app, told := player(), make(chan string, 1)
	app.Admit = func(_ http.ResponseWriter, r *http.Request) (string, bool) {
		if sluice.Cell(r.Context()) == "a" {
			told <- Must(play(r.Context(), "ask b "+read))
		}
		return "", true
	}
	InWorld(t, app, func(t *testing.T, w *World) {
		w.Expect(w.Script("b", read), "200")
		w.Store.Stalled.Store(true)
		written := w.Attempt(w.Script("b", add))
		synctest.Wait()
		asked := w.Attempt(w.Script("a", read))
		if time.Sleep(500 * time.Millisecond); len(told) > 0 {
			t.Error("the answer came before the write was saved")
		}
		w.Store.Stalled.Store(false)
		w.ExpectFrom(written, "200")
		if w.ExpectFrom(asked, "200"); <-told != "1" {
			t.Error("the answer lacks the write")
		}
	})
}

// elsewhere is an engine that does not hold the cell "far".
type elsewhere struct{ engine.Engine }

func (e elsewhere) Snapshot(ctx context.Context, cell string) (engine.Snapshot, error) {
	if cell == "far" {
		return nil, &engine.MovedError{}
	}
	return e.Engine.Snapshot(ctx, cell)
}

func withoutFar(w *World) {
	w.Wrap = func(e engine.Engine) engine.Engine { return elsewhere{e} }
	w.RollOut()
}

func TestAHandlerWithoutItsAnswerIsUndoneAndNotBlamed(t *testing.T) {
	InWorld(t, player(), func(t *testing.T, w *World) {
		withoutFar(w)
		const refused = "refused: a question to another cell had no answer: "
		asked := w.Attempt(Keyed(w.Script("a", add, "ask far "+read), "k"))
		time.Sleep(5 * time.Second)
		if stuck := w.Traffic().Stuck; stuck > 0 {
			t.Error("a handler that waits for an answer counts as stuck")
		}
		w.ExpectFrom(asked, refused)
		r := w.Script("a", add)
		r.Header.Set("Admit", "ask far "+read)
		w.Expect(r, refused)
		w.Expect(w.Script("a", read), "200 0.")

		w.Questions.Relay = func(context.Context, *link.Request, *engine.MovedError) *link.Response {
			time.Sleep(5 * time.Second)
			return &link.Response{Outcome: link.Answered, Status: http.StatusOK, Body: []byte("late")}
		}
		w.Expect(Keyed(w.Script("a", add, "ask far "+read), "k"), "200 late.")
		w.ExpectSeries("requests", 2, 0, 0)
	}, func(l *launch.Limits) { l.HandlerMillis = 10_000 })
}

// impatient is a player whose requests have a deadline of a second.
func impatient() App {
	app := player()
	scripts := app.Handler
	app.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ctx, cancel := context.WithTimeout(r.Context(), time.Second)
		defer cancel()
		scripts.ServeHTTP(w, r.WithContext(ctx))
	})
	return app
}

func TestADeadlineLetsAHandlerGoOnThoughItsQuestionIsRefused(t *testing.T) {
	InWorld(t, impatient(), func(_ *testing.T, w *World) {
		withoutFar(w)
		var from time.Time
		w.Questions.Relay = func(context.Context, *link.Request, *engine.MovedError) *link.Response {
			if time.Now().Before(from) {
				return &link.Response{Outcome: link.Refused, Reason: "the cell has too many requests waiting"}
			}
			return &link.Response{Outcome: link.Answered, Status: http.StatusOK, Body: []byte("yes")}
		}
		from = time.Now().Add(1500 * time.Millisecond)
		w.Expect(w.Script("a", add, "ask far "+read), "200 error: context deadline exceeded.")
		w.Expect(w.Script("a", add, "ask far "+read), "200 yes.")
		w.Expect(w.Script("a", read), "200 2.")
	})
}

func TestADeadlineLetsAHandlerGoOnWithoutItsAnswer(t *testing.T) {
	InWorld(t, impatient(), func(_ *testing.T, w *World) {
		withoutFar(w)
		w.Expect(w.Script("a", add, "ask far "+read), "200 error: context deadline exceeded.")
		w.Expect(w.Script("a", "ask a sleep 5s"), "200 error: context deadline exceeded.")
		time.Sleep(5 * time.Second)
		w.Expect(w.Script("a", read), "200 1.")
	})
}

func TestATaskAsksAfterItsCellHasMoved(t *testing.T) {
	app := player()
	scripts := app.Handler
	app.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if scripts.ServeHTTP(w, r); r.URL.Path == "/start" {
			Check(sluice.Start(r.Context(), "t", func(ctx context.Context) ([]byte, error) {
				time.Sleep(2 * time.Second)
				return sluice.Ask(ctx, "b", []byte(read))
			}))
		}
	})
	app.OnResult = func(ctx context.Context, _ string, result []byte, failure error) error {
		Must(sluice.Tx(ctx).Exec(`UPDATE t SET n = ?`, fmt.Sprintf("%s %v", result, failure)))
		return nil
	}
	InWorld(t, app, func(_ *testing.T, w *World) {
		w.Expect(w.ScriptAt("a", "/start", read), "200")
		w.Link() // The task's first heartbeat leaves as soon as its cell has.
		w.RollOut()
		w.Expect(w.Script("b", add, add), "200")
		time.Sleep(5 * time.Second)
		w.Expect(w.Script("a", read), "200 2 <nil>.")
	}, func(l *launch.Limits) { l.GraceMillis = 60_000 })
}

func TestOnlyARealQuestionIsEvidence(t *testing.T) {
	InWorld(t, player(), func(t *testing.T, w *World) {
		w.Expect(w.Script("b", add), "200")
		for _, rehearsed := range []bool{true, true, false} {
			if a := Must(w.Questions.Put(t.Context(), question.Question{From: "a", To: "b", Payload: []byte("fail"), Rehearsed: rehearsed})); a.Status != 500 {
				t.Fatalf("the answer is %+v", a)
			}
		}
		if w.ExpectSeries("requests to OnAsk", 1, 1, 0); w.Traffic().Errors != 1 {
			t.Errorf("%d errors are counted", w.Traffic().Errors)
		}
	})
}

func TestARehearsedQuestionLeavesNoMemo(t *testing.T) {
	app := player()
	app.OnAsk = func(ctx context.Context, _ string, _ []byte) ([]byte, error) {
		return sluice.Memo(ctx, "rate", func() ([]byte, error) { return fmt.Append(nil, sluice.Rehearsing(ctx)), nil })
	}
	InWorld(t, app, func(t *testing.T, w *World) {
		w.Expect(w.Script("b", add), "200")
		for _, rehearsed := range []bool{true, false, true} {
			if a := Must(w.Questions.Put(t.Context(), question.Question{From: "a", To: "b", Rehearsed: rehearsed})); string(a.Data) != fmt.Sprint(rehearsed) {
				t.Errorf("rehearsed is %v, and was %s when the memo was loaded", rehearsed, a.Data)
			}
		}
	})
}

func TestAnAnswerStandsInOnlyWhereThatIsUnambiguous(t *testing.T) {
	of := func(what string) question.Question { return question.Question{To: "shop", Payload: []byte(what)} }
	none := func(context.Context, question.Question) (question.Answer, error) { return question.Answer{}, io.EOF }
	varies := func(e question.Exchange) bool { return e.Varies }

	two := question.NewTranscript([]question.Exchange{{Question: of("price of 7 at 1")}, {Question: of("price of 8 at 1")}}, none)
	if two.MarkVarying(0); slices.ContainsFunc(two.Exchanges(), varies) {
		t.Error("two questions to one cell can get each other's answers")
	}

	unlike := question.NewTranscript([]question.Exchange{{Question: of("price at 1")}, {Question: of("stock at 1"), Answer: question.Answer{Data: []byte("stock")}}}, none)
	unlike.MarkVarying(0)
	if got, _ := unlike.Put(t.Context(), of("stock at 2")); string(got.Data) != "stock" {
		t.Errorf("a question that came out of turn got %q", got.Data)
	}
	if _, err := unlike.Put(t.Context(), of("shelf at 2")); err == nil {
		t.Error("a third question got another's answer")
	}

	holder := question.NewTranscript([]question.Exchange{{Question: of("price")}}, none)
	holder.MarkVarying(0)
	if _, err := question.NewTranscript(holder.Exchanges(), none).Put(t.Context(), of("price")); err == nil {
		t.Error("a run goes on, though a question that was taken to vary has come again")
	}
	holder.NoteAsked(of("price"))
	if holder.MarkVarying(0); slices.ContainsFunc(holder.Exchanges(), varies) {
		t.Error("a question that has come again is still taken to vary")
	}
}

// The node's lease has time left by its own clocks, as after a pause that stopped them. Only the store could tell that it has been replaced.
func TestAQuestionToItsOwnNodeIsNotAnsweredOnTheLease(t *testing.T) {
	InWorld(t, player(), func(t *testing.T, w *World) {
		w.Expect(w.Script("b", add), "200")
		w.Store.Stalled.Store(true)
		answered := make(chan question.Answer, 1)
		go func() {
			answered <- Must(w.Questions.Put(t.Context(), question.Question{From: "a", To: "b", Payload: []byte(read)}))
		}()
		if time.Sleep(100 * time.Millisecond); len(answered) > 0 {
			t.Error("it was answered without the store")
		}
		if w.Store.Stalled.Store(false); string((<-answered).Data) != "1" {
			t.Error("the answer is wrong")
		}
	})
}
