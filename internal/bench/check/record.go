// Package check judges a record of what clients of the notes app sent and got
// back against Sluice's promises. It does no I/O.
package check

import (
	"fmt"
	"time"
)

// Time is a reading of one recorder's monotonic clock, in nanoseconds, anchored to the Unix epoch.
type Time int64

// Add returns the time d later.
func (t Time) Add(d time.Duration) Time { return t + Time(d) }

// Sub returns the time since u.
func (t Time) Sub(u Time) time.Duration { return time.Duration(t - u) }

func (t Time) String() string { return time.Unix(0, int64(t)).UTC().Format("15:04:05.000000") }

// WriteID names a note's text. Attempts that share an Idempotency-Key share it, and no others do.
type WriteID uint64

// Damaged stands for a text that no client wrote.
const Damaged WriteID = 0

// Kind says what a request asks for.
type Kind uint8

// The kinds of request.
const (
	Read Kind = iota
	Write
)

// Outcome says what a client may conclude from an answer.
type Outcome uint8

// The outcomes.
const (
	// OK is the app's ordinary answer.
	OK Outcome = iota
	// Refused is a 503 of Sluice's, or a connection that could not be made. The attempt never takes effect.
	Refused
	// Unknown is a 504 of Sluice's, or no answer. The attempt may take effect at any later time.
	Unknown
	// AppError is a 5xx of the app's. The write is undone, whatever became of its other attempts.
	AppError
	// Malformed is an answer that the interface does not allow.
	Malformed
)

// Op is one attempt at a request. It holds no pointer, so the collector skips a record of millions.
type Op struct {
	// Due is when the client meant to send it, and Sent is no later than its first byte left.
	Due, Sent, End Time
	// Connecting is how long after Sent it had a connection, if none was idle.
	Connecting time.Duration
	Write      WriteID
	Cell       uint32
	// Seq is the number that a write was given, or the count that a read saw.
	Seq uint32
	// A read asked for Limit notes after After, and got Record.Notes[NotesAt:][:NotesLen].
	After, NotesAt  uint32
	Limit, NotesLen uint16
	// Server indexes Record.Servers.
	Server uint32
	// Status is zero if no answer came.
	Status   uint16
	Kind     Kind
	Outcome  Outcome
	Replayed bool
	// Cold says that the request was for a cell outside the working set, or for an old row.
	Cold bool
}

// Wait is the time that a user would have waited.
func (op *Op) Wait() time.Duration { return op.End.Sub(op.Due) }

func (op *Op) String() string {
	what := fmt.Sprintf("read of count %d", op.Seq)
	if op.Kind == Write {
		what = fmt.Sprintf("write %x of note %d", op.Write, op.Seq)
	}
	return fmt.Sprintf("%s (status %d, %v to %v)", what, op.Status, op.Sent, op.End)
}

// Note is a note as a client saw it.
type Note struct {
	Seq   uint32
	Write WriteID
}

// Server is what an answer's headers say. Those that were absent are zero.
type Server struct {
	Node    string
	Release uint32
	// Version is the app's Notes-Version.
	Version string
	// Error is Sluice-Error, or what else went wrong.
	Error string
}

// Message is a note that arrived over a WebSocket.
type Message struct {
	Note
	At Time
}

// Stream is one subscription to a cell's notes.
type Stream struct {
	Cell, After uint32
	// Until is the time by which a note had to be seen by anyone for this stream to owe it.
	Until    Time
	Messages []Message
	// Broken says why the socket ended, unless its client ended it, and BrokenAt when.
	Broken   string
	BrokenAt Time
}

// Record is every request ever made of some cells. Ops are in no particular order.
type Record struct {
	Ops     []Op
	Notes   []Note
	Servers []Server
	Streams []Stream
}

// Tally counts attempts by outcome.
type Tally struct {
	OK        int `json:"ok"`
	Refused   int `json:"refused"`
	Unknown   int `json:"unknown"`
	AppError  int `json:"appError"`
	Malformed int `json:"malformed"`
}

// Count adds one attempt.
func (t *Tally) Count(o Outcome) {
	*[...]*int{&t.OK, &t.Refused, &t.Unknown, &t.AppError, &t.Malformed}[o]++
}

// Add adds the attempts of another tally.
func (t *Tally) Add(u Tally) {
	*t = Tally{t.OK + u.OK, t.Refused + u.Refused, t.Unknown + u.Unknown, t.AppError + u.AppError, t.Malformed + u.Malformed}
}

// Failed counts the attempts that did not get the app's ordinary answer.
func (t Tally) Failed() int { return t.Refused + t.Unknown + t.AppError + t.Malformed }

// Tally counts the record's attempts.
func (r *Record) Tally() Tally {
	var t Tally
	for i := range r.Ops {
		t.Count(r.Ops[i].Outcome)
	}
	return t
}

// Failures counts the attempts that failed, by their status and what was said of the cause.
func (r *Record) Failures() map[string]int {
	causes := map[string]int{}
	for i := range r.Ops {
		if op := &r.Ops[i]; op.Outcome != OK {
			causes[fmt.Sprintf("%d %s", op.Status, r.Servers[op.Server].Error)]++
		}
	}
	return causes
}

// eachCell calls f with every cell's attempts, in the order in which they
// ended, and its streams. f must not keep the slices.
func (r *Record) eachCell(f func(cell uint32, ops []*Op, streams []*Stream)) {
	streams := map[uint32][]*Stream{}
	var cells uint32
	for i := range r.Streams {
		s := &r.Streams[i]
		streams[s.Cell] = append(streams[s.Cell], s)
		cells = max(cells, s.Cell+1)
	}
	for i := range r.Ops {
		cells = max(cells, r.Ops[i].Cell+1)
	}
	// A counting sort: next[c] is where cell c's next attempt goes, and finally where its attempts end.
	next := make([]uint32, cells+1)
	for i := range r.Ops {
		next[r.Ops[i].Cell+1]++
	}
	for c := range cells {
		next[c+1] += next[c]
	}
	order := make([]uint32, len(r.Ops))
	for i := range r.Ops {
		order[next[r.Ops[i].Cell]] = uint32(i)
		next[r.Ops[i].Cell]++
	}
	var ops []*Op
	var from uint32
	for c := range cells {
		ops = ops[:0]
		for _, i := range order[from:next[c]] {
			ops = append(ops, &r.Ops[i])
		}
		from = next[c]
		if len(ops) > 0 || len(streams[c]) > 0 {
			sortByEnd(ops)
			f(c, ops, streams[c])
		}
	}
}
