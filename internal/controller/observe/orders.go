package observe

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/controller/action"
	"sluice.dev/sluice/internal/controller/blame"
	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/host"
	"sluice.dev/sluice/internal/protocol/lease"
)

// Attempt is how one kind of action has gone: whether one is under way, how many have
// failed in a row, and from when it may be taken Again.
type Attempt struct {
	UnderWay bool
	Failures int
	Again    time.Duration
}

// Due reports whether the action may be taken.
func (a Attempt) Due(now time.Duration) bool { return !a.UnderWay && now >= a.Again }

// Attempts has an Attempt for each kind.
type Attempts [action.Kinds]Attempt

// Copy is a node's work on another's files. It ended At some time, in success or with its tries used up.
type Copy struct {
	At       time.Duration
	Failures int
	// failedAt is when Failures last grew by one.
	failedAt time.Duration
}

// Order is an action under way, with the nodes that it names.
type Order struct {
	action.Action
	Subject, Peer *Node
	// Movers has the nodes whose ranges it may change, takers first.
	Movers []*Node
	*Attempt
	// number is the control.Order.Number of what is sent to its movers.
	number uint64
	// calm says that it only rebalances, and copied is what Subject had copied before.
	calm   bool
	copied int64
}

// NumberFor returns the control.Order.Number of what is sent to a node for this order. It is zero unless the
// node is a mover, since only then do the requests for its reports say that the order is still awaited.
func (order Order) NumberFor(n *Node) uint64 {
	if !slices.Contains(order.Movers, n) {
		return 0
	}
	return order.number
}

// Condemn gives up on a node for good: a fence may have been begun, and cannot be taken back.
func (o *Fleet) Condemn(a action.Action) {
	if n := o.Node(a.Node); !n.Gone() {
		n.Condemned, o.news.Ended = o.Now, append(o.news.Ended, n)
		if n.Holds() { // It is to be fenced, which ends its tasks.
			o.noteDeath(n)
		}
		o.lose(n, a.Cause, "lost", fmt.Sprintf("gave up on %s: %s", n.Name, a.Why))
	}
}

// Starting adds the node that an action starts.
func (o *Fleet) Starting(a action.Action, name string) *Node {
	n := o.know(lease.Node{Name: name, Release: a.Release})
	n.Host, n.For, n.Planned, n.Launching, n.ours = a.Host, a.Other, a.CanWait, true, true
	o.tell(n, "start", fmt.Sprintf("starting %s on %s %s", name, a.Host, a.Why))
	return n
}

// Started takes in a host's answer to the order to start a node. If the node runs despite
// an error, it turns up in its host's list as a spare.
func (o *Fleet) Started(n *Node, p host.Process, err error, hostAnswers bool) {
	if !n.Launching {
		return
	} else if err == nil {
		o.running(n, n.Host, p)
		return
	}
	cause := blame.Interrupted
	// Safeguard: a misstart needs a refusal.
	if isRefusal(err) && hostAnswers && o.StoreSteady > 0 {
		cause = blame.Refused
	}
	o.lose(n, cause, "start-failed", fmt.Sprintf("%s did not start %s: %v", n.Host, n.Name, err))
	if n.Unanswered = !hostAnswers; hostAnswers {
		o.Forget(n)
	}
}

// isRefusal reports whether a failed start may say something of its release: the host answered with
// an error, or the release's secrets do not open. A call that breaks or runs out of time says nothing.
func isRefusal(err error) bool {
	_, answered := errors.AsType[*rpc.Error](err)
	return answered || errors.Is(err, fleet.ErrSealed)
}

// Begin notes that an action is being taken, and tells of it unless it is routine. End must follow.
func (o *Fleet) Begin(a action.Action) Order {
	o.anticipate(a.Ahead)
	n := o.Node(a.Node)
	order := Order{Action: a, Subject: n, Peer: o.Node(a.Other), Attempt: &o.Orders[a.Kind], number: o.nonce + 1}
	if n != nil {
		order.Attempt = &n.Orders[a.Kind]
	}
	var takers []string
	for _, move := range a.Moves {
		if taker := o.Node(move.To.Name); taker != nil {
			order.Movers, takers = append(order.Movers, taker), append(takers, taker.Name)
		}
	}
	var doing string
	switch a.Kind {
	case action.Prepare:
		n.copiesFrom = order.Peer.Host
		if order.copied = n.Report.Storage.CopiedBytes; !n.Holds() && len(a.Ranges) == len(order.Peer.Ranges) {
			n.For, order.Peer.successor = a.Other, n
		}
	case action.Handoff:
		order.Movers, order.calm = append(order.Movers, n), o.Record.Progress.Claim.Purpose == fleet.ForBalance
		n.giving, doing = true, n.Name+" hands its cells over through the store"
	case action.Acquire:
		order.Movers, doing = []*Node{n}, fmt.Sprintf("%s takes %d ranges", n.Name, len(a.Ranges))
	case action.Split:
		order.Movers, order.calm, doing = []*Node{n}, true, fmt.Sprintf("splitting %d ranges of %s", len(a.Ranges), n.Name)
	case action.Recover:
		o.Condemn(a)
		for _, taker := range order.Movers {
			taker.recoveries++
		}
		for _, move := range a.Moves {
			order.Ranges = append(order.Ranges, move.Ranges...)
		}
		doing = fmt.Sprintf("recovering %d ranges of %s to %s", len(order.Ranges), n.Name, strings.Join(takers, ", "))
		if heir := order.Peer; !heir.Holds() {
			if heir.For = n.Name; heir.Release == n.Release {
				heir.Line = n.Line
			}
		}
	case action.Retire:
		n.Retiring = cmp.Or(n.Retiring, o.Now)
	case action.Kill:
		doing = "killing " + n.Name
	}
	if a.Why != "" && n != nil {
		o.tell(n, a.Kind.String(), doing+": "+a.Why)
	} else if a.Why != "" {
		o.news.Events = append(o.news.Events, fleet.Event{Kind: a.Kind.String(), Release: a.Release, Message: a.Why})
	}
	if order.UnderWay = true; len(order.Movers) > 0 {
		o.Moving++
	}
	for _, mover := range order.Movers {
		mover.Involved++
	}
	if a.Kind == action.Handoff && o.Moving == 1 {
		o.Step = Step{began: o.Now}
		o.foretell()
	}
	return order
}

