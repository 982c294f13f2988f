package admin

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/store/storetest"
)

// dated is a store that tells the time of another.
type dated struct {
	bucket.Bucket
	clock bucket.Bucket
}

func (d dated) Get(ctx context.Context, key string) (bucket.Object, error) {
	if key == "clock" {
		return d.clock.Get(ctx, key)
	}
	return d.Bucket.Get(ctx, key)
}

func TestAPreviewsLifeBeginsByTheLaterOfTwoClocks(t *testing.T) {
	for ahead, lives := range map[time.Duration]time.Duration{24 * time.Hour: 25 * time.Hour, -24 * time.Hour: time.Hour} {
		store := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Date", time.Now().Add(ahead).UTC().Format(http.TimeFormat))
			http.Error(w, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
		}))
		defer store.Close()
		w := newWorld(t)
		clock := storetest.Open(t, bucket.Config{Endpoints: []string{store.URL}, Region: "local", Bucket: "sluice", AccessKey: "key", SecretKey: "secret"})
		api := NewServer(Config{Controller: fakeController{w, 0}, Cluster: w.config, Bucket: dated{w.bucket, clock}})
		intercept := func(rw http.ResponseWriter, r *http.Request, _ http.Handler) { api.ServeHTTP(rw, r) }
		w.intercept.Store(&intercept)
		w.must(w.createPreview(w.client, "notes", "pr"))
		if left := time.Until(w.fleet("pr.notes").Expires).Round(time.Hour); left != lives {
			t.Errorf("with the store's clock %v ahead, a preview has %v to live", ahead, left)
		}
	}
}
