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
	"sluice.dev/sluice/internal/testkit"
	"sluice.dev/sluice/internal/testkit/markers"
)

func TestK3_11AnUploadThatLandsLongAfterItsPurgeStays(t *testing.T) {
	InWorld(t, Closable(), func(t *testing.T, w *World) {
		ctx, name := t.Context(), markers.New()
		w.Confide(name, "text")
		Check(w.Purger.BeginPurge(ctx, purge.Intent{ID: purge.NewID(), Cell: name}))
		w.PurgeRound()
		late := map[string][]byte{}
		for _, key := range w.Stored(name)[name] {
			if strings.HasPrefix(key, "packs/") {
				late[key] = Must(w.Store.Get(ctx, key)).Data
			}
		}
		time.Sleep(2 * link.IDLifetime)
		w.PurgeRound()
		Check(w.Purger.SweepErased(ctx, []keyspace.Hash{keyspace.HashOf(name)}))
		w.ExpectGone(name)

		time.Sleep(25 * time.Minute)
		for key, data := range late {
			Must(w.Store.Put(ctx, key, data, bucket.Condition{}))
		}
		time.Sleep(10 * time.Minute)
		left := w.Stored(name)[name]
		testkit.KnownIssue(t, len(left) > 0, "ten minutes after it landed, the name is in %v", left)
	})
}
