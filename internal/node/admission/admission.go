package admission

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/node/detached"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/mail"
	"sluice.dev/sluice/internal/node/question"
	"sluice.dev/sluice/internal/node/reply"
	"sluice.dev/sluice/internal/node/request"
	"sluice.dev/sluice/internal/node/sched"
	"sluice.dev/sluice/internal/node/sockets"
	"sluice.dev/sluice/internal/node/tasks"
	"sluice.dev/sluice/internal/protocol/evidence"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/link"
)

// shortWait is how long a request must have waited for its client's leaving to count against the node. A client that leaves
// sooner has lost interest, and one that leaves later may have timed out.
const shortWait = time.Second

var errStoreAway = errors.New("the store does not answer")

// Server is a node's link.Backend.
type Server struct {
	Kernel    *kernel.Live
	Hubs      *sockets.Hubs
	Sockets   *sockets.Server
	Mail      *mail.Service
	Tasks     *tasks.Runner
	Detached  *detached.Server
	Questions *question.Service
	Sampler   kernel.Sampler
	// StoreAway, unless nil, reports whether the store has long taken nothing. Users' new requests are then refused, and not left to wait.
	StoreAway func(context.Context) bool
	// OnRejected, unless nil, is told of each request that App.Admit has answered itself.
	OnRejected func(r *link.Request, status int)

	Counts Counts
	tried  request.Tried
}

// Counts says what has become of the attempts that have come.
type Counts struct {
	Outcomes [link.Unknown + 1]atomic.Uint64
	// Rejected counts the requests that App.Admit rejected or failed on, and Shed the attempts for which the node had no capacity.
	Rejected, Shed atomic.Uint64
	// UsersArrived counts the requests of users as they come.
	UsersArrived atomic.Uint64
	// UsersRefused counts the requests of users for which the node or the store had no capacity.
	UsersRefused atomic.Uint64
	// UsersUnserved counts those that were refused for any reason, unless their client had left within shortWait.
	UsersUnserved atomic.Uint64
	// UsersInvalid counts those that got a 4xx of the node's own.
	UsersInvalid atomic.Uint64
}

// Do runs one attempt of a request.
func (s *Server) Do(ctx context.Context, r *link.Request) *link.Response {
	k := s.Kernel
	if r.Node != k.Name {
		return &link.Response{Outcome: link.Moved}
	}
	if err := keyspace.CheckName(r.Cell); err != nil {
		return reply.Own(k.Stamp(), http.StatusBadRequest, err.Error()).Response(r)
	}
	if r.Socket.Op == link.SocketReceive {
		return s.Sockets.Receive(ctx, r)
	}
	if r.Errand == link.KeyLook {
		return request.LookUpKey(ctx, k, r)
	}
	if refusal := s.checkDate(r); refusal != nil {
		return refusal
	}
	if r.Errand != 0 {
		k.Pending.Receive(r.Header)
	}
	if r.Errand == link.TaskNews {
		answered := s.Tasks.Hear(r)
		defer answered()
	}
	if r.Held {
		k.Scheduler.Gate.CatchUp()
	}
	if r.Errand == 0 {
		k.Stats.Visit()
	}
	awaited := r.Errand == 0 && r.Socket.Op != link.SocketClose // The client of a close has left.
	if awaited {
		s.Counts.UsersArrived.Add(1)
	}
	arrived := time.Now()
	response, err := s.Serve(ctx, r)
	if err != nil {
		response = kernel.OutcomeOf(err)
	}
	if errors.Is(err, sched.ErrOverloaded) {
		s.Counts.Shed.Add(1)
	}
	if awaited && (errors.Is(err, sched.ErrOverloaded) || errors.Is(err, engine.ErrOverloaded)) {
		s.Counts.UsersRefused.Add(1)
	}
	if awaited && response.Outcome == link.Refused && (ctx.Err() == nil || time.Since(arrived) >= shortWait) {
		s.Counts.UsersUnserved.Add(1)
	}
	s.Counts.Outcomes[response.Outcome].Add(1)
	s.logIfFailed(r, response)
	return response
}

// checkDate comes before the app sees an attempt, or it counts as a user's: its gateway dates it again, and sends it at once.
func (s *Server) checkDate(r *link.Request) *link.Response {
	if !r.IsDated() {
		return nil
	}
	switch age, err := s.Kernel.Engine.Age(r.Cell); {
	case err != nil:
		s.Counts.Outcomes[link.Moved].Add(1)
		return kernel.OutcomeOf(err)
	case r.IsMisdated(age):
		return link.TellAge(age)
	}
	return nil
}

