package kernel

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/memo"
	"sluice.dev/sluice/internal/protocol/cellops"
)

// memoShare is the part of limits.memory that apps' values may weigh.
const memoShare = 8

// callMemory is the app.Memory of one call.
type callMemory struct {
	*memo.Memory
	call *Call
	once sync.Once
	// weighed is how many of the bytes that the call has read are counted in some value's weight.
	weighed atomic.Int64
	// rollbacksBefore is the session's count when the call got the memory, and rollbacksSeen when it last asked for a value.
	rollbacksBefore, rollbacksSeen atomic.Int64
}

// Memory implements app.Host.
func (h Host) Memory() app.Memory {
	c := h.Call
	if c.Tx == nil {
		return nil
	}
	m := State[callMemory](c)
	m.once.Do(func() {
		m.call, m.Memory = c, memo.Passing(c.Context())
		count, _ := c.DB.Rollbacks(0)
		m.rollbacksBefore.Store(count)
		m.rollbacksSeen.Store(count)
		_ = c.WhileAppRuns(func() error { // A goroutine that has outlived its handler keeps nothing.
			m.Memory = c.memory()
			return nil
		})
	})
	return m
}

func (c *Call) memory() *memo.Memory {
	v := c.View
	switch live, isLive := c.kernel.(*Live); {
	case !isLive, v.Cause().Rehearsed: // What the app loads in a rehearsal may be a stub.
	case v.isSnapshot():
		// Safeguard: readers do not share the writer's memos.
		return live.Memos.ForReaders(v.ctx, v.Tenure(), c.Cell, v.Info().Commit)
	case !c.readOnly.Load():
		c.usedMemory = live.Memos.ForWriter(v.ctx, v.Tenure(), c.Cell)
		return c.usedMemory
	}
	return memo.Passing(v.ctx)
}

func (m *callMemory) Value(key string, load func() (any, error)) (any, error) {
	db := m.call.DB
	// Other values stay, since the handler may hold one and go on to change it. A snapshot has nothing to undo, and its values are shared.
	count, undone := db.Rollbacks(m.rollbacksSeen.Load())
	if m.rollbacksSeen.Store(count); len(undone) > 0 && !m.call.View.isSnapshot() {
		m.ForgetUndone(undone)
	}
	value, tables, err := m.Memory.Value(m.call.Context(), key, func() (value any, _ memo.Source, err error) {
		tables := db.TablesRead(func() { value, err = load() })
		if err == nil { // A load that ignores the errors of its SQL must leave nothing to other readers.
			err = db.Err()
		}
		read := m.call.View.bytesRead()
		return value, memo.Source{Bytes: read - m.weighed.Swap(read), Tables: tables}, err
	})
	tables = append(slices.Clip(tables), memo.AsTable(key))
	db.NoteRead(tables) // Another value may be built from this one.
	for _, name := range tables {
		if memo.IsValue(name) { // The caller may change it, and give up before it has written a row.
			db.NoteLoan(name)
		}
	}
	return value, err
}

func (m *callMemory) hasRolledBack() bool {
	count, _ := m.call.DB.Rollbacks(0)
	return count != m.rollbacksBefore.Load()
}

func (v *View) bytesRead() int64 {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.moved.Bytes()
}

// noteCommit tells the memos of a call that has taken effect. The change may be nil.
func (k *Live) noteCommit(c *Call, change *engine.Change) {
	commit := memo.Commit{Cell: c.Cell, Used: c.usedMemory, Foreign: c.StaysEmpty || c.replaced}
	// The handler may have changed any value for work that it then gave up, or have gone on with one that was forgotten.
	if c.usedMemory != nil && State[callMemory](c).hasRolledBack() {
		commit.Used = nil
	}
	if change != nil {
		o := change.Origin
		seen := o.Maker == cellops.ByApp && o.Impact != cellops.Replaced || o.Maker == cellops.ByUpkeep && o.Impact == cellops.NoImpact ||
			o.Maker == cellops.ByMigration && c.usedMemory != nil
		commit.Wrote, commit.Foreign, commit.Grown = true, commit.Foreign || !seen, SizeAfter(change)-c.View.Info().Bytes
	}
	k.Memos.Committed(commit)
}

// Hold implements celldb.Holder.
func (v *View) Hold(bytes int64) error {
	return v.AwaitStore(func(ctx context.Context) error { return v.moved.Hold(ctx, bytes) })
}
