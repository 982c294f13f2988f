package celldb

import (
	"context"
	"errors"
	"io"
)

// mailTables have what waits to be delivered, and what the cell has sent and received. They have a meaning in a backup,
// which has all cells of a fleet, and none in an export.
var mailTables = []string{featureTables[mail].table, "_sluice_recipients", sentTable, featureTables[senders].table, hadTable}

// Shed makes a copy of a cell's file fit for a backup. It removes what has no meaning away from the running fleet, and all
// traces of deleted rows, and leaves every other page in its place. It returns the file's new size.
func (p *Pool) Shed(ctx context.Context, file Spool, size int64) (int64, error) {
	shed := fileCopy{p, file, size}
	err := shed.edit(ctx, func(s *Session) error { return errors.Join(s.DropDelivered(), s.dropTransient(mailTables...)) })
	if err == nil {
		err = shed.cleanIfNeeded(ctx)
	}
	if err == nil {
		err = shed.zeroUnused(ctx)
	}
	return shed.size, err
}

// FirstTimer returns when that of a cell's file is due, or zero if it has none.
func (p *Pool) FirstTimer(ctx context.Context, file io.ReaderAt, size int64) (int64, error) {
	s, err := p.Open(ctx, file, size)
	if err != nil {
		return 0, err
	}
	defer s.Close()
	timer, err := s.NextTimer()
	return timer.Due, err
}
