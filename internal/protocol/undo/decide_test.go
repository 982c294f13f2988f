package undo

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/testkit"
)

// stepsOf reads a cell's story, one word for each step. Step i is made in second 100+i, and takes the cell from commit i to i+1.
//
// A word is its release and a kind: write, upkeep, leg, mail, added (a migration that only adds), migrated (one that changes data), deleted
// (by the app), exec, import, removed (by an operator), ? (no origin), ?gone, or back:N, the restore with the ID i to before step N.
// The kind away is a restore to long before the story, when the cell did not exist.
// A story that begins with the word "new" is of a cell that did not exist before it.
func stepsOf(story string) (steps cellops.Steps) {
	words, exists := strings.Fields(story), true
	if len(words) > 0 && words[0] == "new" {
		words, exists = words[1:], false
	}
	for i, word := range words {
		s := cellops.Step{Stamp: cellops.Stamp{At: int64(100 + i), Release: int(word[0] - '0')}, From: uint64(i), To: uint64(i + 1), Commits: 1, Existed: exists, Exists: true}
		kind, target, _ := strings.Cut(word[1:], ":")
		s.Origin = map[string]cellops.Origin{
			"write":    {Maker: cellops.ByApp, Impact: cellops.DataChanged},
			"upkeep":   {Maker: cellops.ByUpkeep},
			"leg":      {Maker: cellops.ByApp},
			"mail":     {Maker: cellops.ByUpkeep, MovedMail: true},
			"added":    {Maker: cellops.ByMigration, Impact: cellops.SchemaAdded},
			"migrated": {Maker: cellops.ByMigration, Impact: cellops.DataChanged},
			"deleted":  {Maker: cellops.ByApp, Impact: cellops.Replaced},
			"exec":     {Maker: cellops.ByOperator, Impact: cellops.DataChanged},
			"import":   {Maker: cellops.ByOperator, Impact: cellops.Replaced},
			"removed":  {Maker: cellops.ByOperator, Impact: cellops.Replaced},
			"back":     {Maker: cellops.ByRestore, Impact: cellops.Replaced, Restore: i},
		}[kind]
		switch kind {
		case "deleted", "removed", "?gone":
			s.Exists = false
		case "away":
			s.Origin, s.Exists = cellops.Origin{Maker: cellops.ByRestore, Impact: cellops.Replaced, Restore: i, Undoes: 100}, false
		case "upkeep", "mail":
			s.Exists = exists
		case "back":
			to, _ := strconv.Atoi(target)
			s.Undoes, s.Exists = uint64(i-to), to < 0 || steps[to].Existed
		}
		steps, exists = append(steps, s), s.Exists
	}
	return steps
}

func describe(d cellops.Decision) string {
	words := []string{d.Verdict.String()}
	if d.To != (cellops.Position{}) {
		words = append(words, fmt.Sprint("to:", d.To.Commit))
	}
	if d.UndoneBy != 0 {
		words = append(words, fmt.Sprint("by:", d.UndoneBy))
	}
	for word, set := range map[string]bool{"+loses": d.LosesLater, "+deletes": d.Deletes, "+revives": d.Revives} {
		if set {
			words = append(words, word)
		}
	}
	slices.Sort(words[min(2, len(words)):])
	return strings.Join(words, " ")
}

type row struct{ story, want string }

func expect(t *testing.T, q cellops.Question, rows ...row) {
	t.Helper()
	for _, r := range rows {
		if got := describe(Decide(stepsOf(r.story), q)); got != r.want {
			t.Errorf("%q: got %q, want %q", r.story, got, r.want)
		}
	}
}

var releaseTwo = cellops.Question{Point: cellops.Point{BeforeRelease: 2}}

