package sim

import (
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/fleet"
)

func init() {
	m := removal{"an urgent release has no stop but its canary", " || release.SkipsStages() && passed[n.Release] > 0", ""}
	mutants, scripted[m.safeguard] = append(mutants, m), "TestTheReleasesAfterAnUrgentOneShareAStage"
}

func TestTheReleasesAfterAnUrgentOneShareAStage(t *testing.T) {
	scenario(t, 2, func(b *testbed) {
		b.serve(8, "watch: 0s, rehearse: 0s, surge: 1, stages: [{percent: 25, manual: true}]")
		b.deploy("good2", fleet.Options{Urgent: true})
		b.await("half of the cells", time.Minute, func() bool { return b.shareOn(2) >= 0.5 })
		for _, program := range []string{"good3", "good4"} {
			b.deploy(program, fleet.Options{})
			b.Run(5 * time.Second)
		}
		b.expectShare(3, 0)
		b.expectShare(4, 0.25)
	})
}
