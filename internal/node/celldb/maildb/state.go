package maildb

import (
	"errors"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/ncruces/go-sqlite3"

	"sluice.dev/sluice/internal/node/celldb"
	"sluice.dev/sluice/internal/node/celldb/fencedb"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/letters"
)

// LedgerOf returns all that the cell has sent and had. age is the cell's at now.
func LedgerOf(db *celldb.Session, age time.Duration, now time.Time) (letters.Ledger, error) {
	l := letters.NewLedger()
	fence, err := fencedb.Of(db).Fence()
	l.IsAway = fence.IsAway()
	err = errors.Join(err,
		db.Read(OutboxTables, func(c celldb.SQL) error { return errors.Join(readSent(c, &l), readAbroad(c, l.Abroad)) }),
		db.Read(InboxTables, func(c celldb.SQL) error { return errors.Join(readHad(c, &l, birth(age, now)), readAbroad(c, l.Abroad)) }))
	return l, err
}

// StateOf sums up the mail of a cell, which may be a deleted one's remnant.
func StateOf(db *celldb.Session, deleted bool) (_ cellops.MailState, err error) {
	state, whole := cellops.MailState{Deleted: deleted}, xxhash.New()
	add := func(row *sqlite3.Stmt) bool {
		_, _ = whole.Write(row.ColumnRawText(0)) // A hash takes all.
		return true
	}
	err = db.Read(InboxTables, func(c celldb.SQL) (err error) {
		state.Senders = map[keyspace.Hash]uint64{}
		if err := eachHad(c, func(id cellops.CellID, row hadRow) { state.Senders[id.Hash] += uint64(row.Origin + row.Last) }); err != nil {
			return err
		}
		if state.Deleted {
			if state.Had, err = numbersByRun(c, `SELECT origin, seq FROM _sluice_senders`); err != nil {
				return err
			}
		}
		return c.Run(`SELECT printf('had %s %d %d;', name, origin, seq) FROM _sluice_senders ORDER BY name, origin`, func(row *sqlite3.Stmt) bool {
			state.Receipts = append(state.Receipts, xxhash.Sum64(row.ColumnRawText(0)))
			return add(row)
		})
	})
	if err != nil {
		return cellops.MailState{}, err
	}
	err = db.Read(OutboxTables, func(c celldb.SQL) (err error) {
		if err := c.Run(`SELECT printf('waiting %d;', count(*)) FROM _sluice_mail WHERE `+isWaiting, add); err != nil {
			return err
		}
		if state.Waiting, err = numbersByRun(c, `SELECT origin, min(seq) FROM _sluice_mail WHERE `+isWaiting+` GROUP BY origin`); err != nil {
			return err
		}
		return c.IfTable(sentTable, func() error {
			state.Sends = true
			return c.Run(`SELECT printf('sent %s %d %d;', hex(recipient), origin, last) FROM _sluice_sent ORDER BY recipient, first`, add)
		})
	})
	slices.Sort(state.Receipts)
	state.Print = cellops.MailPrint(whole.Sum64() | 1)
	return state, err
}

// numbersByRun takes a query for origins and letters' numbers. It leaves out origins of earlier versions, which several recipients may share.
func numbersByRun(c celldb.SQL, query string) (map[int64]int64, error) {
	numbers := map[int64]int64{}
	return numbers, c.Run(query, func(row *sqlite3.Stmt) bool {
		if origin := row.ColumnInt64(0); letters.IsTracked(origin) {
			numbers[origin] = row.ColumnInt64(1)
		}
		return true
	})
}
