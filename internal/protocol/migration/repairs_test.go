package migration

import (
	"reflect"
	"slices"
	"testing"
)

func TestALedgerKnowsWhichReleasesHaveRepairedWhat(t *testing.T) {
	// Release 3 repairs two migrations, 4 repairs one of them again, 5 goes back to 2, and 6 is 3 again.
	var l Ledger
	lists := [][]Digest{1: {1}, {1, 20, 30}, {1, 21, 31}, {1, 22, 31}, {1, 20, 30}, {1, 21, 31}}
	for release := 1; release < len(lists); release++ {
		l = l.With(release, List{Scripts: lists[release]})
		// The release before still has cells.
		if again := l.With(release-1, List{Scripts: lists[release-1]}).With(release, List{Scripts: lists[release]}); !reflect.DeepEqual(again, l) {
			t.Fatalf("%+v has become %+v", l, again)
		}
	}
	for scope, want := range map[[2]int][]Repair{
		{1, 1}: {{1, 1, 1}},
		{3, 3}: {{2, 3, 3}, {3, 3, 3}},
		{3, 5}: {{2, 3, 3}, {2, 4, 4}, {3, 3, 4}},
		{4, 4}: {{2, 4, 4}},
		{6, 7}: {{2, 6, 7}, {3, 6, 7}},
		{7, 7}: nil,
	} {
		if got := l.Repairs(scope[0], scope[1]); !slices.Equal(got, want) {
			t.Errorf("releases %v: got %v, want %v", scope, got, want)
		}
	}
	older := Ledger{{Scripts: []Digest{20, 21}, Release: 3}}
	if got := older.Repairs(3, 4); !slices.Equal(got, []Repair{{1, 3, 4}}) {
		t.Errorf("without versions: got %v", got)
	}
}

func TestALedgerKnowsWhichReleasesHaveHadAScriptThatIsWithdrawn(t *testing.T) {
	// Release 2 brings two migrations, 4 goes back to 1, 5 is 2 again, and 6 repairs one of them.
	var l Ledger
	lists := [][]Digest{1: {1}, {1, 20, 30}, {1, 20, 30}, {1}, {1, 20, 30}, {1, 21, 30}}
	for release := 1; release < len(lists); release++ {
		l = l.With(release, List{Scripts: lists[release]})
	}
	for scope, want := range map[[2]int][]Repair{
		{2, 3}: nil,
		{2, 4}: {{2, 2, 3}, {3, 2, 3}},
		{2, 6}: {{2, 2, 3}, {2, 5, 5}},
		{3, 6}: nil,
		{5, 6}: {{2, 5, 5}},
	} {
		release, newest := scope[0], scope[1]
		if got := l.Withdrawn(release, release, newest, len(lists[release-1]), func(r int) int { return len(lists[r]) }); !slices.Equal(got, want) {
			t.Errorf("release %d, under release %d: got %v, want %v", release, newest, got, want)
		}
	}
}
