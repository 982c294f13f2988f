package sockets_test

import (
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/launch"
	"sluice.dev/sluice/internal/testkit"
)

func TestSERVE43ANodeTakesNoMoreSocketsThanItsMemoryHolds(t *testing.T) {
	// socketBytes is a little under what a quiet socket was measured to cost a real node, without its cell.
	const memory, socketBytes = 16 << 20, 8000
	synctest.Test(t, func(t *testing.T) {
		w := NewWorld(t, Chat(), func(l *launch.Limits) { l.MemoryBytes = memory })
		w.Open("room", "first")
		opened := 1
		for ; opened*socketBytes <= memory; opened++ {
			if (<-w.Attempt(w.Handshake(fmt.Sprint("room", opened%16), "/accept", fmt.Sprint("socket", opened)))).Status != http.StatusSwitchingProtocols {
				break
			}
		}
		time.Sleep(time.Second) // The gate's watcher ends a tick after its last waiter.
		testkit.KnownIssue(t, opened*socketBytes > memory, "a node of %d MiB took %d sockets", memory>>20, opened)
	})
}
