package celldb

import (
	"database/sql"
	"slices"
	"testing"
)

func TestALoadKnowsTheTablesThatItOnlyOpens(t *testing.T) {
	p := newPool(t)
	c := &cell{migrations: []string{`CREATE TABLE prices (item PRIMARY KEY, price); CREATE TABLE Cart (item UNIQUE); CREATE TABLE other (item);
		CREATE VIEW bought AS SELECT price FROM prices NATURAL JOIN cart;
		CREATE VIRTUAL TABLE words USING fts5(text); CREATE VIRTUAL TABLE terms USING fts5vocab(words, row)`}}
	for query, want := range map[string]string{
		`SELECT sum(price) FROM prices JOIN cart USING (item)`: "cart",
		`SELECT sum(price) FROM bought`:                        "cart",
		`SELECT count(term) FROM terms`:                        "words",
	} {
		impactOf(t, p, c, func(s *Session) error {
			return s.RunApp(func(tx *sql.Tx) {
				run := func(statements string) {
					if _, err := tx.Exec(statements); err != nil {
						t.Error(err)
					}
				}
				if read := s.TablesRead(func() { run(query) }); !slices.Contains(read, want) || slices.Contains(read, "other") {
					t.Errorf("%s has read %v", query, read)
				}
			})
		})
	}
}
