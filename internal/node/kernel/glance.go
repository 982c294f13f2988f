package kernel

import (
	"context"
	"errors"

	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/node/sched"
)

// Glance returns an image of a cell as it is now. Nothing that it shows may leave the node until the proof is in.
func (k *Live) Glance(ctx context.Context, cell string) (engine.Image, engine.Proof, error) {
	var present glance
	_, proof, err := Commit(ctx, k, sched.Background, cell, Job[bool]{Blind: true, Observer: &present, Run: func(*Call) (bool, error) { return true, nil }})
	if err == nil && !present.ok {
		err = errors.New("the cell has no image at present")
	}
	return present.image, proof, err
}

// glance is an Observer that keeps the image of its job's cell.
type glance struct {
	image engine.Image
	ok    bool
}

func (g *glance) BeforeCommit(_ *Call, txn engine.Txn, _ *engine.Change) func(any, engine.Proof) {
	g.image, g.ok = txn.Image()
	return nil
}
