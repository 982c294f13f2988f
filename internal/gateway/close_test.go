package gateway

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/coder/websocket"

	"sluice.dev/sluice/internal/protocol/courier/couriertest"
	"sluice.dev/sluice/internal/protocol/link"
	"sluice.dev/sluice/internal/testkit"
)

func TestAGatewayThatStopsGivesNoCleanCloseForUnsavedMessages(t *testing.T) {
	t.Parallel()
	w, cell := started(t), newEchoCell()
	sent, thawed := make(chan struct{}, 1), make(chan struct{})
	w.Holder(1, func(ctx context.Context, r *link.Request) *link.Response {
		if r.Socket.Op == link.SocketSend {
			sent <- struct{}{}
			<-thawed
		}
		return cell.do(ctx, r)
	})
	conn := w.socket()
	testkit.Must(0, conn.Write(t.Context(), websocket.MessageText, []byte("unsaved")))
	couriertest.Receive(t, sent)
	time.AfterFunc(300*time.Millisecond, w.stop)
	if err := conn.Close(websocket.StatusNormalClosure, ""); websocket.CloseStatus(err) != websocket.StatusServiceRestart {
		t.Errorf("the close ended with %v, want 1012", err)
	}
	close(thawed)
	couriertest.Receive(t, cell.closed)
	w.stop()
}

func TestAMessageThatIsCutShortByACloseGetsNoCleanClose(t *testing.T) {
	t.Parallel()
	w, cell := started(t), newEchoCell()
	w.Holder(1, cell.do)
	conn := w.socket()
	testkit.Must(testkit.Must(conn.Writer(t.Context(), websocket.MessageText)).Write([]byte("the first half")))
	if err := conn.Close(websocket.StatusNormalClosure, ""); websocket.CloseStatus(err) != websocket.StatusTryAgainLater {
		t.Errorf("the close ended with %v, want 1013", err)
	}
	couriertest.Receive(t, cell.closed)
	w.stop()
}

func TestTheCloseFrameIsSpottedHoweverTheBytesArrive(t *testing.T) {
	var before []byte
	for _, length := range []int{0, 1, 125, 126, 65535, 65536} {
		switch before = append(before, 0x82); {
		case length < 126:
			before = append(before, 0x80|byte(length))
		case length < 65536:
			before = binary.BigEndian.AppendUint16(append(before, 0x80|126), uint16(length))
		default:
			before = binary.BigEndian.AppendUint64(append(before, 0x80|127), uint64(length))
		}
		before = append(before, bytes.Repeat([]byte{0x88}, 4+length)...) // The mask and the payload look like close frames.
	}
	closing := []byte{0x88, 0x80, 1, 2, 3, 4}
	all := slices.Concat(before, closing)
	for _, early := range []int{0, 3, len(before), len(all)} {
		for _, piece := range []int{1, 7, 4096} {
			client, server := net.Pipe()
			go func() {
				for chunk := range slices.Chunk(all[early:], piece) {
					testkit.Must(client.Write(chunk))
				}
				testkit.Must(0, client.Close())
			}()
			conn := &closeSpotter{Conn: server, unread: all[:early]}
			first, stop := io.ReadAll(conn)
			rest, err := io.ReadAll(conn)
			if !bytes.Equal(first, before) || !errors.Is(stop, errClientCloses) || !bytes.Equal(rest, closing) || err != nil {
				t.Errorf("%d early, pieces of %d: read %d of %d bytes, %v, and then %x, %v", early, piece, len(first), len(before), stop, rest, err)
			}
		}
	}
}