func TestOnlyTheReleasesChangesAreUndone(t *testing.T) {
	expect(t, releaseTwo,
		row{"", "untouched"},
		row{"2upkeep 2mail 3write", "untouched"},
		row{"2write", "take to:0"},
		row{"2upkeep 2added 2write 2write 3upkeep", "take to:2"},
		row{"2migrated 3write", "take to:0 +loses"},
		row{"2write 3migrated 3added", "take to:0"},
		row{"2added 3write", "migratedOnly to:0 +loses"},
		row{"3write", "untouched"},
		row{"new 2write 3write", "take to:0 +deletes +loses"},
		row{"new 2added 3write", "migratedOnly to:0 +deletes +loses"},
	)
	wider := releaseTwo
	wider.Through, wider.IncludeMigrated = 3, true
	expect(t, wider,
		row{"2upkeep 3write 4upkeep", "take to:1"},
		row{"2added 2write 3write", "take to:0"},
		row{"2added 4write", "take to:0 +loses"},
		row{"2added 4back:0 4write", "alreadyUndone by:1"},
	)
	early := releaseTwo
	early.Until = time.Unix(101, 0)
	expect(t, early, row{"2write 2write", "take to:0"}, row{"2upkeep 2write", "untouched"}, row{"2write 2back:0 2write", "alreadyUndone by:1"})
}

func TestAnOperatorsWritesAreNotTheReleases(t *testing.T) {
	expect(t, releaseTwo,
		row{"2exec 3write", "untouched"},
		row{"new 2import 3write", "untouched"},
		row{"2removed", "untouched"},
		row{"2exec 2write", "take to:1"},
		row{"2write 2exec", "take to:0 +loses"},
		row{"2write 2import 3write", "imported"},
		row{"2write 2import 2write", "take to:2"},
		row{"2added 2import", "untouched"},
		row{"2write 2removed", "staysDeleted to:0 +loses +revives"},
		row{"2write 2removed 2write", "take to:2 +deletes"},
	)
}

func TestADeletionIsUndoneOnlyIfTheReleaseMadeIt(t *testing.T) {
	expect(t, releaseTwo,
		row{"2write 3deleted 3upkeep", "staysDeleted to:0 +loses +revives"},
		row{"2write 3deleted 3write", "staysDeleted to:0 +loses"},
		row{"2deleted", "take to:0 +revives"},
		row{"2deleted 3write", "take to:0 +loses"},
		row{"2deleted 3deleted", "staysDeleted to:0 +loses +revives"},
		row{"new 2deleted 3write", "untouched"},
		row{"2write 3deleted 3back:1", "take to:0"},
	)
	named := releaseTwo
	named.IncludeDeleted = true
	expect(t, named, row{"2write 3deleted", "take to:0 +loses +revives"}, row{"3deleted", "untouched"})
	expect(t, named, row{"2write 2import 3deleted", "imported"}, row{"2write 2import 2write 3deleted", "take to:2 +loses +revives"})
}

func TestWhatIsUndoneIsNotUndoneAgain(t *testing.T) {
	expect(t, releaseTwo,
		row{"2write 3back:0 3write", "alreadyUndone by:1"},
		row{"2added 2write 3back:1 3write", "alreadyUndone by:2"},
		row{"2write 3back:-5 3write", "alreadyUndone by:1"},
		row{"2write 3back:0 3back:1", "take to:0"},
		row{"2write 3back:0 3back:1 3back:2 3write", "alreadyUndone by:1"},
		row{"2write 2write 3back:1", "take to:0"},
		row{"2write 3write 3back:1", "take to:0"},
		row{"2write 2back:0 2write", "take to:2"},
		row{"2write 2back:0 2back:1 2write", "take to:0"},
	)
	migrated := releaseTwo
	migrated.IncludeMigrated = true
	expect(t, migrated, row{"2added 2write 3back:1", "take to:0"})
}

