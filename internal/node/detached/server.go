package detached

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"sluice.dev/sluice/internal/base/quota"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/reply"
	"sluice.dev/sluice/internal/node/request"
	"sluice.dev/sluice/internal/node/sched"
	"sluice.dev/sluice/internal/node/tasks"
	"sluice.dev/sluice/internal/protocol/link"
)

const (
	// ticketTime is how long a ticket waits for its claim. A later claim is told to begin again.
	ticketTime = 5 * time.Second
	// Detached requests have one part in memoryShare of limits.memory. Each counts as its body and requestBytes.
	memoryShare, requestBytes = 8, 64 << 10
	// lastWordTime is how long a retired node stays for a request that has ended, if its gateway does not read.
	lastWordTime = 2 * time.Second
)

var (
	errNoRoom        = fmt.Errorf("%w: it has too many detached requests, of this cell or of all", sched.ErrOverloaded)
	errGatewayIsFull = errors.New("the gateway has no room for another stream of this cell")
)

// Server has a node's detached requests.
type Server struct {
	kernel *kernel.Live
	tasks  *tasks.Runner
	memory *quota.Pool

	mu      sync.Mutex
	tickets map[string]*ticket
}

// ticket is a request that has been admitted.
type ticket struct {
	*request.Attempt
	expiry *time.Timer
	// release may be called twice.
	release func()
}

// NewServer returns one that has no requests.
func NewServer(k *kernel.Live, runner *tasks.Runner) *Server {
	return &Server{kernel: k, tasks: runner, memory: quota.New(k.Limits.MemoryBytes / memoryShare), tickets: map[string]*ticket{}}
}

// Mount serves gateways' claims. mux must check credentials.
func (s *Server) Mount(mux *http.ServeMux) { rpc.HandleStream(mux, link.ClaimPath, s.Claim) }

// Offer answers an admitted attempt with a ticket. Its errors are those of kernel.Transact.
func (s *Server) Offer(ctx context.Context, q *request.Attempt) (*link.Response, error) {
	if q.NoStream {
		return nil, errGatewayIsFull
	}
	share := s.memory.Share(quota.Claimant{Cell: q.Cell})
	if !share.Grow(requestBytes + int64(len(q.Body))) {
		return nil, errNoRoom
	}
	leave := s.tasks.Stay(q.Cell) // This comes first, so that a node which retires from now on hears the claim.
	t := &ticket{Attempt: q.Kept(), release: sync.OnceFunc(func() {
		share.Release()
		leave()
	})}
	stamp, err := s.kernel.StampHeld(ctx, q.Cell)
	if err != nil {
		t.release()
		return nil, s.kernel.Refusal(err)
	}
	name := rand.Text()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.tickets[name] = t
	t.expiry = time.AfterFunc(ticketTime, func() {
		if s.take(name) != nil {
			t.release()
		}
	})
	a := reply.Own(stamp, http.StatusServiceUnavailable, "the request is detached, and its ticket was not claimed")
	response := a.ResponseUnseen(&link.Request{}) // The claim looks at the cell.
	response.Header.Set(link.TicketHeader, name)
	return response, nil
}

// take returns a ticket only once.
func (s *Server) take(name string) *ticket {
	s.mu.Lock()
	defer s.mu.Unlock()
	t := s.tickets[name]
	if delete(s.tickets, name); t != nil {
		t.expiry.Stop()
	}
	return t
}

// Claim serves a ticket's request until ctx ends, and writes the pieces of its answer to w. After an error that answer is not whole.
func (s *Server) Claim(ctx context.Context, name string, w io.Writer) error {
	t := s.take(name)
	if t == nil {
		_, err := w.Write(link.ResponsePiece(&link.Response{Outcome: link.Moved}))
		return err
	}
	defer t.release()
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	context.AfterFunc(ctx, func() { time.AfterFunc(lastWordTime, t.release) })
	out := &pipe{ctx: ctx, pieces: make(chan link.Piece), last: make(chan link.Piece, 1)}
	go func() {
		defer close(out.last)
		s.serve(ctx, end, t.Attempt, out)
	}()
	return out.drain(w)
}

// serve sends nothing more once it has returned.
func (s *Server) serve(ctx context.Context, end context.CancelCauseFunc, q *request.Attempt, out *pipe) {
	k := s.kernel
	task := s.tasks.NewDetached(q.Cell)
	earlier, err := q.BeginDetached(ctx, k, task.Join)
	if err != nil {
		out.last <- link.ResponsePiece(kernel.OutcomeOf(err))
		return
	}
	if out.send(link.BegunPiece()) != nil {
		return
	}
	w := q.NewStreamer(func(a reply.Answer) error { return out.send(link.ResponsePiece(a.Response(q.Request))) }, func(part []byte) error { return out.send(link.PartPiece(part)) })
	if earlier.Status != 0 {
		w.Replay(earlier)
		out.finish(q.Request, w, nil, false)
		return
	}
	err = kernel.ErrGoexit
	defer func() { out.finish(q.Request, w, err, task.MayHaveSaved()) }()
	err = task.Run(ctx, end, q.Cause(), func(ctx context.Context, c *kernel.Call) error { return q.ServeDetached(ctx, c, w) })
}
