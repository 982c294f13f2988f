package app

import (
	"errors"
	"fmt"
	"time"
	"unicode/utf8"

	"sluice.dev/sluice/internal/protocol/launch"
)

// Op says what an effect is.
type Op uint8

// Each op is listed with the fields of the Effect that it uses, and after the colon that of its Reply.
// The function of the same name in package sluice says what it does.
const (
	SetTimer    Op = iota + 1 // Name, At, Data
	CancelTimer               // Name
	Mail                      // Name is the recipient, Data
	Emit                      // Data
	Delete
	Purge

	Accept         // : Socket
	Stream         // : Socket
	Send           // Name is the socket's, here and below, Data, Binary
	Broadcast      // Data, Binary
	Subscribe      // Name
	AwaitDrain     // Name
	CloseSocket    // Name, Code, Data is the reason
	Sockets        // : Sockets
	SocketState    // Name: State
	SetSocketState // Name, Data

	Go         // Closure
	Start      // Name, Closure
	CancelTask // Name

	StartRun  // Name is the run's id, here and below, Topic is its function, Data
	SignalRun // Name, Topic is the event, Data
	CancelRun // Name
	ResumeRun // Name
	RunState  // Name: State
	FollowRun // Name, Number is the last chunk that the client has: Socket

	// These are no part of a transaction.

	Signal   // Data, Binary
	SignalTo // Name is the socket's, Data, Binary
	Progress // Data
	Transact // Closure
	Ask      // Name is the other cell, Data: Answer

	// These are the calls of a run's function. Each may fail with ErrRunPaused, after which the function must do nothing more.

	BeginStep   // Name: Key if the step is to be done and then ended, and otherwise as for EndStep
	EndStep     // Data, Failure: Answer
	RunTransact // Name, Closure: Answer
	RunSleep    // Name, Number is in milliseconds
	RunWait     // Name is the event, Number likewise, or zero for no limit: Answer
	RunWrite    // Data
)

// Effect is what the app asks of its node, besides SQL. The app may use Data again once Host.Do has returned.
type Effect struct {
	Op      Op
	Name    string
	Data    []byte
	Binary  bool
	Code    int
	At      time.Time
	Closure Closure
	Topic   string
	Number  int64
	Failure error
}

// Reply is what the app learns from an effect.
type Reply struct {
	Socket  string
	Sockets []string
	State   []byte
	Answer  []byte
	Key     string
}

// Package sluice documents these.
const (
	MaxMessageBytes = launch.LeastOutgoingBytes
	MaxSignalBytes  = 16 << 10
	MaxStateBytes   = 16 << 10
)

// Package sluice documents these.
var (
	ErrNoSocket     = errors.New("no such socket")
	ErrNotWebSocket = errors.New("the request is not a WebSocket handshake")
	ErrFeedFull     = errors.New("the cell has too many entries that the feed's consumer has yet to take")
	ErrMailWaiting  = errors.New("the cell has mail that is not yet delivered, and deleting it would drop that")
)

// ErrNoTransaction refuses SQL or an effect that needs one, in an event that has none.
var ErrNoTransaction = errors.New("App.Admit and App.OnSignal have no transaction, and a task has one only in sluice.Transact")

// Check fails if an effect on a socket is malformed, whatever its cell holds.
func (e Effect) Check(limits launch.Limits) error {
	if e.Name == "" && (e.Op == Send || e.Op == SignalTo || e.Op == CloseSocket) {
		return ErrNoSocket
	}
	switch e.Op {
	case Send, Broadcast:
		return e.checkMessage(int(limits.OutgoingBytes()))
	case Signal, SignalTo:
		return e.checkMessage(MaxSignalBytes)
	case CloseSocket:
		return checkClose(e.Code, e.Data)
	case SetSocketState:
		if len(e.Data) > MaxStateBytes {
			return fmt.Errorf("a socket's state of %d bytes is over the limit of %d", len(e.Data), MaxStateBytes)
		}
	}
	return nil
}

func (e Effect) checkMessage(limit int) error {
	if len(e.Data) > limit {
		return fmt.Errorf("a message of %d bytes is over the limit of %d", len(e.Data), limit)
	}
	if !e.Binary && !utf8.Valid(e.Data) {
		return errors.New("a text message must be UTF-8")
	}
	return nil
}

// checkClose follows RFC 6455.
func checkClose(code int, reason []byte) error {
	switch {
	case code < 1000 || code > 1003 && code < 1007 || code > 1014 && code < 3000 || code > 4999:
		return fmt.Errorf("%d is not a close code that may be sent", code)
	case len(reason) > 123 || !utf8.Valid(reason):
		return errors.New("a close reason is up to 123 bytes of UTF-8")
	}
	return nil
}
