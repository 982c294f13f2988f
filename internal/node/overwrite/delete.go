package overwrite

import (
	"errors"
	"io"
	"strings"
	"sync"

	"sluice.dev/sluice/internal/node/celldb"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/protocol/purge"
)

var (
	// ErrMailWaiting is sluice.ErrMailWaiting.
	ErrMailWaiting = errors.New("the cell has mail that is not yet delivered, and deleting it would drop that")

	// ErrDeleted refuses mail in a transaction that deletes its cell.
	ErrDeleted = errors.New("the transaction deletes the cell, so its mail would never leave")
)

// NoFile is the content of a deleted cell.
func NoFile() *io.SectionReader { return io.NewSectionReader(strings.NewReader(""), 0, 0) }

// Delete implements sluice.Delete and sluice.Purge.
func Delete(c *kernel.Call, purges bool) error {
	switch waiting, err := c.DB.NextMail(); {
	case err != nil:
		return err
	case waiting != 0:
		return ErrMailWaiting
	}
	d := kernel.State[deletion](c)
	d.mu.Lock()
	defer d.mu.Unlock()
	if purges && d.purge == "" {
		d.purge = purge.NewID()
	}
	c.NoteEffect()
	return nil
}

// deletion is the state of a call in which the app has asked for one.
type deletion struct {
	mu     sync.Mutex
	purge  purge.ID
	answer *celldb.Answer
}

// IsDeleting reports whether the app has asked to delete the call's cell.
func IsDeleting(c *kernel.Call) bool { return kernel.StateIfAny[deletion](c) != nil }

// KeepAnswer has the answer to a request that deletes its own cell outlast that. IsDeleting must be true.
func KeepAnswer(c *kernel.Call, a celldb.Answer) {
	d := kernel.State[deletion](c)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.answer = &a
}

// Prepare carries out the deletion that the app has asked for, if any.
func (w *Writer) Prepare(c *kernel.Call) error {
	d := kernel.StateIfAny[deletion](c)
	if d == nil {
		return nil
	}
	d.mu.Lock()
	nothing := Content{File: NoFile(), Purge: d.purge, answer: d.answer}
	d.mu.Unlock()
	return w.Apply(c, nothing, nil)
}
