package cellops

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

var (
	// ErrOutsideHistory means that a Point is older than what is kept, or has yet to come.
	ErrOutsideHistory = errors.New("that is outside the history")
	// ErrUnknownRelease means that a Point names a release which the fleet has never had.
	ErrUnknownRelease = errors.New("no such release")
	// ErrNoSuchPosition means that a cell's history does not have the exact state that a Point names.
	ErrNoSuchPosition = fmt.Errorf("%w: the cell's history does not have that state", ErrOutsideHistory)
	// ErrLostInRepair means that a Point lies between a cell's last whole state and its repair.
	ErrLostInRepair = fmt.Errorf("%w: a repair has given up the writes that the cell may have had just before then", ErrOutsideHistory)
)

// clockSlack is how far a restore's stamps may be before its beginning. A node of protocol 4 goes by its host's clock.
const clockSlack = time.Hour

// Stamp says when a commit was made, and by which release. It is zero for a commit of format 1.
type Stamp struct {
	// At is in Unix seconds, by the cluster's clock.
	At      int64 `json:"at,omitempty"`
	Release int   `json:"release,omitempty"`
}

// Max returns the later time and the later release of the two.
func (s Stamp) Max(other Stamp) Stamp {
	return Stamp{max(s.At, other.At), max(s.Release, other.Release)}
}

// Time is the start of the stamp's second.
func (s Stamp) Time() time.Time { return time.Unix(s.At, 0).UTC() }

// Point is a moment of a cell's past. Exactly one field is set, except that BeforeRestore may have At beside it.
type Point struct {
	// At stands for the start of its second.
	At time.Time `json:"at,omitzero"`
	// BeforeRelease comes before the commits of that release and of all later ones.
	BeforeRelease int `json:"beforeRelease,omitempty"`
	// Position is an exact state.
	Position Position `json:"position,omitzero"`
	// BeforeRestore is the state that the restore of that ID found. At, if set, is a time at
	// which that restore had not begun, and spares reading the history from long before.
	BeforeRestore int `json:"beforeRestore,omitempty"`
}

// IsZero reports whether p is no point, and stands for the present.
func (p Point) IsZero() bool { return p.At.IsZero() && p.BeforeRelease == 0 && !p.IsExact() }

// IsExact reports whether p names a state of one cell, which stamps are not enough to find.
func (p Point) IsExact() bool { return p.Position != Position{} || p.BeforeRestore != 0 }

// Precedes reports whether a commit with the stamp is after p. If p is exact, it reports whether the commit may be.
func (p Point) Precedes(s Stamp) bool {
	switch {
	case p.Position != Position{}:
		return s.At >= p.Position.At
	case p.BeforeRestore != 0:
		return s.At >= p.At.Add(-clockSlack).Unix()
	case p.At.IsZero():
		return s.Release >= p.BeforeRelease
	}
	return s.At >= p.At.Unix()
}

// Find returns how many of a cell's steps came before p. It fails with ErrNoSuchPosition.
func (p Point) Find(steps Steps) (count int, _ error) {
	found := true
	switch {
	case p.Position != Position{}:
		count, found = steps.Find(p.Position)
	case p.BeforeRestore != 0:
		count = slices.IndexFunc(steps, func(s Step) bool { return s.Restore == p.BeforeRestore })
		found = count >= 0
	default:
		for count < len(steps) && !p.Precedes(steps[count].Stamp) {
			count++
		}
	}
	if !found {
		return 0, ErrNoSuchPosition
	}
	return count, nil
}

// CheckGap is given a cell's steps since a point. It fails with ErrLostInRepair if that is a time, and the history may lack commits from before it.
func (steps Steps) CheckGap(since Point) error {
	if len(steps) > 0 && steps[0].LostSince != 0 && !since.IsExact() && since.At.Unix() > steps[0].LostSince {
		return ErrLostInRepair
	}
	return nil
}

// LastStart is for a cell whose stamps have gone back under version 0.3.0, so that a second may have begun more than once. It is given the
// steps since that second, and returns the state at the last of its later beginnings, if there is one.
func (steps Steps) LastStart(second int64) (Position, bool) {
	for i := len(steps) - 1; i > 0; i-- {
		if before, at := steps[i-1].At, steps[i].At; at >= second && (before < second || before > at) {
			return steps[i].Before(), true
		}
	}
	return Position{}, false
}

// Check fails for a point that cannot be in the past of a fleet whose newest release is given.
func (p Point) Check(newest int, now time.Time) error {
	switch {
	case !p.At.IsZero() && p.BeforeRelease != 0:
		return errors.New("give a time or a release, not both")
	case p.IsExact() && p.BeforeRelease != 0, p.Position != Position{} && (!p.At.IsZero() || p.BeforeRestore != 0):
		return errors.New("give only one point")
	case !p.IsExact() && p.At.IsZero() && (p.BeforeRelease < 1 || p.BeforeRelease > newest):
		return fmt.Errorf("%w: %d", ErrUnknownRelease, p.BeforeRelease)
	case !p.IsExact() && p.At.Unix() > now.Unix():
		return fmt.Errorf("%w: %s is in the future", ErrOutsideHistory, p)
	}
	return nil
}

func (p Point) String() string {
	switch {
	case p.Position != Position{}:
		return fmt.Sprintf("commit %d of %s", p.Position.Commit, Stamp{At: p.Position.At}.Time().Format(time.RFC3339))
	case p.BeforeRestore != 0:
		return fmt.Sprint("before restore ", p.BeforeRestore)
	case p.At.IsZero():
		return fmt.Sprint("before release ", p.BeforeRelease)
	}
	return p.At.UTC().Format(time.RFC3339)
}

// History says who wrote to a cell.
type History struct {
	// Since is the earliest time that the cell can be read at. It is zero if there is no limit.
	Since time.Time `json:"since,omitzero"`
	// Writers are in the order of their commits.
	Writers []Writer `json:"writers"`
}

// Writer is a run of one release's commits that have one origin. Upkeep counts with the app's writes or the migration before it.
// A deletion, a restore and an operator's commit are each a run of their own.
type Writer struct {
	Release int `json:"release"`
	Origin
	First   time.Time `json:"first"`
	Last    time.Time `json:"last"`
	Commits uint64    `json:"commits"`
	// Bytes is the cell's size after the run, or zero if it did not exist then.
	Bytes int64 `json:"bytes"`
}

// takes reports whether a step belongs to the run.
func (w Writer) takes(s Step) bool {
	if s.Release != w.Release || s.Exists != (w.Bytes > 0) {
		return false
	}
	switch w.Maker {
	case ByUnknown, ByUpkeep:
		return s.Maker == w.Maker
	case ByApp, ByMigration:
		return s.Maker == ByUpkeep || s.Maker == w.Maker && s.Impact == w.Impact
	default:
		return false
	}
}

// Writers sums up the steps from a second on.
func (steps Steps) Writers(since int64) (writers []Writer) {
	for _, s := range steps {
		if s.At < since {
			continue
		}
		if n := len(writers); n == 0 || !writers[n-1].takes(s) {
			writers = append(writers, Writer{Release: s.Release, Origin: s.Origin, First: s.Time()})
		}
		w := &writers[len(writers)-1]
		w.Last, w.Commits = s.Time(), w.Commits+s.Commits
		if s.Exists {
			w.Bytes = s.Bytes
		}
	}
	return writers
}
