package comparison

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/sealed"
	"sluice.dev/sluice/internal/protocol/control"
)

// A process starts with the network. It loses that as soon as it has started and fetched its keys, however long the set's others take.

const (
	// A holder waits up to primeWait for a read. The first at a set has primeReads admitted, and the others wait up to primePatience for that.
	primeWait, primeReads, primePatience = time.Second, 4, 10 * time.Second
)

// open returns once all three processes are ready for trials.
func (t *trio) open(ctx context.Context) error {
	if err := t.old.AwaitStart(ctx); err != nil {
		return err
	}
	t.round.with(func(found *control.Comparison) { found.Began = true })
	if err := t.awaitNetworkTime(ctx); err != nil {
		return err
	}
	var reads []*sample
	primes := true
	if t.round.service.kernel.App.Has(app.OnAdmit) { // All three must get the same reads, and so from one holder.
		reads = t.awaitReads(ctx)
		turn, err := passTurn(ctx, t.old)
		if err != nil {
			return err
		}
		primes = turn.Number == 0
	}
	var group errgroup.Group
	for _, p := range t.processes() {
		group.Go(func() error {
			if err := p.AwaitStart(ctx); err != nil {
				return err
			}
			if primes {
				return primeAndShut(ctx, p, reads)
			}
			return awaitShut(ctx, p)
		})
	}
	return group.Wait()
}

func (t *trio) awaitReads(ctx context.Context) []*sample {
	for began := time.Now(); ; {
		reads := t.round.service.samples.reads("", primeReads)
		if len(reads) > 0 || time.Since(began) >= primeWait || clock.Sleep(ctx, clock.System(), idleTick) != nil {
			return reads
		}
	}
}

// passTurn takes a turn only to see what that says.
func passTurn(ctx context.Context, p sealed.Process) (sealed.Turn, error) {
	turn, err := p.AwaitTurn(ctx)
	if err != nil {
		return turn, err
	}
	return turn, p.Yield(ctx, sealed.Turn{Number: turn.Number})
}

func primeAndShut(ctx context.Context, p sealed.Process, reads []*sample) (err error) {
	for _, read := range reads {
		err = errors.Join(err, p.Prime(ctx, read.trial.Request))
	}
	return errors.Join(err, p.Shut(ctx))
}

// awaitShut waits for another holder to shut a process's network, and does so itself if that holder has gone.
func awaitShut(ctx context.Context, p sealed.Process) error {
	for began := time.Now(); time.Since(began) < primePatience; {
		if turn, err := passTurn(ctx, p); err != nil || !turn.Open {
			return err
		}
		if err := clock.Sleep(ctx, clock.System(), idleTick); err != nil {
			return err
		}
	}
	return p.Shut(ctx)
}
