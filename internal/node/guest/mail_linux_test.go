package guest_test

import (
	"testing"

	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

func TestAnOperatorHearsWhatOnMailThrew(t *testing.T) {
	inRig(t, func(t *testing.T, r *rig) {
		r.Expect(r.call("a", "note", "saved"), "200")
		letter := cellops.Circular{Batch: cellops.Batch{Range: keyspace.Root}, Payload: []byte("riddle"), BytesPerSecond: 1 << 30}
		if page := Must(r.Bulk.Mail(t.Context(), letter)); page.Done != 0 || len(page.Cells) != 1 || page.Cells[0].Failure != "no such letter" {
			t.Errorf("the letter came to %+v", page)
		}
		r.awaitOutput("index.ts:")
	})
}
