package bench

import (
	"context"
	"errors"
	"slices"
	"syscall"
	"time"

	"sluice.dev/sluice/internal/bench/rig"
)

// silence is how long a paused node or a lost host stays so: well past the time in which it must be replaced.
const silence = 10 * time.Second

// injection is a fault about to be done to a cluster.
type injection struct {
	cli       rig.CLI
	processes []rig.Process
	// victim is the fleet's node with the most cells.
	victim rig.Process
	result *Result
}

type injector func(context.Context, injection) error

// fault uses inject on a cluster that the benchmark started, and asks for the same on any other.
func fault(inject injector, outside request) func(*session, context.Context, *Result) error {
	return injecting(inject, outside, func(_ *session, r *Result, t trial) {
		r.headline("outage_s", "longest that a cell went without answering", t.outage().Seconds())
	})
}

// relayFault harms no node, so its waits are held to a rollout's limits.
func relayFault(inject injector, outside request) func(*session, context.Context, *Result) error {
	return injecting(onRelay(inject), outside, (*session).judge)
}

func injecting(inject injector, outside request, judge func(*session, *Result, trial)) func(*session, context.Context, *Result) error {
	return func(s *session, ctx context.Context, r *Result) error {
		if _, err := s.cli.Await(ctx, s.Fleet, rig.Status.Ready); err != nil {
			return err
		}
		processes, err := s.cli.Processes(ctx)
		if err != nil {
			return err
		}
		i := injection{cli: s.cli, processes: processes, result: r}
		for _, p := range processes {
			if p.Role == "node" && p.Fleet == s.Fleet && p.Cells >= i.victim.Cells {
				i.victim = p
			}
		}
		t, err := s.underTraffic(ctx, s.load(), 0, func() error {
			if s.Context != "" {
				return s.ask(ctx, r, outside, processes)
			}
			s.sayf("Injecting the fault %s", r.Step)
			return inject(ctx, i)
		})
		if err != nil {
			return err
		}
		judge(s, r, t)
		r.describe(t)
		s.describeRecovery(ctx, r, t)
		r.describeStore(t)
		return nil
	}
}

// onRelay makes a relay's supervisor the victim.
func onRelay(inject injector) injector {
	return func(ctx context.Context, i injection) error {
		at := slices.IndexFunc(i.processes, isRelay)
		if at < 0 {
			return errors.New("no fleet is large enough to have a relay")
		}
		i.victim = i.processes[at]
		return inject(ctx, i)
	}
}

// killRelay lasts until the relay has been started again, and its nodes have come back to it.
func killRelay(ctx context.Context, i injection) error {
	return errors.Join(i.victim.Kill(ctx), pause(ctx, silence))
}

func killNode(ctx context.Context, i injection) error { return i.victim.Kill(ctx) }

func pauseNode(ctx context.Context, i injection) error {
	if err := i.victim.Signal(syscall.SIGSTOP); err != nil {
		return err
	}
	err := pause(ctx, silence)
	_ = i.victim.Signal(syscall.SIGCONT) // Its supervisor may have killed it by now.
	return err
}

func loseHost(ctx context.Context, i injection) error { return freeze(ctx, i.processes, i.victim.Host) }

func killLeader(ctx context.Context, i injection) error {
	at := slices.IndexFunc(i.processes, isLeader)
	if at < 0 {
		return errors.New("no controller leads")
	}
	old, began := i.processes[at], time.Now()
	if err := old.Kill(ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	_, err := rig.Poll(ctx, func() ([]rig.Process, error) { return i.cli.Processes(ctx) }, func(all []rig.Process) bool {
		return slices.ContainsFunc(all, func(p rig.Process) bool { return p.Leader && p.PID != old.PID })
	})
	i.result.headline("failover_s", "until another controller led", time.Since(began).Seconds())
	return err
}
