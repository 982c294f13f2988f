package sched

import (
	"errors"
	"fmt"
	"time"
)

const (
	// maxGateWait is how far a node may fall behind. It outlasts a checkpoint or a collection.
	// What was let in before then may wait for twice as long.
	maxGateWait = time.Second
	// The requests that gateways held during a failover come all at once, and that backlog ends by itself.
	// So for catchUpTime after one, the node may fall behind by catchUpWait, and a fast cell's pace is not held against it.
	catchUpTime = 15 * time.Second
	catchUpWait = 5 * time.Second
	// gateTick is how often the gate looks for an idle core while jobs wait: nothing tells it that a handler has gone to sleep.
	gateTick = time.Millisecond
	// gateStall is how often it admits a job regardless, so that handlers that spin cannot keep all others out.
	gateStall = 50 * time.Millisecond

	// expectedCellWait is the longest wait that a cell's recent pace may promise a new job.
	expectedCellWait = 3 * time.Second
	// A handoff slows a few turns of a fast cell, which says nothing of the rest. So a queue
	// younger than youngQueue is judged by its pace only if that is over slowTurn.
	youngQueue = 2 * time.Second
	slowTurn   = 100 * time.Millisecond
	// MaxCellWait ends a wait for a cell or a slot that no pace foretold, as behind a stuck handler.
	MaxCellWait = 10 * time.Second
	// MaxHeldUp ends a wait for a cell that has [HoldUps]. It is well within the time in which an attempt must begin.
	MaxHeldUp = 20 * time.Second
	// lookEvery is how often a waiting job looks for those.
	lookEvery = 500 * time.Millisecond
)

// Work that fails with one of these has had no effect.
var (
	ErrOverloaded = errors.New("the node is overloaded")
	ErrNoMemory   = fmt.Errorf("%w: too many requests are in progress", ErrOverloaded)
	errNoSlot     = fmt.Errorf("%w: too many requests are moving large values", ErrOverloaded)
	errEvicted    = fmt.Errorf("%w: too many handlers are waiting for answers to their questions", ErrOverloaded)
	ErrNoCapacity = fmt.Errorf("%w: requests are waiting for the processor", ErrOverloaded)
	ErrCellBusy   = errors.New("the cell has too many requests waiting")
	ErrExpired    = errors.New("the request waited too long for its cell")
	ErrHeldUp     = fmt.Errorf("%w, which is migrating or waiting for the store", ErrExpired)
)
