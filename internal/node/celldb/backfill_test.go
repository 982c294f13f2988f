package celldb

import "testing"

// What a rehearsal, a first request and `fleet migrate` each do to a small cell, when a release fills a new column.
func BenchmarkBackfill(b *testing.B) {
	p, _ := NewPool(Limits{CellBytes: 1 << 30, MemoryBytes: 512 << 20}, Features.Catalog)
	defer p.Close()
	migrations := []string{
		`CREATE TABLE notes (id INTEGER PRIMARY KEY, text)`,
		`ALTER TABLE notes ADD COLUMN starred INTEGER NOT NULL DEFAULT 0`,
		`ALTER TABLE notes ADD COLUMN letters INTEGER; UPDATE notes SET letters = length(text)`,
	}
	before := cell{migrations: migrations[:1]}
	before.run(p, `INSERT INTO notes (text) SELECT hex(randomblob(200)) FROM generate_series(1, 10)`)
	for b.Loop() {
		after := cell{file: append([]byte(nil), before.file...), migrations: migrations}
		if err := after.transact(p, func(*Session) error { return nil }); err != nil {
			b.Fatal(err)
		}
	}
}
