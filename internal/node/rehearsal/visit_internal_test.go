package rehearsal

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/hostcpu"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/protocol/control"
)

func TestGreetingsGrowRarerWhileHostsStayBusy(t *testing.T) {
	const ms = time.Millisecond
	for busyFor, want := range map[time.Duration]time.Duration{
		0: 250 * ms, 999 * ms: 250 * ms, time.Second: 500 * ms, 1750 * ms: 750 * ms, 3999 * ms: 1750 * ms, 4 * time.Second: 2 * time.Second, time.Hour: 2 * time.Second,
	} {
		if got := pulseAfter(busyFor); got != want {
			t.Errorf("after %v, greetings are %v apart, want %v", busyFor, got, want)
		}
	}
}

// There is no pulse here and no request to try, as between two greetings on a busy host.
func TestAStretchCountsOnlyIfTheSuccessorIsThereAtItsEnd(t *testing.T) {
	mux := http.NewServeMux()
	rpc.Handle(mux, introducePath, func(context.Context, string) (introduction, error) { return introduction{Vacant: true}, nil })
	server := httptest.NewServer(mux)
	defer server.Close()
	order := control.RehearsalOrder{Requests: time.Millisecond}
	stretch := func() (time.Duration, error) {
		v := &visit{service: &Service{past: newPast(0)}, findings: newFindings(order, nil), to: successorAt(server)}
		v.findings.follow(order, false)
		v.reading.Store(&reading{load: hostcpu.Busy})
		err := v.sampleStretch(t.Context(), order)
		return v.findings.sampled, err
	}
	if sampled, err := stretch(); err != nil || sampled < order.Requests {
		t.Errorf("with a successor that lives, %v counted: %v", sampled, err)
	}
	server.Close()
	if sampled, err := stretch(); err == nil || sampled > 0 {
		t.Errorf("with one that has died, %v counted: %v", sampled, err)
	}
}
