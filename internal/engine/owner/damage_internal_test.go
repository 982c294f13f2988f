package owner

import (
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/testkit"
)

func TestDATA40DamageThatNobodyReadsIsStillReported(t *testing.T) {
	var reported string
	synctest.Test(t, func(t *testing.T) {
		w := damageWatch{clock: clock.System()}
		w.last.Store(&sighting{"a pack is missing", w.clock.Now()})
		if w.recent() == "" {
			t.Fatal("the damage is not reported at all")
		}
		time.Sleep(time.Minute)
		reported = w.recent()
	})
	testkit.KnownIssue(t, reported == "", "a minute later the node reports %q", reported)
}
