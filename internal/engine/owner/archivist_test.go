package owner

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/engine/history"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
	"sluice.dev/sluice/internal/store/storetest"
)

func TestHistoryIsDeletedOnlyIfTheStoresClockAgrees(t *testing.T) {
	const day = 24 * time.Hour
	written := time.Date(2026, 5, 1, 12, 0, 0, 0, time.UTC)
	for _, c := range []struct {
		node, store time.Duration
		deleted     bool
	}{{10 * day, 0, false}, {0, 10 * day, false}, {10 * day, 2 * day, true}} {
		current := lease.Record{Value: lease.Lease{Range: keyspace.Root}}
		saved := history.Catalog{{Newest: cellops.Stamp{At: written.Unix()}, Parts: []lease.Archive{{Range: keyspace.Root, Revision: 1}}, Bytes: 1}}.Revise(current, 0, 0)
		current.Value.History = saved.History
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Date", written.Add(c.store).Format(http.TimeFormat))
			http.Error(w, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
		}))
		defer server.Close()
		dated := storetest.Open(t, bucket.Config{Endpoints: []string{server.URL}, Region: "local", Bucket: "sluice", AccessKey: "key", SecretKey: "secret"})
		l := &life{ctx: t.Context(), clock: clock.System(), Config: Config{Wall: func() time.Time { return written.Add(c.node) }}}
		l.Store = record.Store{Bucket: withDates{bucket.NewMemory(), dated}, Clock: l.clock}
		a := newArchivist(l, newVolumes(l))
		a.keep.Store(int64(day))
		if err := a.volumes.create(t.Context(), saved.Catalog, saved.Data); err != nil {
			t.Fatal(err)
		}
		revision, err := a.revise(t.Context(), current, nil, nil)
		if deleted := revision.Data == nil; err != nil || deleted != c.deleted {
			t.Errorf("%+v: deleted is %t: %v", c, deleted, err)
		}
		if r, _ := a.deletion(); r.Expired(current.Value.History) != c.deleted {
			t.Errorf("%+v: the next tick would decide otherwise", c)
		}
	}
}

// withDates asks a server for the keys that it lacks.
type withDates struct {
	bucket.Bucket
	server bucket.Bucket
}

func (b withDates) Get(ctx context.Context, key string) (bucket.Object, error) {
	object, err := b.Bucket.Get(ctx, key)
	if errors.Is(err, bucket.ErrNotFound) {
		return b.server.Get(ctx, key)
	}
	return object, err
}
