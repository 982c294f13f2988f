package judge

import (
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/control"
)

func TestGuestsThatKeepOutgrowingTheirMemoryCondemnTheirRelease(t *testing.T) {
	for _, c := range []struct {
		old, new int
		bad      bool
	}{{0, 1, false}, {0, 2, true}, {5, 2, false}} {
		court := newCourt(served(100, 0, quick))
		court.usage[oldRelease] = control.Usage{MemoryLimit: 1 << 30, Outgrown: c.old}
		court.usage[newRelease] = control.Usage{MemoryLimit: 1 << 30, Outgrown: c.new}
		found := Judge(court.each(time.Second, served(50, 0, quick), served(50, 0, quick)).Case, limits)
		if bad := found.Outcome == Bad && strings.HasPrefix(found.Reason, "memory: "); bad != c.bad || !bad && found.Outcome != Good {
			t.Errorf("%+v: got %+v", c, found)
		}
	}
}
