package runs

import (
	"context"
	"errors"

	"sluice.dev/sluice/internal/node/celldb/rundb"
	"sluice.dev/sluice/internal/node/kernel"
)

// ErrDiverges matches the failures of [Rehearse] that are a run's.
var ErrDiverges = errors.New("a run diverges")

// Is says that the error matches ErrDiverges.
func (stuckError) Is(target error) bool { return target == ErrDiverges }

// Rehearse replays the journals of a copy's runs, but for those that are stuck already. It does none of their calls.
func Rehearse(k *kernel.Copy) error {
	live, err := onCopy(k, func(c *kernel.Call) ([]rundb.Run, error) { return rundb.Of(c.DB).Live() })
	for _, r := range live {
		if err == nil && r.State != rundb.Stuck {
			err = replay(k, r)
		}
	}
	return err
}

func replay(k *kernel.Copy, r rundb.Run) error {
	l, err := onCopy(k, func(c *kernel.Call) (*leg, error) { return newLeg(c, r) })
	if err != nil {
		return err
	}
	return k.Beside(k.HandlerTime(), func(c *kernel.Call) error {
		return c.RunBeside(kernel.Event{Kind: "Run"}, func(ctx context.Context) error {
			switch ending := l.perform(ctx, c); {
			case ending == nil:
				return kernel.VoidError{Cause: errors.New("the process that replayed a run has ended")}
			case ending.news == diverged:
				return stuckError(ending.data)
			}
			return nil
		})
	})
}

func onCopy[T any](k *kernel.Copy, read func(*kernel.Call) (T, error)) (none T, _ error) {
	var found T // An abandoned worker may still set it, so it is read only after success.
	_, err := k.Transact(k.HandlerTime(), func(c *kernel.Call) (err error) {
		found, err = read(c)
		return err
	})
	if err != nil {
		return none, err
	}
	return found, nil
}
