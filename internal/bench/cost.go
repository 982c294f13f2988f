package bench

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/bench/rig"
)

// readersAtOnce bounds how many processes are asked for their usage together.
const readersAtOnce = 16

// shortestSpending is long beside the 10 ms in which the kernel counts processor time.
const shortestSpending = 2 * time.Second

// servingRoles are those whose work counts toward the cost of a request.
var servingRoles = []string{"node", "gateway", "relay"}

// roleOf tells relays from other supervisors, and the fleet's nodes from those of previews and other fleets.
func roleOf(p rig.Process, fleet string) string {
	switch {
	case p.Relay:
		return "relay"
	case p.Role == "node" && p.Fleet != fleet:
		return "other_node"
	}
	return p.Role
}

// readings has what each process had used at about one time.
type readings map[rig.Process]rig.Usage

// readUsage leaves out each process that cannot be read, and returns the first reason.
func (s *session) readUsage(ctx context.Context, processes []rig.Process) (readings, error) {
	var mu sync.Mutex
	var group errgroup.Group
	group.SetLimit(readersAtOnce)
	all := readings{}
	for _, p := range processes {
		read := p.Usage
		if s.Context != "" || s.TypeScript && p.Role == "node" { // Only a node knows its guests.
			if p.Role == "store" { // It answers only for its objects.
				continue
			}
			read = func() (rig.Usage, error) { return s.cli.Usage(ctx, p) }
		}
		group.Go(func() error {
			usage, err := read()
			if err != nil {
				return fmt.Errorf("%s %s: %w", p.Role, p.Name, err)
			}
			mu.Lock()
			defer mu.Unlock()
			all[p] = usage
			return nil
		})
	}
	return all, group.Wait()
}

// spending is what the cluster's processes used over a stretch of time.
type spending struct {
	before, after readings
	// gap, unless nil, is why some process is missing.
	gap error
}

// spendingOver waits for d, between two readings of every process.
func (s *session) spendingOver(ctx context.Context, d time.Duration) (spending, error) {
	processes, unlisted := s.cli.Processes(ctx)
	processes = append(processes, s.unlisted...)
	before, unreadBefore := s.readUsage(ctx, processes)
	if err := pause(ctx, d); err != nil {
		return spending{}, err
	}
	after, unreadAfter := s.readUsage(ctx, processes)
	return spending{before, after, errors.Join(unlisted, unreadBefore, unreadAfter)}, nil
}

// roleCost is what the processes of one role used.
type roleCost struct {
	cores float64
	// memory is that of the largest.
	memory int64
}

// byRole takes each process over the time between its own two readings, since reading them all takes a while.
func (s spending) byRole(fleet string) map[string]roleCost {
	roles := map[string]roleCost{}
	for p, last := range s.after {
		if first, ok := s.before[p]; ok && last.At.After(first.At) {
			role := roleOf(p, fleet)
			cores := (last.CPU - first.CPU).Seconds() / last.At.Sub(first.At).Seconds()
			roles[role] = roleCost{roles[role].cores + cores, max(roles[role].memory, last.Memory)}
		}
	}
	return roles
}

// describeCost adds what each role used, and what a request cost at the rate. A cost that leaves out a process is not given.
func (r *Result) describeCost(spent spending, fleet string, rate float64) {
	roles := spent.byRole(fleet)
	for _, role := range []string{"node", "gateway", "relay", "supervisor", "store", "controller", "other_node"} {
		if used := roles[role]; used.cores > 0 {
			r.add(role+"_cores", "cores used as "+role, used.cores)
			r.add(role+"_memory_mb", "largest "+role+"'s memory", float64(used.memory)/1e6)
		}
	}
	if spent.gap != nil {
		return
	}
	r.headline("requests_per_core_s", "requests for each second of a node's core", rate/roles["node"].cores)
	total := 0.0
	for _, role := range servingRoles {
		each := 1e6 * roles[role].cores / rate
		r.headline(role+"_us", "processor time for a request, in "+role+"s", each)
		total += each
	}
	r.headline("request_us", "processor time for a request, in all three", total)
}
