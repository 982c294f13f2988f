package link

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/base/quota"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/base/workers"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

const (
	path     = "/link"
	protocol = "sluice-link/1"
	// gatewaySilence is how long a node keeps the link of a gateway that says nothing.
	gatewaySilence = idleTicks*tick + 10*time.Second
	// goodbyeWait is how long a gateway gets to read the last answers and hang up.
	goodbyeWait = 200 * time.Millisecond
	// maxRoutes bounds a Moved reply. The controller's table has the rest.
	maxRoutes = 1024
)

// Limits bound a Server.
type Limits struct {
	// BodyBytes is the size of the largest request.
	BodyBytes int64
	// MemoryBytes bounds the long answers that gateways have yet to fetch. The long bodies
	// of requests in progress get half as much again, and sockets' messages a quarter.
	// Cells share each fairly, and a single body may exceed it.
	MemoryBytes int64
}

// Server is a node's end of its links.
type Server struct {
	// OnPause, unless nil, is called when a request shows that this machine's clocks may have stood still, and
	// before that request or any later one of its link begins. It must not wait. Set it before the first link opens.
	OnPause func(lost time.Duration)
	// TooLarge, unless nil, answers a request whose body is over Limits.BodyBytes, and is not read. Set it before the first link opens.
	TooLarge func(context.Context, *Request) *Response
	// Renew, unless nil, returns once the store has shown that the node was not fenced when it was called. Set it before the first link opens.
	Renew func(context.Context) error

	backend           Backend
	limits            Limits
	requests          intake
	answers, messages *quota.Pool
	workers           workers.Pool
	draining          atomic.Bool
	wall              func() time.Time
	uptime            func() time.Duration
	machine           string

	mu    sync.Mutex
	wires map[*wire]struct{}
}

// Mount serves backend on mux, which must check the caller's credentials.
func Mount(mux *http.ServeMux, backend Backend, limits Limits) *Server {
	limits.BodyBytes = max(limits.BodyBytes, BatchBytes)
	limits.MemoryBytes = max(limits.MemoryBytes, BatchBytes)
	s := &Server{
		backend: backend, limits: limits, wall: time.Now, uptime: uptime.Now, machine: thisMachine(),
		requests: newIntake(limits.MemoryBytes), answers: quota.New(limits.MemoryBytes), messages: quota.New(limits.MemoryBytes / 4),
		wires: map[*wire]struct{}{},
	}
	mux.HandleFunc("POST "+path, s.upgrade)
	return s
}

// Announce has the gateways connect to a node that is about to take cells, so that the requests which are redirected there need not wait for that.
func (s *Server) Announce(heirAddr string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for w := range s.wires {
		w.mu.Lock()
		start := w.begin(kindHeir, 0, w.clock.now())
		w.out = append(w.out, heirAddr...)
		w.end(start)
	}
}

// Drain answers new attempts with Moved, waits until the others are answered or
// ctx ends, and closes every link.
func (s *Server) Drain(ctx context.Context) {
	var group sync.WaitGroup
	s.mu.Lock()
	s.draining.Store(true)
	s.workers.Close()
	for w := range s.wires {
		group.Go(func() { sayGoodbye(ctx, w) })
	}
	s.mu.Unlock()
	group.Wait()
}

func sayGoodbye(ctx context.Context, w *wire) {
	defer w.close(errGoodbye)
	for w.busy() {
		select {
		case <-ctx.Done():
			return
		case <-time.After(time.Millisecond):
		}
	}
	w.signal(kindGoodbye, 0)
	select {
	case <-w.closed:
	case <-time.After(goodbyeWait):
	}
}

func (s *Server) upgrade(rw http.ResponseWriter, r *http.Request) {
	if r.Header.Get("Upgrade") != protocol {
		http.Error(rw, "this node speaks "+protocol, http.StatusUpgradeRequired)
		return
	}
	conn, _, err := http.NewResponseController(rw).Hijack()
	if err != nil {
		http.Error(rw, err.Error(), http.StatusInternalServerError)
		return
	}
	wall, began := s.wall(), s.uptime() // The gateway takes the two for one moment.
	// The gateway sends nothing before it has this, so nothing is left in the server's buffer.
	_, err = io.WriteString(conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: "+protocol+"\r\n"+
		wallHeader+": "+formatWall(wall)+"\r\n"+machineHeader+": "+s.machine+"\r\n"+rpc.ProtocolHeader+": "+rpc.Protocols()+"\r\n\r\n")
	w := newWire(conn, conn, s.uptime)
	w.sender = parseEpoch(r.Header, began)
	if err == nil {
		err = s.serve(w, began)
	}
	w.close(err)
}

func (s *Server) serve(w *wire, began time.Duration) error {
	s.mu.Lock()
	s.wires[w] = struct{}{}
	draining := s.draining.Load()
	if !draining { // Under the lock, so that it is the first frame.
		w.signalAt(kindPing, 0, began)
	}
	s.mu.Unlock()
	defer func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.wires, w)
	}()
	if draining {
		return errGoodbye
	}
	defer w.cancelAll()
	frames := frameReader{in: w.in}
	var renewed time.Time
	for {
		if time.Since(renewed) > tick {
			renewed = time.Now()
			w.lastHeard.Store(new(renewed))
			_ = w.conn.SetReadDeadline(renewed.Add(gatewaySilence)) // If this fails, so does the read.
		}
		f, err := frames.read()
		if err != nil {
			return err
		}
		switch f.kind {
		case kindMessage:
			s.start(w, f)
		case kindPing:
			w.signal(kindPing, 0)
		case kindCancel:
			if c := w.find(f.call); c != nil {
				c.cancel()
			}
		default:
			if err := w.deliver(f); err != nil {
				return err
			}
		}
	}
}

