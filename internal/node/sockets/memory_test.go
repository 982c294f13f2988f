package sockets_test

import (
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/launch"
)

func TestANodeTakesNoMoreSocketsThanItsMemoryHolds(t *testing.T) {
	const memory = 16 << 20
	// What a quiet socket was measured to cost a real node, by the number of cells.
	for cells, socketBytes := range map[int]int{16: 9000, 1 << 20: 28000} {
		synctest.Test(t, func(t *testing.T) {
			w := NewWorld(t, Chat(), func(l *launch.Limits) { l.MemoryBytes = memory })
			opened := 0
			for ; opened*socketBytes <= memory; opened++ {
				if (<-w.Attempt(w.Handshake(fmt.Sprint("room", opened%cells), "/accept", fmt.Sprint("socket", opened)))).Status != http.StatusSwitchingProtocols {
					break
				}
			}
			if held := opened * socketBytes; held > memory/2 || held < memory/3 {
				t.Errorf("a node of %d MiB took %d sockets on up to %d cells", memory>>20, opened, cells)
			}
			if need := w.Node.Usage().SocketsNeed; need < memory*98/100 || need > memory*101/100 {
				t.Errorf("a node of %d bytes that is full of sockets says that they need %d", memory, need)
			}
			w.Expect(w.Handshake("room0", "/accept", "last"), "refused: the node is overloaded: it has as many sockets as its limits.memory holds")
			time.Sleep(time.Second) // The gate's watcher ends a tick after its last waiter.
		})
	}
}
