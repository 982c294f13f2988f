package relay

import (
	"testing"

	"sluice.dev/sluice/internal/protocol/lane"
	"sluice.dev/sluice/internal/testkit"
)

// Two copies of one process, as after a machine is forked or its memory is put back. In its own slots the second would stop.
func TestARelayAcknowledgesOneContentForEachBatch(t *testing.T) {
	s := serve(t)
	original, twin := testkit.Must(s.of("f").Join(t.Context())), testkit.Must(s.of("f").Join(t.Context()))
	first := save(original, lane.Batch{Node: "a", Number: 7, Below: 7, Data: []byte("one write")})
	second := save(twin, lane.Batch{Node: "a", Number: 7, Below: 7, Data: []byte("another")})
	if first == nil && second == nil {
		t.Error("both are acknowledged as batch 7, and a fencer keeps one")
	}
}
