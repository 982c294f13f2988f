// Package courier takes one request to whichever node holds its cell. It holds the request
// while the cell has no node, retries it, and says truly whether it may have taken effect.
package courier

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/link"
	"sluice.dev/sluice/internal/protocol/routes"
)

const (
	// Forever is a wait that never ends.
	Forever = time.Duration(math.MaxInt64)
	// HoldTime is how long Ask waits for a cell to have a node.
	HoldTime = link.RetryWindow * 2 / 3
	// MaxLosses is Ask's Patience.Losses.
	MaxLosses = 3
	// longestRest bounds the wait between attempts when no new route ends it sooner.
	longestRest = 500 * time.Millisecond
	// heldAfter is the wait for a node from which a request is marked as held.
	heldAfter = time.Second
	// superviseAfter is when an unanswered attempt begins to be checked on, and how often.
	superviseAfter = time.Second
	// A node that has been quiet for longer than liveSilence has missed a ping.
	liveSilence = 2 * time.Second
	// movedGrace is how long a live node gets to reply after its range has moved. Without its reply the attempt's outcome
	// is unknown: the next holder must record even a read, and a refusal becomes a 504.
	movedGrace = time.Second
	// mostDatings is how often one attempt is dated. Only a stall of seconds makes the second date wrong too.
	mostDatings = 4
)

var (
	errRerouted = errors.New("the cell has moved")
	errOverdue  = errors.New("it took too long")
)

// Courier delivers to one fleet.
type Courier struct {
	view     *routes.View
	nodes    *link.Client
	retried  func(link.Outcome)
	polls    *polls
	backlogs *backlogs
	ages     *ages
}

// New returns a courier for the fleet whose nodes have the credentials. It calls
// retried with the outcome of each attempt that has to be made again.
func New(view *routes.View, nodes rpc.Credentials, retried func(link.Outcome)) *Courier {
	client := link.NewClient(nodes)
	client.Trusting = !view.Fleet().Preview
	waiting := &polls{silence: client.Silence, byAddr: map[string]map[*poll]struct{}{}}
	return &Courier{view, client, retried, waiting, &backlogs{}, &ages{}}
}

// SetDoubt sets the Doubt of the courier's link.Client, before the first delivery.
func (c *Courier) SetDoubt(doubt func() time.Duration) { c.nodes.Doubt = doubt }

// Patience says when a delivery gives up.
type Patience struct {
	// Hold is when the last attempt may begin, and Total when it is abandoned.
	Hold, Total time.Duration
	// Stretched, unless zero, is what Hold may grow to while the store is slow, or the node postpones the request. It needs a Window.
	Stretched time.Duration
	// Window, unless zero, is when nodes must stop taking attempts that are still on their way.
	Window time.Duration
	// Clock measures Window. Cells forget requests while the sender's machine is suspended, so it must count that time.
	Clock clock.Clock
	// Dated has the request end by its range's age too, which no pause of the sender's can hide. It needs a Window.
	Dated bool
	// Losses is how many attempts may end unknown, other than by a move. A request
	// that kills its node must not go on to kill every other.
	Losses int
	// Insist retries after a refusal too.
	Insist bool
	// ByPath says that the request's path has chosen its cell, so that it may go there only while the fleet's routes say so. It needs a Window.
	ByPath bool
	// SocketURI, unless empty, is where the socket was opened whose messages the request has. They too may go to its cell only while the routes say so.
	SocketURI string
	// Claim, unless nil, takes the tickets of detached requests.
	Claim Claim
}

// Claim has a node begin a detached request. It returns nil if the node has, and otherwise what became of that.
type Claim func(ctx context.Context, addr, ticket string) *link.Response

// tally is what has become of a request's attempts so far.
type tally struct {
	// unknown says that some attempt may take effect, now or later.
	unknown bool
	losses  int
	reason  string
	// postponed says that a node has asked for another attempt.
	postponed bool
	// storeLatency is the worst that has been seen between attempts.
	storeLatency time.Duration
}

// note counts an attempt that brought no answer, and reports whether it must be the last.
func (t *tally) note(reply *link.Response, rerouted bool, p Patience) (last bool) {
	t.reason = reply.Reason
	switch reply.Outcome {
	case link.Refused:
		if reply.IsPostponed() && p.Stretched > 0 {
			t.postponed = true
			return false
		}
		return !p.Insist
	case link.Unknown:
		t.unknown = true
		if !rerouted {
			t.losses++
		}
	case link.Moved:
		t.reason = "the cell is between nodes"
	case link.Unreached:
		t.reason = "the cell's node cannot be reached"
	}
	return t.losses >= p.Losses
}

// verdict is Refused only if no attempt can ever take effect.
func (t *tally) verdict() *link.Response {
	if t.unknown {
		return &link.Response{Outcome: link.Unknown, Reason: t.reason}
	}
	return &link.Response{Outcome: link.Refused, Reason: t.reason}
}

