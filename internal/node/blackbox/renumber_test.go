package blackbox_test

import (
	"net/http"
	"testing"
	"testing/synctest"

	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/testkit"
)

func TestDATA41ARollbackThatKeepsItsNodesEndsASuspension(t *testing.T) {
	var suspended int
	synctest.Test(t, func(t *testing.T) {
		hold := NewHoldUp(t)
		w := NewWorld(t, Counter(map[string]http.HandlerFunc{"/hold": hold.Serve}))
		dieDuring(w, "a", hold)
		dieDuring(w, "a", hold)
		w.Expect(w.Request("a", "/"), "refused: the cell is suspended")
		w.RenumberTo(3)
		suspended = len(w.Kernel.Running.Suspended())
	})
	testkit.KnownIssue(t, suspended > 0, "the node suspends %d cells", suspended)
}