// Serve is Do without its checks and counts, for what comes from the node itself. Its errors are those of kernel.Transact.
func (s *Server) Serve(ctx context.Context, r *link.Request) (*link.Response, error) {
	k := s.Kernel
	if int64(len(r.Body)) > s.longestBody(r) && r.Errand == 0 {
		return s.tooLarge(ctx, r), nil
	}
	if r.Errand == link.Question { // Its asker has been let in, and such askers may have all the room.
		return s.Questions.Receive(ctx, r)
	}
	class, arrived := sched.Request, time.Now()
	if r.Errand == link.Mail {
		class = sched.Due
	}
	held, err := k.Scheduler.Arrive(class, arrived, int64(len(r.Body))) // Nothing before this may allocate.
	if err != nil {
		return nil, err
	}
	defer held.Release()
	var work kernel.Job[reply.Answer]
	commit, keyWasFree := commitEvent, func() bool { return false }
	switch {
	case r.Errand == link.TaskNews:
		return s.Tasks.Receive(ctx, r)
	case r.Errand != 0:
		return s.Mail.Receive(ctx, r)
	case r.Socket.Op == link.SocketSend:
		return s.Sockets.TakeMessages(ctx, r, arrived)
	case r.Socket.Op == link.SocketConfirm:
		work = s.Hubs.ConfirmJob(r)
	case r.Socket.Op == link.SocketClose:
		s.Hubs.HungUp(r.Cell, r.Socket.ID)
		work = sockets.CloseJob(r.Socket.ID)
	// Safeguard: refusing requests while the store is away.
	case s.StoreAway != nil && s.StoreAway(ctx):
		return nil, errStoreAway
	default:
		q := request.NewAttempt(k.Program, r, held)
		q.Wanted = ctx
		rejection, err := q.Admit(ctx, k, arrived)
		if err != nil {
			return nil, err
		}
		s.tried.Note(ctx, k, q, rejection)
		if rejection != nil {
			s.Counts.Rejected.Add(1)
			if s.OnRejected != nil {
				s.OnRejected(r, rejection.Status)
			}
			return rejection, nil
		}
		if q.IsDetached() {
			return s.Detached.Offer(ctx, q)
		}
		work, commit, keyWasFree = q.Job(), q.Commit, q.KeyWasFree
	}
	work.Arrived, work.Expires, work.Bytes = arrived, r.Expires, int64(len(r.Body))
	work.Observer = s.Sampler.ObserverOf(r)
	a, proof, err := commit(ctx, k, r.Cell, work)
	if kernel.IsMoved(err) && keyWasFree() && r.IsDated() {
		return kernel.OutcomeOf(err).WithFreeKey(), nil
	} else if err != nil {
		return nil, err
	}
	// The wait for the store is outside the cell's queue, so only the link's fair pools may pay for it.
	held.Shrink(r.Charged(len(a.Body)))
	if err := kernel.ProveForApp(ctx, proof); err != nil {
		return nil, err
	}
	return a.Response(r), nil
}

func (s *Server) longestBody(r *link.Request) int64 {
	if r.Socket.Op == link.SocketSend {
		return s.Sockets.LongestMessage()
	}
	return s.Kernel.Limits.BodyBytes
}

// TooLarge answers a request whose body is over the release's limit. Gateways let it through only while another release allows it.
func (s *Server) TooLarge(ctx context.Context, r *link.Request) *link.Response {
	response := s.tooLarge(ctx, r)
	s.logIfFailed(r, response)
	return response
}

func (s *Server) tooLarge(ctx context.Context, r *link.Request) *link.Response {
	k := s.Kernel
	if r.Node != k.Name {
		return &link.Response{Outcome: link.Moved}
	}
	// The cell's holder may have another limit, and a later release.
	stamp, err := k.StampHeld(engine.WithoutLease(ctx), r.Cell)
	if err != nil {
		return kernel.OutcomeOf(k.Refusal(err))
	}
	reason := reply.OverLimit("request", s.longestBody(r)).Error()
	if k.Evidence.Tries(evidence.Body) {
		k.Tell(r.Cell, refusal(r, reason))
	}
	answer := reply.Own(stamp, http.StatusRequestEntityTooLarge, reason)
	if r.Socket.Op == link.SocketSend { // This closes the socket, which says nothing of what an earlier attempt did.
		return answer.Response(r)
	}
	return answer.ResponseUnseen(r)
}

// refusal is the evidence of a request or a message that was too large.
func refusal(r *link.Request, reason string) evidence.Call {
	call := evidence.Call{Ending: evidence.Refusal, Line: reason}
	if r.Socket.Op == link.SocketSend {
		call.Work = evidence.Messages
		return call
	}
	_, target := request.SplitURI(r)
	call.Method, call.Mount = r.Method, r.Mount
	call.Path, _, _ = strings.Cut(target, "?")
	return call
}

// commitEvent commits what a socket has asked for.
func commitEvent(ctx context.Context, k *kernel.Live, cell string, j kernel.Job[reply.Answer]) (reply.Answer, engine.Proof, error) {
	return kernel.Commit(ctx, k, sched.Request, cell, j)
}
