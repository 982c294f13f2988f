package sim

import (
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/fleet"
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
