package mixed

import (
	"cmp"
	"fmt"
	"slices"
	"sort"

	"sluice.dev/sluice/internal/bench/check"
	"sluice.dev/sluice/test/faults/mixed/op"
)

// Rule is something that must never happen.
type Rule string

// The rules.
const (
	Malformed     Rule = "answer outside the interface"
	Lost          Rule = "acknowledged write lost"
	Unwanted      Rule = "refused or failed write took effect"
	Foreign       Rule = "entry that nobody sent to this cell"
	Twice         Rule = "write applied twice"
	OutOfOrder    Rule = "not linearizable"
	WrongAnswer   Rule = "wrong answer"
	WrongReplay   Rule = "wrong replay"
	ReleaseFell   Rule = "release went down"
	StrayTimer    Rule = "timer or task ran twice, or unwanted"
	EarlyTimer    Rule = "timer or task ran early"
	LostTimer     Rule = "timer or task never ran"
	WrongContent  Rule = "wrong content"
	Corrupt       Rule = "corrupt file"
	SocketClosed  Rule = "socket closed"
	WrongMessages Rule = "socket missed, repeated or changed a message"
	WrongIntake   Rule = "socket's messages dropped or reordered"
	WrongSignals  Rule = "socket's signals changed, misdelivered or all lost"
)

// Violation is a broken rule.
type Violation struct {
	Rule         Rule
	Cell, Detail string
}

func (v Violation) Error() string { return fmt.Sprintf("%s: cell %s: %s", v.Rule, v.Cell, v.Detail) }

// checker holds a life's record in the forms that the rules need.
type checker struct {
	*Life
	// tries has each operation's attempts, in the order that they were sent.
	tries map[int64][]Attempt
	// place has where each operation is in the journal.
	place map[int64]int64
	// seen is how long clients had seen the journal to be, and releases the newest that had answered.
	seen, releases highWater
	// seenByWall is seen, by the wall clock.
	seenByWall highWater
	found      []Violation
}

// Check returns the rules that the record breaks. It calls excused with the times between which a socket closed.
func (l *Life) Check(excused func(from, to check.Time) bool) []Violation {
	c := &checker{Life: l, tries: map[int64][]Attempt{}, place: map[int64]int64{}}
	for _, a := range slices.SortedFunc(slices.Values(l.Attempts), func(a, b Attempt) int { return cmp.Compare(a.Sent, b.Sent) }) {
		c.tries[a.ID] = append(c.tries[a.ID], a)
		if a.Outcome == check.OK {
			c.seen = append(c.seen, sighting{a.End, a.At})
			c.seenByWall = append(c.seenByWall, sighting{a.WallEnd, a.At})
		}
		c.releases = append(c.releases, sighting{a.End, int64(a.Release)})
	}
	for _, s := range l.Streams {
		for i, m := range s.Messages {
			c.seen = append(c.seen, sighting{m.Arrived, s.From + int64(i) + 1})
			c.seenByWall = append(c.seenByWall, sighting{m.WallArrived, s.From + int64(i) + 1})
		}
	}
	c.seen.settle()
	c.seenByWall.settle()
	c.releases.settle()

	// Nothing can be played from a journal that has others' entries.
	if c.checkJournal(); len(c.found) == 0 {
		c.play()
		for _, s := range l.Streams {
			c.checkStream(s, excused)
			c.checkSignals(s)
		}
	}
	for _, tries := range c.tries {
		c.checkAttempts(tries)
	}
	if l.Final.Integrity != "ok" {
		c.broken(Corrupt, "%.300s", l.Final.Integrity)
	}
	return c.found
}

func (c *checker) broken(rule Rule, format string, args ...any) {
	c.found = append(c.found, Violation{rule, c.Cell, fmt.Sprintf(format, args...)})
}

// checkJournal demands that each entry is of an operation that may have taken effect, at a time when it may have.
func (c *checker) checkJournal() {
	for i, e := range c.Final.Journal {
		tries := c.tries[e.ID]
		switch {
		case e.At != int64(i+1):
			c.broken(Lost, "the journal goes from %d to %+v", i, e)
			return
		case len(tries) == 0 || tries[0].Kind.Reads():
			c.broken(Foreign, "%+v", e)
		case e.Later:
			c.checkDelay(e, tries[0])
		case c.place[e.ID] != 0:
			c.broken(Twice, "%+v is at %d and at %d", tries, c.place[e.ID], e.At)
		default:
			c.place[e.ID] = e.At
			first := slices.IndexFunc(tries, func(a Attempt) bool { return a.Outcome == check.OK || a.Outcome == check.Unknown })
			failed := slices.ContainsFunc(tries, func(a Attempt) bool { return a.Outcome == check.AppError })
			if first < 0 || failed || tries[0].Kind == op.Fail {
				c.broken(Unwanted, "%+v is at %d", tries, e.At)
			} else if seen := c.seen.before(tries[first].Sent); seen >= e.At {
				c.broken(OutOfOrder, "%+v is at %d, and %d was seen before it was sent", tries, e.At, seen)
			}
		}
	}
}