// start does the allocating, so that an attempt whose backend makes it wait has cost no help to the garbage collector.
func (s *Server) start(w *wire, f frame) {
	ctx, cancel := context.WithCancel(context.Background())
	c := w.open(f.call, cancel)
	request, err := decodeRequest(f.head)
	if err == nil {
		if lost := w.clock.catchUp(request.expected); lost != 0 && s.OnPause != nil {
			s.OnPause(lost)
		}
	}
	s.workers.Go(func() {
		defer w.forget(c)
		defer cancel()
		defer c.room.close()
		if err != nil {
			s.answer(ctx, w, c, refusal(err))
		} else {
			s.answer(ctx, w, c, s.attempt(ctx, w, c, f, request))
		}
	})
}

func (s *Server) attempt(ctx context.Context, w *wire, c *call, f frame, request *Request) *Response {
	// The call is registered by now, so either Drain waits for it or it sees Drain.
	if s.draining.Load() {
		return &Response{Outcome: Moved}
	}
	request.Body, request.SenderWall = f.body, w.sender.at(s.uptime())
	if f.size > s.limits.BodyBytes {
		if s.TooLarge != nil && request.Errand == 0 {
			return s.TooLarge(ctx, request)
		}
		return refusal(fmt.Errorf("the request's body is over the node's limit of %d bytes", s.limits.BodyBytes))
	}
	if f.size > chunkBytes {
		release, err := s.requests.await(ctx, request.Cell, f.size)
		if err != nil {
			return refusal(err)
		}
		defer release()
		if request.Body, err = w.pull(ctx, c, f.size); err != nil {
			return refusal(err)
		}
	}
	if s.Renew != nil && w.clock.dispel(ctx, request.doubt, s.Renew) != nil {
		return &Response{Outcome: Moved}
	}
	if f.stamp != 0 {
		if request.Expires = w.clock.deadline(f.stamp); request.Expires.Passed() {
			return refusal(errors.New("the request took too long to reach its node"))
		}
	}
	do := s.do
	if request.Socket.Op == SocketReceive {
		do = s.receive
	}
	response := do(ctx, w, &c.room, request)
	if len(response.Routes) > maxRoutes {
		return &Response{Outcome: response.Outcome, Routes: near(response.Routes, keyspace.HashOf(request.Cell))}
	}
	return response
}

func (s *Server) do(ctx context.Context, _ *wire, room *room, request *Request) *Response {
	room.share, request.room = s.answers.Share(quota.Claimant{Cell: request.Cell}), room
	response := s.backend.Do(ctx, request)
	if !room.grow(response.size()) { // The backend has not reserved it, and it is too late to refuse.
		return &Response{Outcome: Unknown, Reason: ErrNoRoom.Error()}
	}
	return response
}

// receive holds no message that it has no room for. The outbox has them, so it waits and reads them again.
func (s *Server) receive(ctx context.Context, w *wire, room *room, request *Request) *Response {
	// Each link has shares of its own, so a frozen gateway does not hold up the cell's other sockets.
	room.share = s.messages.Share(quota.Claimant{Group: w.peer, Cell: request.Cell})
	request.SenderHeard = func() time.Time { return *w.lastHeard.Load() }
	for {
		response := s.backend.Do(ctx, request).part(request.Socket)
		size := response.size()
		if room.grow(size) {
			return response
		}
		waiting, stop := ctx, func() {}
		if request.Socket.Crowding.Crowd == "" { // A crowd cannot ask for the rest of a message.
			waiting, stop = context.WithTimeout(ctx, RoomWait)
		}
		err := room.await(waiting, size)
		if stop(); ctx.Err() != nil {
			return refusal(context.Cause(ctx))
		}
		request.Socket.Short = request.Socket.Short || err != nil
	}
}

// near returns maxRoutes routes, among them the one that contains h.
func near(routes []lease.Route, h keyspace.Hash) []lease.Route {
	i := slices.IndexFunc(routes, func(r lease.Route) bool { return r.Range.Contains(h) })
	start := min(max(i-maxRoutes/2, 0), len(routes)-maxRoutes)
	return routes[start : start+maxRoutes]
}

func refusal(err error) *Response { return &Response{Outcome: Refused, Reason: err.Error()} }

// answer has nobody to tell of a failure: the gateway has cancelled the call or lost the link.
func (s *Server) answer(ctx context.Context, w *wire, c *call, response *Response) {
	if body, _ := w.send(ctx, c, w.clock.now(), response.bounded()); body != nil {
		if _, err := w.await(ctx, c); err == nil {
			_ = w.pour(ctx, c, body)
		}
	}
}

// bounded returns a response that the gateway's decoder accepts.
func (r *Response) bounded() *Response {
	switch {
	case !headerWithin(r.Header, maxItems+ownFields, MaxHeaderBytes+ownHeaderBytes):
		return &Response{Outcome: Unknown, Reason: fmt.Sprintf("the answer's header is over %d bytes or %d fields", MaxHeaderBytes, maxItems)}
	case len(r.Messages) > maxItems:
		return &Response{Outcome: r.Outcome, Status: r.Status, Messages: r.Messages[:maxItems]}
	}
	return r
}
