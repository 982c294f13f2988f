package admin

import (
	"net/http"
	"testing"

	"sluice.dev/sluice/internal/base/rpc"
)

// An import's body can be read only once, so the leader cannot send it again by itself after its proof.
func TestACallIsRepeatedIfItsNodeFirstWantsProofOfTheStore(t *testing.T) {
	for status, want := range map[int]bool{rpc.StatusUnproved: false, http.StatusMisdirectedRequest: false, http.StatusConflict: true} {
		if got := isFinal(fromNode("node-1", &rpc.Error{Status: status})); got != want {
			t.Errorf("after the status %d, the client gives up: %v", status, got)
		}
	}
}
