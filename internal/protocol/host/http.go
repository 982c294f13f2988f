package host

import (
	"context"
	"io"
	"net/http"

	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/protocol/rollcall"
)

// Mount serves h on mux.
func Mount(mux *http.ServeMux, h Host) {
	rpc.Handle(mux, "/host/watch", h.Watch)
	rpc.Handle(mux, "/host/roll", h.CallRoll)
	rpc.HandleCommand(mux, "/host/fetch", h.Fetch)
	rpc.Handle(mux, "/host/start", h.Start)
	rpc.HandleCommand(mux, "/host/kill", h.Kill)
	rpc.HandleCommand(mux, "/host/remove", h.Remove)
	rpc.Handle(mux, "/host/copies", h.KeepCopies)
}

type remote struct {
	client *rpc.Client
	addr   string
	// line is for roll calls, since every step of a rollout waits for one.
	line *rpc.Line
}

// Dial returns the host whose supervisor listens on addr.
func Dial(client *rpc.Client, addr string) Host { return remote{client, addr, client.Line(addr)} }

func (r remote) Watch(ctx context.Context, o WatchOrder) (State, error) {
	return rpc.Call[State](ctx, r.client, r.addr, "/host/watch", o)
}

func (r remote) CallRoll(ctx context.Context, o RollOrder) (rollcall.Answers, error) {
	return rpc.CallOn[rollcall.Answers](ctx, r.line, "/host/roll", o)
}

func (r remote) Fetch(ctx context.Context, o FetchOrder) error {
	return rpc.Command(ctx, r.client, r.addr, "/host/fetch", o)
}

func (r remote) Start(ctx context.Context, o StartOrder) (Process, error) {
	return rpc.Call[Process](ctx, r.client, r.addr, "/host/start", o)
}

func (r remote) Kill(ctx context.Context, o NodeOrder) error {
	return rpc.Command(ctx, r.client, r.addr, "/host/kill", o)
}

func (r remote) Remove(ctx context.Context, o NodeOrder) error {
	return rpc.Command(ctx, r.client, r.addr, "/host/remove", o)
}

func (r remote) KeepCopies(ctx context.Context, o CopyOrder) (Copies, error) {
	return rpc.Call[Copies](ctx, r.client, r.addr, "/host/copies", o)
}

// LogQuery asks for what a node has written to its standard output and error.
type LogQuery struct {
	Node string `json:"node"`
	// Lines, unless zero, keeps only that many of the lines already written.
	Lines int `json:"lines,omitempty"`
	// Follow goes on until the node has exited.
	Follow bool `json:"follow,omitempty"`
}

// LogOrder is a LogQuery on behalf of a fleet, which gets only its own nodes' logs.
type LogOrder struct {
	LogQuery
	FleetID string `json:"fleetId"`
}

// LogsPath is where a supervisor answers a LogOrder.
const LogsPath = "/host/logs"

// Logs streams a node's log from the supervisor at addr, also for a while after
// the node is removed. A host with no such log refuses with status 404.
func Logs(ctx context.Context, client *rpc.Client, addr, fleetID string, q LogQuery) (io.ReadCloser, error) {
	return rpc.Open(ctx, client, addr, LogsPath, LogOrder{q, fleetID})
}
