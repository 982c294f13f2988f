package fleet

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/cellops"
)

var restoreTime = time.Date(2027, 1, 10, 12, 0, 0, 5e8, time.UTC)

// withReleases makes a fleet whose releases are rollbacks to the given numbers, or deploys where those are zero.
func withReleases(rollbacks ...int) Fleet {
	f := Fleet{ID: "id", Name: "notes", Spec: DefaultSpec(), Created: restoreTime.Add(-time.Hour)}
	for i, to := range rollbacks {
		digest := strconv.Itoa(i + 1)
		if to != 0 {
			digest = f.Releases[to-1].Digest
		}
		f.Releases = append(f.Releases, Release{Number: i + 1, Digest: digest, RollbackTo: to})
	}
	return f
}

func before(release int) cellops.Scope {
	return cellops.Scope{Point: cellops.Point{BeforeRelease: release}}
}

func TestWhichReleasesARestoreTakesIn(t *testing.T) {
	for name, c := range map[string]struct {
		rollbacks      []int
		before         int
		through, floor int
	}{
		"still serving":               {[]int{0, 0}, 2, 2, 0},
		"rolled back":                 {[]int{0, 0, 1}, 2, 2, 3},
		"mended by the next":          {[]int{0, 0, 0}, 2, 2, 3},
		"a failed fix went with it":   {[]int{0, 0, 0, 1}, 2, 3, 4},
		"a later one was rolled back": {[]int{0, 0, 0, 0, 3}, 2, 2, 3},
		"the second of two":           {[]int{0, 0, 1, 0, 1}, 4, 4, 5},
		"rolled back in two steps":    {[]int{0, 0, 0, 2, 1}, 2, 4, 5},
		"the first of two":            {[]int{0, 0, 1, 0, 1}, 2, 2, 3},
	} {
		f := withReleases(c.rollbacks...)
		if s, err := f.RestoreScope(before(c.before), restoreTime); err != nil || s.Through != c.through || f.RestoreFloor(s) != c.floor {
			t.Errorf("%s: %+v with floor %d, %v", name, s, f.RestoreFloor(s), err)
		}
	}
}

func TestARestoreCoversTheCatchUpsOfItsReleases(t *testing.T) {
	f := withReleases(0, 0, 0, 0, 0, 0, 0)
	for _, number := range []int{3, 4, 6} {
		f.Releases[number-1].Digest, f.Releases[number-1].EndsHold = f.Releases[number-2].Digest, true
	}
	for _, c := range []struct{ before, asked, through int }{{1, 0, 1}, {2, 0, 4}, {3, 0, 4}, {5, 0, 6}, {2, 2, 4}, {2, 5, 6}, {7, 0, 7}} {
		s, err := f.RestoreScope(cellops.Scope{Point: before(c.before).Point, Through: c.asked}, restoreTime)
		if err != nil || s.Through != c.through {
			t.Errorf("%+v: got %+v, %v", c, s, err)
		}
	}
}

func TestARestoreNamesTheLaterReleasesOfTheSameProgram(t *testing.T) {
	f := withReleases(0, 0, 0, 0, 0)
	f.Releases[2].Digest, f.Releases[3].Digest = f.Releases[1].Digest, f.Releases[1].Digest
	for release, want := range map[int]int{1: 0, 2: 4, 3: 0, 5: 0} {
		if s, err := f.RestoreScope(before(release), restoreTime); err != nil || f.LastWithProgramOf(s) != want {
			t.Errorf("before release %d: got %d, %v, want %d", release, f.LastWithProgramOf(s), err, want)
		}
	}
}

func TestARestoreDoesNotGuessWhatWentWithAReleaseThatIsNoLongerKept(t *testing.T) {
	f := withReleases(0, 0, 0, 1, 0, 0)
	f.Releases = f.Releases[4:]
	if s, err := f.RestoreScope(before(2), restoreTime); !strings.Contains(fmt.Sprint(err), "--through-release") {
		t.Errorf("got %+v, %v", s, err)
	}
	if s, err := f.RestoreScope(cellops.Scope{Point: before(2).Point, Through: 3}, restoreTime); err != nil || s.Through != 3 {
		t.Errorf("with the last release named: %+v, %v", s, err)
	}
	if s, err := f.RestoreScope(before(5), restoreTime); err != nil || s.Through != 5 {
		t.Errorf("the oldest that is kept: %+v, %v", s, err)
	}
}

func TestPointsThatAreRefused(t *testing.T) {
	at := func(d time.Duration) cellops.Scope {
		return cellops.Scope{Point: cellops.Point{At: restoreTime.Add(d)}}
	}
	for _, c := range []struct {
		scope   cellops.Scope
		history time.Duration
		want    string
	}{
		{before(3), defaultHistory, "no such release: 3"},
		{cellops.Scope{}, defaultHistory, "no such release"},
		{before(2), 0, "keeps none"},
		{at(time.Minute), defaultHistory, "in the future"},
		{at(-2 * time.Hour), defaultHistory, "it begins at 2027-01-10T11:00:00Z"},
		{at(-2 * time.Minute), time.Minute, "it begins at 2027-01-10T11:59:00Z"},
		{cellops.Scope{Point: before(2).Point, Through: 1}, defaultHistory, "--through-release"},
	} {
		f := withReleases(0, 0)
		f.Spec.History = c.history
		if _, err := f.RestoreScope(c.scope, restoreTime); !strings.Contains(fmt.Sprint(err), c.want) {
			t.Errorf("%+v: got %v, want %q", c.scope, err, c.want)
		}
	}
}
