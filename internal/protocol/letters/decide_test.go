package letters

import (
	"reflect"
	"slices"
	"testing"

	"sluice.dev/sluice/internal/protocol/cellops"
)

func TestWhatEarlierVersionsAndPurgesLeaveOpen(t *testing.T) {
	const old, run, then = 7, trackedOrigins, 1000
	waiting := Sent{Waiting: Spans{{old, 40, 50}}}
	sender := End{Restored: true, Until: then}
	waitsAgain := &SenderChange{Former: []Sent{{}}, Target: waiting}
	lost := &RecipientChange{Lost: Spans{{old, 41, 90}}}
	delivered := Sent{Path: Spans{{run, 1, 3}}, Waiting: Spans{{run, 3, 3}}}
	arrivedLater := &SenderChange{Former: []Sent{{Path: delivered.Path}}, Target: delivered}
	for name, c := range map[string]struct {
		pair Pair
		sent Sent
		want Decision
	}{
		"an untracked letter that waits again is delivered": {
			Pair{From: sender, Sender: waitsAgain, Had: Had{UnrecordedUntil: then}}, waiting, Decision{},
		},
		"unless an earlier version may have forgotten that it came": {
			Pair{From: sender, Sender: waitsAgain, Had: Had{UnrecordedUntil: then + 60}}, waiting, Decision{Withdrawn: waiting.Waiting, Unknown: waiting.Waiting},
		},
		"which it has not if the recipient still knows the origin": {
			Pair{From: sender, Sender: waitsAgain, Had: Had{Letters: Spans{{old, 1, 45}}, UnrecordedUntil: then + 60}}, waiting, Decision{},
		},
		"or if the letter had never left": {
			Pair{From: sender, Sender: &SenderChange{Former: []Sent{waiting}, Target: waiting}, Had: Had{UnrecordedUntil: then + 60}}, waiting, Decision{},
		},
		"untracked letters that a recipient loses are unknown": {
			Pair{Recipient: lost}, Sent{}, Decision{Unknown: lost.Lost},
		},
		"unless both go back to one time": {
			Pair{From: sender, Recipient: lost, Together: true}, Sent{}, Decision{},
		},
		"a letter that was on its way is owed if the recipient may have lost it": {
			Pair{From: sender, To: sender, Together: true, Sender: arrivedLater, Recipient: &RecipientChange{Partial: true}}, delivered, Decision{Owed: delivered.Waiting},
		},
		"and is missing if it went to a cell that has been purged": {
			Pair{From: sender, To: sender, Together: true, Sender: arrivedLater}, delivered, Decision{Withdrawn: delivered.Waiting, Missing: delivered.Waiting},
		},
		"but is unknown if that cell is older than the history, and may have forgotten it": {
			Pair{From: sender, To: sender, Together: true, Sender: arrivedLater, Had: Had{Forgets: true}}, delivered, Decision{Withdrawn: delivered.Waiting, Unknown: delivered.Waiting},
		},
		"lost letters are unknown if an earlier version has let a later one pass them during the restore": {
			Pair{Recipient: &RecipientChange{Lost: Spans{{run, 1, 2}}}, Had: Had{Letters: delivered.Path, UnrecordedUntil: then}}, Sent{Path: delivered.Path}, Decision{Unknown: Spans{{run, 1, 2}}},
		},
		"a purged recipient gets only what waits": {
			Pair{From: sender, Sender: &SenderChange{Former: []Sent{{}}, Target: delivered}, Traceless: true}, delivered,
			Decision{Owed: delivered.Waiting, Missing: Spans{{run, 1, 2}}},
		},
	} {
		if got := c.pair.Decide(c.sent, nil); !reflect.DeepEqual(got, c.want) {
			t.Errorf("%s: got %+v, want %+v", name, got, c.want)
		}
	}
}

func TestABreakNamesEachLetter(t *testing.T) {
	b := Break{Kind: Missing, From: cellops.IDOf("a"), Recipient: "b\n", Span: Span{trackedOrigins + 1, 4, 5}}
	if got, want := slices.Collect(b.IDs()), []string{"2000000000000001-4", "2000000000000001-5"}; !slices.Equal(got, want) {
		t.Errorf("the identities are %q, want %q", got, want)
	}
	const want = `missing: 2 letters from the cell whose name's SHA-256 begins ca978112ca1bbdcafac231b3 to "b\n", 2000000000000001-4 to 2000000000000001-5`
	if b.String() != want {
		t.Errorf("got %s", b)
	}
}
