package celldb

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"
)

func TestASeedHasNothingThatItsScriptHasRemoved(t *testing.T) {
	migrations := []string{`
		CREATE TABLE people (id INTEGER PRIMARY KEY, mail TEXT UNIQUE, bio TEXT);
		CREATE TABLE sessions (token TEXT);
		CREATE VIRTUAL TABLE own USING fts5(text);
		CREATE VIRTUAL TABLE outside USING fts5(bio, content=people, content_rowid=id);
		CREATE VIRTUAL TABLE bare USING fts5(text, content='');`,
		`ALTER TABLE people ADD COLUMN contact TEXT; UPDATE people SET contact = mail`,
	}
	p, c := newPool(t), new(cell)
	timers := Tables{Name: "_sluice_timers", Feature: Timers, InExports: true, Create: `CREATE TABLE _sluice_timers (payload DEFAULT 'x')`}
	p.catalog = append(slices.Clone(p.catalog), timers)
	if err := c.transact(p, func(s *Session) error {
		return errors.Join(s.Migrate(migrations[:1]), s.Write(timers, func(SQL) error { return nil }))
	}); err != nil {
		t.Fatal(err)
	}
	c.run(p, `WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 20) INSERT INTO people SELECT i, 'qqsecret' || i, 'qqsecret' || printf('%.*c', 9000, 'x') FROM n`,
		`INSERT INTO sessions SELECT bio FROM people`, `INSERT INTO own VALUES ('qqsecret')`, `INSERT INTO outside (outside) VALUES ('rebuild')`, `INSERT INTO bare VALUES ('qqsecret')`)
	seed := func(script string) (memory, error) {
		var to memory
		file := memory(slices.Clone(c.file))
		_, err := p.ExportScrubbed(t.Context(), &file, int64(len(file)), ScrubRules{Migrations: migrations, Script: script}, &to)
		return to, err
	}
	if file, err := seed(`SELECT 1`); err != nil || !bytes.Contains(file, []byte("qqsecret")) {
		t.Fatalf("a script that removes nothing leaves no secret, so this test shows nothing: %v", err)
	}
	file, err := seed("-- People.\nUPDATE people SET mail = id, contact = id, bio = 'hello';\nDELETE FROM sessions; UPDATE own SET text = 'hello';\n-- The end.\n")
	if err != nil {
		t.Fatal(err)
	}
	if h := header(file[:100]); bytes.Contains(file, []byte("secret")) || bytes.Contains(file, []byte("_sluice_timers")) || h.uint32(atFreePages) != 0 {
		t.Errorf("the seed has a secret, a table of Sluice's or some of %d free pages", h.uint32(atFreePages))
	}
	planted := imported(t, p, file, migrations)
	if got := planted.run(p, `SELECT count(*) FROM outside('hello')`); !strings.Contains(got, "20") {
		t.Errorf("a search of the seed finds %s", got)
	}
	for _, script := range []string{`UPDATE people SET mail = id; DELETE FROM nowhere`, `ATTACH 'other' AS other`, `COMMIT`, `UPDATE OR IGNORE people SET mail = ?`,
		`-- Nothing.`, "-- Tokens.\rDELETE FROM sessions;", `SELECT 1; /* Tokens. DELETE FROM sessions;`} {
		if _, err := seed(script); !errors.Is(err, ErrScrub) {
			t.Errorf("%s: %v", script, err)
		}
	}
}

func TestAnExactSeedTakesOnlyACellThatHasHadItsOwnMigrations(t *testing.T) {
	const notes, tags, drafts, later = `CREATE TABLE notes (text);`, `CREATE TABLE tags (tag);`, `CREATE TABLE drafts (text);`, `CREATE TABLE later (x);`
	p, rules := newPool(t), ScrubRules{Migrations: []string{notes, tags, later}, Script: `SELECT 1`, Exact: true}
	for _, c := range []struct {
		had  []string
		want error
	}{
		{[]string{notes}, nil},
		{rules.Migrations, nil},
		{[]string{notes, drafts}, ErrOtherSchema},
		{[]string{notes, tags + drafts, later}, ErrOtherSchema},
		{[]string{notes, `CREATE TABLE tags (tag, phone)`}, ErrOtherSchema},
	} {
		var source cell
		if err := source.transact(p, func(s *Session) error { return s.Migrate(c.had) }); err != nil {
			t.Fatal(err)
		}
		file := memory(slices.Clone(source.file))
		if _, err := p.ExportScrubbed(t.Context(), &file, int64(len(file)), rules, new(memory)); !errors.Is(err, c.want) {
			t.Errorf("after %q: got %v, want %v", c.had, err, c.want)
		}
	}
}
