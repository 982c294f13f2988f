package restore

import (
	"context"
	"errors"
	"time"

	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/node/celldb"
	"sluice.dev/sluice/internal/node/command"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/sched"
	"sluice.dev/sluice/internal/node/snapshot"
	"sluice.dev/sluice/internal/protocol/cellops"
)

// ErrUnreadable means that a state of a cell is damaged or has expired, so that no later try could read it.
var ErrUnreadable = errors.New("that state of the cell cannot be read")

// UnlessUnreadable drops an error that would come again at every try. A restore must end in spite of those.
func UnlessUnreadable(err error) error {
	if errors.Is(err, ErrUnreadable) || errors.Is(err, cellops.ErrOutsideHistory) || errors.Is(err, record.ErrDamaged) {
		return nil
	}
	return err
}

// InState calls read with a cell as it was at a point, or as it is, and with its present age. What read sees is saved.
func InState[T any](ctx context.Context, k *kernel.Live, cell string, at cellops.Point, read func(*celldb.Session, time.Duration) (T, error)) (none T, _ error) {
	if at.IsZero() {
		return InPresent(ctx, k, cell, func(c *kernel.Call) (T, error) { return read(c.DB, c.View.Age()) })
	}
	past, err := k.Engine.Past(ctx, cell, at)
	if err != nil {
		return none, err
	}
	file := &snapshot.WatchedFile{ReaderAt: past}
	session, err := k.Pool.Open(ctx, file, past.Info().Bytes)
	var result T
	if err == nil {
		defer session.Close()
		result, err = read(session, past.Age())
	}
	switch {
	case err == nil:
		return result, nil
	case ctx.Err() != nil:
		return none, context.Cause(ctx)
	case file.Err != nil:
		return none, file.Err
	}
	return none, errors.Join(ErrUnreadable, err)
}

// InPresent runs a job that only reads, and tells a cell that is no sound database from one that cannot be reached.
func InPresent[T any](ctx context.Context, k *kernel.Live, cell string, run func(*kernel.Call) (T, error)) (T, error) {
	result, failure, err := command.Operate(ctx, k, sched.Background, cell, false, run)
	if kernel.IsDamage(err) || celldb.IsCorrupt(failure) {
		return result, errors.Join(ErrUnreadable, failure, err)
	}
	return result, errors.Join(failure, err)
}