// End takes in an order's outcome, and reports whether that is an unexpected failure.
// An order that failed may still be going on, until its node has reported that it is not: see control.ReportOrder.NoneAwaited.
func (o *Fleet) End(order Order, err error) (failed bool) {
	n, attempt := order.Subject, Attempt{Again: o.Now}
	if err != nil {
		attempt = Attempt{Failures: order.Failures + 1, Again: o.Now + timing.Retry.After(order.Failures+1)}
	}
	*order.Attempt = attempt
	o.Step.Troubled = o.Step.Troubled || err != nil && order.Kind == action.Handoff
	for _, mover := range order.Movers {
		mover.Involved, mover.Changed, mover.explained = mover.Involved-1, o.nonce, err == nil
		if mover.Strain.moved(order.Kind, o.Now); order.Kind == action.Recover {
			mover.recoveries--
		}
	}
	if len(order.Movers) > 0 {
		o.Moving, o.news.Ask = o.Moving-1, append(o.news.Ask, order.Movers...)
		o.raiseBarrier(order.calm, err == nil && order.Kind == action.Handoff)
	}
	if o.conclude(order, err); err == nil && (len(order.Movers) > 0 || order.Kind == action.Prepare) {
		o.Trouble = ""
	}
	// An order is expected to fail when a node that it needs is gone or going.
	switch {
	case err == nil, errors.Is(err, context.Canceled):
		return false
	case n == nil:
		o.Trouble, o.TroubleAt = fmt.Sprintf("cannot %s: %v", order.Kind, err), o.Now
	case n.Retiring != 0:
		return false
	default:
		o.Trouble, o.TroubleAt = fmt.Sprintf("%s of %s failed: %.300v", order.Kind, n.Name, err), o.Now
	}
	return true
}

// conclude notes what follows from each kind's outcome.
func (o *Fleet) conclude(order Order, err error) {
	switch n, ok := order.Subject, err == nil; order.Kind {
	case action.Prepare:
		o.copied(order, err)
	case action.Handoff:
		for _, taker := range order.Movers {
			if ok {
				delete(taker.Copies, n.Name)
			}
		}
	case action.Acquire:
		o.ledger.doubtUnserved(order.Ranges, o.Now+timing.Transit)
	case action.Recover:
		if n.Damage = ""; ok { // What the takers do not report at once has gone to an heir, which may be lost too.
			o.ledger.doubtUnserved(order.Ranges, o.Now+timing.SlowAnswer)
		} else if errors.Is(err, record.ErrDamaged) {
			n.Damage = fmt.Sprintf("%.300v", err)
		} else {
			// The takers may have been below the floor. A record that a fencer has read is final.
			// Safeguard: reading the number again after a refusal.
			n.lookup = unread
			o.recoveryFailed(order)
		}
	case action.Renumber:
		if n.lookup = unread; ok {
			o.numbered(n, order.Release)
			o.tell(n, "renumber", fmt.Sprintf("%s runs release %d where it stands", n.Name, n.Release))
		}
	case action.Sweep:
		n.Swept = ok || order.Failures >= timing.SweepTries
	case action.Retire:
		if ok {
			order.Again += timing.Order.First
		}
	case action.Kill, action.Remove:
		// A listed node is forgotten when its host's list no longer has it.
		if order.Again += timing.Settle; ok && !n.listed && len(n.serves) == 0 {
			o.Forget(n)
		}
	}
}

// copied counts a copy's failure. One that runs out of time has not failed if bytes came, and needs no second try if none did.
func (o *Fleet) copied(order Order, err error) {
	n, c := order.Subject, order.Subject.Copies[order.Other]
	switch {
	case err == nil:
		c.Failures = 0
	case order.Peer.Gone():
	case !errors.Is(err, context.DeadlineExceeded):
		// Either node may have died unnoticed. Only if both have reported since the last failure does another show that they cannot reach each other.
		// Safeguard: a failed copy counts again only between nodes that live.
		if c.Failures == 0 || min(n.Asked, order.Peer.Asked) > c.failedAt {
			c.Failures, c.failedAt = c.Failures+1, o.Now
		}
	case n.Report.Storage.CopiedBytes == order.copied && o.StoreSteady >= timing.Copy.First:
		c.Failures = timing.CopyTries
	}
	if err == nil || c.Failures >= timing.CopyTries {
		c.At = o.Now
	}
	n.Copies[order.Other] = c
}
