package control

import (
	"errors"
	"net"
	"net/http"
	"syscall"
	"testing"

	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/testkit"
)

// A controller takes this error, and no other, for proof that a preview's node has exited.
func TestAClosedPortIsKnownForOne(t *testing.T) {
	listener := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	node := Dial(rpc.NewClient(rpc.Credentials{Token: "token"}), listener.Addr().String())
	if err := listener.Close(); err != nil {
		t.Fatal(err)
	}
	if _, err := node.Report(t.Context(), ReportOrder{}); !errors.Is(err, syscall.ECONNREFUSED) {
		t.Errorf("got %v", err)
	}
}

// refusing refuses every order. A call of any other method panics, which its caller sees as a broken connection.
type refusing struct{ Node }

func (refusing) CheckOrder(Order) error {
	return &rpc.Error{Status: http.StatusConflict, Message: "deposed"}
}

func TestARefusedOrderNeverReachesItsMethod(t *testing.T) {
	ctx, mux, credentials := t.Context(), http.NewServeMux(), rpc.Credentials{Token: "token"}
	Mount(mux, refusing{})
	listener := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	go func() { _ = rpc.Serve(ctx, listener, credentials, mux) }() // It ends with the test.
	node := Dial(rpc.NewClient(credentials), listener.Addr().String())
	_, err := node.Report(ctx, ReportOrder{})
	for order, err := range map[string]error{
		"report": err, "prepare": node.Prepare(ctx, PrepareOrder{}), "handoff": node.Handoff(ctx, HandoffOrder{}),
		"acquire": node.Acquire(ctx, AcquireOrder{}), "recover": node.Recover(ctx, RecoverOrder{}), "split": node.Split(ctx, SplitOrder{}),
		"renumber": node.Renumber(ctx, RenumberOrder{}), "retire": node.Retire(ctx, Order{}),
	} {
		if refusal, ok := errors.AsType[*rpc.Error](err); !ok || refusal.Status != http.StatusConflict {
			t.Errorf("%s ended with %v", order, err)
		}
	}
}
