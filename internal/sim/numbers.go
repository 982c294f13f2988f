package sim

import (
	"context"
	"fmt"
	"path"
	"reflect"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/engine/nodelog"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/lease"
)

// numbers is the audit's own account of the numbers that nodes' records have taken, and of all that a release has ever stood for.
// The simulation's mu guards it.
type numbers struct {
	taken    map[string]int
	releases map[int]fleet.Release
}

// numberOf returns the highest number that the store has had for a node.
func (s *simulation) numberOf(name string) (release int) {
	n := s.node(name)
	if s.set(func() { release = s.numbers.taken[name] }); n != nil {
		release = max(release, n.Release)
	}
	return release
}

// releaseOf returns the number of a lease's holder, or zero if it has none.
func (s *simulation) releaseOf(l lease.Lease) int {
	return max(l.Holder.Release, s.numberOf(l.Holder.Name))
}

// identity is a node under its present number.
func (s *simulation) identity(n *node) lease.Node {
	id := n.Node
	id.Release = s.numberOf(n.Name)
	return id
}

// floored returns a lease with the floor that it has together with its holder's record.
func (s *simulation) floored(l lease.Lease) lease.Lease {
	l.Floor = max(l.Floor, s.releaseOf(l))
	return l
}

func (s *simulation) noteReleases(f fleet.Fleet) {
	s.set(func() {
		for _, r := range f.Releases {
			s.numbers.releases[r.Number] = r
		}
	})
}

// putNode checks each change of a node's record as it lands.
func (b *auditedBucket) putNode(ctx context.Context, key string, data []byte, when bucket.Condition) (string, error) {
	old, absent := b.Get(ctx, key)
	etag, err := b.Bucket.Put(ctx, key, data, when)
	if err != nil || absent != nil {
		return etag, err
	}
	was, wasErr := record.Decode[nodelog.State](key, old)
	is, isErr := record.Decode[nodelog.State](key, bucket.Object{Data: data})
	if wasErr == nil && isErr == nil {
		b.sim.auditWill(path.Base(key), was.Value, is.Value)
	}
	if n := b.sim.node(path.Base(key)); n != nil && isErr == nil && is.Value.Phase != nodelog.Open {
		b.sim.set(func() { n.fenced = true })
	}
	switch before, after := was.Value, is.Value; {
	case wasErr != nil, isErr != nil, after.Release == before.Release: // Some scenarios damage records.
	case after.Release < before.Release, before.Phase != nodelog.Open, after.Phase != nodelog.Open:
		b.sim.oracle.violate("promise 3: %s went from %+v to %+v", key, before, after)
	default:
		if err := b.sim.renumbered(b.sim.node(path.Base(key)), after.Release); err != nil {
			b.sim.oracle.violate("%v", err)
		}
	}
	return etag, nil
}

// renumbered takes in a node's new number, and fails if a controller should not have given it.
func (s *simulation) renumbered(n *node, release int) error {
	for _, l := range s.exposure.leasesOf(n.Name) {
		if err := s.groups.againstHolds(l.Range, l.Floor, release); err != nil {
			return err
		}
	}
	var was, is fleet.Release
	s.set(func() {
		s.numbers.taken[n.Name], was, is = release, s.numbers.releases[n.Release], s.numbers.releases[release]
	})
	proven := s.exposure.raise(n.Name, release)
	switch {
	case n.on == nil: // No controller runs it.
	case was.Digest != is.Digest || !sameConfig(was.Config, is.Config):
		return fmt.Errorf("%s runs %+v, and took the number of %+v", n.Name, was, is)
	case !proven:
		return fmt.Errorf("%s took the number of release %d, which has not passed its stops", n.Name, release)
	}
	return nil
}

// sameConfig takes an empty map for none.
func sameConfig(a, b fleet.Config) bool {
	same := func(x, y any, entries int) bool { return entries == 0 || reflect.DeepEqual(x, y) }
	return a.Limits == b.Limits && same(a.Env, b.Env, len(a.Env)+len(b.Env)) && same(a.Secrets, b.Secrets, len(a.Secrets)+len(b.Secrets))
}

func (e *exposure) leasesOf(holder string) (held []lease.Lease) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, l := range e.leases {
		if l.Holder.Name == holder {
			held = append(held, l.Lease)
		}
	}
	return held
}

// raise lifts the floors of a node's leases, and reports whether the release may be on every cell.
func (e *exposure) raise(holder string, release int) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, l := range e.leases {
		if l.Holder.Name == holder && l.Floor < release {
			e.count(l, -1)
			l.Floor = release
			e.count(l, +1)
			e.leases[l.Range] = l
		}
	}
	return e.proven[release]
}