func TestAFindingNamesTheRestoresThatItWouldGoBackOver(t *testing.T) {
	toATime := cellops.Question{Point: cellops.Point{At: time.Unix(100, 0)}}
	for _, c := range []struct {
		q           cellops.Question
		story, want string
	}{
		{releaseTwo, "2write 3write", "[]"},
		{releaseTwo, "2write 2back:0 2write", "[]"},
		{releaseTwo, "2write 3back:0 3back:1 3write", "[1 2]"},
		{toATime, "1write 1back:0 1upkeep", "[]"},
		{toATime, "1write 1back:0 1write", "[1]"},
		{toATime, "2write 3back:0 3back:1 3write", "[1 2]"},
		{cellops.Question{Undo: 1}, "2write 3back:0 3back:1 3write", "[1 2]"},
	} {
		if got := fmt.Sprint(Find("a", stepsOf(c.story), c.q).Restores); got != c.want {
			t.Errorf("%q: got %s, want %s", c.story, got, c.want)
		}
	}
}

func TestGoingBackToATime(t *testing.T) {
	q := cellops.Question{Point: cellops.Point{At: time.Unix(100, 0)}}
	expect(t, q,
		row{"1upkeep", "untouched"},
		row{"1upkeep 1write", "take to:0 +loses"},
		row{"1mail", "take to:0"},
		row{"1import", "take to:0 +loses"},
		row{"2added", "migratedOnly to:0"},
		row{"new 1write", "take to:0 +deletes +loses"},
		row{"1write 1deleted", "staysDeleted to:0 +loses +revives"},
		row{"1write 1back:0 1write", "take to:0 +loses"},
		row{"1write 1back:0 1upkeep", "alreadyUndone by:1"},
		row{"1upkeep 1write 1back:1", "alreadyUndone by:2"},
		row{"1write 1back:0 1back:1", "take to:0 +loses"},
		row{"1write 1write 1back:1", "take to:0 +loses"},
		row{"1back:-5", "take to:0"},
		row{"1deleted 1away", "staysDeleted to:0 +loses +revives"},
		row{"1away 1away", "take to:0 +revives"},
		row{"new 1away", "untouched"},
	)
	named := q
	named.IncludeDeleted = true
	expect(t, named, row{"1deleted 1away 1away", "take to:0 +loses +revives"})
	expect(t, q,
		row{"1back:-5 1back:0 1write", "take to:0 +loses"},
		row{"1back:-5 1back:0 1upkeep", "alreadyUndone by:1"},
	)
	q.Until = time.Unix(101, 0)
	expect(t, q, row{"1upkeep 1write", "untouched"}, row{"1write 1import 1write", "imported"}, row{"1import 1write", "take to:0 +loses"})
}

func TestUndoingARestore(t *testing.T) {
	expect(t, cellops.Question{Undo: 1, Until: time.Unix(103, 0)},
		row{"2write 3back:0 3import", "take to:1 +loses"},
		row{"2write 3back:0 3write 3import", "imported"},
	)
	expect(t, cellops.Question{Undo: 1},
		row{"2write 3write", "untouched"},
		row{"2write 3back:0 3upkeep", "take to:1"},
		row{"2write 3back:0 3write", "take to:1 +loses"},
		row{"new 2write 3back:0", "take to:1 +revives"},
		row{"2write 3back:0 3deleted", "staysDeleted to:1 +loses +revives"},
		row{"2write 3back:0 3back:1 3back:2", "take to:1"},
		row{"2write 3back:0 3back:1 3write", "take to:1 +loses"},
		row{"2write 3back:0 3back:1 3upkeep", "alreadyUndone by:2"},
		row{"2write 3back:0 3back:0 3write", "alreadyUndone by:2"},
	)
}

func TestThePastThatIsShownIsWhatARestoreMakes(t *testing.T) {
	for story, want := range map[string]int{
		"2upkeep 2exec 2write 3write": 2,
		"2write 2import 2write":       2,
		"2write 3deleted":             0,
		"2write 3back:0 3write":       0,
		"2exec 2upkeep":               1,
		"2exec 3upkeep 3write":        2,
		"2upkeep 2added":              0,
	} {
		steps := stepsOf(story)
		if got, err := testkit.Must(Shown(steps, releaseTwo)).Find(steps); got != want || err != nil {
			t.Errorf("%q is shown after %d steps (%v), want %d", story, got, err, want)
		}
	}
}

