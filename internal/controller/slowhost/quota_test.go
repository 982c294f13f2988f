package slowhost

import (
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/host"
)

func TestAHostThatUsesUpItsQuotaIsNotSlow(t *testing.T) {
	for quota, want := range map[float64]bool{0: false, 0.5: true, 1.5: false} {
		r := Reading{Quota: quota, Vitals: host.Vitals{Cores: 2, Sampled: time.Second, Own: 500 * ms}}
		if r.loaded() != want {
			t.Errorf("with a quota of %v, half a core of its own work excuses it: %v", quota, !want)
		}
	}
}
