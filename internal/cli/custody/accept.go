package custody

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/bucket/wire"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/controller/leader"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// Doubt is what keeps a store from serving, and what accepting it gives up.
type Doubt struct {
	// Waiting says that it has restarted, and Absent names the controllers that have not vouched for it.
	Waiting bool     `json:"waiting"`
	Absent  []string `json:"absent,omitempty"`
	// Unreadable has the keys that its index has lost.
	Unreadable []wire.Span `json:"unreadable,omitempty"`
	// Loss says that every write which it lacks is given up.
	Loss bool `json:"loss"`
}

// None reports whether there is nothing to accept.
func (d Doubt) None() bool { return !d.Waiting && !d.Loss && len(d.Unreadable) == 0 }

// AcceptOptions say what a person accepts.
type AcceptOptions struct {
	// Loss also gives up all writes that the store lacks, and every role starts again. A repeat with the same Key, unless that is empty, does not.
	Loss bool
	Key  string
	// Confirm, unless nil, is called before the first change.
	Confirm  func(Doubt) error
	Progress Progress
}

// Accept ends a store's doubt, if it has any.
func Accept(ctx context.Context, c cluster.Config, o AcceptOptions) (Doubt, error) {
	doubt, key := Doubt{Loss: o.Loss}, ""
	if o.Key != "" {
		key = fmt.Sprintf("%x", sha256.Sum256([]byte(o.Key)))
	}
	s, err := reach(ctx, c)
	if err != nil {
		return doubt, err
	}
	for _, p := range s.standings {
		doubt.Waiting, doubt.Absent, doubt.Unreadable = doubt.Waiting || p.Waiting, append(doubt.Absent, p.Awaited...), append(doubt.Unreadable, p.Unreadable...)
	}
	doubt.Absent = slices.Compact(slices.Sorted(slices.Values(doubt.Absent)))
	if s.any(isBehind) && !doubt.Loss {
		return doubt, unfit("%v. %s", bucket.ErrBehind, bucket.AcceptLoss)
	}
	if !s.any(isBehind) && !s.any(isUnreadable) {
		home, err := s.ownHome(ctx)
		if err != nil {
			return doubt, err
		}
		if key != "" && home.Value.Key == key && home.Value.Closed == "" {
			doubt.Loss = false
		} else if doubt.Loss && home.Value.Closed == cluster.Leaving {
			return doubt, home.Value.Closure()
		}
	}
	if doubt.None() {
		return doubt, nil
	}
	if o.Confirm != nil {
		if err := o.Confirm(doubt); err != nil {
			return doubt, err
		}
	}
	word := wire.Acceptance{Drop: len(doubt.Unreadable) > 0}
	if doubt.Loss {
		word.Loss = after(0)
	}
	if err := s.tell(ctx, word); err != nil {
		return doubt, err
	}
	if !doubt.Loss {
		// Controllers may find at once that the store is behind, and it then takes no note.
		noting, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		if err := s.note(noting, "store accept"); err != nil {
			o.Progress("The audit trail lacks this: %v", err)
		}
		return doubt, nil
	}
	home, err := s.ownHome(ctx)
	if err != nil {
		return doubt, err
	}
	return doubt, s.startOver(ctx, home, cluster.Home{Addresses: home.Value.Addresses, Key: key}, "store accept --loss", o.Progress)
}

// ownHome is home for a store that must be no copy, and no part of a move.
func (s *store) ownHome(ctx context.Context) (record.Record[cluster.Home], error) {
	home, err := s.home(ctx)
	if err == nil {
		if _, err = s.config.CheckHome(ctx, s.Store); errors.Is(err, cluster.ErrClosed) && slices.Contains([]cluster.Closure{cluster.Accepting, cluster.Leaving}, home.Value.Closed) {
			err = nil
		}
	}
	return home, err
}

// Fork makes a copy of a store a cluster of its own. It neither changes the original, nor needs it.
func Fork(ctx context.Context, c cluster.Config, progress Progress) error {
	s, err := reach(ctx, c)
	if err != nil {
		return err
	}
	return s.adopt(ctx, "cluster fork", true, progress)
}

// adopt makes a copy its cluster's store, with what it has. A fork's fleets are no longer the original's.
func (s *store) adopt(ctx context.Context, command string, forks bool, progress Progress) error {
	home, err := s.home(ctx)
	if err != nil {
		return err
	}
	switch has, err := s.hasFleets(ctx); {
	case err != nil:
		return err
	case home.Value.Closed == cluster.Arriving:
		return unfit("%s has only a part of %s, since a move did not end", s, home.Value.Other)
	case !has && home.Revision == 0:
		return unfit("%s has no copy of a cluster's store", s)
	case home.Value.Closed != cluster.Left && home.Value.Closed != cluster.Accepting && s.config.IsHome(ctx, s.Store, home.Value):
		return unfit("%s is a cluster's own store, and no copy", s)
	}
	if err := s.tell(ctx, wire.Acceptance{}); err != nil {
		return err
	}
	if forks { // It comes first, since another command may end what this one begins.
		if err := s.amendFleets(ctx, progress, fleet.Fleet.Forked); err != nil {
			return err
		}
	}
	return s.startOver(ctx, home, cluster.Home{Addresses: []cluster.Address{s.config.Address()}}, command, progress)
}

// startOver voids all that any process knows from before. Running roles exit, and hosts end their nodes before they are listed again.
func (s *store) startOver(ctx context.Context, home record.Record[cluster.Home], next cluster.Home, command string, progress Progress) error {
	if home.Value.Closed == cluster.Leaving && home.Value.Has(s.config.Address()) {
		return home.Value.Closure()
	}
	mayRun, since := home.Revision == 0 || home.Value.Has(s.config.Address()), after(home.Value.Since)
	next.Closed, next.Since, next.Accepted = cluster.Accepting, since, since
	if err := s.setHome(ctx, &home, next); err != nil {
		return err
	}
	noticed := s.Clock.Now() + cluster.HomeEvery + time.Second
	progress("Closing the store, and fencing every node.")
	if err := leader.Close(ctx, s.Store); err != nil {
		return err
	}
	if _, err := s.fenceAll(ctx); err != nil {
		return err
	}
	if mayRun {
		if err := clock.Sleep(ctx, s.Clock, noticed-s.Clock.Now()); err != nil {
			return err
		}
	}
	for _, prefix := range []string{cluster.HostsPrefix, cluster.GatewaysPrefix, cluster.ControllersPrefix, wire.WitnessPrefix, wire.PartsPrefix} {
		if _, err := bucket.Insist(ctx, func(ctx context.Context) (struct{}, error) { return struct{}{}, s.DeleteAll(ctx, prefix) }); err != nil {
			return err
		}
	}
	if err := s.amendFleets(ctx, progress, withLoss); err != nil {
		return err
	}
	if err := errors.Join(s.note(ctx, command), leader.Open(ctx, s.Store)); err != nil {
		return err
	}
	next.Closed = ""
	return s.setHome(ctx, &home, next)
}

// Readdress records the address of a store whose one keeper chooses its ports, and knows that nothing runs on another copy.
func Readdress(ctx context.Context, c cluster.Config) error {
	_, objects, err := c.Connect(ctx)
	if err != nil {
		return err
	}
	s := record.Store{Bucket: objects, Clock: clock.System()}
	home, err := cluster.ReadHome(ctx, s)
	if next := home.Value; err == nil && home.Revision > 0 && !next.Has(c.Address()) {
		next.Addresses = []cluster.Address{c.Address()}
		_, err = record.Swap(ctx, s, cluster.HomeKey, home, next)
	}
	return err
}
