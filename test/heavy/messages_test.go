//go:build linux

package heavy

import (
	"crypto/rand"
	"crypto/sha256"
	"flag"
	"fmt"
	"net/http"
	"sync"
	"testing"

	"github.com/coder/websocket"

	"sluice.dev/sluice/internal/bench/rig"
)

var (
	messageMiB = flag.Int("message-mib", 32, "the size of each message, which is also limits.message")
	senders    = flag.Int("senders", 16, "how many clients send at once, each to a cell of its own")
)

// BenchmarkLongMessages has each client send two messages before a rollout and two after it. The app saves each, and answers with its hash.
func BenchmarkLongMessages(b *testing.B) {
	f := serve(b, fmt.Sprintf("nodes: 1\nlimits: {message: %dMiB}", *messageMiB))
	sockets := make([]*websocket.Conn, *senders)
	for i := range sockets {
		socket, _, err := websocket.Dial(f.Context(), fmt.Sprintf("ws://%s/sender-%d/socket", f.Rig.Gateway, i), &websocket.DialOptions{Host: host})
		f.Must(err)
		b.Cleanup(func() { _ = socket.CloseNow() })
		sockets[i] = socket
	}
	send := func(rows ...int) {
		var messages tally
		others, took := during(func() {
			var clients sync.WaitGroup
			for _, socket := range sockets {
				clients.Go(func() { f.sendLong(socket, rows, &messages) })
			}
			clients.Wait()
		}, 100, func() error {
			_, err := f.call(http.MethodPost, "/other-"+rand.Text()[:1]+smallWrite)
			return err
		})
		gateway := f.AwaitProcess(func(p rig.Process) bool { return p.Role == "gateway" })
		fmt.Printf("%.0f MB/s; messages: %v; other cells' writes: %v; peaks: gateway %d MB, node %d MB\n",
			float64(messages.succeeded()**messageMiB<<20)/1e6/took.Seconds(), &messages, others, f.peakMB(gateway), f.peakMB(f.holder()))
		if len(messages.failures) > 0 {
			b.Fatal(messages.failures[0])
		}
	}
	send(1, 2)
	f.rollOut()
	send(3, 4)
}

// sendLong sends a random message for each of the rows that they should get.
func (f *fleet) sendLong(socket *websocket.Conn, rows []int, messages *tally) {
	ctx, data := f.Context(), make([]byte, *messageMiB<<20)
	for _, row := range rows {
		rand.Read(data)
		want := fmt.Sprintf("%d %x", row, sha256.Sum256(data))
		messages.time(func() error {
			if err := socket.Write(ctx, websocket.MessageBinary, data); err != nil {
				return err
			}
			_, answer, err := socket.Read(ctx)
			if err == nil && string(answer) != want {
				return fmt.Errorf("the answer is %q, want %q", answer, want)
			}
			return err
		})
	}
}
