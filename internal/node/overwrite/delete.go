package overwrite

import (
	"errors"
	"io"
	"strings"

	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/celldb"
	"sluice.dev/sluice/internal/node/celldb/answerdb"
	"sluice.dev/sluice/internal/node/celldb/maildb"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/reply"
	"sluice.dev/sluice/internal/protocol/purge"
)

// ErrDeleted refuses mail in a transaction that deletes its cell.
var ErrDeleted = errors.New("the transaction deletes the cell, so its mail would never leave")

// NoFile is the content of a deleted cell.
func NoFile() *io.SectionReader { return io.NewSectionReader(strings.NewReader(""), 0, 0) }

// Delete implements sluice.Delete and sluice.Purge.
func Delete(c *kernel.Call, purges bool) error {
	switch waiting, err := maildb.OutboxOf(c.DB).HasToDeliver(c.Cell); {
	case err != nil:
		return err
	case waiting:
		return app.ErrMailWaiting
	}
	if purges {
		return c.DB.AskDeletion(celldb.Purge)
	}
	return c.DB.AskDeletion(celldb.Delete)
}

// lastAnswer is the state of a call whose request deletes its own cell.
type lastAnswer struct{ answerdb.Answer }

// IsDeleting reports whether the app has asked to delete the call's cell, and no savepoint has undone that.
func IsDeleting(c *kernel.Call) bool { return c.DB.Deletion() != celldb.NoDeletion }

// KeepAnswer has the answer to a request that deletes its own cell outlast that. The app must have returned.
func KeepAnswer(c *kernel.Call, a answerdb.Answer) { kernel.State[lastAnswer](c).Answer = a }

// Prepare carries out the deletion that the app has asked for, if any, or the purge that NoteTaken has.
func (w *Writer) Prepare(c *kernel.Call) error {
	if drained := kernel.StateIfAny[drainedRemnant](c); drained != nil {
		c.SetsFence(drained.fence)
		return w.Apply(c, Content{File: NoFile(), Purge: purge.NewID(), Fence: drained.fence, Travels: true}, nil)
	}
	asked := c.DB.Deletion()
	if asked == celldb.NoDeletion {
		return nil
	}
	nothing := Content{File: NoFile()}
	if asked == celldb.Purge {
		nothing.Purge = purge.NewID()
	}
	if last := kernel.StateIfAny[lastAnswer](c); last != nil {
		nothing.answer = &last.Answer
		if asked == celldb.Purge { // The answer keeps the cell's name, so a long upload's gets no more time than any other.
			last.Lifetime = min(last.Lifetime, reply.KeyLifetime)
		}
	}
	return w.Apply(c, nothing, nil)
}
