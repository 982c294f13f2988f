package rollcall

import (
	"context"
	"encoding/binary"
	"net"
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/direct"
	"sluice.dev/sluice/internal/base/unixsocket"
)

// Serve is the node's part. It answers questions at path until ctx ends. After an error from answer, the node is missing from that call.
func Serve(ctx context.Context, path string, answer func(Question) (Answer, error)) error {
	listener, err := unixsocket.Listen("unix", path)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	for ctx.Err() == nil {
		if conn, err := listener.Accept(); err == nil {
			go converse(ctx, direct.Conn(conn), answer)
		} else { // The node may be short of descriptors.
			_ = clock.Sleep(ctx, clock.System(), Patience)
		}
	}
	return nil
}

func converse(ctx context.Context, conn net.Conn, answer func(Question) (Answer, error)) {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	for q := (Question{}); binary.Read(conn, binary.LittleEndian, &q) == nil; {
		if a, err := answer(q); err != nil || binary.Write(conn, binary.LittleEndian, a) != nil {
			return
		}
	}
}

// Line is a supervisor's connection to one node. The zero Line is ready, and calls may overlap.
type Line struct{ idle atomic.Pointer[net.Conn] }

// Ask sends a question to the node that serves at path. A connection is kept only once its answer has
// been read, so a late answer is never taken for that of a later question.
func (l *Line) Ask(path string, q Question, deadline time.Time) (hear func() Answer) {
	conn, err := l.take(path)
	if err != nil {
		return func() Answer { return Answer{} }
	}
	if err = conn.SetDeadline(deadline); err == nil {
		err = binary.Write(conn, binary.LittleEndian, q)
	}
	return func() (a Answer) {
		// An earlier node may have used up the time, and a read after its deadline fails even if the answer has come.
		if lastLook := time.Now().Add(time.Millisecond); err == nil && lastLook.After(deadline) {
			err = conn.SetDeadline(lastLook)
		}
		if err == nil {
			err = binary.Read(conn, binary.LittleEndian, &a)
		}
		if err != nil || !l.idle.CompareAndSwap(nil, &conn) {
			_ = conn.Close() // The next call makes another.
		}
		return a
	}
}

func (l *Line) take(path string) (net.Conn, error) {
	if conn := l.idle.Swap(nil); conn != nil {
		return *conn, nil
	}
	conn, err := unixsocket.Dial("unix", path)
	if err != nil {
		return nil, err
	}
	return direct.Conn(conn), nil
}

// Close drops the connection.
func (l *Line) Close() {
	if conn := l.idle.Swap(nil); conn != nil {
		_ = (*conn).Close() // No question is under way on it.
	}
}
