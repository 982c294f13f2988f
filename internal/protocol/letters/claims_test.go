package letters

import (
	"testing"

	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

func TestSubjectsAreNamedOrLieInARange(t *testing.T) {
	a, b, c := cellops.IDOf("a"), cellops.IDOf("b"), cellops.IDOf("c")
	is := Subjects{Ranges: []keyspace.Range{keyspace.At(a.Hash, 20)}, Cells: []cellops.CellID{b}}.Matcher()
	if !is(a) || !is(b) || is(c) {
		t.Errorf("they are %v, %v and %v", is(a), is(b), is(c))
	}
}

func TestALetterThatItsRecipientMayHaveForgottenIsNotMissing(t *testing.T) {
	witness, subject := End{Cell: cellops.IDOf("a")}, NewLedger()
	old, kept, lost := Span{trackedOrigins, 1, 2}, Span{trackedOrigins + 1, 3, 4}, Span{trackedOrigins + 2, 5, 6}
	subject.Had[witness.Cell.Check] = Had{Letters: Spans{kept}, Forgets: true}
	breaks := Claim{Witness: witness, Delivered: Spans{old, kept, lost}}.Breaks("b", subject)
	if len(breaks) != 1 || breaks[0].Kind != Missing || breaks[0].Span != lost {
		t.Errorf("the breaks are %v", breaks)
	}
}
