package celldb

import (
	"database/sql"
	"testing"

	"sluice.dev/sluice/internal/testkit"
)

func TestAStatementWithABadArgumentCountsAsUndoneOnceThereIsAMemo(t *testing.T) {
	testkit.Must(0, new(cell).transact(newPool(t), func(s *Session) error {
		return s.RunApp(func(tx *sql.Tx) {
			for want := range int64(2) {
				if _, err := tx.Exec(`SELECT ?`, map[string]int{}); err == nil || s.Undos() != want {
					t.Errorf("got %v and %d undos, want %d", err, s.Undos(), want)
				}
				testkit.Must(0, s.UseMemo())
			}
		})
	}))
}
