package sim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/protocol/compare"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/host"
	"sluice.dev/sluice/internal/protocol/lease"
	"sluice.dev/sluice/internal/sim/world"
)

// Each program whose name begins with this answers reads in a way of its own.
const differing = "differs"

// A program whose name ends in one of these answers so slowly that a difference gets too few repeats, or that no trial ends.
const slowly, tooSlowly = "-slowly", "-never"

// comparisons is what a simulation keeps if its controllers compare releases. The simulation's mu guards it.
type comparisons struct {
	// sealed has the program of each sealed process that runs, by its name, which is also its address. It is empty for one that a purge has ended.
	sealed map[string]string
	// refusals has the error with which each host, by its address, refuses to start one.
	refusals map[string]error
	// rounds has each holder's last.
	rounds map[*node]round
	// accepted has the releases whose differences the operator has seen and accepted.
	accepted map[int]bool
	// exiting is a program whose sealed processes exit as they start.
	exiting string
}

func newComparisons() *comparisons {
	return &comparisons{sealed: map[string]string{}, refusals: map[string]error{}, rounds: map[*node]round{}, accepted: map[int]bool{}}
}

// round is a model of a holder's work with one set.
type round struct {
	set   control.SealedSet
	began time.Duration
}

// sealer returns a controller's Config.Seal.
func (c *controlled) sealer(from *world.Process) func(context.Context, string, host.SealOrder) (host.Sealed, error) {
	if c.compared == nil {
		return nil
	}
	return func(ctx context.Context, addr string, o host.SealOrder) (host.Sealed, error) {
		r, name := remoteHost{from, c.host(addr)}, o.Config.Node.Name
		return world.Call(ctx, r.message("seal", name), func(ctx context.Context) (host.Sealed, error) {
			sealed, err := host.Sealed{Addr: name}, r.to.fetch(ctx, o.FetchOrder)
			c.set(func() {
				if o.End {
					delete(c.compared.sealed, name)
				} else if program, known := c.compared.sealed[name]; known && program == "" {
					sealed.Exit, sealed.Dismissed = "its fleet has purged a cell", true
				} else if o.Digest == c.compared.exiting {
					sealed.Exit = "exit status 1"
				} else if err = cmp.Or(err, c.compared.refusals[addr]); err == nil {
					c.compared.sealed[name] = o.Digest
				}
			})
			return sealed, err
		})
	}
}

func differ(old, next string) bool {
	return old != next && (strings.HasPrefix(old, differing) || strings.HasPrefix(next, differing))
}

// compare says what a holder would have found by now. A difference shows only in the second half of its time.
func (s *simulation) compare(n *node, order *control.ComparisonOrder, r *control.Report) {
	if order == nil {
		return
	}
	now := s.Now()
	s.set(func() {
		if s.compared.rounds[n].set != order.Set {
			s.compared.rounds[n] = round{order.Set, now}
		}
		old, next, elapsed := s.compared.sealed[order.Set.Old], s.compared.sealed[order.Set.New], now-s.compared.rounds[n].began
		broken, route := old == "" || next == "", &compare.Route{Compared: 1}
		r.Comparison = &control.Comparison{Set: order.Set, Began: true, Broken: broken, Comparing: !broken && elapsed < order.For, Findings: compare.Findings{readRoute: route}}
		switch {
		case strings.HasSuffix(next, tooSlowly):
			r.Comparison.Findings, r.Comparison.Owed = nil, []string{readRoute}
		case broken || !differ(old, next) || elapsed < order.For/2:
		case strings.HasSuffix(next, slowly): // Each holder has a path of its own, so that their runs do not add up.
			route.Counts = []compare.Count{{Spot: compare.Spot{Path: r.Node, Kind: compare.Value}, Samples: 1, Differed: 1}}
		default:
			route.Counts = []compare.Count{{Spot: compare.Spot{Path: "body", Kind: compare.Value}, Samples: 1, Differed: compare.Repeats}}
		}
	})
}

// uncompared objects to a lease that brings cells of a live node to the newest release before that has been compared, or while nobody has accepted its differences.
func (s *simulation) uncompared(was, is lease.Lease) (err error) {
	if s.compared == nil || was.Floor == 0 || is.Floor <= was.Floor {
		return nil
	}
	f, _ := s.exposure.fleet("")
	to, found := f.Newest(), f.Progress.Rollout.Comparison
	from, _ := f.Release(was.Floor)
	if to.Number != is.Floor || to.SkipsStops() || s.cannotServe(from.Digest) {
		return nil
	}
	if found == nil {
		return fmt.Errorf("release %d took range %s before it was compared", to.Number, is.Range)
	}
	differs := len(found.Differences) > 0 || differ(from.Digest, to.Digest) && f.Progress.Verdict(from.Number) == ""
	s.set(func() {
		if differs && !to.Urgent && !to.Accept.Has(readRoute) && !s.compared.isAccepted(f, to) {
			err = fmt.Errorf("release %d took range %s, and nobody has accepted its differences", to.Number, is.Range)
		}
	})
	return err
}

