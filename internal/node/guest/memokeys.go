package guest

import (
	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/guest/wire"
)

// A value that its guest has not weighed counts as memoCopies of the rows that were read to load it.
const memoCopies = 4

// doMemoByKey is doMemo for version 2 of the protocol, which has a number for each value. Its apps cannot forget all values,
// so the node drops those that their manual says an undone savepoint drops. A handler may hold any other, and must get no second copy.
func (e *event) doMemoByKey(memory app.Memory, f *wire.Frame, reply *wire.Writer) error {
	action, key, bytes := f.Text(), f.Text(), f.Int()
	if err := f.Finish(); err != nil {
		return err
	}
	switch r := e.guest.runtime; action {
	case "use":
		undone, all := memory.Lend(key)
		if all {
			if err := e.emptyBag(memory); err != nil {
				return err
			}
		}
		if err := e.takeBag(memory); err != nil {
			return err
		}
		r.change(func() {
			for _, stale := range undone {
				e.bag.drop(stale)
			}
			reply.Int(e.bag.number(key))
		})
	case "loaded":
		return e.weighBag(memory, key, memoCopies*bytes)
	case "weighed":
		return e.weighBag(memory, key, bytes)
	case "forget":
		r.change(func() { e.bag.drop(key) })
		return e.weighBag(memory, key, 0)
	default:
		return wire.ErrMalformed
	}
	return nil
}
