package sim

import (
	"crypto/rand"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/cutoff"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/testkit"
)

func TestARolloutWaitsForASilentGatewayUntilItIsForgotten(t *testing.T) {
	scenario(t, 2, func(b *testbed) {
		b.serve(1, "")
		if err := cluster.Announce(b.t.Context(), b.root(), cluster.GatewaysPrefix, cluster.Member{Name: "g", Addr: "g"}); err != nil {
			b.t.Fatal(err)
		}
		b.replaceControllers()
		b.Run(time.Minute)
		b.deploy(good, fleet.Options{})
		time.Sleep(time.Hour) // Package routes goes by the bubble's clock, which Run does not move.
		b.Run(time.Minute)
		b.expectShare(2, 0)
		b.remove(cluster.GatewaysPrefix + "g")
		b.awaitDone("notes", time.Minute)
	})
}

func TestANewLeaderWaitsForACutOffGatewayUntilItIsUnused(t *testing.T) {
	scenario(t, 2, func(b *testbed) {
		b.serve(1, "")
		cutOffFor := func(d time.Duration, unused bool) {
			for range d / time.Second {
				b.writeNote(cutoff.Note{Gateway: "g", Spell: rand.Text(), Unused: unused})
				b.Run(time.Second)
			}
		}
		cutOffFor(time.Second, false)
		b.replaceControllers()
		b.deploy(good, fleet.Options{})
		for range 3 {
			cutOffFor(time.Minute, false)
			b.expectShare(2, 0)
			b.replaceControllers()
		}
		cutOffFor(time.Minute, true)
		b.expectShare(2, 1)
	})
}

func (b *testbed) writeNote(n cutoff.Note) {
	if _, err := b.root().Bucket.Put(b.t.Context(), "meta/cut-off/"+n.Gateway, testkit.Must(record.Encode(1, n)), bucket.Condition{}); err != nil {
		b.t.Fatal(err)
	}
}
