package blackbox_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice/internal/node/blackbox"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/launch"
)

func TestCellThatKillsItsNodesIsSuspended(t *testing.T) {
	hold := NewHoldUp(t)
	w := NewWorld(t, Counter(map[string]http.HandlerFunc{"/hold": hold.Serve}))
	for i := range int64(2) {
		w.Attempt(w.Request("poison", "/hold"))
		w.Attempt(w.Request(fmt.Sprint("bystander", i), "/hold"))
		hold.Await(t, 2*(i+1))
		w.Crash()
	}
	w.Expect(w.Request("poison", "/"), "refused: the cell is suspended for 1")
	w.Expect(w.Request("bystander0", "/"), "200 n=1.")
	w.Expect(w.Request("bystander1", "/"), "200 n=1.")
	inherited := blackbox.Read(w.Copier.Dir, w.Release()+1, blackbox.Death{})
	if len(inherited) == 0 {
		t.Error("a new release knows nothing of the old one's crashes")
	}
	for _, seen := range inherited {
		if seen != blackbox.WithStrikes(1) {
			t.Errorf("a new release inherits %+v, want one strike and no suspension", seen)
		}
	}
}

func TestCellThatKillsItsNodesOnOneHostAfterAnotherIsSuspended(t *testing.T) {
	hold := NewHoldUp(t)
	w := NewWorld(t, Counter(map[string]http.HandlerFunc{"/hold": hold.Serve}))
	w.Expect(w.Request("poison", "/"), "200 n=1.")
	for i := range int64(2) {
		w.Attempt(w.Request("poison", "/hold"))
		hold.Await(t, i+1)
		lost, remains := w.Kernel.Name, launch.ReadRemains(w.Copier.Dir, false).Pack()
		w.Kill()
		moves := w.Start(1)
		Check(w.Recover(t.Context(), control.RecoverOrder{Order: control.Order{Target: w.Kernel.Name}, Lost: lost, Exited: true, Moves: moves, Remains: remains}))
	}
	w.Expect(w.Request("poison", "/"), "refused: the cell is suspended for 1")
}

// dieDuring crashes the node while a new request to the cell is in hold.
func dieDuring(w *World, cell string, hold *HoldUp) {
	before := hold.Entered.Load()
	w.Attempt(w.Request(cell, "/hold"))
	hold.Await(w.T, before+1)
	w.Crash()
}

func TestCellThatOnlyHappenedToRunIsNotSuspended(t *testing.T) {
	var hold *HoldUp
	w := NewWorld(t, Counter(map[string]http.HandlerFunc{"/hold": func(w http.ResponseWriter, r *http.Request) { hold.Serve(w, r) }}))
	for i := range 4 {
		hold = NewHoldUp(t)
		r := w.Request("a", "/hold")
		w.Attempt(r)
		hold.Await(t, 1)
		w.Crash()
		hold.Release()
		w.Expect(Retried(r), fmt.Sprintf("200 n=%d.", i+1))
	}
}

func TestNodeOutlivesItsBlackBox(t *testing.T) {
	w := NewWorld(t, Counter(nil))
	Check(os.Truncate(filepath.Join(w.Copier.Dir, blackbox.FileName), 0))
	w.Expect(w.Request("a", "/"), "200 n=1.")
}

func TestSuspensionDoublesAndEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hold := NewHoldUp(t)
		w := NewWorld(t, Counter(map[string]http.HandlerFunc{"/hold": hold.Serve}))
		dieDuring(w, "a", hold)
		for _, seconds := range []int{15, 30, 60, 120, 240, 480, 480} {
			length := time.Duration(seconds) * time.Second
			dieDuring(w, "a", hold)
			w.Expect(w.Request("a", "/"), fmt.Sprintf("refused: the cell is suspended for %v more", length))
			time.Sleep(length - time.Second)
			w.Expect(w.Request("a", "/"), "refused: the cell is suspended for 1s more")
			time.Sleep(time.Second)
			w.Expect(w.Request("a", "/read"), "200 n=0.")
		}
		time.Sleep(blackbox.StrikesLast + time.Second)
		w.Expect(w.Request("a", "/read"), "200 n=0.")
		dieDuring(w, "a", hold)
		w.Expect(w.Request("a", "/"), "200 n=1.")
	})
}

func TestASuccessorUnderTheNewNumberInheritsTheSuspects(t *testing.T) {
	w, dead := NewWorld(t, Counter(nil)), t.TempDir()
	blackbox.Open(dead, 1, 1).Inherit(map[keyspace.Hash]blackbox.Sighting{7: blackbox.WithStrikes(3)})
	w.Kernel.Running.Inherit(dead, false)
	w.RenumberTo(3)
	if got := blackbox.Read(w.Copier.Dir, 3, blackbox.Death{})[7].Strikes(); got != 3 {
		t.Errorf("the suspect has %d strikes, want 3", got)
	}
}
