package audit

import (
	"fmt"
	"slices"
	"time"
)

// saga is the record of one fleet of TestRestores: all that its clients saw, and all that its operator did. Times are since Began.
type saga struct {
	Fleet string
	Began time.Time
	// Logs has each log that any answer showed.
	Logs tree
	// Glimpses has the answers of each cell. It gets one request at a time, which is repeated with its key until it is answered.
	Glimpses map[string][]glimpse
	Turns    []turn
	// Lists were printed while letters were under way, and no restore followed them.
	Lists    []plan
	Tallies  []tally
	Rulings  []ruling
	Replicas []replica
	Erasures []erasure
}

// logID names a log in a tree. The empty log is 0.
type logID int

// tree has logs as each one's last line and the log before that, so that equal logs have one ID.
type tree []branch

type branch struct {
	Line
	Before logID
}

func (t tree) lines(log logID) (lines []Line) {
	for ; log != 0; log = t[log].Before {
		lines = append(lines, t[log].Line)
	}
	slices.Reverse(lines)
	return lines
}

// shared returns the longest beginning that two logs have in common. A log's ID is greater than those of its beginnings.
func (t tree) shared(a, b logID) logID {
	for a != b {
		a, b = min(a, b), t[max(a, b)].Before
	}
	return a
}

func (t tree) extends(log, beginning logID) bool { return t.shared(log, beginning) == beginning }

// describe gives the length and the last line of a log.
func (s *saga) describe(log logID) string {
	last := s.Logs[log]
	if log == 0 {
		return "no lines"
	}
	return fmt.Sprintf("%d lines up to %s %s of %q at %v", len(s.Logs.lines(log)), last.Deed, last.ID, last.Label, s.written(log))
}

// written is when the last line of a log was.
func (s *saga) written(log logID) time.Duration { return time.Unix(0, s.Logs[log].At).Sub(s.Began) }

// asOf returns a log without the lines that were written from some time on.
func (s *saga) asOf(log logID, at time.Duration) logID {
	for log != 0 && s.written(log) >= at {
		log = s.Logs[log].Before
	}
	return log
}

// glimpse is an answer. Its span begins with the first request that had its key.
type glimpse struct {
	span
	Release int
	Log     logID
}

// lastBefore returns the log in the last answer that a cell gave before some time.
func (s *saga) lastBefore(name string, at time.Duration) (log logID) {
	for _, g := range s.Glimpses[name] {
		if g.End < at {
			log = g.Log
		}
	}
	return log
}

// jump is two answers in a row, of which the second has lost lines, or has gained old ones.
type jump struct{ From, To glimpse }

func (s *saga) jumps(name string) (jumps []jump) {
	var last glimpse
	for _, g := range s.Glimpses[name] {
		if !s.Logs.extends(g.Log, last.Log) || !s.Logs.extends(last.Log, s.asOf(g.Log, last.Start)) {
			jumps = append(jumps, jump{last, g})
		}
		last = g
	}
	return jumps
}

// aim is what a turn makes of its cells.
type aim string

const (
	toTime        aim = "--at"
	beforeRelease aim = "--before-release"
	asFound       aim = "--undo"
	// toOther is the aim of a deletion or an import.
	toOther aim = "replace"
)

// turn is a change that takes cells off their course. It lasts from its first command to the return of its last.
type turn struct {
	span
	Name string
	Aim  aim
	// Point is the time of a restore to a time, or the time at which the bad release was asked for.
	Point time.Duration
	// Undoes is the index of the turn that is undone.
	Undoes int
	// Must has the cells that it takes once, by the documents, and May those that it takes once or not at all.
	Must, May []string
	// Foretold is what --list printed just before. It must give cells these Marks.
	Foretold *plan
	Marks    map[string]string
	// AtRest says that no letter was sent between that and the turn's end.
	AtRest bool
	// Resumes says that it finishes a cancelled restore of the whole fleet. It may take a cell again for that, and must leave no letter extra.
	Resumes bool
}

func (t turn) causes(name string, j jump) bool {
	return j.To.End > t.Start && j.From.Start < t.End && (slices.Contains(t.Must, name) || slices.Contains(t.May, name))
}

// jumpsOf returns the jumps of a cell that a turn accounts for.
func (s *saga) jumpsOf(t turn, name string) []jump {
	return slices.DeleteFunc(s.jumps(name), func(j jump) bool { return !t.causes(name, j) })
}

// plan is what `fleet restore --list` or `fleet restores FLEET ID` prints.
type plan struct {
	ID      int
	List    []planned
	Letters []brokenLetters
}

type planned struct {
	Cell, Action, Outcome string
	Marks                 []string
}

type brokenLetters struct {
	Kind, From, To string
	Count          int
}

// tally has the log of each cell once the payments have stopped, and the restores since the last tally.
type tally struct {
	At       time.Duration
	Logs     map[string]logID
	Restores []plan
}

// ruling is a command whose exit code the documents give. Afterwards the fleet must serve with Label and Secret, if they are set.
type ruling struct {
	command
	Rule          rule
	Exits         []int
	Label, Secret string
	Served        []Statement
}

// replica is a backup that was made in a span, and restored into an empty fleet from Loaded on.
type replica struct {
	span
	Loaded time.Duration
	Logs   map[string]logID
}

// erasure is a purge that raced a restore. Log is the cell's afterwards, and Lists are those of the fleet's restores then.
type erasure struct {
	purge
	Log   logID
	Lists []plan
}
