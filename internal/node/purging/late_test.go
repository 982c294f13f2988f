package purging_test

import (
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/link"
	"sluice.dev/sluice/internal/protocol/purge"
	"sluice.dev/sluice/internal/testkit/markers"
)

func TestAnUploadThatLandsAfterItsPurgeStaysNoLongerThanItWasLate(t *testing.T) {
	for _, lateBy := range []time.Duration{45 * time.Second, 12 * time.Minute, 25 * time.Minute, 45 * time.Minute} {
		t.Run(lateBy.String(), func(t *testing.T) { landLate(t, lateBy) })
	}
}

func landLate(t *testing.T, lateBy time.Duration) {
	t.Helper()
	InWorld(t, Closable(), func(t *testing.T, w *World) {
		ctx, name := t.Context(), markers.New()
		late := map[string][]byte{}
		collect := func(prefix string) {
			t.Helper()
			before := len(late)
			for _, key := range w.Stored(name)[name] {
				if strings.HasPrefix(key, prefix) {
					late[key] = Must(w.Store.Get(ctx, key)).Data
				}
			}
			if len(late) == before {
				t.Fatalf("nothing under %s has the name, so this test shows nothing", prefix)
			}
		}
		w.Confide(name, "text")
		collect("log/")
		Check(w.Purger.BeginPurge(ctx, purge.Intent{ID: purge.NewID(), Cell: name}))
		w.PurgeRound()
		collect("packs/")
		time.Sleep(2 * link.IDLifetime)
		w.PurgeRound()
		Check(w.Purger.SweepErased(ctx, []keyspace.Hash{keyspace.HashOf(name)}))
		w.ExpectGone(name)

		time.Sleep(lateBy)
		for key, data := range late {
			Must(w.Store.Put(ctx, key, data, bucket.Condition{}))
		}
		time.Sleep(lateBy)
		w.ExpectGone(name)
	})
}
