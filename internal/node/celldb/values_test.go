package celldb

import (
	"database/sql"
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/ncruces/go-sqlite3"
	"github.com/ncruces/go-sqlite3/driver"
	"pgregory.net/rapid"

	"sluice.dev/sluice/internal/testkit"
)

// inDetail describes all that an app can learn of a query, with the types of its columns before the first row or on it.
func inDetail(tx *sql.Tx, typesFirst bool, query string, args ...any) string {
	rows, err := tx.Query(query, args...)
	if err != nil {
		return err.Error()
	}
	defer rows.Close()
	var seen strings.Builder
	types := func() {
		for _, column := range testkit.Must(rows.ColumnTypes()) {
			fmt.Fprintln(&seen, column.Name(), column.DatabaseTypeName(), column.ScanType())
		}
	}
	if typesFirst {
		types()
	}
	for rows.Next() {
		for i := range testkit.Must(rows.Columns()) {
			for _, into := range []any{new(any), new(sql.NullString), new([]byte), new(sql.NullTime), new(sql.NullBool), new(sql.NullInt64)} {
				all := make([]any, len(testkit.Must(rows.Columns())))
				for j := range all {
					all[j] = new(any)
				}
				all[i] = into
				err := rows.Scan(all...)
				if value, isAny := into.(*any); isAny {
					fmt.Fprintf(&seen, "%T ", *value)
					into = *value
				}
				if blob, isBlob := into.(*[]byte); isBlob {
					into = *blob
				}
				fmt.Fprintf(&seen, "%#v %v\n", into, err)
			}
		}
		types()
	}
	return fmt.Sprint(seen.String(), rows.Err())
}

func TestValuesAreThoseOfTheLibrarysDriver(t *testing.T) {
	db := testkit.Must(driver.Open(":memory:"))
	defer db.Close()
	p := newPool(t)
	compare := func(t rapid.TB, statements func(*sql.Tx) string) {
		tx := testkit.Must(db.Begin())
		defer func() { _ = tx.Rollback() }()
		want, got := statements(tx), ""
		testkit.Must(0, new(cell).transact(p, func(s *Session) error { return s.RunApp(func(tx *sql.Tx) { got = statements(tx) }) }))
		if got != want {
			t.Fatalf("got\n%s\nwant\n%s", got, want)
		}
	}
	roundTrip := func(t rapid.TB, declared string, value any) {
		compare(t, func(tx *sql.Tx) string {
			testkit.Must(tx.Exec(`CREATE TABLE t (v ` + declared + `); CREATE VIEW w AS SELECT v FROM t`))
			_, err := tx.Exec(`INSERT INTO t VALUES (?), (x'0102'), (?)`, value, value)
			return fmt.Sprintln(declared, err, inDetail(tx, true, `SELECT v, +v, quote(v), rowid FROM t`), inDetail(tx, false, `SELECT v FROM w`))
		})
	}
	type word string
	moment := time.Date(2024, 2, 29, 1, 2, 3, 450, time.FixedZone("", -5*3600))
	declarations := []string{"", "INT", "integer", "REAL", "text", "VARCHAR (10)", "BLOB", "boolean", "BOOL", "DATE", "TIME", "datetime", "TIMESTAMP", "TIMESTAMP(3)", "DECIMAL(5, 2)"}
	for _, declared := range declarations {
		for _, value := range []any{
			nil, true, false, 0, 1, 2, -1, int8(3), uint64(math.MaxUint64), math.MaxInt64, 1709168523, 1709168523000, 2460369.5, 1.0, float32(0.1), math.NaN(), math.Inf(1),
			"", "1", "true", "a\x00b", "\xff", word("w"), new("p"), (*string)(nil), []byte(nil), []byte{}, []byte("2024-02-29T01:02:03Z"), moment, moment.UTC(), &moment,
			"2024-02-29", "01:02", "2024-02-29 01:02:03", "2024-02-29T01:02:03", "2024-02-29T01:02:03.50Z", "2024-02-29T01:02:03+00:00", "2024-02-30T01:02:03Z",
			sql.NullInt64{}, sql.NullTime{Time: moment, Valid: true}, sqlite3.ZeroBlob(3), sqlite3.JSON([]int{1}), sqlite3.JSON(nil), sqlite3.Pointer(1), struct{}{}, []int{1},
		} {
			roundTrip(t, declared, value)
		}
	}
	rapid.Check(t, func(t *rapid.T) {
		text := rapid.StringMatching(`20\d\d-0[1-9]-[0-2]\d([T ][01]\d:[0-5]\d(:[0-5]\d([.,]\d{1,10})?)?(Z|[-+]0\d:[03]0)?)?`)
		roundTrip(t, rapid.SampledFrom(declarations).Draw(t, "declared"), text.Draw(t, "text"))
	})
	for query, args := range map[string][]any{
		`SELECT :a, @a, $a, :b`: {sql.Named("b", 2), sql.Named("a", 1), sql.Named("c", 3)}, `SELECT ?2, ?1, ?2`: {1, 2}, `SELECT ?, :a`: {1, sql.Named("a", 2)},
		`SELECT :a, :b`: {1, 2}, `SELECT ?`: {1, 2}, `SELECT ?1`: {1, 2}, `SELECT ?, ?`: {1, sqlite3.JSON(func() {})}, `SELECT json(?)`: {"{"}, `SELECT nothing`: nil,
		`SELECT 1; SELECT 2`: nil, "SELECT 1; \v; -- a\n /* b **/ /* c": nil, `SELECT 1; -`: nil, "SELECT 1;\x00": nil, `; SELECT 1`: nil,
	} {
		compare(t, func(tx *sql.Tx) string { return inDetail(tx, true, query, args...) })
	}
}

// The library's driver runs the text before the NUL.
func TestAStatementWithANULInsideIsRefused(t *testing.T) {
	testkit.Must(0, new(cell).transact(newPool(t), func(s *Session) error {
		return s.RunApp(func(tx *sql.Tx) {
			for _, query := range []string{"SELECT 1;\x00 SELECT 2", "SELECT 1\x00 WHERE false"} {
				_, err := tx.Exec(query)
				if queried := tx.QueryRow(query).Scan(new(int)); !errors.Is(err, errNUL) || !errors.Is(queried, errNUL) {
					t.Errorf("%q: Exec got %v, and a query %v", query, err, queried)
				}
			}
		})
	}))
}

// The library's driver says so of every column that is declared INTEGER or TEXT.
func TestOnlyAColumnThatForbidsNullIsSaidToHaveNone(t *testing.T) {
	c := cell{migrations: []string{`CREATE TABLE t (a INTEGER PRIMARY KEY AUTOINCREMENT, b NOT NULL, c TEXT)`}}
	c.asApp(t, newPool(t), func(tx *sql.Tx) {
		rows := testkit.Must(tx.Query(`SELECT a, b, c, 1 FROM t`))
		defer rows.Close()
		for i, column := range testkit.Must(rows.ColumnTypes()) {
			if nullable, known := column.Nullable(); (known && !nullable) != (i < 2) {
				t.Errorf("column %s: nullable %v, known %v", column.Name(), nullable, known)
			}
		}
	})
}
