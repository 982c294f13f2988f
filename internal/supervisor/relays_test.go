package supervisor

import (
	"testing"

	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/host"
	"sluice.dev/sluice/internal/supervisor/sandbox"
	"sluice.dev/sluice/internal/testkit"
)

func TestOnlyANodeThatIsNotConfinedCanUseRelays(t *testing.T) {
	c := cluster.Config{Secret: "secret"}
	h := newHost(t, Config{Cluster: &c})
	// A node takes its host's credentials, and not its order's.
	relaysToken := func(o host.StartOrder) string {
		return testkit.Must(rpc.Call[string](t.Context(), rpc.NewClient(c.Credentials(cluster.Nodes(notesID))), h.start(o).Node.Addr, "/do", "relays"))
	}
	if got := relaysToken(h.startOrder("trusted")); got != c.Credentials(cluster.Relays(notesID)).Token {
		t.Errorf("a fleet's node has the token %q", got)
	}
	if err := sandbox.Check(); err != nil {
		t.Skip(err)
	}
	order := h.startOrder("preview")
	order.Confined = true
	if got := relaysToken(order); got != "" {
		t.Errorf("a preview has the token %q", got)
	}
}
