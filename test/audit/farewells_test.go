package audit

import (
	"bufio"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"
)

// farewell is a socket on which a client sent messages and a close all at once. Code is that of the close that came back, or 0.
type farewell struct {
	span
	ID         string
	Sent, Code int
}

// These are from RFC 6455. The audit writes the frames itself, since a library waits only seconds for a close.
const (
	textFrame     = 0x81
	closeFrame    = 0x88
	normalClosure = 1000
)

// frame takes a payload of under 126 bytes, and masks it with zeros.
func frame(kind byte, payload []byte) []byte {
	return append([]byte{kind, 0x80 | byte(len(payload)), 0, 0, 0, 0}, payload...)
}

// readCloseCode skips all other frames.
func readCloseCode(from io.Reader) int {
	for in := bufio.NewReader(from); ; {
		var head [2]byte
		if _, err := io.ReadFull(in, head[:]); err != nil {
			return 0
		}
		size := int(head[1])
		if width := map[int]int{126: 2, 127: 8}[size]; width > 0 {
			var long [8]byte
			_, _ = io.ReadFull(in, long[8-width:]) // The next read fails too.
			size = int(binary.BigEndian.Uint64(long[:]))
		}
		payload := make([]byte, size)
		if _, err := io.ReadFull(in, payload); err != nil {
			return 0
		}
		if head[0] == closeFrame && size >= 2 {
			return int(binary.BigEndian.Uint16(payload))
		}
	}
}

// comeAndGo opens one socket after another without waiting for the last, so that some are open when a fault falls.
func (c *client) comeAndGo(ctx context.Context, r *rand.Rand, cells []*cell) {
	var open sync.WaitGroup
	defer open.Wait()
	for sleep(ctx, upTo(r, 6**think)) {
		at, gateway, pause, messages := pick(r, cells...), r.IntN(len(c.gateways)), upTo(r, 3*time.Second), 1+r.IntN(8)
		open.Go(func() { c.takeLeave(at, gateway, pause, messages) })
	}
}

func (c *client) takeLeave(at *cell, gateway int, pause time.Duration, messages int) {
	f := farewell{span: span{Start: c.now()}, ID: "farewell-" + c.id(), Sent: messages}
	defer func() {
		f.End = c.now()
		at.mu.Lock()
		defer at.mu.Unlock()
		at.Farewells = append(at.Farewells, f)
	}()
	life, end := context.WithTimeout(context.Background(), patience)
	defer end()
	request := c.request(life, at, gateway, http.MethodGet, "/socket?id="+f.ID, nil)
	request.Header = http.Header{"Connection": {"Upgrade"}, "Upgrade": {"websocket"}, "Sec-Websocket-Version": {"13"}, "Sec-Websocket-Key": {"AAAAAAAAAAAAAAAAAAAAAA=="}}
	response, err := c.http.Do(request)
	if err != nil {
		return
	}
	defer response.Body.Close()
	conn, upgraded := response.Body.(io.ReadWriteCloser)
	if !upgraded {
		return
	}
	context.AfterFunc(life, func() { conn.Close() })
	var frames []byte
	for n := range messages {
		frames = append(frames, frame(textFrame, fmt.Appendf(nil, "%s/%d", f.ID, n+1))...)
	}
	sleep(life, pause)
	_, _ = conn.Write(append(frames, frame(closeFrame, binary.BigEndian.AppendUint16(nil, normalClosure))...)) // Then no close comes back.
	f.Code = readCloseCode(conn)
}

// checkFarewells demands that the app had taken every message by the time that a close was echoed.
func (c *checker) checkFarewells() {
	for _, f := range c.Farewells {
		c.require(f.Code == normalClosure || f.End >= c.record.FaultsBegan, unnoticed, "%+v did not close cleanly before any fault", f)
		for n := 1; n <= f.Sent; n++ {
			e, ok := c.logged[fmt.Sprintf("%s/%d", f.ID, n)]
			c.require(!ok || e.Count == n, messages, "%+v came as message %d", e, e.Count)
			inTime := ok && e.At <= c.record.Began.Add(f.End+time.Millisecond).UnixMilli()
			c.require(inTime || f.Code != normalClosure, closedClean, "%+v was closed cleanly, and its message %d is %+v", f, n, e)
		}
	}
}
