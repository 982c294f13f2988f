package supervisor

import (
	"testing"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/supervisor/sandbox"
	"sluice.dev/sluice/internal/testkit"
)

func TestAPreviewThatTakesNoKeysHoldsUpNoRotation(t *testing.T) {
	if err := sandbox.Check(); err != nil {
		t.Skip("this machine cannot confine: ", err)
	}
	file := cluster.New(bucket.Config{}, "localhost", false)
	file.Store.Endpoints = []string{"http://" + greeter(t)}
	running, _, err := file.Connect(t.Context())
	h := newHost(t, Config{Cluster: new(testkit.Must(running, err))})
	order := h.startOrder("n1")
	order.Confined = true
	h.start(order)
	n, _ := h.running.find("n1")
	if lags := h.running.PassKeysOn(t.Context()); len(lags) > 0 || len(h.running.running()) != 1 {
		t.Fatalf("a preview that was started with the present keys has ended, or lags: %v", lags)
	}
	testkit.Must(running.Adopt(file.Offer(cluster.Key{Secret: cluster.NewSecret()})))
	if lags := h.running.PassKeysOn(t.Context()); len(lags) > 0 {
		t.Fatalf("the rotation waits for %v", lags)
	}
	<-n.exited
}
