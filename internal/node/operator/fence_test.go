package operator_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"sluice.dev/sluice"
	"sluice.dev/sluice/internal/node/celldb"
	"sluice.dev/sluice/internal/node/kernel"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/node/overwrite"
	"sluice.dev/sluice/internal/protocol/cellmove"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/purge"
	"sluice.dev/sluice/internal/testkit"
)

func TestKeysAndTimersTravelAndNoRestoreIsHeardOf(t *testing.T) {
	testkit.Slow(t)
	app := Counter(map[string]http.HandlerFunc{"/timer": func(_ http.ResponseWriter, r *http.Request) { SetTimer(r.Context(), 5*time.Second) }})
	app.OnTimer = func(ctx context.Context, _ string, _ []byte) error {
		Must(From(ctx).Tx.Exec(`UPDATE counter SET n = n + 1000`))
		return nil
	}
	app.OnRestore = func(context.Context, string) error { return errors.New("a move is no restore") }
	// Either fleet's range may be the older, and their commits have the same numbers.
	for _, older := range []string{"east", "west"} {
		t.Run(older, func(t *testing.T) {
			InWorld(t, app, func(t *testing.T, w *World) {
				time.Sleep(15 * time.Minute)
				east, west := ends(w)
				if older == "west" {
					east, west = west, east
				}
				for i := 1; i <= 20; i++ {
					east.Expect(Keyed(east.Request("a", "/"), fmt.Sprint(i)), fmt.Sprintf("200 n=%d.", i))
				}
				east.Expect(east.Request("a", "/timer"), "200 n=21.")
				moveUntil(east, west, "leave")
				time.Sleep(10 * time.Second)
				Check(east.MoveTo(west).Run(t.Context()))
				time.Sleep(time.Second)
				for i := 1022; i <= 1050; i++ {
					west.Expect(Keyed(west.Request("a", "/"), fmt.Sprint(i)), fmt.Sprintf("200 n=%d.", i))
				}
				time.Sleep(10 * time.Minute)
				for i := 1; i <= 20; i++ {
					west.Expect(Keyed(west.Request("a", "/"), fmt.Sprint(i)), fmt.Sprintf("200 n=%d.", i))
				}
				time.Sleep(2 * time.Minute)
				west.Expect(Keyed(west.Request("a", "/"), "1"), "200 n=1051.")
			})
		})
	}
}

func TestATimerWaitsInAFrozenCellAndFiresWhenTheMoveIsCalledOff(t *testing.T) {
	app := Counter(map[string]http.HandlerFunc{"/timer": func(_ http.ResponseWriter, r *http.Request) { SetTimer(r.Context(), time.Second) }})
	app.OnTimer = func(ctx context.Context, _ string, _ []byte) error {
		Add(ctx)
		return nil
	}
	InWorld(t, app, func(t *testing.T, w *World) {
		east, west := ends(w)
		w.Expect(w.Request("a", "/timer"), "200 n=1.")
		moveUntil(east, west, "send")
		frozen := w.Commits("a")
		if time.Sleep(time.Minute); w.Commits("a") != frozen {
			t.Error("the frozen cell has changed")
		}
		Check(cellmove.CallOff(t.Context(), east))
		time.Sleep(time.Second)
		w.Expect(w.Request("a", "/read"), "200 n=2.")
	})
}

func TestWhatStaysBehindIsPurgedAndRefusesForGood(t *testing.T) {
	InWorld(t, Closable(), func(t *testing.T, w *World) {
		east, west := ends(w)
		w.Expect(Keyed(w.Confide("a", "the customer's secret"), "k"), "200")
		w.RollOut()
		Check(east.MoveTo(west).Run(t.Context()))
		if time.Sleep(time.Second); len(w.Intents()) != 1 || w.PurgeRound() {
			t.Fatal("the old place is not purged at once")
		}
		w.ExpectGone("the customer's secret")
		time.Sleep(Forgotten)
		w.Crash()
		if info := w.Info("a"); !kernel.IsEmpty(info) || info.Wake != 0 {
			t.Errorf("what stays is %+v", info)
		}
		if h := w.Expect(w.Request("a", "/"), "410 the cell has moved to west").Header; h.Get(cellmove.Header) != "west" || h.Get("Cache-Control") != "no-store" {
			t.Errorf("the answer has %v", h)
		}
		w.Expect(Retried(w.Request("a", "/")), "refused: the cell has moved")
		Must(east.Do(t.Context(), cellmove.Order{Step: cellmove.Forget, Move: east.Look().Fence.Move}))
		w.Expect(w.Confide("a", "a new customer"), "200")
	})
}

