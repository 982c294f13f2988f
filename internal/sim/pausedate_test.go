package sim

import (
	"context"
	"testing"
	"time"

	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/engine/patch"
	"sluice.dev/sluice/internal/protocol/cellops"
)

// A hypervisor pauses the node's machine, and only its wall clock shows that. A write comes before any leader has told the node the time.
func TestAWriteJustAfterAPauseIsDatedAfterIt(t *testing.T) {
	expectDatedAfterPause(t, func(b *testbed, n *node, p patch.Patch) func() error {
		return func() error { return b.commitTo(n.Context(), n.engine, "y", p) }
	})
}

func TestAWriteThatWasPausedIsDatedAfterThePause(t *testing.T) {
	expectDatedAfterPause(t, func(b *testbed, n *node, p patch.Patch) func() error {
		var txn engine.Txn
		b.call(func(context.Context, *controllerProcess) (err error) {
			txn, err = n.engine.Begin(n.Context(), "y")
			return err
		})
		return func() error {
			proof, err := txn.Commit(&engine.Change{Patch: p})
			if err != nil {
				return err
			}
			return proof.Wait(n.Context())
		}
	})
}

func expectDatedAfterPause(t *testing.T, beforePause func(*testbed, *node, patch.Patch) (afterPause func() error)) {
	var bytes int64
	scenario(t, 1, func(b *testbed) {
		b.serve(1, "")
		b.apply("history: 1h\nnodes: {min: 1, max: 1}\nrollout: {watch: 0s}")
		n := b.holders()[0]
		b.confide(n, "y", "before")
		write := beforePause(b, n, patch.Patch{Size: 1, Extents: []patch.Extent{{Data: []byte("!")}}})
		for _, c := range b.controllers {
			c.Kill()
		}
		n.Suspend(10 * time.Second)
		b.Run(5 * time.Second)
		then := cellops.Point{At: b.wall()}
		b.Run(5 * time.Second)
		s := &script{simulation: b.simulation, t: t, client: b.Spawn("client", "client")}
		s.must(s.wait(background(write)))
		b.startController("next", 0)
		b.Run(time.Minute)
		b.call(func(ctx context.Context, _ *controllerProcess) error {
			found, err := b.holders()[0].engine.Past(ctx, "y", then)
			if err == nil {
				bytes = found.Info().Bytes
			}
			return err
		})
	})
	if bytes != int64(len("before")) {
		t.Errorf("5 s before a write of 1 byte, a cell of 6 is read with %d", bytes)
	}
}
