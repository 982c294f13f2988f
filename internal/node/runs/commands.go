package runs

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"unicode/utf8"

	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/celldb/rundb"
	"sluice.dev/sluice/internal/node/delivery"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/tasks"
)

// Package sluice documents the limits.
const (
	MaxEntries      = 10_000
	MaxJournalBytes = 16 << 20
	MaxOutputBytes  = 32 << 20
	maxNameBytes    = 256
)

func checkName(what, name string) error {
	if name == "" || len(name) > maxNameBytes || !utf8.ValidString(name) {
		return fmt.Errorf("%s must be 1 to %d bytes of UTF-8", what, maxNameBytes)
	}
	return nil
}

// changed is the state of a call in which the app or an operator has changed a run.
type changed struct{}

func now(c *kernel.Call) int64 { return c.Calendar.ForTimers().UnixMilli() }

// command runs f on the run of an id, as a change to the app's data.
func command(c *kernel.Call, id string, f func(rundb.Table, rundb.Run) error) error {
	r, err := rundb.Of(c.DB).Find(id)
	if err != nil {
		return err
	}
	kernel.State[changed](c)
	c.ChangesData = c.ChangesData || c.ByOperator // ForApp counts only while the app runs.
	return c.DB.ForApp(func() error { return f(rundb.Of(c.DB), r) })
}

func isLive(r rundb.Run) bool { return r.Number != 0 && !r.State.Ended() }

// Start implements sluice.StartRun.
func Start(c *kernel.Call, id, function string, input []byte) error {
	if err := cmp.Or(checkName("a run's id", id), delivery.CheckPayload("a run's input", input)); err != nil {
		return err
	} else if !slices.Contains(c.App.Runs, function) {
		return fmt.Errorf("the app has no run named %.80q", function)
	}
	return command(c, id, func(table rundb.Table, earlier rundb.Run) error {
		if isLive(earlier) {
			return app.ErrRunExists
		}
		r := rundb.Run{ID: id, Function: function, State: rundb.Running, Due: now(c), Nonce: rand.Text(), JournalBytes: int64(len(input)), LastChunk: earlier.LastChunk}
		r.NumberChunksFrom(c.Calendar.ForTimers())
		inherited, err := succeed(c, earlier, r)
		if err == nil && earlier.Number != 0 {
			err = table.Remove(earlier)
		}
		if err != nil {
			return err
		}
		if r, err = table.Add(r); err != nil {
			return err
		}
		noteStart(c, id)
		return cmp.Or(table.Put(r, rundb.Journal, rundb.Item{Kind: rundb.Input, Data: input}), giveSignals(c, r, inherited))
	})
}

// Cancel implements sluice.CancelRun.
func Cancel(c *kernel.Call, id string) error {
	return command(c, id, func(_ rundb.Table, r rundb.Run) error {
		if !isLive(r) {
			return nil
		}
		tasks.Recheck(c)
		return end(c, r, rundb.Cancelled, "the run was cancelled")
	})
}

// Resume implements sluice.ResumeRun.
func Resume(c *kernel.Call, id string) error {
	return command(c, id, func(table rundb.Table, r rundb.Run) error {
		if !isLive(r) {
			return app.ErrNoRun
		} else if r.State != rundb.Held && r.State != rundb.Stuck {
			return nil
		}
		r.State, r.Reason, r.Due = rundb.Running, "", now(c)
		return table.Save(r)
	})
}

// StateOf implements sluice.RunState.
func StateOf(c *kernel.Call, id string) (rundb.State, error) {
	r, err := rundb.Of(c.DB).Find(id)
	return r.State, err
}

var errFull = errors.New("the cell is at its size limit")

// isFull reports whether a run must not add more to its cell. What a step has already returned is saved regardless.
func isFull(c *kernel.Call) (bool, error) {
	if c.View.Info().Bytes <= c.Limits.CellBytes {
		return false, nil
	}
	used, err := c.DB.UsedBytes()
	return used > c.Limits.CellBytes, err
}
