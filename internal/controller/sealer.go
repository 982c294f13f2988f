package controller

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"sluice.dev/sluice/internal/controller/observe"
	"sluice.dev/sluice/internal/controller/plan/comparison"
	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/host"
	"sluice.dev/sluice/internal/protocol/lease"
)

// sealPulse is how often a host is asked about a sealed process. That also keeps the process running.
const sealPulse = 250 * time.Millisecond

// sealer has hosts run the sealed processes that the last plan wants. The runner's lock guards it.
type sealer map[comparison.Process]context.CancelFunc

// tend is part of every pass.
func (s sealer) tend(r *runner) {
	wanted := r.decision.Memo.Comparison().Processes(r.known)
	for p, stop := range s {
		if !slices.Contains(wanted, p) {
			stop()
			delete(s, p)
			delete(r.known.Sealing.Processes, p.Name)
		}
	}
	for _, p := range wanted {
		if s[p] == nil {
			var ctx context.Context
			ctx, s[p] = context.WithCancel(r.ctx)
			r.term.spawn(keepSealed(ctx, r, p))
		}
	}
}

// keepSealed returns a function that repeats the order for a process until ctx ends, and then ends the process. The caller has the lock.
func keepSealed(ctx context.Context, r *runner, p comparison.Process) func() {
	t := r.term
	release, _ := r.known.Release(p.Release)
	order := host.SealOrder{FetchOrder: r.fetchOrder(p.Host, release), Config: r.launchConfig(lease.Node{Name: p.Name, Release: p.Release}, release), Offline: r.policy.Confined}
	order.KeepPriority = p.KeepPriority && !order.Offline // A preview never gets a node's priority.
	var addr string
	if i := slices.IndexFunc(r.known.Hosts, func(h observe.Host) bool { return h.Name == p.Host }); i >= 0 {
		addr = r.known.Hosts[i].Addr
	}
	_, up := t.hosts.reach(p.Host)
	give := func() (sealed host.Sealed, err error) {
		err = r.send(func(ctx context.Context) (err error) {
			if order.Env, err = r.environ(release); err == nil {
				sealed, err = t.config.Seal(ctx, addr, order)
			}
			return err
		}, timing.Start, up)
		return sealed, err
	}
	return func() {
		unreserve, admitted := awaitAllowance(ctx, r, p)
		if !admitted {
			return
		}
		if order.Offline { // A preview waits for other fleets, and keeps none waiting.
			unreserve()
		} else {
			defer unreserve()
		}
		var pid int
		for ctx.Err() == nil {
			asked := t.now()
			sealed, err := give()
			seen := observe.SealedProcess{Addr: sealed.Addr, Exit: sealed.Exit, Dismissed: sealed.Dismissed, HostFull: host.IsFullOfSealed(err), Asked: asked}
			// A host forgets a process at a purge, or when it restarts, and the next order then starts another.
			if pid = cmp.Or(pid, sealed.PID); err == nil && sealed.PID != pid {
				seen.Exit, seen.Dismissed = "its host has ended it", true
			}
			r.learn(func() {
				if sealed.LastWords != "" {
					seen.Exit += "; logged: " + r.known.Mask(sealed.LastWords)
				}
				if err != nil {
					seen.Refusal = fmt.Sprintf("%.300s", r.known.Mask(err.Error()))
				}
				if ctx.Err() == nil {
					r.known.Sealing.Processes[p.Name] = seen
				}
			})
			t.sleep(ctx, sealPulse, nil)
		}
		order.End = true
		_, _ = give() // A process that is no longer ordered ends by itself, a little later.
	}
}

// awaitAllowance has the plan see a full host until the process is admitted. It reports false if ctx ends first.
func awaitAllowance(ctx context.Context, r *runner, p comparison.Process) (unreserve func(), admitted bool) {
	for t := r.term; ctx.Err() == nil; t.sleep(ctx, sealPulse, nil) {
		if unreserve, admitted = t.hosts.reserveTrial(p.Host, r.id); admitted {
			break
		}
		r.learn(func() {
			if ctx.Err() == nil {
				r.known.Sealing.Processes[p.Name] = observe.SealedProcess{Refusal: "it is short of cores, and has other work first", HostFull: true, Asked: t.now()}
			}
		})
	}
	return unreserve, admitted
}
