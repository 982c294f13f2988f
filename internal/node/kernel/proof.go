package kernel

import (
	"context"
	"fmt"

	"sluice.dev/sluice/internal/engine"
)

// Prove waits until a transaction is safe to show, or fails with [ErrUnproved].
func Prove(ctx context.Context, proof engine.Proof) error { return asUnproved(proof.Wait(ctx)) }

// ProveForApp is Prove for an answer to one of the app's users.
func ProveForApp(ctx context.Context, proof engine.Proof) error {
	return asUnproved(proof.WaitForApp(ctx))
}

func asUnproved(err error) error {
	if err != nil {
		return fmt.Errorf("%w: %w", ErrUnproved, err)
	}
	return nil
}

// Proved is the proof of a commit that is known to be saved.
type Proved struct{}

// Wait returns at once.
func (Proved) Wait(context.Context) error { return nil }

// WaitForApp returns at once.
func (Proved) WaitForApp(context.Context) error { return nil }
