package sim

import (
	"context"
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/testkit"
)

func TestADeadHostExpires(t *testing.T) {
	scenario(t, 3, func(b *testbed) {
		want := func(when string, count int) {
			t.Helper()
			listed, stored := testkit.Must(b.leader().Hosts()), testkit.Must(b.objects.List(context.Background(), cluster.HostsPrefix, ""))
			if len(listed) != count || len(stored) != count {
				t.Errorf("%s, the leader lists %v and the store has %v, want %d hosts", when, listed, stored, count)
			}
		}
		b.Run(time.Minute)
		b.hosts[2].destroy()
		b.Run(hostExpiry - time.Minute)
		want("before its time", 3)
		b.Run(3 * time.Minute)
		want("after it", 2)
	})
}
