package repair_test

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/letters"
)

var everyCell = letters.Subjects{Ranges: EveryCell}

// wantLetters does what a leader does. Each is "KIND FROM>TO FIRST-LAST".
func wantLetters(w *World, of letters.Subjects, meanwhile func(), want ...string) {
	w.T.Helper()
	answer := Must(w.Settler.Claims(w.T.Context(), letters.ClaimsOrder{Range: keyspace.Root, Subjects: of}))
	meanwhile()
	slices.SortFunc(answer.Claims, func(a, b letters.Claim) int { return a.Subject.Compare(b.Subject) })
	breaks := Must(w.Settler.Check(w.T.Context(), letters.CheckOrder{Range: keyspace.Root, Claims: answer.Claims}))
	for _, cell := range answer.Unread {
		breaks = append(breaks, letters.Hidden(cell))
	}
	var got []string
	for _, b := range slices.SortedFunc(slices.Values(breaks), letters.Break.Compare) {
		got = append(got, fmt.Sprintf("%s %s>%s %d-%d", b.Kind, b.Sender, b.Recipient, b.First, b.Last))
	}
	if !slices.Equal(got, want) {
		w.T.Errorf("the letters are %q, not %q", got, want)
	}
}

func TestTheLettersThatARepairHasCostAreNamed(t *testing.T) {
	var closed atomic.Bool
	InWorld(t, Gated(&closed), func(t *testing.T, w *World) {
		exchange := func(n int) {
			w.Expect(w.Mailing("a", fmt.Sprint("b ", n)), "200")
			w.Expect(w.Mailing("b", fmt.Sprint("c ", n)), "200")
			time.Sleep(time.Minute)
		}
		exchange(1)
		restart(w, func(string) {})
		exchange(2)
		exchange(3)
		wantLetters(w, everyCell, func() { exchange(4) })
		restart(w, corruptCell(w, "b"))
		wantDamaged(w, "b")
		wantLetters(w, everyCell, func() {}, "unknown b>b 0-0")
		if got := repair(w, time.Time{}, nil); got != "[b:left]" {
			t.Fatalf("the repair says %s", got)
		}
		lost := []string{"missing a>b 2-4", "extra b>c 2-4"}
		wantLetters(w, letters.Subjects{Cells: []cellops.CellID{cellops.IDOf("b")}}, func() { exchange(5) }, lost...)
		w.ExpectLog(0, "b", "a:1 a:5")
		w.ExpectLog(0, "c", "b:1 b:2 b:3 b:4 b:5")
		closed.Store(true)
		exchange(6)
		wantLetters(w, everyCell, func() {}, lost...)
		wantLetters(w, letters.Subjects{Cells: []cellops.CellID{cellops.IDOf("a"), cellops.IDOf("c")}}, func() {})
	})
}

func TestNoLetterIsCalledMissingOrExtraBecauseACellHasMoved(t *testing.T) {
	InWorld(t, Mailer(nil), func(t *testing.T, w *World) {
		east, west := MoveEnd{World: w, Name: "east", Cell: "a"}, MoveEnd{World: w.Elsewhere(), Name: "west", Cell: "a"}
		w.Expect(w.Mailing("a", "b 1"), "200")
		w.Expect(w.Mailing("b", "a 1"), "200")
		west.Expect(west.Mailing("b", "c 1"), "200")
		restart(w, func(string) {})
		time.Sleep(time.Minute)
		Check(east.MoveTo(west).Run(t.Context()))
		wantLetters(w, everyCell, func() {})
		wantLetters(west.World, everyCell, func() {})

		Check(west.MoveTo(east).Run(t.Context()))
		wantLetters(w, everyCell, func() {})
		claims := Must(w.Settler.Claims(t.Context(), letters.ClaimsOrder{Range: keyspace.Root, Subjects: everyCell})).Claims
		if len(claims) != 2 {
			t.Errorf("once the cell is back, its letters are compared again, but the claims are %+v", claims)
		}
	})
}
