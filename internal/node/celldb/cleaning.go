package celldb

import (
	"errors"
	"fmt"
	"slices"

	"github.com/ncruces/go-sqlite3"
)

// Cleaning is the progress of removing what a cell's virtual tables keep of deleted rows. It goes in short
// transactions, between which the app may use the tables. The zero value has not begun.
type Cleaning struct {
	phase cleaningPhase
	// indexes, rtrees and vectors have the tables that are left. The first of them may be under way.
	indexes, rtrees, vectors []string
	rewriting                bool
	// lastNode is also the last list of a vector index.
	lastNode int64
}

type cleaningPhase uint8

const (
	notBegun cleaningPhase = iota
	underWay
	done
)

// Done reports whether it has no step left.
func (p Cleaning) Done() bool { return p.phase == done }

// After returns the progress once the transaction of a step from p has ended with next and err. It passes over a corrupt table.
// An app can corrupt an index, by telling FTS5 of a deletion with the wrong text, and that must not hold up the rest.
func (p Cleaning) After(next Cleaning, err error) (Cleaning, error) {
	if IsCorrupt(err) && len(p.indexes)+len(p.rtrees)+len(p.vectors) > 0 {
		return p.nextTable(), nil
	}
	return next, err
}

func (p Cleaning) nextTable() Cleaning {
	switch {
	case len(p.indexes) > 0:
		return Cleaning{phase: underWay, indexes: p.indexes[1:], rtrees: p.rtrees, vectors: p.vectors}
	case len(p.rtrees) > 0:
		return Cleaning{phase: underWay, rtrees: p.rtrees[1:], vectors: p.vectors}
	}
	return Cleaning{phase: underWay, vectors: p.vectors[1:]}
}

// isStale reports whether the table whose turn it is has been dropped or renamed.
func (p Cleaning) isStale(indexes, rtrees, vectors []string) bool {
	switch {
	case len(p.indexes) > 0:
		return !slices.Contains(indexes, p.indexes[0])
	case len(p.rtrees) > 0:
		return !slices.Contains(rtrees, p.rtrees[0])
	}
	return len(p.vectors) > 0 && !slices.Contains(vectors, p.vectors[0])
}

// Clean takes the next step, which must be all of the session's work. The result holds once the session is committed.
func (s *Session) Clean(p Cleaning) (next Cleaning, err error) {
	mark := s.found.traces()
	err = s.use(func(c *conn) (err error) {
		if err := c.allowShadowWrites(); err != nil {
			return err
		}
		if next, err = p.step(c); err != nil {
			return err
		}
		// This changes nothing, and has the header written.
		return c.raw.Exec(fmt.Sprintf(`PRAGMA user_version = %d`, int32(s.Migrations())))
	})
	if p.phase == notBegun {
		mark = tracesBeingRemoved
	} else if next.Done() && mark == tracesBeingRemoved {
		mark = tracesNone
	}
	s.cleaned = &mark
	return next, err
}

func (p Cleaning) step(c *conn) (Cleaning, error) {
	indexes, err := c.virtualTablesWith("_idx", "_config")
	rtrees, listing := c.virtualTablesWith("_node", "_parent")
	vectors, seeking := c.vectorTables()
	if err := errors.Join(err, listing, seeking); err != nil {
		return p, err
	}
	var more bool
	switch {
	case p.phase == notBegun, p.isStale(indexes, rtrees, vectors):
		indexes, err = c.owning(indexes, "_data")
		rtrees, listing = c.owning(rtrees, "_node")
		return Cleaning{phase: underWay, indexes: indexes, rtrees: rtrees, vectors: vectors}, errors.Join(err, listing)
	case len(p.indexes) > 0 && p.rewriting:
		more, err = ftsIndex{c, p.indexes[0]}.continueRewrite()
	case len(p.indexes) > 0:
		more, err = ftsIndex{c, p.indexes[0]}.beginRewrite()
		p.rewriting = true
	case len(p.rtrees) > 0:
		p.lastNode, more, err = c.clearRtreeNodes(p.rtrees[0], p.lastNode)
	case len(p.vectors) > 0:
		p.lastNode, more, err = c.compactVectorList(p.vectors[0], p.lastNode)
	default:
		return Cleaning{phase: done}, nil
	}
	if !more {
		p = p.nextTable()
	}
	return p, err
}

// owning returns the virtual tables whose modules claim the table with that suffix. Any other of such a name is the app's.
func (c *conn) owning(virtual []string, suffix string) (owners []string, err error) {
	for _, name := range virtual {
		own, asking := c.number(`SELECT 1 FROM pragma_table_list(?) WHERE type = 'shadow'`, name+suffix)
		if err = errors.Join(err, asking); own == 1 {
			owners = append(owners, name)
		}
	}
	return owners, err
}

// allowShadowWrites lets a session that has not yet written change virtual tables' own tables.
// The connection forgets what the virtual tables have cached, and serves no other cell.
func (c *conn) allowShadowWrites() error {
	c.policy.tainted = true
	_, err := c.raw.Config(sqlite3.DBCONFIG_DEFENSIVE, false)
	return errors.Join(err, c.switchTo(nil))
}