// inEachPhase runs a test on a cell that had two writes, with a moment between them.
func inEachPhase(t *testing.T, test func(t *testing.T, at MoveEnd, file []byte, between cellops.Point)) {
	for phase, before := range map[cellmove.Phase]string{cellmove.Leaving: "leave", cellmove.Arriving: "leave", cellmove.Left: "open", cellmove.Gone: ""} {
		t.Run(string(phase), func(t *testing.T) {
			InWorld(t, Counter(nil), func(t *testing.T, w *World) {
				east, west := ends(w)
				w.Expect(w.Request("a", "/"), "200 n=1.")
				file, between, at := w.RawFile("a"), Moment(), east
				w.Expect(w.Request("a", "/"), "200 n=2.")
				if before == "" {
					Check(east.MoveTo(west).Run(t.Context()))
				} else if moveUntil(east, west, before); phase == cellmove.Arriving {
					at = west
				}
				if test(t, at, file, between); at.Look().Fence.Phase != phase {
					t.Fatalf("the cell is %+v", at.Look())
				}
				Check(east.MoveTo(west).Run(t.Context()))
				west.Expect(west.Request("a", "/"), "200 n=3.")
			})
		})
	}
}

func TestNoOperatorOverwritesAFence(t *testing.T) {
	inEachPhase(t, func(t *testing.T, at MoveEnd, file []byte, between cellops.Point) {
		ctx := t.Context()
		ExpectRefusal(t, at.Operator.Delete(ctx, cellops.Deletion{Cell: "a", Key: "1"}), http.StatusConflict, "the cell ")
		ExpectRefusal(t, at.Purger.BeginPurge(ctx, purge.Intent{ID: purge.NewID(), Cell: "a"}), http.StatusConflict, "the cell ")
		ExpectRefusal(t, at.Overwrite("a", io.NewSectionReader(bytes.NewReader(file), 0, int64(len(file))), 0, overwrite.UnlessEmpty(true)), http.StatusConflict, "the cell ")
		if _, err := at.Statement("a", "UPDATE counter SET n = 0", "2"); err == nil {
			t.Error("a statement has run")
		}
		if found, err := at.TryRestore("a", between); err == nil && found.Verdict == cellops.Take {
			t.Error("the cell was restored")
		}
		err := at.Backups.PutBack(ctx, cellops.Parcel{Cell: "a", Bytes: int64(len(file))}, celldb.NewSpool(file), cellops.WriteTerms{Key: "3", Replace: true})
		if passedOver := err == nil; passedOver != at.Look().Fence.HasMoved() {
			t.Errorf("a backup's restore says %v", err)
		}
	})
}

// The library of 0.5.0 refuses a file whose header has a format above 1.
func TestOnlyAFencedCellHasTheNewFormat(t *testing.T) {
	const atFormat = 72
	inEachPhase(t, func(t *testing.T, at MoveEnd, file []byte, _ cellops.Point) {
		if fenced := at.RawFile("a"); file[atFormat] != 1 || fenced[atFormat] != 2 {
			t.Errorf("the formats are %d and %d", file[atFormat], fenced[atFormat])
		}
	})
	t.Run("arrived", func(t *testing.T) {
		InWorld(t, Counter(nil), func(t *testing.T, w *World) {
			east, west := ends(w)
			w.Expect(w.Request("a", "/"), "200 n=1.")
			if Check(east.MoveTo(west).Run(t.Context())); west.RawFile("a")[atFormat] != 1 {
				t.Error("a program of 0.5.0 could not open the cell")
			}
		})
	})
}

func TestARestoreBringsNoFenceBackAndUndoesNoArrival(t *testing.T) {
	InWorld(t, Counter(nil), func(t *testing.T, w *World) {
		east, west := ends(w)
		w.Expect(w.Request("a", "/"), "200 n=1.")
		moveUntil(east, west, "send")
		frozen := Moment()
		Check(cellmove.CallOff(t.Context(), east))
		w.Expect(w.Request("a", "/"), "200 n=2.")
		w.RestoreCell("a", frozen)
		w.Expect(w.Request("a", "/"), "200 n=2.")
		moveUntil(east, west, "open")
		arriving := Moment()
		Check(east.MoveTo(west).Run(t.Context()))
		arrived := Moment()
		west.Expect(west.Request("a", "/"), "200 n=3.")
		for _, early := range []cellops.Point{frozen, arriving} {
			if _, err := west.TryRestore("a", early); err == nil || !strings.Contains(err.Error(), "still in another fleet") {
				t.Errorf("a restore to before the arrival says %v", err)
			}
		}
		west.RestoreCell("a", arrived)
		west.Expect(west.Request("a", "/read"), "200 n=2.")
	})
}

