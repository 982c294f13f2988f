package sim

import (
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/testkit"
)

// A supervisor that has no status for a node, and finds no panic in its log, reports a kill.
func TestK2_12AnExitWhoseStatusIsLostIsAVerdict(t *testing.T) {
	var verdict string
	scenario(t, 2, func(b *testbed) {
		b.serve(2, "")
		b.deploy("good2", fleet.Options{})
		b.awaitDone("notes", 20*time.Second)
		n := b.holders()[0]
		n.on.edit(func() { n.listing.Exited, n.listing.Killed = true, true })
		n.kill()
		b.Run(20 * time.Second)
		verdict = b.status("notes").Verdict
	})
	testkit.KnownIssue(t, verdict == "", "the verdict is %q", verdict)
}
