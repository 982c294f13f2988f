package runs

import (
	"context"
	"errors"
	"slices"

	"sluice.dev/sluice/internal/node/celldb/rundb"
	"sluice.dev/sluice/internal/node/kernel"
)

// ErrDiverges matches the failures of [Rehearse] that are a run's.
var ErrDiverges = errors.New("a run diverges")

// Is says that the error matches ErrDiverges.
func (stuckError) Is(target error) bool { return target == ErrDiverges }

// Former has the functions of the release that serves a cell. A node of Sluice 0.6.0 does not make them known.
type Former struct {
	Known     bool
	Functions []string
}

// Rehearse replays the journals of a copy's runs, but for those that are no worse off whatever this release does. It does none of their calls.
func Rehearse(k *kernel.Copy, former Former) error {
	live, err := onCopy(k, func(c *kernel.Call) ([]rundb.Run, error) { return rundb.Of(c.DB).Live() })
	for _, r := range live {
		if err == nil && mustReplay(r, former, k.App.Runs) {
			err = replay(k, r)
		}
	}
	return err
}

// mustReplay is true of a run that only lacks its function, as after a rollback, for a release that brings the function back.
func mustReplay(r rundb.Run, former Former, functions []string) bool {
	if former.Known && !slices.Contains(former.Functions, r.Function) {
		return slices.Contains(functions, r.Function)
	}
	return r.State != rundb.Stuck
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
