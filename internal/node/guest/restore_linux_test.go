package guest_test

import (
	"bytes"
	"testing"

	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/cellops"
)

func TestAGuestHearsOfAnImport(t *testing.T) {
	inRig(t, func(t *testing.T, r *rig) {
		r.Expect(r.call("a", "note", "saved"), "200")
		Check(r.OperatorClient().Import(t.Context(), cellops.ImportTerms{Cell: "b", Key: "k"}, bytes.NewReader(r.RawFile("a"))))
		r.awaitLog("b", "[saved, after import]")
	})
}
