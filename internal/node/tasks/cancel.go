package tasks

import (
	"sluice.dev/sluice/internal/node/celldb/taskdb"
	"sluice.dev/sluice/internal/node/kernel"
)

// rechecks is the state of a call that has called Recheck.
type rechecks struct{}

// Recheck has the cell's tasks on this node ask whether they are still wanted, once the transaction is committed.
func Recheck(c *kernel.Call) { kernel.State[rechecks](c) }

// RecheckIfAsked follows each commit.
func (r *Roster) RecheckIfAsked(c *kernel.Call) {
	if kernel.StateIfAny[rechecks](c) != nil {
		r.recheck(c.Cell)
	}
}

// Cancel implements sluice.CancelTask. A task on another node learns of it with the answer to its next heartbeat.
func Cancel(c *kernel.Call, name string) error {
	records, err := taskdb.Of(c.DB).All()
	if err != nil {
		return err
	}
	return c.DB.ForApp(func() error {
		for _, t := range records {
			if t.Name != name || t.Result.State != taskdb.UnderWay {
				continue
			}
			Recheck(c)
			t.Result, c.Cancels = taskdb.Cancelled(), true
			if err := save(c, t); err != nil {
				return err
			}
		}
		return nil
	})
}
