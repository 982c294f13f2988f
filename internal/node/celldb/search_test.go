package celldb

import (
	"database/sql"
	"errors"
	"fmt"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

func operatorGets(t *testing.T, pool *Pool, query string) (got string, _ error) {
	err := new(cell).transact(pool, func(s *Session) error {
		result, err := s.Query(t.Context(), query, 1<<20)
		if err == nil {
			got = strings.Trim(string(result.Rows[0][0]), `"`)
		}
		return err
	})
	return got, err
}

// SQLite's own functions would take minutes.
func TestAnOperatorsSearchOfMegabytesEnds(t *testing.T) {
	const operands = `printf('%.*c', 2000000, 'a'), printf('%.*c', 1000000, 'a') || 'b'`
	for query, want := range map[string]string{`SELECT instr(` + operands + `)`: "0", `SELECT length(REPLACE (` + operands + `, ''))`: "2000000"} {
		if got, err := operatorGets(t, newPool(t), query); got != want || err != nil {
			t.Errorf("%s gives %s, and the error %v", query, got, err)
		}
	}
}

func TestAnOperatorsReplaceKeepsToTheMemory(t *testing.T) {
	const long = `printf('%.*c', 1000000, 'a')`
	if _, err := operatorGets(t, newPool(t), `SELECT replace(`+long+`, 'a', `+long+`)`); err == nil || !strings.Contains(err.Error(), "too big") {
		t.Errorf("the error is %v", err)
	}
}

// The app's statements have SQLite's own functions, which are the reference.
func TestAnOperatorsSearchFindsWhatSQLitesDoes(t *testing.T) {
	pool := newPool(t)
	raw := rapid.Map(rapid.SliceOfN(rapid.SampledFrom([]string{"61", "61", "62", "31", "00", "80", "c3a9", "c3", "ff"}), 0, 4),
		func(parts []string) string { return "x'" + strings.Join(parts, "") + "'" })
	literal := rapid.OneOf(raw, rapid.Map(raw, func(blob string) string { return "CAST(" + blob + " AS TEXT)" }),
		rapid.SampledFrom([]string{"NULL", "1", "11", "1.5", "'a'", "'aéab'", "'é'", "''"}))
	rapid.Check(t, func(r *rapid.T) {
		var terms, shown []string
		for range 25 {
			operands := literal.Draw(r, "text") + ", " + literal.Draw(r, "part")
			terms = append(terms, "instr("+operands+")", "replace("+operands+", "+literal.Draw(r, "with")+")")
		}
		for _, term := range terms {
			shown = append(shown, fmt.Sprintf("typeof(%s) || hex(%[1]s)", term))
		}
		query := "SELECT " + strings.Join(shown, " || ' ' || ")
		var want string
		reference := new(cell).transact(pool, func(s *Session) (err error) {
			return errors.Join(s.RunApp(func(tx *sql.Tx) { err = tx.QueryRow(query).Scan(&want) }), err)
		})
		got, err := operatorGets(t, pool, query)
		if err := errors.Join(reference, err); err != nil {
			r.Fatal(err)
		}
		for i, term := range terms {
			if got, want := strings.Fields(got)[i], strings.Fields(want)[i]; got != want {
				r.Fatalf("%s is %s, and %s in SQLite", term, got, want)
			}
		}
	})
}
