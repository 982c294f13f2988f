// Package across puts load on an app that asks questions and emits entries, is the consumer of its feed, and checks both.
package across

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"sluice.dev/sluice/sluicefeed"
)

// Program is the app's package.
const Program = "./test/faults/across/app"

// Write is one request to write a document.
type Write struct {
	Cell, ID string
	Began    time.Time
	// As is the member who wrote. Known is the latest member that any client had seen as the request began, and Told the one that the team named.
	As, Known, Told int64
	// Status is zero if no answer came.
	Status int
}

// Replacement is a restore, an import, a deletion or a purge that is known to have taken effect.
type Replacement struct {
	Cell  string
	Kind  sluicefeed.Kind
	Ended time.Time
}

// Record is all that happened. The last write to each cell has succeeded, and the feed has nothing more to send.
type Record struct {
	Writes       []Write
	Replacements []Replacement
	// Entries are in the order in which the consumer took them, repeats included.
	Entries []sluicefeed.Entry
}

// Check describes each broken promise.
func (r Record) Check() (broken []string) {
	complain := func(format string, args ...any) { broken = append(broken, fmt.Sprintf(format, args...)) }
	streams, emitted := map[string]*stream{}, map[string]int{}
	of := func(cell string) *stream {
		if streams[cell] == nil {
			streams[cell] = &stream{had: map[sluicefeed.Position]sluicefeed.Entry{}, kinds: map[sluicefeed.Kind]int{}, emitted: emitted}
		}
		return streams[cell]
	}
	for _, e := range r.Entries {
		if problem := of(e.Cell).take(e); problem != "" {
			complain("%s: %s %v %s %s", problem, e.Cell, e.Position, e.Kind, e.Payload)
		}
	}
	for _, w := range r.Writes {
		switch times := emitted[w.ID]; {
		case w.Status == http.StatusOK && w.As < w.Known:
			complain("a removed member wrote: %+v", w)
		case w.Told != 0 && w.Told < w.Known:
			complain("a stale answer: %+v", w)
		case w.Status == http.StatusInternalServerError:
			complain("a question or an entry failed: %+v", w)
		case times > 1, times == 1 && !w.mayBeSaved():
			complain("an entry of a write that was not saved: %+v", w)
		case times == 0 && w.Status == http.StatusOK && !r.purgedAfter(w):
			complain(lostEntry+"%+v", w)
		}
		delete(emitted, w.ID)
	}
	for id := range emitted {
		complain("an entry of a write that was not saved: %s", id)
	}
	for _, done := range r.Replacements {
		if of(done.Cell).kinds[done.Kind]--; of(done.Cell).kinds[done.Kind] < 0 {
			complain(lostEntry+"%+v", done)
		}
	}
	return broken
}

const lostEntry = "a lost entry: "

// MayYetBeMended reports whether a further entry can keep a promise that Check has found broken.
func MayYetBeMended(broken string) bool { return strings.HasPrefix(broken, lostEntry) }

func (w Write) mayBeSaved() bool {
	return w.Status == http.StatusOK || w.Status == http.StatusGatewayTimeout || w.Status == 0
}

func (r Record) purgedAfter(w Write) bool {
	return slices.ContainsFunc(r.Replacements, func(done Replacement) bool {
		return done.Cell == w.Cell && done.Kind == sluicefeed.Purge && done.Ended.After(w.Began)
	})
}

// stream follows one cell's entries.
type stream struct {
	had map[sluicefeed.Position]sluicefeed.Entry
	// last is the latest position, and purge that of the latest purge.
	last, purge sluicefeed.Position
	// lastWrite is the one that the cell has last, unless replaced says that no entry has told.
	lastWrite string
	replaced  bool
	kinds     map[sluicefeed.Kind]int
	// emitted counts the entries of each write, for all cells.
	emitted map[string]int
}

func (s *stream) take(e sluicefeed.Entry) (problem string) {
	first, isRepeat := s.had[e.Position]
	switch {
	case isRepeat && (first.Kind != e.Kind || !bytes.Equal(first.Payload, e.Payload)):
		return "two entries at one position"
	case isRepeat, s.purge.After(e.Position): // A node that had lost the cell may send what a purge has dropped since.
		return ""
	case !e.After(s.last):
		return "an entry out of order"
	case e.Epoch == s.last.Epoch && e.Seq != s.last.Seq+1, e.Epoch != s.last.Epoch && e.Seq != 1:
		problem = "a gap"
	case e.Kind != sluicefeed.Emit && e.Seq != 1:
		problem = "no new epoch"
	}
	s.had[e.Position], s.last = e, e.Position
	s.kinds[e.Kind]++
	var write struct{ ID, After string }
	switch e.Kind {
	case sluicefeed.Emit:
		if json.Unmarshal(e.Payload, &write) != nil || !s.replaced && write.After != s.lastWrite && problem == "" {
			problem = "an entry that does not follow the one before"
		}
		s.emitted[write.ID]++
	case sluicefeed.Purge:
		s.purge = e.Position
	}
	s.lastWrite, s.replaced = write.ID, e.Kind == sluicefeed.Restore || e.Kind == sluicefeed.Import
	return problem
}
