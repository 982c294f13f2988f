package celldb

import (
	"database/sql"
	"testing"
	"time"

	"sluice.dev/sluice/internal/testkit"
)

func TestALagSetsEachOfSQLitesClocksBackAndChangesNoOtherTime(t *testing.T) {
	const lag = 1000 * 24 * time.Hour
	p := newPool(t)
	c := cell{migrations: []string{`CREATE TABLE t (at DEFAULT CURRENT_TIMESTAMP); CREATE INDEX days ON t (date(at))`}}
	for _, by := range []time.Duration{0, lag, 0} {
		p.SetLag(by)
		before := time.Now().Add(-by).Unix()
		c.asApp(t, p, func(tx *sql.Tx) {
			testkit.Must(tx.Exec(`DELETE FROM t; INSERT INTO t DEFAULT VALUES`))
			for _, now := range []string{
				`unixepoch(at)`, `unixepoch()`, `unixepoch('NOW')`, `unixepoch('subsec')`, `strftime('%s')`, `strftime('%s', 'now', '+1 day') - 86400`,
				`unixepoch(datetime())`, `unixepoch(julianday('now'))`, `unixepoch(CURRENT_DATE || ' ' || time())`, `unixepoch('2000-01-01', timediff('now', '2000-01-01'))`,
			} {
				var got int64
				if err := tx.QueryRow(`SELECT CAST(` + now + ` AS INTEGER) FROM t`).Scan(&got); err != nil || got < before || got > time.Now().Add(-by).Unix() {
					t.Errorf("with a lag of %v, %s is %d s from then: %v", by, now, got-before, err)
				}
			}
			var others string
			testkit.Must(0, tx.QueryRow(`SELECT concat_ws(' ', date(86400, 'unixepoch'), typeof(date(NULL)), typeof(unixepoch('2027-01-01')), date('x'))`).Scan(&others))
			if others != "1970-01-02 null integer" {
				t.Errorf("with a lag of %v, other times give %q", by, others)
			}
		})
	}
}