func TestAnOrderIsCheckedAgainstWhatHasHappenedSince(t *testing.T) {
	planned := Decide(stepsOf("2write 3write"), releaseTwo)
	order := Order{ID: 2, From: planned.From, To: planned.To}
	for since, want := range map[string][2]Outcome{
		"":                {Restored, Restored},
		"3upkeep":         {Restored, Restored},
		"3write":          {Restored, Written},
		"3exec":           {Restored, Written},
		"3?":              {Restored, Written},
		"3back:0 3write":  {HadIt, HadIt},
		"3upkeep 3back:1": {Overtaken, Overtaken},
		"3deleted 3write": {Deleted, Deleted},
		"3?gone":          {Deleted, Deleted},
		"3import":         {Deleted, Deleted},
	} {
		steps := stepsOf("2write 3write " + since)
		for i, skip := range []bool{false, true} {
			order.SkipLaterWrites = skip
			if got, origin := order.Check(steps); got != want[i] || got == Restored && origin.Undoes != uint64(len(steps)) {
				t.Errorf("after %q, skipping later writes %t: got %d with %+v, want %d", since, skip, got, origin, want[i])
			}
		}
	}
	if got, _ := order.Check(nil); got != Gone {
		t.Errorf("without history: got %d", got)
	}
}

// The model keeps each state whole, as the list of the writes that it has, and knows nothing of lineages.
func TestDecisionsAgreeWithTheCellsContent(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var words []string
		states, release := [][]int{nil}, 2
		for i := range rapid.IntRange(1, 12).Draw(t, "steps") {
			release += rapid.SampledFrom([]int{0, 0, 0, 1}).Draw(t, "releases")
			kind, state := rapid.SampledFrom([]string{"write", "write", "upkeep", "exec", "import", "back", "back"}).Draw(t, "kind"), states[i]
			switch {
			case kind == "back" && i > 0:
				to := rapid.IntRange(0, i-1).Draw(t, "to")
				kind, state = fmt.Sprint("back:", to), states[to]
			case kind == "back", kind == "upkeep":
				kind = "upkeep"
			case kind == "import":
				state = []int{i}
			default:
				state = append(slices.Clip(state), i)
			}
			words, states = append(words, fmt.Sprint(min(release, 9), kind)), append(states, state)
		}
		isBad := func(step int) bool { return words[step] == "2write" }
		story, now := strings.Join(words, " "), states[len(words)]
		d, firstBad := Decide(stepsOf(story), releaseTwo), slices.IndexFunc(now, isBad)
		if (d.Verdict == cellops.Take) != (firstBad >= 0) {
			t.Fatalf("%q has the writes %v, and got %s", story, now, describe(d))
		}
		if firstBad < 0 {
			return
		}
		loses := slices.ContainsFunc(now[firstBad:], func(step int) bool { return !isBad(step) })
		if !slices.Equal(states[d.To.Commit], now[:firstBad]) || d.LosesLater != loses {
			t.Fatalf("%q has the writes %v, and got %s", story, now, describe(d))
		}
		restored := fmt.Sprintf("%s 9back:%d 9write", story, d.To.Commit)
		if again := Decide(stepsOf(restored), releaseTwo); again.Verdict == cellops.Take {
			t.Fatalf("%q is taken again", restored)
		}
		if undone := Decide(stepsOf(restored), cellops.Question{Undo: len(words)}); undone.Verdict != cellops.Take || !slices.Equal(states[undone.To.Commit], now) {
			t.Fatalf("%q is undone by %s", restored, describe(undone))
		}
	})
}

func TestADeletedCellThatIsTakenForCommitsWithoutAnOriginSaysSo(t *testing.T) {
	q := cellops.Question{IncludeDeleted: true}
	q.BeforeRelease = 2
	for story, want := range map[string]bool{"1write 2? 3deleted": true, "1write 2write 3deleted": false} {
		steps := stepsOf(story)
		if d := Decide(steps, q); d.Verdict != cellops.Take || d.OriginUnknown != want {
			t.Errorf("%s: got %+v", story, d)
		}
	}
}
