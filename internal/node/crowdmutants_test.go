package node

import (
	"testing"

	"sluice.dev/sluice/internal/mutant"
)

func TestACrowdGoesWrongWithoutEachSafeguard(t *testing.T) {
	const ends = "TestACrowdEndsWhenItsNumbersOrItsSocketsMayHaveChanged"
	failWithout(t, []removal{
		{"the outbox keeps what the slowest of a crowd lacks", "c.level", "true", "TestTheOutboxKeepsWhatTheSlowestOfACrowdLacks"},
		{"a seat is void once its socket has polled again", "m.seat != from.Crowding.Seat", "false", "TestASeatThatIsTakenLateIsVoid"},
		{"a poll gets what the pass under way has found", "m.hub.pumping", "false", "TestACrowdThatFormsWhileAMessageIsBeingSavedGetsIt"},
		{"the hindmost socket stands for all others, though it overtakes them during a trim", "socket == p.last", "false", "TestATrimKeepsWhatASocketLacksThoughTheHindmostOvertakesIt"},
		{"a socket that has ended gets no message", "socket.Phase != socketdb.Ended", "true", "TestASocketThatHasEndedGetsNoMessageWhileItAwaitsOnClose"},
		{"a crowd ends with its life", "h.life != poll.Crowding.Seat.Life", "false", ends},
		{"a crowd does not outlast a socket that was taken from it", "m.seat.Life == h.life", "false", ends},
	})
}

func TestAGatewaysCrowdGoesWrongWithoutEachSafeguard(t *testing.T) {
	const stalled = "TestAStalledSeatHoldsTheFloorButNoMemory"
	var cases []mutant.Case
	for _, m := range []removal{
		{"a socket joins a crowd only where the feed has all that it lacks", "had < c.feed.from", "false", stalled},
		{"a crowd's floor is its slowest socket's", "s.state != waiting", "s.state == reading", stalled},
		{"a crowd's message for one socket reaches no other", `piece.To != ""`, "false", "TestEachSeatGetsItsOwnPartOfTheFeed"},
	} {
		cases = append(cases, mutant.Case{Removal: mutant.Removal{Safeguard: m.safeguard, Old: m.old, New: m.new}, Package: "../gateway", Test: m.test})
	}
	cut := mutant.Removal{Safeguard: "an answer that is cut short has no seat", Old: "Seat{}", New: "r.Seat"}
	mutant.MustFail(t, append(cases, mutant.Case{Removal: cut, Package: "../protocol/link", Test: "TestTheRestOfALongMessageComesInBatches"}))
}