func TestMailHoldsAMoveAndWaitsForACellThatIsAway(t *testing.T) {
	testkit.Slow(t)
	var closed atomic.Bool
	InWorld(t, Gated(&closed), func(t *testing.T, w *World) {
		east, west := ends(w)
		closed.Store(true)
		w.Expect(w.Mailing("a", "b 1"), "200")
		w.Expect(w.Mailing("b", "a 1"), "200")
		time.Sleep(15 * time.Minute)
		if err := east.MoveTo(west).Run(t.Context()); err == nil || !strings.Contains(err.Error(), "has mail to deliver") {
			t.Fatalf("the move says %v", err)
		}
		if sender := Must(w.Operator.Mover.SenderTo(t.Context(), "a")); sender != "b" {
			t.Errorf("mail waits in %q", sender)
		}
		closed.Store(false)
		w.ExpectLog(11*time.Minute, "a", "b:1")
		if sender := Must(w.Operator.Mover.SenderTo(t.Context(), "a")); sender != "" {
			t.Errorf("mail waits in %q", sender)
		}
		moveUntil(east, west, "leave")
		w.Expect(w.Mailing("b", "a 2"), "200")
		time.Sleep(time.Minute)
		Check(east.MoveTo(west).Run(t.Context()))
		west.Expect(west.Mailing("b", "a elsewhere"), "200")
		west.ExpectLog(11*time.Minute, "a", "b:1 b:elsewhere")
		Check(west.MoveTo(east).Run(t.Context()))
		w.Expect(w.Mailing("a", "b 2"), "200")
		w.ExpectLog(11*time.Minute, "a", "b:1 b:elsewhere b:2")
		w.ExpectLog(0, "b", "a:1 a:2")
	})
}

func TestSocketsOutlastAFreezeAndEndWhenTheCellLeaves(t *testing.T) {
	InWorld(t, Chat(), func(t *testing.T, w *World) {
		east, west := ends(w)
		w.Open("a", "s")
		moveUntil(east, west, "leave")
		Check(cellmove.CallOff(t.Context(), east))
		w.Say("a", "hello")
		poll := w.Attempt(w.Poll("a", "s", w.ExpectMessages("a", "s", 0, "hello")))
		moveUntil(east, west, "open")
		w.ExpectFrom(poll, "410")
		w.Expect(w.Handshake("a", "/accept", "another"), "410 the cell has moved")
		Check(east.MoveTo(west).Run(t.Context()))
		west.Expect(west.Poll("a", "s", 0), "410")
	})
}

func TestATaskOfTheOldPlaceIsLostAtTheNewOne(t *testing.T) {
	InWorld(t, Starter(func(ctx context.Context) ([]byte, error) {
		<-ctx.Done()
		return []byte("late"), nil
	}), func(t *testing.T, w *World) {
		east, west := ends(w)
		w.Expect(w.Request("a", "/start"), "200")
		Check(east.MoveTo(west).Run(t.Context()))
		west.ExpectLog(5*time.Minute, "a", "t=lost@1")
	}, WithGrace)
}

func TestNeitherADetachedRequestNorAQuestionReachesAFencedCell(t *testing.T) {
	app := Counter(map[string]http.HandlerFunc{"/ask": func(_ http.ResponseWriter, r *http.Request) {
		_, _ = sluice.Ask(r.Context(), "a", nil) // The request is refused, whatever its handler makes of the error.
	}})
	app.OnAsk = func(context.Context, string, []byte) ([]byte, error) { return nil, nil }
	app.Detached, app.Serve = func(r *http.Request) bool { return r.URL.Path == "/d" }, http.NotFoundHandler()
	InWorld(t, app, func(t *testing.T, w *World) {
		east, west := ends(w)
		w.Expect(w.Request("a", "/"), "200 n=1.")
		moveUntil(east, west, "leave")
		if got := w.Detach(w.Request("a", "/d")); !got.IsPostponed() {
			t.Errorf("a detached request got %s", got.Rest())
		}
		Check(east.MoveTo(west).Run(t.Context()))
		if got := w.Detach(w.Request("a", "/d")).Rest(); !strings.HasPrefix(got, "410 the cell has moved") {
			t.Errorf("a detached request got %s", got)
		}
		w.Expect(w.Request("b", "/ask"), "refused: a question to another cell had no answer: the cell has moved")
	})
}
