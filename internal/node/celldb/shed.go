package celldb

import (
	"context"
	"errors"
)

// Shed edits a copy of a cell's file, and then drops Sluice's own tables from it, but for those that are kept or InExports. It removes
// all traces of deleted rows, and leaves every other page in its place. It returns the file's new size.
func (p *Pool) Shed(ctx context.Context, file Spool, size int64, kept []string, edit func(*Session) error) (int64, error) {
	shed := fileCopy{p, file, size}
	err := shed.edit(ctx, func(s *Session) error { return errors.Join(edit(s), s.dropTransient(kept...)) })
	if err == nil {
		err = shed.cleanIfNeeded(ctx)
	}
	if err == nil {
		err = shed.zeroUnused(ctx)
	}
	return shed.size, err
}
