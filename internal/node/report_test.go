package node_test

import (
	"context"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"sluice.dev/sluice/internal/node"
	. "sluice.dev/sluice/internal/node/nodetest"
)

func TestATimerIsNoVisit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		app := Counter(map[string]http.HandlerFunc{"/timer": func(_ http.ResponseWriter, r *http.Request) { SetTimer(r.Context(), 7*time.Second) }})
		app.OnTimer = func(context.Context, string, []byte) error { return nil }
		w := NewWorld(t, app)
		time.Sleep(time.Minute)
		w.Expect(w.Request("a", "/timer"), "200 ")
		time.Sleep(10 * time.Second)
		if traffic := w.Traffic(); traffic.Idle.Round(time.Second) != 3*time.Second || traffic.Unvisited != 10*time.Second {
			t.Errorf("idle for %v, and unvisited for %v", traffic.Idle, traffic.Unvisited)
		}
	})
}

func TestAnswersAndMetricsCarryANewNumberOnceItIsSaved(t *testing.T) {
	w := NewWorld(t, Counter(nil))
	registry := prometheus.NewPedanticRegistry()
	registry.MustRegister(node.CollectorOf(w.Node))
	WantRelease(t, w.Expect(w.Request("a", "/"), "200 n=1."), "1")

	w.Store.Stalled.Store(true)
	done := make(chan struct{})
	go func() { w.RenumberTo(3); close(done) }()
	WantRelease(t, w.Expect(w.Request("a", "/read"), "200 n=1."), "1")
	w.Store.Stalled.Store(false)
	<-done
	WantRelease(t, w.Expect(w.Request("a", "/"), "200 n=2."), "3")
	for _, family := range Must(registry.Gather()) {
		if labels := family.GetMetric()[0].GetLabel(); labels[len(labels)-1].GetValue() != "3" {
			t.Errorf("%s has the labels %v", family.GetName(), labels)
		}
	}
}
