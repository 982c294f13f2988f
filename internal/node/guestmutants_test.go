package node

import (
	"os/exec"
	"testing"
)

func TestOneHandlerHarmsOthersInAGuestWithoutEachSafeguard(t *testing.T) {
	if _, err := exec.LookPath("node"); err != nil {
		t.Skip("Node.js is not installed")
	}
	failWithout(t, []removal{
		{"moving the events that a stalled guest keeps waiting", "e.isMovable()", "false", "TestAHandlerThatKeepsTheThreadHarmsOnlyItself"},
		{"freeing a guest from a statement that waits for the store", "l.Wanted", "false", "TestStatementsThatWaitForTheStoreHoldUpNoOtherCell"},
		{"stopping a task's loop without ending its guest", "s.Bystanders > 0", "false", "TestWhatBecomesOfALanesGuests"},
		{"one guest at a time has a memo", "b.guest != e.guest", "false", "TestAMemoAlwaysAgreesWithItsCell"},
	})
}
