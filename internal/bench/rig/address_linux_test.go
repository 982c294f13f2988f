package rig

import (
	"net"
	"testing"

	"sluice.dev/sluice/internal/testkit"
)

// Among 500 ports that are picked from some thousands, several would come twice.
func TestAReservedAddressIsGivenToNobodyElse(t *testing.T) {
	reserved := map[string]bool{}
	for range 500 {
		addr := testkit.Must(ReserveAddress())
		if reserved[addr] {
			t.Fatalf("%s was given out twice", addr)
		}
		reserved[addr] = true
		// Not later: a reservation does not keep out another process that names the port, as one does that restarts a server.
		testkit.Must(net.Listen("tcp", addr)).Close()
	}
}
