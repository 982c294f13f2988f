package known

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/store/storetest"
)

func TestALongReadOutlastsItsRangesSplits(t *testing.T) {
	t.Parallel()
	f := serve(t, testcluster.Start(t, rig.Options{}), "nodes: 2, limits: {cores: 2}, rollout: {watch: 0s}")
	// The nearer a cell's hash is to the hot one's, the more splits it takes to part them.
	near := cellNames(300_000)
	hot := keyspace.HashOf(near[0])
	slices.SortFunc(near, func(a, b string) int { return cmp.Compare(keyspace.HashOf(a)^hot, keyspace.HashOf(b)^hot) })
	f.exec(near[4:400], addNote)
	f.exec(near[1:2], `WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i+1 FROM n WHERE i < 200) INSERT INTO notes SELECT randomblob(100000) FROM n`)

	ctx, cool := context.WithCancel(t.Context())
	var heat sync.WaitGroup
	defer heat.Wait()
	defer cool()
	heat.Go(func() {
		for ctx.Err() == nil {
			f.send(ctx, "POST /"+near[0]+"/spin?n=30", "")
		}
	})
	// A scan takes 25 s. One that a split has made run again takes longer.
	status, longest := http.StatusOK, time.Duration(0)
	heated := time.Now()
	goesOn := func() bool {
		return time.Since(heated) < 90*time.Second || time.Since(heated) < 5*time.Minute && f.countEvents("split") == 0
	}
	for status == http.StatusOK && longest < time.Minute && goesOn() {
		began := time.Now()
		status = f.send(f.Context(), "POST /"+near[1]+"/scan?n=25000", "").Status
		longest = max(longest, time.Since(began))
	}
	splits := f.countEvents("split")
	if splits == 0 || status != http.StatusOK || longest >= time.Minute {
		t.Errorf("over %d splits the longest scan took %.0f s, and the last got %d", splits, longest.Seconds(), status)
	}
	t.Logf("%d splits", splits)
}

// queuedStore returns a cluster's options for a store whose writes wait in a queue. As a real one does, it
// works off a write even if its caller has left.
func queuedStore(t *testing.T, writes *rate.Limiter) rig.Options {
	server := storetest.Start(t)
	store := &httputil.ReverseProxy{
		Rewrite: func(r *httputil.ProxyRequest) {
			r.Out.URL.Scheme, r.Out.URL.Host = "http", server.Addr
			r.Out.Header.Del("Upgrade")
		},
		Transport:    &http.Transport{MaxIdleConnsPerHost: 64},
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) },
	}
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodGet && r.Method != http.MethodHead {
			body, err := io.ReadAll(r.Body)
			if err != nil {
				panic(http.ErrAbortHandler)
			}
			_ = writes.Wait(t.Context()) // Once the test has ended, the cluster may stop at full speed.
			r = r.WithContext(context.WithoutCancel(r.Context()))
			r.Body = io.NopCloser(bytes.NewReader(body))
		}
		store.ServeHTTP(w, r)
	}))
	t.Cleanup(front.Close)
	return rig.Options{
		Hosts: 3,
		Args:  []string{"--s3-endpoint", front.URL, "--s3-bucket", server.Config.Bucket, "--s3-prefix", testcluster.BucketPrefix},
		Env:   []string{"SLUICE_S3_ACCESS_KEY=" + server.Config.AccessKey, "SLUICE_S3_SECRET_KEY=" + server.Config.SecretKey},
	}
}

func TestCellsComeBackOnAStoreWithAQueue(t *testing.T) {
	t.Parallel()
	testcluster.SkipIfShort(t)
	writes := rate.NewLimiter(rate.Inf, 1)
	f, cells := serve(t, testcluster.Start(t, queuedStore(t, writes)), "nodes: 3, rollout: {watch: 0s}"), cellNames(400)
	f.exec(cells, addNote)
	nodes := f.AwaitProcesses(3, func(p rig.Process) bool { return p.Role == "node" && p.Cells > 0 })
	writes.SetLimit(15)
	for _, node := range nodes[:2] {
		f.Must(node.Kill(f.Context()))
	}
	const limit = 3 * time.Minute
	ctx, cancel := context.WithTimeout(t.Context(), limit)
	defer cancel()
	for len(cells) > 0 && ctx.Err() == nil {
		if f.send(ctx, "GET /"+cells[0]+"/note", "").Status == http.StatusOK {
			cells = cells[1:]
		} else {
			time.Sleep(time.Second)
		}
	}
	if len(cells) > 0 {
		t.Errorf("%d cells were still to be read, %v after the nodes were killed", len(cells), limit)
	}
}
