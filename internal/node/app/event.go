package app

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"time"
)

// Kind says what an event is. Each has a bit of its own, so a Kind can also be a set.
type Kind uint32

// Each kind is listed with the fields of the Event that it uses, and after the colon those of its Outcome. sluice.App says when each comes.
const (
	// These run in a transaction.

	OnRequest Kind = 1 << iota // Request, Answer
	OnOrigin                   // Name is the origin of a WebSocket handshake: OK
	OnCheck
	OnTimer    // Name, Data
	OnMail     // Name is the sender, Data
	OnResult   // Name is the task's, Data, Failure
	OnProgress // Name is the task's, Data
	OnMessage  // Name is the socket's, Data, Binary
	OnDrain    // Name is the socket's
	OnClose    // Name is the socket's
	OnTransact // Closure, from Transact or RunTransact: Result
	OnRestore  // Name is a RestoreCause
	OnAsk      // Name is the cell that asks, Data: Result

	// These have no transaction.

	OnAdmit    // Request, Answer: OK, Caller
	OnReadOnly // Request: OK says that the request only reads
	OnSignal   // Name is the socket's, Data, Binary: OK says that the message is a signal
	OnTask     // Closure, from Go or Start: Result
	OnRun      // Closure is a RunFunction, Name is the run's id, Data
	OnDetached // Request: OK says that the request goes to OnServe
	OnServe    // Request, Answer, Life
)

// Event is what the app is called about. A Runtime must not change the bytes or the header, since the event may come again.
type Event struct {
	Kind   Kind
	Name   string
	Data   []byte
	Binary bool
	// Failure is ErrTaskLost, or has only the text of a task's error.
	Failure error
	Closure Closure
	Request Request
	// Answer takes the answer to Request, and holds it until it is safe to send. That of OnServe streams, so a write or a flush can wait.
	Answer http.ResponseWriter
	// Reruns counts the times that the Runtime has returned ErrAgain for the event.
	Reruns int
	// Arrived is when the work came to the node, if that is known. It gives the event its place in a Runtime that has a queue.
	Arrived time.Time
	// Wanted, unless nil, ends when nobody waits for the answer to Request any more. A handler must go on all the same: see ErrUnwanted.
	Wanted context.Context
	// Life is the same for a cell's detached requests, and ends when the cell moves, or is deleted, replaced or restored.
	Life context.Context
}

// Request is a client's.
type Request struct {
	Method, Host, RemoteAddr string
	// URI is as the client sent it, and Target is what follows the cell's name, or all of it if the request is Routed.
	URI    string
	Target *url.URL
	Routed bool
	// Header has the trailers too, under http.TrailerPrefix.
	Header http.Header
	Body   []byte
	TLS    bool
}

// Outcome is what the app has made of an event.
type Outcome struct {
	OK     bool
	Caller string
	Result []byte
}

// Closure stands for a piece of the app's code that only its Runtime can run. The node gets it in an
// Effect, and gives it back in an Event. It drops one whose transaction is undone, and says nothing.
type Closure interface {
	// Name is the same for the same code in each process of a release.
	Name() string
}

// ErrTaskLost is sluice.ErrTaskLost.
var ErrTaskLost = errors.New("the task was lost with its node, or ran out of grace after its cell had moved")
