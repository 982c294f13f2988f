package link

import (
	"encoding/hex"
	"net/http"
	"testing"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

// The frames are those that Sluice 0.6.0 wrote. They may change only when rpc.OldestProtocol rises above 7: an addition must be left out for a peer that lacks it.
func TestFramesAreThoseOfProtocol7(t *testing.T) {
	request := &Request{
		Node: "node", Cell: "cell", ID: "id", Retried: true, TLS: true, Errand: 1, Method: "PUT", URI: "/cell/x", Host: "host", RemoteAddr: "client",
		Socket:  Socket{Op: SocketSend, ID: "socket", Seq: 2, Binary: true, Code: 3, Skip: 4, Short: true},
		Inbound: Inbound{After: 5, Caller: "caller", Following: []Message{{Binary: true, Data: []byte("next")}}},
		Header:  http.Header{"Name": {"value"}}, Extended: true, expected: 6, doubt: 7,
		term: term{true, 8},
	}
	response := &Response{
		Outcome: Answered, Status: 200, Reason: "reason", Header: http.Header{"Name": {"value"}}, Taken: Taken{Through: 6, Recorded: 7},
		Routes:   []lease.Route{{Range: keyspace.Root, Epoch: 8, Node: lease.Node{Name: "node", Addr: "addr", Release: 9}}},
		Messages: []Message{{Seq: 10, Binary: true, Close: 11, More: true, Data: []byte("data")}},
	}
	for m, want := range map[message]string{
		request: "0000006501000000000000000c000000000000000d0000000000000000046e6f64650463656c6c02696403505554072f63656c6c2f7804686f737406" +
			"636c69656e7406736f636b657401000101020201030401050663616c6c65720101046e65787401044e616d650576616c7565060700000000000001010800",
		response: "0000003901000000000000000c000000000000000d000000000000000401c80106726561736f6e01044e616d650576616c756501010801046e6f6465" +
			"0461646472090607010a010b010464617461",
	} {
		w := &wire{messages: lane{limit: 1}, queued: clock.NewBell()}
		if _, err := w.send(t.Context(), &call{id: 12}, 13, m); err != nil || hex.EncodeToString(w.out) != want {
			t.Errorf("%T is sent as %x, %v", m, []byte(w.out), err)
		}
	}
}
