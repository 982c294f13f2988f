package guest

import (
	"context"
	"sync/atomic"

	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/guest/wire"
)

// A value that its guest has not weighed counts as memoCopies of the rows that were read to load it.
const memoCopies = 4

// memo stands in a cell's app.Memory for a value that a guest keeps. A handler may change the value, so only one guest has it at a time.
type memo struct {
	cell string
	// token is that of its Memory, or zero if that is the readers' or lasts for one event.
	token uint64
	bytes atomic.Int64
	// stopWatching undoes the memo's wait for the end of its Memory.
	stopWatching func() bool
	// guest, unless nil, has the value under number. Runtime.mu guards these and the rest.
	guest  *guest
	number int64
	// used is closed when the last event that has asked for the value is over.
	used <-chan struct{}
}

// MemoBytes implements app.Sized.
func (m *memo) MemoBytes() int { return int(m.bytes.Load()) }

// moveTo has the guest that has the value drop it, unless that is the given one, which may be nil. It needs Runtime.mu.
func (m *memo) moveTo(g *guest) {
	// Safeguard: one guest at a time has a memo.
	if old := m.guest; old != g && old != nil {
		old.post(wire.New(wire.Drop, nobody).Int(m.number).Frame())
		old.runtime.kept.remove(m)
		if m.guest = nil; old.lane.memos[m.cell] == m {
			delete(old.lane.memos, m.cell)
		}
	}
	if g == nil {
		return
	}
	if m.guest == nil {
		g.lastMemo++
		m.guest, m.number = g, g.lastMemo
		g.runtime.kept.add(m)
	}
	g.lane.memos[m.cell] = m
}

// keptMemos has the memos that guests have, by the token of their Memory. Runtime.mu guards it.
// Values may share objects, so all of a writer's are in the same guest.
type keptMemos map[uint64]*family

type family struct {
	memos map[*memo]bool
	// used is closed when the last event that has asked for any of them is over.
	used <-chan struct{}
}

// add has another guest drop all that it has of the memo's Memory.
func (k keptMemos) add(m *memo) {
	if m.token == 0 {
		return
	}
	if f := k[m.token]; f != nil {
		for other := range f.memos {
			if other.guest == m.guest {
				break
			}
			other.moveTo(nil)
		}
	}
	if k[m.token] == nil {
		k[m.token] = &family{memos: map[*memo]bool{}}
	}
	k[m.token].memos[m] = true
}

func (k keptMemos) remove(m *memo) {
	if f := k[m.token]; f != nil {
		if delete(f.memos, m); len(f.memos) == 0 {
			delete(k, m.token)
		}
	}
}

// lastUse returns what is closed when the last event that may have the memo's objects is over.
func (k keptMemos) lastUse(m *memo) <-chan struct{} {
	if f := k[m.token]; f != nil {
		return f.used
	}
	return m.used
}

// dropAfterUse is for a value whose Memory has ended. An event that has it must not get a second copy. It needs Runtime.mu.
func (m *memo) dropAfterUse(r *Runtime) {
	if m.guest == nil {
		return
	}
	used := r.kept.lastUse(m)
	go func() {
		<-used
		r.change(func() {
			if r.kept.lastUse(m) == used {
				m.moveTo(nil)
			} else {
				m.dropAfterUse(r)
			}
		})
	}()
}

// memoOf returns the cell's memo for a key, which is new if it had none.
func (e *event) memoOf(key string) (*memo, app.Memory, error) {
	memory, r := e.host.Memory(), e.guest.runtime
	if memory == nil {
		return nil, nil, app.ErrNoTransaction
	}
	value, err := memory.Value(key, func() (any, error) {
		m := &memo{cell: e.cell}
		if !memory.IsShared() { // Readers in two guests would take each other's values at every use.
			m.token = memory.Token()
		}
		m.stopWatching = context.AfterFunc(memory.Context(), func() { r.change(func() { m.dropAfterUse(r) }) })
		return m, nil
	})
	m, _ := value.(*memo)
	return m, memory, err
}

// doMemo serves a call about a memo.
func (e *event) doMemo(f *wire.Frame, reply *wire.Writer) error {
	action, key, bytes := f.Text(), f.Text(), f.Int()
	if err := f.Finish(); err != nil {
		return err
	}
	m, memory, err := e.memoOf(key)
	if err != nil {
		return err
	}
	switch r := e.guest.runtime; action {
	case "use":
		r.change(func() {
			isNew := m.guest == nil || m.used != e.done
			m.moveTo(e.guest)
			reply.Int(m.number)
			if f := r.kept[m.token]; f != nil {
				f.used = e.done
			}
			if m.used = e.done; isNew && memory.Context().Err() != nil { // Nothing else would have the value dropped.
				m.dropAfterUse(r)
			}
		})
	case "loaded", "weighed":
		if action == "loaded" {
			bytes *= memoCopies
		}
		m.bytes.Store(bytes)
		_, _, err = e.memoOf(key) // A Memory weighs a value when it is asked for that.
	case "forget":
		m.stopWatching()
		memory.Forget(key)
		r.change(func() { m.moveTo(nil) })
	default:
		err = wire.ErrMalformed
	}
	return err
}
