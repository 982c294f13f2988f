package supervisor

import (
	"net"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/protocol/host"
	"sluice.dev/sluice/internal/supervisor/sandbox"
	"sluice.dev/sluice/internal/testkit"
)

func (h *testHost) offlineOrder(name, fleetID string) host.SealOrder {
	o := h.sealOrder(name)
	o.Offline, o.Config.FleetID = true, fleetID
	return o
}

func TestAPreviewsSealedProcessesNeverHaveTheNetworkAndAreItsAlone(t *testing.T) {
	if err := sandbox.Check(); err != nil {
		t.Skip("this machine cannot confine: ", err)
	}
	h := newHost(t, Config{})
	server := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer server.Close()
	order := h.offlineOrder("previews", "preview")
	p := h.seal(order)
	twin := host.Sealed{Addr: testkit.Must(host.StartTwin(t.Context(), client, p.Addr))}
	for _, process := range []host.Sealed{p, twin} {
		if answer := testkit.Must(askSealed(process, "open/dial", server.Addr().String())); answer.ReachedOut == 0 || string(answer.Body) == "<nil>" {
			t.Errorf("before any trial, %s dialled with %s", process.Addr, answer.Body)
		}
	}

	parents := h.sealOrder("parents")
	reaches := func(fleetID string, p host.Sealed) bool {
		addr, _, _ := strings.Cut(p.Addr, "/")
		return h.running.seals.ofPreview(fleetID, addr) != nil
	}
	if other := h.seal(parents); !reaches("preview", p) || reaches("another", p) || reaches("preview", other) || reaches(parents.Config.FleetID, other) {
		t.Error("a preview does not reach just its own sealed processes")
	}
	second := h.offlineOrder("second", "another")
	if _, err := host.Seal(t.Context(), client, h.addr, second); !host.IsFullOfSealed(err) {
		t.Errorf("a second preview got %v", err)
	}
	order.End = true
	if h.seal(order); reaches("preview", p) {
		t.Error("the port of a process that has ended is still open to its preview")
	}
	h.seal(second)
}

func TestAHostWithoutPreviewsSealsNone(t *testing.T) {
	h := sealingHost(t)
	if _, err := host.Seal(t.Context(), client, h.addr, h.offlineOrder("previews", "preview")); err == nil || !strings.Contains(err.Error(), "--no-previews") {
		t.Errorf("the order got %v", err)
	}
}
