package store_test

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/store"
	"sluice.dev/sluice/internal/store/storetest"
	"sluice.dev/sluice/internal/testkit"
)

func TestAnS3LikeStoreIsSlowerForMoreBytes(t *testing.T) {
	root := storetest.Start(t).Config
	b, admin := storetest.Open(t, root), testkit.Must(store.NewClient(root))
	if admin.SetFaults(t.Context(), store.Faults{S3Like: true, Latency: time.Millisecond}) == nil {
		t.Error("it took a second latency")
	}
	wantError(t, "SetFaults", admin.SetFaults(t.Context(), store.Faults{S3Like: true}), nil)
	// The least times are half the mean, and what streaming takes beyond the measured sizes.
	for size, least := range map[int][2]int64{100: {15, 9}, 512e3: {41, 15}, 17.512e6: {241, 215}} {
		began := time.Now()
		testkit.Must(b.Put(t.Context(), "k", make([]byte, size), always))
		put := time.Since(began)
		testkit.Must(b.Get(t.Context(), "k"))
		if get := time.Since(began) - put; put.Milliseconds() < least[0] || get.Milliseconds() < least[1] {
			t.Errorf("%d bytes were put in %v and got in %v", size, put, get)
		}
	}
}

func TestAnS3LikeStoreOffersNothingThatS3Lacks(t *testing.T) {
	root := storetest.Start(t).Config
	admin := testkit.Must(store.NewClient(root))
	for _, s3Like := range []bool{false, true} {
		wantError(t, "SetFaults", admin.SetFaults(t.Context(), store.Faults{S3Like: s3Like}), nil)
		response := testkit.Must(http.Get(root.Endpoints[0] + "/healthz"))
		response.Body.Close()
		if offer := response.Header.Get("Upgrade"); (offer == "") != s3Like {
			t.Errorf("with S3Like %v, the offer is %q", s3Like, offer)
		}
		unguarded, err := bucket.Unguarded(t.Context(), func(ctx context.Context) error {
			_, err := storetest.Open(t, root).Put(ctx, "k", nil, bucket.Condition{})
			return err
		})
		if err != nil || unguarded != s3Like {
			t.Errorf("with S3Like %v, that the store is unguarded is %v: %v", s3Like, unguarded, err)
		}
	}
}

func TestDeletedKeysUseUpTheBucketsWrites(t *testing.T) {
	listener := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	config, root := storetest.Config(t.TempDir(), listener.Addr().String())
	// As one of so many, it takes a write a second, so the outcome does not depend on the machine's speed.
	config.Faults, config.Processes = store.Faults{S3Like: true}, 3500
	ctx, stop := context.WithCancel(t.Context())
	done := make(chan error)
	go func() { done <- store.Serve(ctx, listener, config) }()
	defer func() {
		stop()
		wantError(t, "Serve", <-done, nil)
	}()
	b := storetest.Open(t, root)
	var keys []string
	for i := range 1000 {
		keys = append(keys, fmt.Sprint("data/f/log/a/", i))
	}
	wantError(t, "the deletion", b.Delete(ctx, keys...), nil)
	for _, c := range []struct{ line, want string }{
		{"PUT /sluice/data/f/log/a/x", "503 SlowDown"}, {"DELETE /sluice/data/f/log/a/x", "503 SlowDown"},
		{"GET /sluice/data/f/log/a/x", "404 NoSuchKey"}, {"PUT /sluice/data/f/log/b/x", "503 SlowDown"},
	} {
		if got := (call{line: c.line, body: strings.Repeat("x", strings.Count(c.line, "PUT"))}).send(t, root); got != c.want {
			t.Errorf("%s: got %s, want %s", c.line, got, c.want)
		}
	}
	wantError(t, "a second deletion", b.Delete(ctx, keys...), bucket.ErrThrottled)
	if got := testkit.Must(testkit.Must(store.NewClient(root)).Stats(ctx)).Sum(store.Series{Kind: store.Log}); got.Throttled != 4 {
		t.Errorf("counted %+v, want 4 throttled", got)
	}
}
