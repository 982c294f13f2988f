package celldb

import (
	"fmt"
	"strings"
	"testing"
)

// respelled ends a script by changing the schema behind SQLite's back, as if a program with other functions or collations had made the file.
func respelled(from, to string) string {
	return fmt.Sprintf(`; PRAGMA writable_schema = ON; UPDATE sqlite_schema SET sql = replace(sql, '%s', '%s')`, from, to)
}

const notesAndRows = `CREATE TABLE notes (id INTEGER PRIMARY KEY, text, old); INSERT INTO notes VALUES (1, 'B', 0), (2, 'a', 0); PRAGMA user_version = 1;`

var notesOnly = []string{`CREATE TABLE notes (id INTEGER PRIMARY KEY, text, old)`}

func TestOtherProgramsFilesImportAndWork(t *testing.T) {
	const quoted = `CREATE TABLE jobs (state CHECK (state IN (~open~, ~done~)), loud AS (state || ~!~)); INSERT INTO jobs VALUES ('open');
		CREATE INDEX open ON jobs (state) WHERE state = ~open~; CREATE VIEW w AS SELECT ~text~ AS "v" FROM jobs;
		CREATE TRIGGER x AFTER INSERT ON notes BEGIN UPDATE jobs SET "state" = ~done~; END`
	later := []string{`ALTER TABLE notes RENAME COLUMN old TO older`, `ALTER TABLE notes DROP COLUMN older; UPDATE notes SET text = text`}
	p := newPool(t)
	for name, c := range map[string]struct{ script, query, want string }{
		"double quotes": {
			notesAndRows + strings.ReplaceAll(quoted, "~", "'") + `; PRAGMA writable_schema = ON; UPDATE sqlite_schema SET sql = replace(sql, '''', '"')`,
			`SELECT loud, v FROM jobs, w`, "[loud v][done! text]",
		},
		"an index of an expression": {
			notesAndRows + `CREATE INDEX i ON notes (upper(text))` + respelled("upper", "lower"),
			`SELECT id FROM notes INDEXED BY i WHERE lower(text) = 'b'`, "[id][1]",
		},
		"a partial index": {
			notesAndRows + `CREATE INDEX i ON notes (id) WHERE upper(text) = 'b'` + respelled("upper", "lower"),
			`SELECT id FROM notes INDEXED BY i WHERE lower(text) = 'b'`, "[id][1]",
		},
		"an index of a generated column": {
			notesAndRows + `ALTER TABLE notes ADD folded AS (upper(text)); CREATE INDEX i ON notes (folded); CREATE INDEX "i 2" ON notes (folded, id)` + respelled("upper", "lower"),
			`SELECT id FROM notes WHERE folded = 'b'`, "[id][1]",
		},
		"small pages":        {script: `PRAGMA page_size = 512;` + notesAndRows},
		"large pages":        {script: `PRAGMA page_size = 65536;` + notesAndRows},
		"auto_vacuum":        {script: `PRAGMA auto_vacuum = FULL;` + notesAndRows + `CREATE TABLE gone (v); CREATE TABLE kept (v); DROP TABLE gone`},
		"incremental vacuum": {script: `PRAGMA auto_vacuum = INCREMENTAL;` + notesAndRows + `ANALYZE; PRAGMA application_id = 7`},
		"a write-ahead log":  {script: `PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = WAL;` + notesAndRows + `PRAGMA wal_checkpoint(TRUNCATE)`},
	} {
		// The later migrations run during the import, or in the cell afterwards.
		for _, at := range []int{1, 3} {
			migrations := append(notesOnly[:1:1], later...)
			file, err := importBytes(t, p, ordinaryFile(t, c.script), migrations[:at])
			if err != nil {
				t.Errorf("%s: %v", name, err)
				continue
			}
			imported := cell{file: file, migrations: migrations}
			seen := imported.run(p, `INSERT INTO notes (text) VALUES ('c')`, `SELECT group_concat(text ORDER BY id) AS texts FROM notes`, `PRAGMA integrity_check`)
			if want := "id 3 rows 1 | [texts][B,a,c] | [integrity_check][ok]"; seen != want {
				t.Errorf("%s: saw %q, want %q", name, seen, want)
			}
			if seen := imported.run(p, c.query); c.query != "" && seen != c.want {
				t.Errorf("%s: saw %q, want %q", name, seen, c.want)
			}
		}
	}
}