// isAccepted reports whether the operator has accepted a release's differences, or those of its program since that began to roll out.
func (c *comparisons) isAccepted(f fleet.Fleet, r fleet.Release) bool {
	earlier, known := f.Release(r.Number - 1)
	return c.accepted[r.Number] || known && earlier.Digest == r.Digest && !f.Progress.Reached(earlier.Number) && c.isAccepted(f, earlier)
}

// runCompared is one seeded run in which releases differ, leaders die, and the operator accepts some differences and not others.
func runCompared(s *simulation) error { return runReviewing(s, (*operator).review) }

// runHindered is runCompared with faults that are aimed at the comparisons.
func runHindered(s *simulation) error {
	return runReviewing(s, func(c *operator, policy fleet.Policy) {
		if c.random.IntN(3) == 0 {
			c.releaseAmidFault(fmt.Sprint(differing, c.Now()), policy)
		} else {
			c.review(policy)
		}
	})
}

func runReviewing(s *simulation, act func(*operator, fleet.Policy)) error {
	s.compared = newComparisons()
	s.set(func() { s.rate = 50 })
	c, policy := newOperator(s, 5), fleet.DefaultSpec().Rollout
	policy.Rehearse = between(c.random, 200*time.Millisecond, 2*time.Second)
	if err := c.beCareless(policy, act); err != nil {
		return err
	}
	c.release(differing + "-last")
	if !s.RunUntil(time.Minute, func() bool { return c.record().AwaitsAcceptance() }) {
		return errors.New("a release that differs did not come to wait")
	}
	for _, seat := range c.seats {
		seat.Kill()
	}
	c.reviveControllers()
	if s.Run(15 * time.Second); !c.record().AwaitsAcceptance() {
		return errors.New("the wait ended with its leader")
	}
	return errors.Join(c.converge(cellNames(12)), s.oracle.err())
}

func (c *operator) review(policy fleet.Policy) {
	program := fmt.Sprint(differing, c.Now())
	switch c.random.IntN(12) {
	case 0, 1, 2:
		c.release(program)
	case 3:
		c.release(program)
		c.Run(between(c.random, 0, policy.Rehearse+time.Second))
		pick(c.random, c.seats[:]).Kill()
	case 4:
		options := fleet.Options{Urgent: true}
		c.change("deploy", func(f fleet.Fleet) (fleet.Fleet, error) { return f.Deploy(program, "deploy", options, c.wall()), nil })
	case 5, 6:
		c.accept()
	case 7:
		c.change("resume", func(f fleet.Fleet) (fleet.Fleet, error) { return f.Resume(true) })
	default:
		c.blunder(policy)
	}
}

// releaseAmidFault hinders a release's comparison for a while.
func (c *operator) releaseAmidFault(program string, policy fleet.Policy) {
	refuse := func(with error) {
		c.set(func() {
			for _, h := range c.hosts {
				c.compared.refusals[h.Name] = with
			}
		})
	}
	lasts := between(c.random, policy.Rehearse, 15*time.Second)
	switch c.random.IntN(4) {
	case 0:
		refuse(&rpc.Error{Status: pick(c.random, []int{host.StatusFullOfSealed, http.StatusUnprocessableEntity}), Message: "refused"})
		defer refuse(nil)
		c.release(program)
	case 1:
		c.release(program + pick(c.random, []string{slowly, tooSlowly}))
	case 2:
		c.release(program)
		for pause := policy.Rehearse / 3; lasts > pause; lasts -= pause {
			c.Run(pause)
			c.set(func() {
				for name := range c.compared.sealed {
					c.compared.sealed[name] = ""
				}
			})
		}
	case 3:
		for _, n := range c.liveNodes() {
			n.Kill()
		}
		c.Run(between(c.random, 0, time.Second))
		c.release(program)
	}
	c.Run(lasts)
}

// accept does nothing unless the newest release waits for that.
func (c *operator) accept() {
	if f := c.record(); f.AwaitsAcceptance() {
		c.set(func() { c.compared.accepted[f.Newest().Number] = true })
		c.change("accept", fleet.Order{Seen: f.Seen()}.AcceptDifferences)
	}
}
