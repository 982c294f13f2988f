package traffic

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"sluice.dev/sluice/internal/testkit"
)

func TestALoadWithFailoverLeavesOutAGatewayWhileItFailsItsHealthCheck(t *testing.T) {
	var statuses [2]atomic.Int32
	target := Target{Host: "notes.localhost", Cells: 1}
	for i := range statuses {
		statuses[i].Store(http.StatusOK)
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(int(statuses[i].Load())) }))
		t.Cleanup(server.Close)
		target.Gateways = append(target.Gateways, server.Listener.Addr().String())
	}
	c := NewClient(target)
	t.Cleanup(c.Close)
	t.Cleanup(testkit.Must(c.Start(t.Context(), Load{Rate: 1, Failover: true})))
	secondIsUsed := func() (used bool) {
		for range 20 {
			used = used || c.gateway() == c.pools[1]
		}
		return used
	}
	for _, status := range []int32{http.StatusServiceUnavailable, http.StatusOK} {
		statuses[1].Store(status)
		for began := time.Now(); secondIsUsed() != (status == http.StatusOK); time.Sleep(10 * time.Millisecond) {
			if time.Since(began) > time.Minute {
				t.Fatalf("the load takes no notice of a health check that answers %d", status)
			}
		}
	}
}