func TestARefusedImportNamesTheTableAndTheCure(t *testing.T) {
	const orphan = `PRAGMA foreign_keys = OFF; CREATE TABLE tags (note REFERENCES notes); INSERT INTO tags VALUES (7)`
	const tags = `CREATE TABLE tags (name); INSERT INTO tags VALUES ('B'), ('a'), (NULL);`
	long := strings.Repeat("n", 900)
	p := newPool(t)
	for script, words := range map[string][]string{
		notesAndRows + orphan: {"tags", "PRAGMA foreign_key_check"},
		notesAndRows + `CREATE TABLE tags (note REFERENCES notes (text))`:                                           {"tags", "unique index"},
		notesAndRows + tags + `CREATE INDEX i ON tags (name COLLATE nocase)` + respelled("nocase", "LOCALIZED"):     {"table tags", "LOCALIZED", cureNeeds},
		notesAndRows + `CREATE TABLE tags (name COLLATE nocase)` + respelled("nocase", "UNICODE"):                   {"tags", "UNICODE", cureNeeds},
		notesAndRows + `CREATE TABLE tags (n PRIMARY KEY COLLATE nocase) WITHOUT ROWID` + respelled("nocase", "de"): {"table tags", cureNeeds},
		notesAndRows + tags + `CREATE INDEX i ON tags (upper(name))` + respelled("upper", "stem"):                   {"table tags", "stem", cureNeeds},
		notesAndRows + `CREATE TABLE tags (name CHECK (upper(name)))` + respelled("upper", "valid"):                 {"tags", "valid", cureNeeds},
		notesAndRows + `CREATE TABLE tags (` + long + ` CHECK (upper(1)))` + respelled("upper", "valid"):            {"tags", "valid", cureNeeds},
		notesAndRows + `CREATE TABLE tags (` + long + ` DEFAULT (upper(1)))` + respelled("upper", "valid"):          {"tags", "valid", cureNeeds},
		notesAndRows + `CREATE VIEW tags AS SELECT 1 AS ` + long + `, upper(1)` + respelled("upper", "valid"):       {"tags", "valid", cureNeeds},
		notesAndRows + `CREATE TABLE tags (name, s AS (upper(name)))` + respelled("upper", "stem"):                  {"tags", "stem", cureNeeds},
		notesAndRows + `CREATE TABLE tags (name DEFAULT (upper('a')))` + respelled("upper", "uuid"):                 {"tags", "uuid", cureNeeds},
		notesAndRows + tags + `CREATE INDEX i ON tags (name COLLATE nocase)` + respelled("nocase", "binary"):        {"table tags", `REINDEX "tags"`},
		notesAndRows + tags + `CREATE UNIQUE INDEX i ON tags (upper(name))` + respelled("upper", "length"):          {"index i", "drop it"},
		notesAndRows + tags + respelled("(name)", "(name NOT NULL)"):                                                {"tags.name", "mend or delete"},
		notesAndRows + tags + respelled("(name)", "(name CHECK (name = 1))"):                                        {"tags", "mend or delete"},
		`PRAGMA encoding = 'UTF-16le';` + notesAndRows:                                                              {"not UTF-8", ".dump"},
	} {
		for _, migrations := range [][]string{notesOnly, {notesOnly[0], `UPDATE notes SET old = 1`}} {
			_, err := importBytes(t, p, ordinaryFile(t, script), migrations)
			for _, word := range words {
				if !strings.Contains(fmt.Sprint(err), word) {
					t.Errorf("%s, with %d migrations: got %v, want %q", strings.TrimPrefix(script, notesAndRows), len(migrations), err, word)
				}
			}
		}
	}
}

func TestAnImportRunsNoMigrationThatDoesNotSayWhereItEnds(t *testing.T) {
	p, migrations := newPool(t), append(notesOnly[:1:1], `DELETE FROM notes WHERE old`)
	for script, refused := range map[string]bool{notesAndRows: true, notesAndRows + `PRAGMA user_version = 2`: false, `PRAGMA application_id = 1`: false} {
		file := memory(ordinaryFile(t, script))
		_, err := p.Import(t.Context(), &file, int64(len(file)), ImportRules{Migrations: migrations, Unended: []int{2}, Force: true})
		if refused != (err != nil) || refused && !strings.Contains(err.Error(), "migration 2 drops") {
			t.Errorf("%s: %v", script, err)
		}
	}
}
