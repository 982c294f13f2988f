// Package mixed gives the fault suite work other than appending notes: updates, deletes, large
// values, imported files, timers, tasks, sockets and clients that stall.
//
// Clients record all that they send and get back. The app journals each transaction that changes a
// cell. [Life.Check] plays that journal on a model in Go, and holds every answer, every message and
// the cell's last content against the model as it was at that point.
package mixed

import (
	"hash/crc32"
	"time"

	"sluice.dev/sluice/internal/bench/check"
	"sluice.dev/sluice/test/faults/mixed/op"
)

// Life is the record of a cell, from its first request or its import until it is deleted or replaced.
type Life struct {
	Cell string
	// File is the format of the file that was imported, if one was, and Initial the items that it had.
	File     Format
	Initial  []op.Op
	Attempts []Attempt
	Streams  []Stream
	// Final is what an export had once all was quiet.
	Final Content
}

// Digest stands for some bytes.
type Digest struct {
	Size int
	CRC  uint32
}

func digest(data []byte) Digest { return Digest{len(data), crc32.ChecksumIEEE(data)} }

// Attempt is one request, or one message to a socket, whose outcome is always unknown.
type Attempt struct {
	op.Op
	OnSocket  bool
	Sent, End check.Time
	// WallSent and WallEnd are the same moments by the wall clock.
	WallSent, WallEnd check.Time
	Outcome           check.Outcome
	// Detail is what was wrong with an attempt that is not OK.
	Detail string
	// These are the answer's.
	At       int64
	Result   Digest
	Release  int
	Replayed bool
	// Rejected means that it was refused by App.Admit.
	Rejected bool
}

// Stream is the record of a WebSocket, or of server-sent events.
type Stream struct {
	// Asked is when the handshake began, and From the journal's length as the app accepted it.
	Asked    check.Time
	From     int64
	Messages []Message
	// Until is the length up to which its client waited for messages.
	Until int64
	// Sent has the IDs of the operations that it carried, in order.
	Sent []int64
	// Signalled counts the signals that it carried, and Signals has those that came to it.
	Signalled int64
	Signals   []string
	// Broken is why it ended before its client closed it.
	Broken string
	// It broke between these times, which differ if its client stalls.
	BrokenAfter, BrokenAt check.Time
}

// Message is an announcement as it arrived.
type Message struct {
	Digest
	Arrived, WallArrived check.Time
}

// wallNow reads the clock that timers go by. The other times of a record are by the monotonic one, which misses a pause of the machine.
func wallNow() check.Time { return check.Time(time.Now().UnixNano()) }

// Content is what a cell's file holds.
type Content struct {
	// Exists is false for a cell that has no file.
	Exists  bool
	Journal []op.Entry
	Items   Digest
	// Integrity is what PRAGMA integrity_check says.
	Integrity string
}
