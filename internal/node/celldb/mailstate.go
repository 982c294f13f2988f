package celldb

import (
	"context"
	"io"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/ncruces/go-sqlite3"

	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/letters"
)

// MailState sums up the mail of a cell's file. It reads only the header of one that has never had to do with mail.
func (p *Pool) MailState(ctx context.Context, file io.ReaderAt, size int64) (cellops.MailState, error) {
	var h header
	if _, err := file.ReadAt(h[:], 0); err != nil || h.stamp().features&(mail|senders) == 0 {
		return cellops.MailState{}, err
	}
	s, err := p.Open(ctx, file, size)
	if err != nil {
		return cellops.MailState{}, err
	}
	defer s.Close()
	state, whole := cellops.MailState{Deleted: IsRemnant(size)}, xxhash.New()
	add := func(row *sqlite3.Stmt) bool {
		_, _ = whole.Write(row.ColumnRawText(0)) // A hash takes all.
		return true
	}
	err = s.read(senders, func(c *conn) (err error) {
		state.Senders = map[keyspace.Hash]uint64{}
		if err := c.eachHad(func(id cellops.CellID, row hadRow) { state.Senders[id.Hash] += uint64(row.Origin + row.Last) }); err != nil {
			return err
		}
		if state.Deleted {
			if state.Had, err = c.numbersByRun(`SELECT origin, seq FROM _sluice_senders`); err != nil {
				return err
			}
		}
		return c.run(`SELECT printf('had %s %d %d;', name, origin, seq) FROM _sluice_senders ORDER BY name, origin`, func(row *sqlite3.Stmt) bool {
			state.Receipts = append(state.Receipts, xxhash.Sum64(row.ColumnRawText(0)))
			return add(row)
		})
	})
	if err != nil {
		return cellops.MailState{}, err
	}
	err = s.read(mail, func(c *conn) (err error) {
		if err := c.run(`SELECT printf('waiting %d;', count(*)) FROM _sluice_mail WHERE `+isWaiting, add); err != nil {
			return err
		}
		if state.Waiting, err = c.numbersByRun(`SELECT origin, min(seq) FROM _sluice_mail WHERE ` + isWaiting + ` GROUP BY origin`); err != nil {
			return err
		}
		return c.ifTable(sentTable, func() error {
			state.Sends = true
			return c.run(`SELECT printf('sent %s %d %d;', hex(recipient), origin, last) FROM _sluice_sent ORDER BY recipient, first`, add)
		})
	})
	slices.Sort(state.Receipts)
	state.Print = cellops.MailPrint(whole.Sum64() | 1)
	return state, err
}

// numbersByRun takes a query for origins and letters' numbers. It leaves out origins of earlier versions, which several recipients may share.
func (c *conn) numbersByRun(query string) (map[int64]int64, error) {
	numbers := map[int64]int64{}
	return numbers, c.run(query, func(row *sqlite3.Stmt) bool {
		if origin := row.ColumnInt64(0); letters.IsTracked(origin) {
			numbers[origin] = row.ColumnInt64(1)
		}
		return true
	})
}