// delivery takes one request to whichever node holds its cell.
type delivery struct {
	*Courier
	Patience
	request *link.Request
	reserve link.Reserve
	hash    keyspace.Hash
	began   time.Time
	// The window opened at opened, from which Total counts too. windowEnds is a reading of Clock.
	opened     time.Time
	windowEnds time.Duration
}

var systemClock = clock.System()

// Ask delivers a client's request, which its ID keeps from being applied twice.
func (c *Courier) Ask(ctx context.Context, request *link.Request, reserve link.Reserve) *link.Response {
	return c.AskOrClaim(ctx, request, reserve, nil)
}

// AskOrClaim is Ask for a request that may be detached. Once a claim may have begun that, it makes no other attempt.
func (c *Courier) AskOrClaim(ctx context.Context, request *link.Request, reserve link.Reserve, claim Claim) *link.Response {
	handler := time.Duration(c.view.Fleet().Limits.HandlerMillis) * time.Millisecond
	p := Patience{
		Hold: HoldTime, Stretched: longestHold, Total: link.RetryWindow + handler, Window: link.RetryWindow, Clock: systemClock,
		Dated: true, Losses: MaxLosses, ByPath: true, Claim: claim,
	}
	return c.Deliver(ctx, request, p, reserve)
}

// Deliver returns an answer; or Refused, if the request had no effect and never will; or
// else Unknown. It sets the request's Node, Retried, Held, Extended and Window.
func (c *Courier) Deliver(ctx context.Context, request *link.Request, p Patience, reserve link.Reserve) *link.Response {
	d := delivery{Courier: c, Patience: p, request: request, reserve: reserve, hash: keyspace.HashOf(request.Cell)}
	d.begin()
	so := tally{reason: "no node holds the cell"}
	var stuck time.Duration
	for {
		hint := c.view.Find(d.hash)
		switch fleet := c.view.Fleet(); {
		case errors.Is(context.Cause(c.view.Life()), routes.ErrUnknownFleet):
			so.reason = "the fleet is gone"
			return so.verdict()
		case c.view.Life().Err() != nil:
			so.reason = "the process that has the request is stopping"
			return so.verdict()
		case fleet.Unavailable != "":
			so.reason = fleet.Unavailable
			return so.verdict()
		case fleet.Asleep:
			c.view.Wake()
		}
		if hint.Node.Addr != "" {
			if err := d.confirmPath(ctx, hint); err != nil {
				so.reason = err.Error()
				return so.verdict()
			}
			request.Node, request.Retried = hint.Node.Name, so.unknown
			request.Held = !p.Insist && time.Since(d.began) >= heldAfter // One that insists may have been refused.
			reply, rerouted := d.attemptInTerm(ctx, hint)
			if ticket := reply.Header[link.TicketHeader]; len(ticket) > 0 && p.Claim != nil {
				if refusal := p.Claim(ctx, hint.Node.Addr, ticket[0]); refusal != nil && refusal.Outcome == link.Unknown {
					return refusal
				} else if refusal != nil {
					reply = refusal
				}
			}
			if reply.Outcome == link.Answered {
				return reply
			}
			// Give the memory back, which cannot fail. The next node may make this wait behind answers that need it.
			_ = reserve(ctx, 0)
			if hint.Current.Err() == nil { // Otherwise another reply has brought the same news.
				c.view.Learn(reply.Routes)
			}
			if so.note(reply, rerouted, p) || ctx.Err() != nil {
				return so.verdict()
			}
			if c.retried(reply.Outcome); reply.Outcome == link.Unreached {
				d.noteHeld(hint.Node.Name, d.began)
			}
			if reply.Outcome == link.Moved && !so.unknown && hint.Current.Err() != nil {
				d.beginAgain(reply)
			}
		}
		// No failover can end while the store is away.
		if stuck = d.rest(ctx, hint, stuck); stuck >= longestRest && !p.Insist && c.view.StoreAway() {
			so.reason += ", and the store does not answer"
			return so.verdict()
		}
		if d.awaitTurn(ctx, hint.Node.Name); ctx.Err() != nil || !d.holdOn(&so) {
			if barred := c.view.Fleet().Barred; barred != "" {
				so.reason = barred
			} else if c.view.Damaged(hint.Node.Name) {
				so.reason = "the cell's node is lost, and its log in the store is missing or damaged: see sluice status"
			} else if err := hint.Trouble(); err != nil {
				so.reason = fmt.Sprintf("%s: %s", so.reason, explain(err))
			}
			return so.verdict()
		}
	}
}

func (d *delivery) confirmPath(ctx context.Context, hint *routes.Hint) error {
	switch {
	case d.ByPath:
		return d.view.Confirm(ctx, d.request, hint.Node.Release)
	case d.SocketURI != "":
		return d.view.ConfirmMessage(ctx, d.SocketURI, d.request.Cell, hint.Node.Release, d.began.Add(d.Hold))
	}
	return nil
}

