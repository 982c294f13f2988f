package gateway

import (
	"context"
	"net/http"
	"time"

	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/base/threads"
	"sluice.dev/sluice/internal/protocol/host"
)

// answerPulses lets the leader time the gateway as it does a host. The answer tells only of the gateway's own load.
func answerPulses(mux *http.ServeMux, load *overload) {
	began := time.Now()
	rpc.Handle(mux, host.PulsePath, func(ctx context.Context, _ struct{}) (host.Vitals, error) {
		rpc.ShowLoss(ctx)
		up := time.Since(began)
		return host.Vitals{
			Uptime: up, Sampled: up, Own: threads.Used(), Cores: threads.Cores(),
			Refusing: load.isRefusing(), Welcoming: load.isWelcoming(),
		}, nil
	})
}
