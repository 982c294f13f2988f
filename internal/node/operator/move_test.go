package operator_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/cellmove"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/launch"
	"sluice.dev/sluice/internal/protocol/link"
	"sluice.dev/sluice/internal/testkit"
)

// ends returns cell a in a world, and in another.
func ends(w *World) (east, west MoveEnd) {
	return MoveEnd{World: w, Name: "east", Cell: "a"}, MoveEnd{World: w.Elsewhere(), Name: "west", Cell: "a"}
}

var errCut = errors.New("the call was cut off")

// moveUntil runs a move whose command dies just before a call.
func moveUntil(from, to MoveEnd, last string) {
	dead := false
	from.Around = func(name string, call func(context.Context) error) error {
		if dead = dead || name == last; dead {
			return errCut
		}
		return call(from.T.Context())
	}
	to.Around = from.Around
	if err := from.MoveTo(to).Run(from.T.Context()); !errors.Is(err, errCut) {
		from.T.Fatalf("the move says %v", err)
	}
}

// customer adds to a Counter, at the old place unless that sends it on.
type customer struct {
	east, west MoveEnd
	count      int
}

// write reports whether the cell served. It fails unless that has every acknowledged write and no other, or if both places serve.
func (c *customer) write() bool {
	t := c.east.T
	t.Helper()
	response := <-c.east.Attempt(c.east.Request("a", "/"))
	if response.Outcome == link.Answered && response.Status == http.StatusGone {
		response = <-c.west.Attempt(c.west.Request("a", "/"))
	} else if there := c.west.Look(); there.Bytes > 0 {
		c.west.Expect(c.west.Request("a", "/"), "refused: the cell is arriving from east")
	}
	if response.IsPostponed() {
		return false
	}
	if c.count++; Describe(response) != fmt.Sprintf("200 n=%d.", c.count) {
		t.Fatalf("write %d got %s", c.count, Describe(response))
	}
	return true
}

// The ways in which one call can go wrong. A leader that dies is one of the first two.
var mishaps = map[string]func(w *World, call func(context.Context) error){
	"it is lost":         func(*World, func(context.Context) error) {},
	"its answer is lost": func(w *World, call func(context.Context) error) { _ = call(w.T.Context()) },
	"its node dies after saving": func(w *World, call func(context.Context) error) {
		_ = call(w.T.Context())
		w.Crash()
	},
	"its node dies before saving": func(w *World, call func(context.Context) error) {
		w.Store.Stalled.Store(true)
		var calling sync.WaitGroup
		calling.Go(func() { _ = call(w.T.Context()) })
		time.Sleep(100 * time.Millisecond)
		told := w.Attempt(w.Request("a", "/read"))
		time.Sleep(100 * time.Millisecond)
		before := len(told) > 0
		w.Kill()
		synctest.Wait()
		w.Store.Stalled.Store(false)
		calling.Wait()
		w.Crash()
		if fence := (MoveEnd{World: w, Cell: "a"}).Look().Fence; before && (<-told).Status == http.StatusGone && !fence.HasMoved() {
			w.T.Error("a client was sent on by a fence that was not saved")
		}
	},
}

func TestAMoveCanBeInterruptedAtEveryCall(t *testing.T) {
	testkit.Slow(t)
	calls := []string{"look", "look", "freeze", "send", "take", "look", "leave", "open", "clear"}
	for at, name := range calls {
		for mishap := range mishaps {
			for _, then := range []string{"it goes on", "it is run again", "it is called off"} {
				t.Run(fmt.Sprintf("%d %s/%s/%s", at, name, mishap, then), func(t *testing.T) {
					InWorld(t, Counter(nil), func(t *testing.T, w *World) { interrupt(t, w, calls[:at+1], mishap, then) })
				})
			}
		}
	}
}

// interrupt has the last of some calls go wrong. A customer writes before each call, and every call comes once more at the end.
func interrupt(t *testing.T, w *World, calls []string, mishap, then string) {
	east, west := ends(w)
	c, ctx := &customer{east: east, west: west}, t.Context()
	var made []string
	var late []func(context.Context) error
	dead := false
	watch := func(e *MoveEnd) {
		e.Around = func(name string, call func(context.Context) error) error {
			if c.write(); dead {
				return errCut
			}
			if made = append(made, name); name != "freeze" { // A late freeze begins a new move.
				late = append(late, call)
			}
			if len(made) != len(calls) {
				return call(ctx)
			}
			mishaps[mishap](e.World, call)
			dead = then != "it goes on"
			return errCut
		}
	}
	watch(&east)
	watch(&west)
	move := east.MoveTo(west)
	err := move.Run(ctx)
	if !errors.Is(err, errCut) || !slices.Equal(made[:len(calls)], calls) {
		t.Fatalf("after %q the move says %v", made, err)
	}
	if !c.write() && !errors.As(err, new(cellmove.UnfinishedError)) {
		t.Errorf("the cell does not serve, and the move says only %v", err)
	}
	if dead = false; then == "it is called off" {
		hasLeft := east.Look().Fence.HasMoved()
		if err := cellmove.CallOff(ctx, east); hasLeft != (err != nil) {
			t.Fatalf("calling it off says %v", err)
		}
		if Check(move.Tidy(ctx)); !hasLeft && (!c.write() || !west.Look().IsBlank()) {
			t.Fatalf("the places have %+v and %+v", east.Look(), west.Look())
		}
	}
	Check(move.Run(ctx))
	Check(move.Run(ctx))
	for _, call := range late {
		_ = call(ctx)
	}
	east.Crash()
	west.Crash()
	if !c.write() || east.Look().Fence.Phase != cellmove.Gone || west.Look().Fence.Phase != "" {
		t.Errorf("the places have %+v and %+v", east.Look(), west.Look())
	}
}

