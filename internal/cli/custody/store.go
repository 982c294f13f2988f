// Package custody has the commands by which a person says what a store is: the cluster's new home, a second cluster, or all that is left.
//
// They need only the cluster file and the store, since no role runs on a store that is in doubt. Each can be run again after an interruption.
package custody

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/bucket/wire"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/controller/audit"
	"sluice.dev/sluice/internal/protocol/cluster"
)

// reachPatience is how long a store may take over a command's first call.
const reachPatience = 15 * time.Second

var (
	// ErrUnreachable means that a store does not answer.
	ErrUnreachable = errors.New("does not answer")
	// ErrUnfit means that a command does not fit its store, and has changed nothing.
	ErrUnfit = errors.New("nothing was changed")
	// errOvertaken ends a move that has been cancelled, or run again elsewhere.
	errOvertaken = errors.New("another command has taken this move over, or cancelled it")
)

func unfit(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrUnfit, fmt.Sprintf(format, args...))
}

// Progress is told of each step that takes time.
type Progress func(format string, args ...any)

// store is one that a command has reached.
type store struct {
	record.Store
	config cluster.Config
	// uncapped reads objects and listings of any size.
	uncapped bucket.Bucket
	// standings are its processes', as of the last connect. Only Sluice's own store has them.
	standings []wire.Standing
}

func reach(ctx context.Context, c cluster.Config) (*store, error) {
	s := &store{config: c}
	return s, s.connect(ctx)
}

// connect makes new clients, which have seen nothing of the store.
func (s *store) connect(ctx context.Context) (err error) {
	s.Clock = clock.System()
	if s.config, s.Bucket, err = s.config.Connect(ctx); err != nil {
		return err
	}
	access := s.config.Store
	access.Cap = bucket.Cap{}
	if s.uncapped, err = bucket.Open(access); err != nil {
		return err
	}
	asking, cancel := context.WithTimeout(ctx, reachPatience)
	defer cancel()
	if s.standings, err = bucket.Insist(asking, access.Standings); asking.Err() != nil && ctx.Err() == nil {
		return fmt.Errorf("the store at %s %w: %w", s, ErrUnreachable, err)
	}
	return err
}

func (s *store) String() string { return s.config.Address().String() }

func (s *store) any(is func(wire.Standing) bool) bool { return slices.ContainsFunc(s.standings, is) }

func isBehind(s wire.Standing) bool     { return s.Behind }
func isUnreadable(s wire.Standing) bool { return len(s.Unreadable) > 0 }
func isWaiting(s wire.Standing) bool    { return s.Waiting }

// home fails unless the store can be read, and is the cluster's or nobody's.
func (s *store) home(ctx context.Context) (record.Record[cluster.Home], error) {
	if s.any(isUnreadable) {
		return record.Record[cluster.Home]{}, unfit("the store at %s has stopped, since its index is corrupt. Run `sluice store accept` for it first", s)
	}
	if _, err := s.config.CheckOwner(ctx, s.Store); err != nil {
		return record.Record[cluster.Home]{}, fmt.Errorf("%s: %w", s, err)
	}
	return cluster.ReadHome(ctx, s.Store)
}

// setHome fails if another command has changed the record since it was read.
func (s *store) setHome(ctx context.Context, last *record.Record[cluster.Home], next cluster.Home) error {
	swapped, err := record.Swap(ctx, s.Store, cluster.HomeKey, *last, next)
	if errors.Is(err, record.ErrConflict) {
		return fmt.Errorf("another command or a starting role has changed %s in %s meanwhile: run this one again", cluster.HomeKey, s)
	}
	*last = swapped
	return err
}

// checkHeld fails with errOvertaken if another command has changed the record that this one wrote.
func (s *store) checkHeld(ctx context.Context, held record.Record[cluster.Home]) error {
	found, err := record.Read[cluster.Home](ctx, s.Store, cluster.HomeKey)
	if err == nil && found.Revision != held.Revision {
		return errOvertaken
	}
	return err
}

func (s *store) list(ctx context.Context, prefix string) ([]bucket.Info, error) {
	return bucket.Insist(ctx, func(ctx context.Context) ([]bucket.Info, error) { return s.uncapped.List(ctx, prefix, "") })
}

func (s *store) hasFleets(ctx context.Context) (bool, error) {
	fleets, err := s.list(ctx, cluster.FleetsPrefix)
	return len(fleets) > 0, err
}

// tell gives each process of Sluice's own store a person's word, and returns once they have all acted on it.
func (s *store) tell(ctx context.Context, word wire.Acceptance) error {
	pending := func(p wire.Standing) bool {
		if word.Loss != 0 {
			return p.Accepted != word.Loss
		}
		return isUnreadable(p) || p.Waiting && !word.Drop && !p.Behind
	}
	if !s.any(pending) {
		return nil
	}
	access := s.config.Store
	for standings := s.standings; slices.ContainsFunc(standings, pending); {
		// A process that acts on it may cut the reply off.
		if err := access.Accept(ctx, word); errors.Is(err, bucket.ErrRefused) {
			return err
		}
		err := clock.Sleep(ctx, s.Clock, 100*time.Millisecond)
		if err == nil {
			standings, err = bucket.Insist(ctx, access.Standings)
		}
		if err != nil {
			return err
		}
	}
	return s.connect(ctx)
}

// note adds to the audit trail what has been done.
func (s *store) note(ctx context.Context, action string) error {
	return audit.Trail{Store: s.Store}.Add(ctx, []audit.Entry{{Time: time.Now(), By: "the cluster file", Action: action}})
}

// after returns a value of cluster.Home's Since that is later than another.
func after(since uint64) uint64 { return max(uint64(time.Now().UnixMicro()), since+1) }

// localKeys matches those that are about one store, and not about the cluster in it.
var localKeys = regexp.MustCompile("^(" + strings.Join([]string{
	cluster.HomeKey + "$", copiesKey + "$", wire.WitnessPrefix, wire.PartsPrefix, cluster.StoresPrefix, bucket.ProbeKey + "-", "(meta|data/[^/]+)/proofs/",
}, "|") + ")")

func isLocal(key string) bool { return localKeys.MatchString(key) }
