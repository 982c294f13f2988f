package celldb

import (
	"context"
	"crypto/rand"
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
	if err == nil {
		err = singleOut(file)
	}
	return shed.size, err
}

// singleOut gives a file with virtual tables a fingerprint that no other has. A backup may be restored
// under an app of 0.3.0, which takes two such files with one fingerprint to have the same bytes.
func singleOut(file Spool) error {
	var h header
	_, err := file.ReadAt(h[:], 0)
	own := h.stamp()
	if err != nil || own.features&virtualTables == 0 || own.schema == (fingerprint{}) {
		return err
	}
	rand.Read(own.schema[:])
	own.schema = own.schema.signed()
	h.setStamp(own)
	_, err = file.WriteAt(h[:], 0)
	return err
}