func (d *delivery) begin() {
	d.openWindow()
	d.began = d.opened
}

// openWindow is safe only while no attempt can have taken effect.
func (d *delivery) openWindow() {
	if d.opened = time.Now(); d.Window > 0 {
		d.request.Window, d.windowEnds = d, d.Clock.Wary()+d.Window
		d.request.Extended = d.needsExtension()
	}
}

// Left implements link.Window.
func (d *delivery) Left() time.Duration { return d.windowEnds - d.Clock.Wary() }

// rest waits for a better hint, or until the same one is worth another try. It
// takes and returns the time that has been spent resting on this hint.
func (d *delivery) rest(ctx context.Context, hint *routes.Hint, stuck time.Duration) time.Duration {
	if hint.Current.Err() != nil {
		return 0
	}
	d.view.Doubt(hint, d.hash, stuck)
	pause := min(time.Millisecond+stuck/4, longestRest)
	select {
	case <-hint.Current.Done():
		return 0
	case <-time.After(pause):
	case <-ctx.Done():
	}
	return stuck + pause
}

// attemptInTerm dates the request, and tries again if its node corrects the date. A term never changes once an attempt may have run.
func (d *delivery) attemptInTerm(ctx context.Context, hint *routes.Hint) (reply *link.Response, rerouted bool) {
	// Safeguard: a term stays once an attempt may have run.
	if !d.Dated || d.request.Retried {
		return d.attempt(ctx, hint)
	}
	for range mostDatings {
		now := d.Clock.Now()
		used := d.ages.date(d.request, hint.Route, now)
		reply, rerouted = d.attempt(ctx, hint)
		if used != nil && reply.Outcome == link.Answered && d.request.IsDated() {
			used.agree(hint.Route, now)
		}
		age, misdated := reply.ToldAge()
		if !misdated {
			break
		}
		d.ages.learn(hint.Route, age, d.Clock.Now())
	}
	return reply, rerouted
}

func (d *delivery) attempt(ctx context.Context, hint *routes.Hint) (reply *link.Response, rerouted bool) {
	ctx, abandon := context.WithCancelCause(ctx)
	var stop func()
	if d.Hold == Forever && d.Total == Forever {
		stop = (&poll{courier: d.Courier, hash: d.hash, sent: hint, began: time.Now(), attempt: ctx, abandon: abandon}).watch()
	} else {
		stop = d.watch(ctx, hint, abandon)
	}
	defer stop()
	defer abandon(nil)
	reply = d.nodes.Do(ctx, hint.Node.Addr, d.request, d.reserve)
	return reply, errors.Is(context.Cause(ctx), errRerouted)
}

// watch supervises an attempt once it is slow or its route changes. Most attempts end before either, and cost no goroutine.
func (d *delivery) watch(ctx context.Context, hint *routes.Hint, abandon context.CancelCauseFunc) (stop func()) {
	var supervised atomic.Bool
	began := d.opened // The supervisor may outlive this attempt, and the next may begin anew.
	total := d.Total
	if d.request.Extended {
		total += link.Extension
	}
	supervise := func() {
		if !supervised.Swap(true) {
			abandon(d.supervise(ctx, hint, began, total))
		}
	}
	unfollow := context.AfterFunc(hint.Current, supervise)
	slow := time.AfterFunc(superviseAfter, supervise)
	return func() {
		slow.Stop()
		unfollow()
	}
}

// rerouted reports whether an attempt that went by one hint must be made again by another.
func (c *Courier) rerouted(sent, hint *routes.Hint) bool {
	return !hint.Node.Is(sent.Node) || c.view.Life().Err() != nil
}

// awaitLastReply gives a node that has lost a range the time to reply to an attempt, unless it is silent.
func (c *Courier) awaitLastReply(attempt context.Context, sent *routes.Hint) {
	select {
	case <-attempt.Done():
	case <-time.After(min(movedGrace, liveSilence-c.nodes.Silence(sent.Node.Addr))):
	}
}

// supervise returns once an attempt should be abandoned, with the reason.
func (d *delivery) supervise(ctx context.Context, sent *routes.Hint, began time.Time, total time.Duration) error {
	for {
		hint, silence := d.view.Find(d.hash), d.nodes.Silence(sent.Node.Addr)
		if silence >= liveSilence {
			d.noteHeld(sent.Node.Name, began)
		}
		switch {
		case d.rerouted(sent, hint):
			d.awaitLastReply(ctx, sent)
			return errRerouted
		case time.Since(began) >= total:
			return errOverdue
		case silence >= liveSilence:
			d.view.Doubt(hint, d.hash, silence)
		}
		select {
		case <-ctx.Done():
			return nil
		case <-hint.Current.Done():
		case <-time.After(superviseAfter):
		}
	}
}

// explain says what a client may know of a failure to read a lease.
func explain(err error) string {
	if errors.Is(err, record.ErrDamaged) {
		return "its lease is missing or damaged"
	}
	return "its lease cannot be read or trusted"
}