// checkDelay demands that no client saw an entry before its delay had passed, by the clock that the app had count it.
// A timer is set for a time of the wall clock, and a task sleeps by the monotonic one.
func (c *checker) checkDelay(e op.Entry, first Attempt) {
	sent, seen := first.Sent, c.seen
	if first.Kind == op.Timer {
		sent, seen = first.WallSent, c.seenByWall
	}
	if due := sent.Add(first.Delay); seen.before(due) >= e.At {
		c.broken(EarlyTimer, "%+v, of a %s with a delay of %v, was seen before %v", e, first.Kind, first.Delay, due)
	}
}

// checkAttempts holds one operation's answers against the journal and each other.
func (c *checker) checkAttempts(tries []Attempt) {
	answered := false
	for i, a := range tries {
		if newest := c.releases.before(a.Sent); a.Release != 0 && int64(a.Release) < newest {
			c.broken(ReleaseFell, "%+v came after an answer of release %d", a, newest)
		}
		if a.Replayed && i == 0 || answered && (a.Outcome == check.AppError || a.Outcome == check.OK && !a.Replayed) {
			c.broken(WrongReplay, "%+v", tries)
		}
		switch {
		case a.Outcome == check.Malformed:
			c.broken(Malformed, "%+v", a)
		case a.Outcome != check.OK:
		case a.At > int64(len(c.Final.Journal)):
			c.broken(Lost, "%+v saw more than the journal's %d entries", a, len(c.Final.Journal))
		case !a.Kind.Reads() && c.place[a.ID] != a.At:
			c.broken(Lost, "the journal has %+v at %d", a, c.place[a.ID])
		case a.Kind.Reads() && a.At < c.seen.before(a.Sent):
			c.broken(OutOfOrder, "%+v was sent after %d was seen", a, c.seen.before(a.Sent))
		}
		answered = answered || a.Outcome == check.OK
	}
}

// play takes the model through the journal, and compares each answer with the model's at that point.
func (c *checker) play() {
	reads := map[int64][]Attempt{}
	for _, a := range c.Attempts {
		if a.Outcome == check.OK && a.Kind.Reads() {
			reads[a.At] = append(reads[a.At], a)
		}
	}
	compare := func(a Attempt, want []byte) {
		if a.Outcome == check.OK && a.Result != digest(want) {
			c.broken(WrongAnswer, "%+v, want %+v, which begins %.40q", a, digest(want), want)
		}
	}
	m := newModel(c.Initial)
	compareReads := func(at int64) {
		for _, a := range reads[at] {
			compare(a, m.read(a.Op))
		}
	}
	compareReads(0)
	for _, e := range c.Final.Journal {
		if tries := c.tries[e.ID]; !e.Later {
			want := m.write(tries[0].Op)
			for _, a := range tries {
				compare(a, want)
			}
		} else if !m.complete(tries[0].Op) {
			c.broken(StrayTimer, "%+v of %+v", e, tries)
		}
		compareReads(e.At)
	}
	if m.waiting() > 0 {
		c.broken(LostTimer, "timers by key: %v; tasks: %v", m.timers, m.tasks)
	}
	if want := digest(m.read(op.Op{Kind: op.All})); c.Final.Items != want {
		c.broken(WrongContent, "the items are %+v, want %+v; the file was %+v", c.Final.Items, want, c.File)
	}
}

// checkStream demands every announcement once and in order, and the same of what the client sent.
func (c *checker) checkStream(s Stream, excused func(from, to check.Time) bool) {
	if s.Broken != "" && !excused(s.BrokenAfter, s.BrokenAt) {
		c.broken(SocketClosed, "at %v: %s", s.BrokenAt, s.Broken)
	}
	if seen := c.seen.before(s.Asked); s.From < seen {
		c.broken(OutOfOrder, "a socket began at %d after %d was seen", s.From, seen)
	}
	due := c.Final.Journal[min(s.From, int64(len(c.Final.Journal))):]
	if len(s.Messages) > len(due) || s.Broken == "" && s.From+int64(len(s.Messages)) < s.Until {
		c.broken(WrongMessages, "%d messages came for the %d entries after %d", len(s.Messages), len(due), s.From)
	}
	for i, e := range due[:min(len(due), len(s.Messages))] {
		if s.Messages[i].Digest != digest(op.Announcement(e, c.tries[e.ID][0].Op)) {
			c.broken(WrongMessages, "the message for %+v was %+v", e, s.Messages[i])
			break
		}
	}
	// A socket that broke may have lost its last messages, but none before one that arrived.
	for i, id := range s.Sent {
		at := c.place[id]
		if at == 0 && s.Broken == "" || i > 0 && at != 0 && (c.place[s.Sent[i-1]] == 0 || c.place[s.Sent[i-1]] > at) {
			c.broken(WrongIntake, "message %d of %d, with operation %d, is at %d", i+1, len(s.Sent), id, at)
			break
		}
	}
}

// highWater tells the greatest of some numbers that had been seen by any time.
type highWater []sighting

type sighting struct {
	when   check.Time
	number int64
}

// settle must be called between the last addition and the first question.
func (h highWater) settle() {
	slices.SortFunc(h, func(a, b sighting) int { return cmp.Compare(a.when, b.when) })
	for i := 1; i < len(h); i++ {
		h[i].number = max(h[i].number, h[i-1].number)
	}
}

func (h highWater) before(t check.Time) int64 {
	if i := sort.Search(len(h), func(i int) bool { return h[i].when >= t }); i > 0 {
		return h[i-1].number
	}
	return 0
}
