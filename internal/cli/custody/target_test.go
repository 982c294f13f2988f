package custody

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/bucket/wire"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/store/storetest"
	"sluice.dev/sluice/internal/testkit"
)

// delayer stands before a store, and keeps back the first change of a key.
type delayer struct {
	storetest.Server
	// held is closed when the change has come, and landed when the store has answered it, which waits for release.
	held, landed chan struct{}
	release      func()
}

// delayFirstChange starts a store. One that is like a bucket has none of Sluice's own calls.
func delayFirstChange(t *testing.T, key string, likeABucket bool) delayer {
	released := make(chan struct{})
	d := delayer{storetest.Start(t), make(chan struct{}), make(chan struct{}), sync.OnceFunc(func() { close(released) })}
	proxy := httputil.NewSingleHostReverseProxy(testkit.Must(url.Parse(d.Config.Endpoints[0])))
	var first sync.Once
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if likeABucket && strings.HasPrefix(r.URL.Path, wire.AdminPrefix) {
			w.WriteHeader(http.StatusNotImplemented)
			return
		}
		body, _ := io.ReadAll(r.Body) // The store refuses one that is cut short.
		r.Body = io.NopCloser(bytes.NewReader(body))
		isFirst := false
		if r.Method == http.MethodPut && strings.HasSuffix(r.URL.Path, key) || r.Method == http.MethodPost && bytes.Contains(body, []byte(key)) {
			first.Do(func() { isFirst = true })
		}
		if isFirst {
			close(d.held)
			<-released
			defer close(d.landed)
			r = r.WithContext(context.WithoutCancel(r.Context()))
		}
		proxy.ServeHTTP(w, r)
	}))
	t.Cleanup(func() { d.release(); front.Close() })
	d.Config.Endpoints = []string{front.URL}
	return d
}

// A run's call is held on its way. Another run ends the move, and the cluster makes the key again or deletes it, before that call lands.
func TestNoLateCallOfAnOvertakenMoveChangesTheLiveStore(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(18, 1))
	for _, likeABucket := range []bool{false, true} {
		for _, call := range []string{"delete", "put", "upload"} {
			key := fmt.Sprint([]string{"meta/names/", "audit/cells/1/", "data/1/leases/", "data/1/purges/"}[random.IntN(4)], random.Uint32())
			t.Run(fmt.Sprint(call, " on a bucket: ", likeABucket), func(t *testing.T) {
				t.Parallel()
				ctx, front := t.Context(), delayFirstChange(t, key, likeABucket)
				from, to := placeOf(t, "ours", storetest.Start(t), "").inUse(t), placeOf(t, "ours", front.Server, "")
				switch call {
				case "delete": // It is left from a move that was cancelled.
					direct := front.Server
					direct.Config.Endpoints = []string{"http://" + front.Addr}
					left := placeOf(t, "ours", direct, "").put(t, key, []byte("same"))
					left.put(t, cluster.HomeKey, encodedHome(cluster.Home{Addresses: []cluster.Address{to.Address()}, Closed: cluster.Arriving, Other: from.Address()}))
				case "put":
					from.put(t, key, []byte("same"))
				case "upload":
					from.put(t, key, make([]byte, inMemory+1))
				}
				ended := make(chan error, 1)
				go func() { ended <- second(moveTo(ctx, from, to, func(string, ...any) {})) }()
				<-front.held
				if _, err := moveTo(ctx, from, to, t.Logf); likeABucket {
					if !errors.Is(err, ErrUnfit) {
						t.Errorf("beside a call that may still land, a second run ends with %v", err)
					}
					front.release()
					if err := <-ended; err != nil {
						t.Errorf("the first run ends with %v", err)
					}
					return
				} else if err != nil {
					t.Fatal(err)
				}
				if call == "delete" {
					to.put(t, key, []byte("same"))
				} else {
					testkit.Must(0, to.objects.Delete(ctx, []string{key}))
				}
				before := testkit.Must(to.objects.List(ctx, "", ""))
				front.release()
				<-front.landed
				if err := <-ended; !errors.Is(err, errOvertaken) {
					t.Errorf("the first run ends with %v", err)
				}
				if now := testkit.Must(to.objects.List(ctx, "", "")); !slices.Equal(now, before) {
					t.Errorf("the live store had %v, and now has %v", before, now)
				}
			})
		}
	}
}

func second(_ Moved, err error) error { return err }

func encodedHome(home cluster.Home) []byte { return testkit.Must(record.Encode(1, home)) }

func TestAnInterruptedMoveAwaitsItsAnswersSoThatItsBucketCanBeUsedAgain(t *testing.T) {
	t.Parallel()
	front := delayFirstChange(t, "meta/names/notes", true)
	from, to := placeOf(t, "ours", storetest.Start(t), "").inUse(t).put(t, "meta/names/notes", nil), placeOf(t, "ours", front.Server, "")
	ctx, interrupt := context.WithCancel(t.Context())
	go func() { <-front.held; interrupt(); front.release() }()
	if _, err := moveTo(ctx, from, to, t.Logf); !errors.Is(err, context.Canceled) {
		t.Errorf("the first run ends with %v", err)
	}
	if _, err := moveTo(t.Context(), from, to, t.Logf); err != nil {
		t.Error(err)
	}
}

func TestARepeatedMoveToAnotherCloudCopiesOnlyWhatHasChanged(t *testing.T) {
	t.Parallel()
	to, from := place{Config: cluster.Config{Secret: "ours", Store: storetest.FakeGCS(t).Config}}, placeOf(t, "ours", storetest.Start(t), "").inUse(t)
	from.put(t, cluster.FleetsPrefix+"notes", testkit.Must(record.Encode(1, struct{}{})))
	for i := range 20 {
		from.put(t, fmt.Sprint("data/1/packs/1/", i), []byte("old"))
	}
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	first, err := moveTo(ctx, from, to, func(format string, _ ...any) {
		if strings.Contains(format, "Fenced") {
			interrupt()
		}
	})
	if !errors.Is(err, context.Canceled) || first.Objects < 20 {
		t.Fatalf("the first run ends with %+v, %v", first, err)
	}
	from.put(t, "data/1/packs/1/7", []byte("new"))
	if again := testkit.Must(moveTo(t.Context(), from, to, t.Logf)); again.Objects > 3 { // The leader's record is copied twice.
		t.Errorf("the second run copies %d objects", again.Objects)
	}
	moved := testkit.Must(reach(t.Context(), to.Config))
	if _, err := moved.Get(t.Context(), copiesKey); !errors.Is(err, bucket.ErrNotFound) || string(testkit.Must(moved.Get(t.Context(), "data/1/packs/1/7")).Data) != "new" {
		t.Errorf("the changed object is not copied, or the note gives %v", err)
	}
}
