package across

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/testkit"
	"sluice.dev/sluice/sluicefeed"
)

// BenchmarkAcrossCells times questions, and entries from the start of their requests. Run it with -benchtime 1x.
func BenchmarkAcrossCells(b *testing.B) {
	var arrived sync.Map
	var posts atomic.Int64
	consumer := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		posts.Add(1)
		for _, e := range testkit.Must(sluicefeed.Read(r, Secret)) {
			var write struct{ ID string }
			testkit.Must(0, json.Unmarshal(e.Payload, &write))
			arrived.LoadOrStore(write.ID, time.Now())
		}
	}))
	b.Cleanup(consumer.Close)
	first, next := testcluster.Program(b, Program, ""), testcluster.Program(b, Program, "-X main.version=next")
	c := testcluster.Start(b, rig.Options{StoreLatency: 20 * time.Millisecond})
	c.Apply(fmt.Sprintf("name: docs\nnodes: 8\nrollout: {compare: report, watch: 2s}\nfeed: {url: %q}\nenv: {FEED_SECRET: %q}", consumer.URL, Secret))
	c.Run("deploy", "docs", first, "--wait")
	l := &Load{Gateways: []string{c.Rig.Gateway}, Host: "docs.localhost", Docs: 8000}
	for team := range Teams {
		l.NextMember(team)
	}
	const readCells = 64
	for doc := range readCells {
		l.Write(l.Docs+doc, 0, "")
	}
	stop := l.Start(b.Context(), 250, 1)
	waits := map[string][]time.Duration{}
	for began := time.Now(); time.Since(began) < 10*time.Second; {
		for name, path := range map[string]string{"read": "/nothing", "asking-read": "/write?member=none"} {
			sent := time.Now()
			l.post("/" + Doc(l.Docs+rand.N(readCells)) + path)
			waits[name] = append(waits[name], time.Since(sent))
		}
	}
	deployed := time.Now()
	c.Run("deploy", "docs", next, "--wait")
	stop()
	for _, w := range l.Record().Writes {
		if w.Status == http.StatusOK {
			at := testcluster.Await(c, func() (any, error) { at, _ := arrived.Load(w.ID); return at, nil }, func(at any) bool { return at != nil })
			name := map[bool]string{true: "entry", false: "entry-in-rollout"}[w.Began.Before(deployed)]
			waits[name] = append(waits[name], at.(time.Time).Sub(w.Began))
		} else if w.Status != http.StatusForbidden && w.Status != http.StatusNotImplemented {
			b.Errorf("a write failed: %+v", w)
		}
	}
	for name, all := range waits {
		slices.Sort(all)
		for _, percent := range []int{50, 99, 100} {
			b.ReportMetric(all[(len(all)-1)*percent/100].Seconds()*1000, fmt.Sprintf("%s-p%d-ms", name, percent))
		}
	}
	b.ReportMetric(float64(len(waits["entry"]))/10, "entries/s")
	b.ReportMetric(float64(len(waits["entry"])+len(waits["entry-in-rollout"]))/float64(posts.Load()), "entries/POST")
}
