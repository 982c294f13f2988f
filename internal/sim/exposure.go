package sim

import (
	"cmp"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"sync"

	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

// exposure checks that the releases which have not passed a stop stay, all together, within that
// stop's share of the cells. It sees only what lands in the store, and keeps its own account of it.
type exposure struct {
	mu     sync.Mutex
	record fleet.Fleet
	// canary is the first stop's share as it was when the last step was claimed, or 1 if that stop is one node.
	canary float64
	// passed counts each release's stops. A release is proven once its program and settings have been on every cell.
	passed   map[int]int
	proven   map[int]bool
	finished []fleet.Release
	// unsampled has the releases that may move cells with no rehearsal of requests: rollout.rehearse was zero, or no holder was sound.
	unsampled map[int]bool

	leases  map[keyspace.Range]counted
	byFloor map[int]float64
	// byLast differs from byHolder while a node hands its ranges over through the store.
	byHolder, byLast map[string]float64
	// widest is the largest share of any node since no cell was last exposed. With no watch, the canary is a whole node.
	widest float64
	// rescued is the part of byFloor that is in rescued leases.
	rescued map[int]float64
}

// counted is a lease, with the last node that held it.
type counted struct {
	lease.Lease
	last string
	// rescued says that it came to a release short of a stop because no other could serve it, or that it is a group's. Then it counts against no stop.
	rescued bool
}

func newExposure() *exposure {
	return &exposure{
		passed: map[int]int{}, unsampled: map[int]bool{}, proven: map[int]bool{}, leases: map[keyspace.Range]counted{},
		byFloor: map[int]float64{}, byHolder: map[string]float64{}, byLast: map[string]float64{}, rescued: map[int]float64{},
	}
}

func (e *exposure) recorded(f fleet.Fleet) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if policy := f.Spec.Rollout; f.Progress.Claim != nil && !reflect.DeepEqual(f.Progress.Claim, e.record.Progress.Claim) {
		if e.canary = 1; policy.Watch > 0 {
			e.canary = float64(policy.Canary)
		}
	}
	e.record = f
	sound := func(r fleet.Release) bool {
		return r.Number < f.Newest().Number && e.byFloor[r.Number] > 0 && f.Verdict(r) == ""
	}
	if f.Spec.Rollout.Rehearse == 0 || !slices.ContainsFunc(f.Releases, sound) {
		e.unsampled[f.Newest().Number] = true
	}
	e.passed[f.Progress.Rollout.Release] = f.Progress.Rollout.Passed
	if r, _ := f.Release(f.Progress.Rollout.Release); r.SkipsStages() && f.Progress.Rollout.Passed > 0 { // It has no stop but its canary.
		e.passed[r.Number] += len(f.Spec.Rollout.ShareStages())
	}
	for _, r := range f.Releases {
		if e.proven[r.Number] {
			continue
		}
		if f.Progress.Reached(r.Number) {
			e.proven[r.Number], e.finished = true, append(e.finished, r)
		}
		for _, earlier := range e.finished {
			if r.RollbackTo != 0 && r.Digest == earlier.Digest && maps.Equal(r.Config.Env, earlier.Config.Env) {
				e.proven[r.Number] = true
			}
		}
	}
}

// leased takes a lease that has just been written, and reports if that overdraws a stop.
// A stage may be exceeded by less than one range. But a crashed node's cells are recovered together, so they may exceed any stop by one node.
func (e *exposure) leased(l lease.Lease, plightOf func(holder string) plight) error {
	e.mu.Lock()
	defer e.mu.Unlock()
	policy := e.record.Spec.Rollout
	stops := len(policy.ShareStages()) + 1
	if e.exposed(0) == 0 {
		e.widest = 0
	}
	for holder, share := range e.byLast {
		if holder != "" {
			e.widest = max(e.widest, share)
		}
	}
	was := e.leases[l.Range]
	rescued := was.rescued && !e.proven[was.Floor] || l.Floor > was.Floor && plightOf(was.last) == stranded
	rescued = rescued || isGroupRange(e.record, l.Range)
	if !e.put(l, rescued) || rescued || len(e.finished) == 0 {
		return nil
	}
	for stop := range stops {
		budget := min(e.canary, e.widest)
		if stop > 0 {
			budget = float64(policy.ShareStages()[stop-1].Percent)/100 + keyspace.At(0, e.record.Depth).Share()
		}
		if plightOf(was.last) == crashed {
			budget += e.widest
		}
		if e.short(l.Floor, stop) && !e.short(was.Floor, stop) && e.exposed(stop) > budget {
			return fmt.Errorf("release %d took range %s, so that %v of the cells are on releases that have not passed stop %d, which has %v",
				l.Floor, l.Range, e.exposed(stop), stop, budget)
		}
	}
	return nil
}

// fleet returns the last record, and whether a lease names a node.
func (e *exposure) fleet(node string) (_ fleet.Fleet, holds bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.record, e.byHolder[node] > 0
}

// lastHolder names the last node that held a range.
func (e *exposure) lastHolder(r keyspace.Range) string {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.leases[r].last
}

// samples reports whether requests must be rehearsed on a release.
func (e *exposure) samples(release int) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return !e.unsampled[release]
}

// put counts a lease in place of its last revision, and reports whether there was one.
func (e *exposure) put(l lease.Lease, rescued bool) (known bool) {
	old, known := e.leases[l.Range]
	if known {
		e.count(old, -1)
	}
	if delete(e.leases, l.Range); !l.Split {
		e.keep(counted{l, cmp.Or(l.Holder.Name, old.last), rescued})
	} else if known { // The halves count from the moment of the split.
		for _, half := range l.Range.Halves() {
			old.Range = half
			if earlier, has := e.leases[half]; has {
				e.count(earlier, -1)
			}
			e.keep(old)
		}
	}
	return known
}

func (e *exposure) keep(l counted) {
	e.leases[l.Range] = l
	e.count(l, +1)
}

func (e *exposure) count(l counted, sign float64) {
	e.byLast[l.last] += sign * l.Range.Share()
	e.byFloor[l.Floor] += sign * l.Range.Share()
	e.byHolder[l.Holder.Name] += sign * l.Range.Share()
	if l.rescued {
		e.rescued[l.Floor] += sign * l.Range.Share()
	}
}

// short reports whether a release has yet to pass a stop.
func (e *exposure) short(release, stop int) bool {
	return !e.proven[release] && e.passed[release] <= stop
}

func (e *exposure) exposed(stop int) (share float64) {
	for release, s := range e.byFloor {
		if e.short(release, stop) {
			share += s - e.rescued[release]
		}
	}
	return share
}
