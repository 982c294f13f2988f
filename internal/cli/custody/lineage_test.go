package custody

import (
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/store/storetest"
	"sluice.dev/sluice/internal/testkit"
)

func TestAForksFleetsPassForNoOtherAndKnowThatTheyMayLackWrites(t *testing.T) {
	t.Parallel()
	ctx, server := t.Context(), storetest.Start(t)
	original := fleet.Fleet{ID: "abc", Name: "wiki", Spec: fleet.Spec{Feed: fleet.Feed{URL: "http://localhost/feed"}, Notify: []fleet.Receiver{{}}}}
	copied := placeOf(t, "ours", server, "copy/")
	testkit.Must(0, copied.Claim(ctx, copied.objects))
	testkit.Must(record.Swap(ctx, copied.objects, fleet.Key("wiki"), record.Record[fleet.Fleet]{}, original))
	elsewhere := cluster.Home{Addresses: []cluster.Address{placeOf(t, "ours", server, "original/").Address()}}
	testkit.Must(record.Swap(ctx, copied.objects, cluster.HomeKey, record.Record[cluster.Home]{}, elsewhere))

	testkit.Must(0, Fork(ctx, copied.Config, t.Logf))
	f := testkit.Must(record.Read[fleet.Fleet](ctx, copied.objects, fleet.Key("wiki"))).Value
	if fleet.Lineage(f.ID, f.Fork) == fleet.Lineage(original.ID, original.Fork) || f.ID != original.ID || f.FeedURL() != "" || len(f.Spec.Notify) > 0 {
		t.Errorf("the fork has %+v", f)
	}
	now := time.Now()
	f.Progress.Loss = f.Progress.Loss.After(f.Losses, now).After(f.Losses, now.Add(time.Hour))
	if f.LeastEpoch() != now.UnixMilli() {
		t.Errorf("after %d losses, cells may go on in epoch %d", f.Losses, f.LeastEpoch())
	}
}
