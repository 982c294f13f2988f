package sim

import (
	"testing"
	"time"

	"sluice.dev/sluice/internal/testkit"
)

// A node gives a task up only after it has listened for 5 s itself, which it does by a timer.
func TestAPreviewStaysForTheNextCheckOfATask(t *testing.T) {
	scenario(t, 2, func(b *testbed) {
		b.apply("previews: {idle: 1s}")
		b.createPreview("pr", "p", time.Hour)
		b.awaitServing(pr, time.Second)
		if !b.staysForACheck() {
			t.Error("the preview has lost its process before the check")
		}
		b.awaitSleep(pr)
	})
}

func TestREST13APreviewThatMakesWayMissesTheCheck(t *testing.T) {
	var stayed bool
	scenario(t, 2, func(b *testbed) {
		b.apply("previews: {maxAwake: 1}")
		b.createPreview("pr", "p", time.Hour)
		b.awaitServing(pr, time.Second)
		b.createPreview("other", "o", time.Hour)
		stayed = b.staysForACheck()
	})
	testkit.KnownIssue(t, !stayed, "the preview has lost its process before the check")
}

// staysForACheck gives the one live node a timer in 5 s, and reports whether it is still the one then.
func (b *testbed) staysForACheck() bool {
	n := b.liveNodes()[0]
	b.set(func() { n.nextWake = b.wall().Add(5 * time.Second).UnixMilli() })
	b.Run(5 * time.Second)
	b.set(func() { n.nextWake = 0 })
	live := b.liveNodes()
	return len(live) == 1 && live[0] == n
}
