package celldb

import (
	"fmt"
	"testing"
)

// Sluice 0.1.0 gave a file with virtual tables the stamp of any other: no mark, and a fingerprint that all of its schema share.
func TestVirtualTablesWithoutTheirMarkShareNothing(t *testing.T) {
	p := newPool(t)
	cells := make([]cell, 4)
	for i := range cells {
		c := &cells[i]
		c.migrations = searchable
		c.run(p, `SELECT 1`)
		for n := range i + 1 {
			c.run(p, `INSERT INTO notes (text) VALUES ('hello')`, fmt.Sprintf(`INSERT INTO boxes SELECT NULL, value, value, '' FROM generate_series(1, %d)`, 1+100*n))
		}
		h := (*header)(c.file)
		h.setStamp(stamp{features: h.stamp().features &^ virtualTables, schema: fingerprint{1}})
		h[atTraces] = 0
	}
	for added := range 3 {
		for i := range cells {
			want := fmt.Sprintf("[n][%d] | [n][%d]", i+1+added, i+1+50*i*(i+1))
			if seen := cells[i].run(p, `SELECT count(*) AS n FROM search('hello')`, `SELECT count(*) AS n FROM boxes WHERE x0 > 0`); seen != want {
				t.Fatalf("cell %d has %s, want %s", i, seen, want)
			}
		}
		for i := range cells {
			cells[i].run(p, `INSERT INTO notes (text) VALUES ('hello')`)
			if seen := cells[i].run(p, `PRAGMA integrity_check`); seen != "[integrity_check][ok]" || (*header)(cells[i].file).stamp().features&virtualTables == 0 {
				t.Fatalf("cell %d is still unmarked, or: %s", i, seen)
			}
		}
	}
}

// In Sluice 0.2.0, a goroutine that outlived its handler could make one of Sluice's tables after the stamp was set.
func TestTableThatTheStampLacksIsFound(t *testing.T) {
	p, healthy, late := newPool(t), cell{migrations: table}, cell{migrations: table}
	set := func(s *Session) error { return Features.SetTimer(s, "t") }
	healthy.run(p, `SELECT 1`)
	if err := late.transact(p, set); err != nil {
		t.Fatal(err)
	}
	(*header)(late.file).setStamp((*header)(healthy.file).stamp())
	healthy.run(p, `SELECT * FROM t`)
	if err := late.transact(p, set); err != nil {
		t.Error(err)
	}
}
