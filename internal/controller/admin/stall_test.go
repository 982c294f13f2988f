package admin

import (
	"context"
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/cellmove"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/testkit"
)

func TestAMovesTransferGivesUpOnControllersThatHang(t *testing.T) {
	hung := testkit.Must(net.Listen("tcp", "127.0.0.1:0")) // The kernel takes its connections, and nobody answers.
	defer hung.Close()
	for name, transfer := range map[string]func(context.Context, MoveEnd) error{
		"send": func(ctx context.Context, e MoveEnd) error { return e.Send(ctx, "m", io.Discard) },
		"take": func(ctx context.Context, e MoveEnd) error {
			return e.Take(ctx, cellmove.Copy{Bytes: 1}, strings.NewReader("x"))
		},
	} {
		client := NewClient(cluster.Context{Admin: []string{hung.Addr().String()}})
		client.Patience, client.leader = time.Millisecond, leaderAt{addr: hung.Addr().String()}
		if err := transfer(t.Context(), MoveEnd{Client: client}); !strings.Contains(fmt.Sprint(err), "no bytes moved") {
			t.Errorf("%s says %v", name, err)
		}
	}
}
