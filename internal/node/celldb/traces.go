package celldb

import (
	"io"
	"slices"
	"strings"
	"time"

	"github.com/ncruces/go-sqlite3"
)

// Virtual tables keep traces of deleted rows in tables of their own: FTS5 their words, R*Tree their coordinates and vec1 their vectors. A commit that
// deletes such a row notes in the file's header when the traces are to be removed. That takes a rewrite of the index, so it is
// done once for many deletions. See journal/deleted-words.md.

// traces is that byte of the header.
type traces uint8

const (
	// tracesUnknown is what an imported file has, or one that an earlier version wrote.
	tracesUnknown traces = iota
	tracesNone
	// tracesBeingRemoved says that a Cleaning has begun, and that no row has been deleted since.
	tracesBeingRemoved
	// Each value from here on stands for the hour in which a Cleaning is due. They are used in turn.
	firstTracesHour
	tracesHours = 256 - int64(firstTracesHour)
)

// tracesLinger is how long after a deletion its traces are due for removal, at most.
const tracesLinger = 12 * time.Hour

func unixHour(t time.Time) int64 { return t.Unix() / 3600 }

// afterDeletion keeps an hour that has been set, so that constant deletions do not put the cleaning off.
func (t traces) afterDeletion(now time.Time) traces {
	if t >= firstTracesHour {
		return t
	}
	return firstTracesHour + traces(unixHour(now.Add(tracesLinger))%tracesHours)
}

// traces does not believe that there are none if an earlier version has written since, as one does after a rollback.
// A cell without a fingerprint cannot show that.
func (h *header) traces() traces {
	t, written := traces(h[atTraces]), h.stamp().schema
	if t < firstTracesHour && written != (fingerprint{}) && written != written.signed() {
		return tracesUnknown
	}
	return t
}

// mayHaveTraces also doubts a cell that cannot show which version wrote it.
func (h *header) mayHaveTraces() bool {
	s := h.stamp()
	return s.features&virtualTables != 0 && (h.traces() != tracesNone || s.schema == fingerprint{})
}

// tracesDue returns when a Cleaning should begin, which may be past, if one is needed.
func (h *header) tracesDue(now time.Time) (_ time.Time, needed bool) {
	t := h.traces()
	if h.stamp().features&virtualTables == 0 || t == tracesNone {
		return time.Time{}, false
	}
	ahead := (int64(t) - int64(firstTracesHour) - unixHour(now)%tracesHours + tracesHours) % tracesHours
	if t < firstTracesHour || time.Duration(ahead)*time.Hour > tracesLinger {
		return now.Add(-time.Hour), true
	}
	return time.Unix((unixHour(now)+ahead)*3600, 0), true
}

// CleaningDue returns when the cell, as the session left it, needs a Cleaning, if it does. It may be called after Close.
func (s *Session) CleaningDue(now time.Time) (_ time.Time, needed bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.committedHeader().tracesDue(now)
}

// CleaningDue is the method of that name for a file that is not open. An empty file needs none.
func CleaningDue(file io.ReaderAt, now time.Time) (_ time.Time, needed bool) {
	var h header
	if _, err := file.ReadAt(h[:], 0); err != nil {
		return time.Time{}, false
	}
	return h.tracesDue(now)
}

// deletionWatch hears of each row that changes in a cell with virtual tables, and so of those in their own tables.
type deletionWatch struct {
	on bool
	// deleted says that a row has left a virtual table, and indexed that a full-text index may have been written to.
	deleted, indexed bool
	// appDeleted says that a row has left some other table.
	appDeleted bool
	// added is that of the present run's baseline.
	added additions
}

func (c *conn) watchDeletions(on bool) {
	if on && !c.deletions.on {
		c.raw.UpdateHook(c.deletions.hear)
	} else if !on && c.deletions.on {
		c.raw.UpdateHook(nil)
	}
	c.deletions = deletionWatch{on: on}
}

// shadowSuffixes end the names of the tables with rowids that FTS5 and R*Tree keep.
var shadowSuffixes = []string{"_content", "_data", "_docsize", "_node", "_parent", "_rowid"}

// hear goes by names. A table of the app's with such a name only costs a needless Cleaning.
func (w *deletionWatch) hear(action sqlite3.AuthorizerActionCode, _, table string, _ int64) {
	w.deleted = w.deleted || action == sqlite3.AUTH_DELETE && (strings.HasSuffix(table, "_docsize") || strings.HasSuffix(table, "_rowid") || strings.HasSuffix(table, "_base"))
	w.indexed = w.indexed || strings.HasSuffix(table, "_data")
	if action != sqlite3.AUTH_DELETE {
		w.added.note(table)
	} else if !w.appDeleted && !isReserved(table) {
		w.appDeleted = !slices.Contains(shadowSuffixes, table[max(strings.LastIndexByte(table, '_'), 0):])
	}
}

// mayHaveDeleted reports whether the session may have left traces. An update of a row is a deletion too.
// A new table has not been watched. One with columnsize=0 has no row for each of its own, so any write to it may be a deletion.
func (c *conn) mayHaveDeleted(l *layout) bool {
	return c.deletions.deleted || c.policy.madeVirtualTable || c.deletions.indexed && l.unsized
}

// noteTraces brings that byte of a committed header up to date. It must come before the stamp is renewed.
func (s *Session) noteTraces(c *conn, h *header, l *layout) {
	mark := h.traces()
	if s.cleaned != nil {
		mark = *s.cleaned
	} else if c.mayHaveDeleted(l) {
		mark = mark.afterDeletion(s.pool.Calendar.ForTimers())
	}
	h[atTraces] = byte(mark)
}

// virtualTablesWith lists the virtual tables that keep their data in tables with these two suffixes.
func (c *conn) virtualTablesWith(one, other string) (names []string, err error) {
	err = c.run(`SELECT name FROM sqlite_schema AS v WHERE type = 'table' AND rootpage = 0
		AND (SELECT count(*) FROM sqlite_schema WHERE type = 'table' AND name IN (v.name || ?, v.name || ?)) = 2`, func(row *sqlite3.Stmt) bool {
		names = append(names, row.ColumnText(0))
		return true
	}, one, other)
	return names, err
}