func TestALateCopyOfAMoveThatWasCalledOffNeverServes(t *testing.T) {
	InWorld(t, Counter(nil), func(t *testing.T, w *World) {
		east, west := ends(w)
		c, slow := &customer{east: east, west: west}, west
		c.write()
		slow.Around = func(name string, call func(context.Context) error) error {
			if name == "take" {
				Check(cellmove.CallOff(t.Context(), east))
				c.write()
			}
			return call(t.Context())
		}
		if err := east.MoveTo(slow).Run(t.Context()); err == nil || !strings.Contains(err.Error(), "called off") {
			t.Fatalf("the move says %v", err)
		}
		Check(east.MoveTo(west).Run(t.Context()))
		west.Expect(west.Request("a", "/read"), "200 n=2.")
	})
}

func TestACellMovesBackAndAMoveBackThatIsCalledOffLeavesTheFence(t *testing.T) {
	InWorld(t, Counter(nil), func(t *testing.T, w *World) {
		east, west := ends(w)
		east.Expect(east.Request("a", "/"), "200 n=1.")
		Check(east.MoveTo(west).Run(t.Context()))
		west.Expect(west.Request("a", "/"), "200 n=2.")
		moveUntil(west, east, "leave")
		Check(cellmove.CallOff(t.Context(), west))
		Check(west.MoveTo(east).Tidy(t.Context()))
		east.Expect(east.Request("a", "/"), "410 the cell has moved to west")
		west.Expect(west.Request("a", "/"), "200 n=3.")
		Check(west.MoveTo(east).Run(t.Context()))
		east.Expect(east.Request("a", "/"), "200 n=4.")
		for time.Sleep(time.Second); east.PurgeRound() || west.PurgeRound(); {
			t.Fatal("a purge lingers")
		}
		east.Crash()
		east.Expect(east.Request("a", "/"), "200 n=5.")
		west.Expect(west.Request("a", "/"), "410 the cell has moved to east")
	})
}

func TestAMoveIsRefusedWithoutFreezingTheCellForLong(t *testing.T) {
	InWorld(t, Counter(nil), func(t *testing.T, w *World) {
		east, west := ends(w)
		refused := func(to MoveEnd, text string) {
			t.Helper()
			if err := east.MoveTo(to).Run(t.Context()); err == nil || !strings.Contains(err.Error(), text) {
				t.Fatalf("the move says %v, not %q", err, text)
			}
		}
		refused(west, "the cell is empty")
		east.Expect(east.Request("a", "/"), "200 n=1.")
		west.Expect(west.Request("a", "/"), "200 n=1.")
		refused(west, "has a cell of that name")
		small := MoveEnd{World: w.Elsewhere(func(l *launch.Limits) { l.CellBytes = 100 }), Name: "small", Cell: "a"}
		refused(small, "limits.cell")
		east.Announce(Restoring(1))
		refused(small, "a restore holds the cell")
		east.Announce(cellops.Notice{Over: 1})
		east.Expect(east.Request("a", "/"), "200 n=2.")
		moveUntil(east, small, "send")
		refused(west, "the cell is moving to small")
	})
}

func TestTheOldPlaceKeepsItsDataIfTheNewOneHasLostIt(t *testing.T) {
	InWorld(t, Counter(nil), func(t *testing.T, w *World) {
		east, west := ends(w)
		east.Expect(east.Request("a", "/"), "200 n=1.")
		moveUntil(east, west, "open")
		Must(west.Do(t.Context(), cellmove.Order{Step: cellmove.Forget, Move: west.Look().Fence.Move}))
		if err := east.MoveTo(west).Run(t.Context()); err == nil || east.Look().Bytes == 0 {
			t.Errorf("the move says %v, and leaves %+v", err, east.Look())
		}
	})
}

func TestACellThatIsTooLargeForTheLogMoves(t *testing.T) {
	InWorld(t, Scripted(Blobs), func(t *testing.T, w *World) {
		east, west := ends(w)
		const sum = `SELECT count(*) || ' ' || hex(substr(max(v), 1, 8)) FROM t`
		want := Describe(w.Expect(Keyed(w.Script("a", Megabyte, Megabyte, Megabyte, sum), "k"), "200 48 "))
		Check(east.MoveTo(west).Run(t.Context()))
		west.Crash()
		west.Expect(Keyed(west.Script("a", Megabyte, Megabyte, Megabyte, sum), "k"), want)
		west.Expect(west.Script("a", sum), want)
	})
}
