package celldb

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"unique"

	"github.com/ncruces/go-sqlite3"
)

// layout is all that a connection reads from a file when it parses the schema, and never again. It does not change once it is made.
//
// Cells of one blueprint share a parsed schema and compiled statements. They differ in where their tables begin,
// since a migration puts a new table wherever the cell has room. See [conn.relocate] and journal/equal-schemas.md.
type layout struct {
	blueprint unique.Handle[blueprint]
	// roots has the first page of each table and index, in the blueprint's order.
	roots  []uint32
	cookie uint32
	// stamp is what the file's header should have.
	stamp stamp
	// optionTables has those in which full-text indexes keep their options.
	optionTables []string
	// unsized says that some full-text index has columnsize=0.
	unsized bool
	// namesVectors says that the schema needs vec1.
	namesVectors bool
}

// blueprint is a schema without its places in a file.
type blueprint struct {
	statements [sha256.Size]byte
	format     uint32
	// settings is what the virtual tables keep in memory for good, and refresh makes them drop the rest. Both are empty if there are none.
	settings, refresh string
}

// isShared is false for a cell whose parsed schema holds some of its data.
func (l *layout) isShared() bool { return l != nil && l.stamp.schema != fingerprint{} }

// schemaRow is one of sqlite_schema.
type schemaRow struct {
	kind, name, table, sql string
	root                   uint32
}

func (r schemaRow) isVirtual() bool { return r.kind == "table" && r.root == 0 }

// group is empty for the app's objects, whose order decides that of triggers. Sluice's own come in the order in which a cell first needed them, which decides nothing.
func (r schemaRow) group() string {
	if isReserved(r.table) {
		return r.table
	}
	return ""
}

// survey reads the layout that the connection's file has now, with that header.
func (c *conn) survey(h *header) (*layout, error) {
	var rows []schemaRow
	err := c.run(`SELECT type, name, tbl_name, sql, rootpage FROM sqlite_schema`, func(row *sqlite3.Stmt) bool {
		rows = append(rows, schemaRow{row.ColumnText(0), row.ColumnText(1), row.ColumnText(2), row.ColumnText(3), uint32(row.ColumnInt64(4))})
		return true
	})
	if err != nil {
		return nil, err
	}
	l, b := &layout{cookie: h.uint32(atSchemaCookie)}, blueprint{format: h.uint32(atSchemaFormat), refresh: refreshQuery(rows)}
	// ANALYZE's statistics are loaded with the schema, and are one cell's data.
	analyzed := slices.ContainsFunc(rows, func(r schemaRow) bool { return strings.HasPrefix(r.name, "sqlite_stat") })
	l.stamp.features, l.unsized = featuresIn(rows, c.session.pool.catalog), hasUnsizedIndex(rows)
	l.stamp.fenced = slices.ContainsFunc(rows, func(r schemaRow) bool { return r.name == FenceTable })
	for _, index := range virtualWith(rows, optionsSuffix) {
		l.optionTables = append(l.optionTables, index+optionsSuffix)
	}
	l.namesVectors = slices.ContainsFunc(rows, schemaRow.namesVectors)
	if b.settings, err = c.settings(rows); err == nil && !analyzed && !hasVectorTable(rows) {
		l.stamp.schema = fingerprintOf(rows, l.cookie, b.settings)
	}
	slices.SortStableFunc(rows, func(a, b schemaRow) int { return cmp.Compare(a.group(), b.group()) })
	var statements []byte
	for _, r := range rows {
		statements = append(append(append(append(statements, r.name...), 0), r.sql...), 0)
		if r.root != 0 {
			l.roots = append(l.roots, r.root)
		}
	}
	b.statements = sha256.Sum256(statements)
	l.blueprint = unique.Make(b)
	return l, nil
}

func featuresIn(rows []schemaRow, catalog []Tables) (features Feature) {
	for _, r := range rows {
		if r.isVirtual() {
			features |= virtualTables
		}
		for _, tables := range catalog {
			if r.name == tables.Name {
				features |= tables.Feature
			}
		}
	}
	return features
}

func fingerprintOf(rows []schemaRow, cookie uint32, settings string) fingerprint {
	text := binary.BigEndian.AppendUint32(nil, cookie)
	for _, r := range rows {
		text = fmt.Appendf(text, "%q %d %q\n", r.name, r.root, r.sql)
	}
	digest := sha256.Sum256(append(text, settings...))
	if slices.ContainsFunc(rows, schemaRow.isVirtual) {
		return fingerprint(digest[:]).signed()
	}
	return fingerprint(digest[:])
}

// layouts remembers those of the fingerprints that a pool has seen, so that opening a cell takes no SQL.
type layouts struct {
	maxBytes int64

	mu    sync.Mutex
	known map[schemaKey]*layout
	bytes int64
}

func (l *layout) bytes() int64 { return 192 + int64(4*cap(l.roots)+48*cap(l.optionTables)) }

func (ls *layouts) find(h *header) *layout {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	return ls.known[h.schemaKey()]
}

// add forgets some others, at random, if there are too many.
func (ls *layouts) add(h *header, l *layout) {
	key := h.schemaKey()
	// The fingerprint of a cell whose virtual table an earlier version overlooked does not cover that table's settings.
	if !l.isShared() || key.fingerprint == (fingerprint{}) || h.stamp().features != l.stamp.features {
		return
	}
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if ls.known[key] != nil {
		return
	}
	for other, forgotten := range ls.known {
		if ls.bytes <= ls.maxBytes {
			break
		}
		delete(ls.known, other)
		ls.bytes -= forgotten.bytes()
	}
	ls.known[key], ls.bytes = l, ls.bytes+l.bytes()
}

// takeLayout makes the connection ready for the session's cell, whose layout is nil if the pool does not know it.
//
// It corrects a stamp that has the wrong features, and the session's first write saves that. Earlier versions left such
// stamps: with no mark of an imported virtual table, or of a table that was made as a transaction ended.
func (s *Session) takeLayout(c *conn, l *layout) error {
	if err := c.switchTo(l); err != nil {
		return err
	}
	if l == nil && s.found.isStamped() {
		l, _ = c.survey(&s.found) // Any statement that needs the schema meets the error too.
		s.pool.layouts.add(&s.found, l)
	}
	if l != nil && l.stamp.features != s.found.stamp().features {
		s.found.setStamp(l.stamp)
	}
	if s.layout, c.layout = l, l; l != nil {
		c.policy.optionTables = l.optionTables
	}
	if l != nil && l.namesVectors || l == nil && s.content.size > 0 {
		return c.loadVectors()
	}
	return nil
}

// layoutAfter returns the one that the cell has, now that it has been committed with that header.
func (s *Session) layoutAfter(c *conn, h *header) (*layout, error) {
	if s.layout != nil && s.layout == c.layout && !c.policy.sawDDL && h.uint32(atSchemaCookie) == s.layout.cookie {
		return s.layout, nil
	}
	c.layout = nil
	left, err := c.survey(h)
	// The policy is not told a renamed table's new name.
	if err == nil && left.cookie != s.found.uint32(atSchemaCookie) && left.stamp.features&^(s.found.stamp().features|s.added|virtualTables) != 0 {
		return nil, errors.New(reservedNames)
	}
	return left, err
}
