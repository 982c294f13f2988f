package custody

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/controller/leader"
	"sluice.dev/sluice/internal/protocol/cluster"
)

const (
	// A node that could not be fenced appends several times in passPause.
	passPause  = time.Second
	mostPasses = 30
)

// Moved is what came of a move.
type Moved struct {
	From cluster.Address `json:"from"`
	To   cluster.Address `json:"to"`
	// Same says that both addresses lead to one store.
	Same bool `json:"same,omitempty"`
	// Objects and Bytes are what this run copied.
	Objects int   `json:"objects"`
	Bytes   int64 `json:"bytes"`
	// Damaged has the keys that the old store could not read. They are damaged in the new one too.
	Damaged []string `json:"damaged,omitempty"`
}

// MoveOptions describe a move. If both files name one address, the store there is a copy, and says where its original is.
type MoveOptions struct {
	From, To cluster.Config
	// OriginalGone takes the copy in To as it is.
	OriginalGone bool
	// Confirm is called before the first change.
	Confirm  func(Moved) error
	Progress Progress
}

// Move makes another store the cluster's. It copies while the cluster serves. Then it deposes the leader and fences every log
// in the old store, and copies until nothing changes there. Only then does the new store open, so no write falls in between.
func Move(ctx context.Context, o MoveOptions) (Moved, error) {
	if o.From.Identity() != o.To.Identity() || o.From.Step() != cluster.Settled || o.To.Step() != cluster.Settled {
		return Moved{}, unfit("both cluster files must have the same secret, and no rotation may be under way")
	}
	m := &move{MoveOptions: o}
	err := m.run(ctx)
	return m.result, err
}

type move struct {
	MoveOptions
	result           Moved
	from, to         *store
	fromHome, toHome record.Record[cluster.Home]
}

func (m *move) run(ctx context.Context) (err error) {
	if m.to, err = reach(ctx, m.To); err != nil {
		return err
	}
	if m.toHome, err = m.to.home(ctx); err != nil {
		return err
	}
	if home := m.toHome.Value; m.From.Address().Equal(m.To.Address()) {
		switch {
		case home.Closed == cluster.Arriving:
			m.From = m.From.At(home.Other)
		case len(home.Addresses) == 0 || home.Has(m.To.Address()):
			return unfit("both cluster files name %s. Give the old store's with --cluster", m.to)
		default:
			m.From = m.From.At(home.Addresses[0])
		}
	}
	m.result = Moved{From: m.From.Address(), To: m.To.Address()}
	if m.from, err = reach(ctx, m.From); err == nil {
		m.fromHome, err = m.from.home(ctx)
	}
	switch gone := err != nil || m.fromHome.Revision == 0; {
	case ctx.Err() != nil:
		return context.Cause(ctx)
	case m.OriginalGone && gone:
		if err := m.Confirm(m.result); err != nil {
			return err
		}
		return m.to.adopt(ctx, "store move --original-gone", false, m.Progress)
	case m.OriginalGone:
		return unfit("the original at %s answers, so leave out --original-gone", m.from)
	case err != nil:
		return fmt.Errorf("%w. If that store is gone for good, and none of its nodes runs, add --original-gone to take the copy as it is", err)
	case gone:
		return unfit("no role of this version has run on %s. Upgrade the cluster first, or add --original-gone if that store has lost its data", m.from)
	}
	return m.betweenStores(ctx)
}

func (m *move) betweenStores(ctx context.Context) error {
	source := m.fromHome.Value
	switch {
	case !m.from.config.IsHome(ctx, m.from.Store, source):
		return unfit("%s is a copy. The cluster's store is at %s", m.from, source.Addresses[0])
	case source.Closed == cluster.Left && source.Other.Equal(m.result.To):
		return m.open(ctx)
	case source.Closed != "" && source.Closed != cluster.Leaving:
		return fmt.Errorf("%s: %w", m.from, source.Closure())
	case m.overlap(ctx, m.result.From.Prefix):
		if m.result.Same = m.result.From.Prefix == m.result.To.Prefix; !m.result.Same {
			return unfit("one of %s and %s lies within the other", m.from, m.to)
		}
		if !source.Has(m.result.To) {
			source.Addresses = append(slices.Clip(source.Addresses), m.result.To)
		}
		return m.from.setHome(ctx, &m.fromHome, source)
	case m.from.any(isWaiting):
		return unfit("%s has restarted, and is not yet vouched for. Start its controllers, or run `sluice store accept`", m.from)
	}
	if err := m.checkTarget(ctx); err != nil {
		return err
	}
	if err := m.checkPrograms(ctx); err != nil {
		return err
	}
	if err := m.Confirm(m.result); err != nil {
		return err
	}
	if err := m.transfer(ctx); err != nil {
		if m.fromHome.Value.Closed != "" && !errors.Is(err, errOvertaken) {
			err = fmt.Errorf("%w. The cluster serves nothing until you run this command again, or `sluice store move --cancel`", err)
		}
		return err
	}
	return m.open(ctx)
}

// overlap reports whether the two stores have keys in common, whatever their endpoints are called.
func (m *move) overlap(ctx context.Context, prefix string) bool {
	at := m.result.To
	if !strings.HasPrefix(at.Prefix, prefix) && !strings.HasPrefix(prefix, at.Prefix) {
		return false
	}
	at.Prefix = prefix
	ctx, cancel := context.WithTimeout(ctx, reachPatience)
	defer cancel()
	return cluster.Shares(ctx, m.from.Store, m.To.At(at))
}

// checkTarget fails unless all that the target has may be replaced: it is empty, a copy that has not run, or a store that the cluster has left.
func (m *move) checkTarget(ctx context.Context) error {
	home := m.toHome.Value
	if home.Unanswered {
		return unfit("an earlier move has had no answer to a change in %s, which could still land after the cluster has started there. "+
			"Move to another prefix or bucket, and delete this one. `sluice store move --cancel` lets the cluster serve meanwhile, if it is closed", m.to)
	}
	if m.toHome.Revision == 0 {
		listed, err := m.to.list(ctx, "")
		if i := slices.IndexFunc(listed, func(info bucket.Info) bool { return !isLocal(info.Key) }); i >= 0 {
			return unfit("%s is not empty: it has %q. Give the cluster a bucket or a prefix of its own", m.to, listed[i].Key)
		}
		return err
	}
	has, err := m.to.hasFleets(ctx)
	if has && home.Closed != cluster.Arriving && home.Closed != cluster.Left && m.to.config.IsHome(ctx, m.to.Store, home) {
		return unfit("%s is the store of a cluster that has fleets", m.to)
	}
	return err
}

func (m *move) transfer(ctx context.Context) error {
	if err := bucket.Probe(ctx, m.to.Bucket); err != nil {
		return err
	}
	meanwhile := "while the cluster serves"
	if m.fromHome.Value.Closed == cluster.Leaving {
		meanwhile = "while the old store stays closed"
		// After this swap, an earlier run can no longer end the move beside this one.
		if err := m.from.setHome(ctx, &m.fromHome, m.fromHome.Value); err != nil {
			return err
		}
	}
	target, err := takeTarget(ctx, m.to, &m.toHome, cluster.Home{
		Addresses: []cluster.Address{m.result.To}, Closed: cluster.Arriving, Other: m.result.From,
		Since: after(max(m.fromHome.Value.Since, m.toHome.Value.Since)), Accepted: m.fromHome.Value.Accepted,
	})
	if err != nil {
		return err
	}
	objects, err := newMirror(ctx, m.from, target, &m.result)
	if err != nil {
		return err
	}
	m.Progress("Copying to %s, %s.", m.to, meanwhile)
	if _, err := objects.pass(ctx); err != nil {
		return err
	}
	if err := objects.noteCopies(ctx); err != nil {
		return err
	}

	m.Progress("Copied %d objects. Closing the old store: the cluster serves nothing from now on.", m.result.Objects)
	closed := m.fromHome.Value
	closed.Closed, closed.Other = cluster.Leaving, m.result.To
	if err := m.from.setHome(ctx, &m.fromHome, closed); err != nil {
		return err
	}
	if err := leader.Close(ctx, m.from.Store); err != nil {
		return err
	}
	if err := m.settle(ctx, objects); err != nil {
		return err
	}
	if err := objects.verify(ctx); err != nil {
		return err
	}
	closed.Closed = cluster.Left
	return m.from.setHome(ctx, &m.fromHome, closed)
}

// settle fences and copies until a pass finds nothing to do. A node that is fenced can still swap a lease and delete its packs, until it notices.
func (m *move) settle(ctx context.Context, objects *mirror) error {
	watching, stop := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	watcher.Go(func() { m.tellOfRestart(watching) })
	defer func() { stop(); watcher.Wait() }()
	for passes := 1; ; passes++ {
		if err := m.checkNotCancelled(ctx); err != nil {
			return err
		}
		fenced, err := m.from.fenceAll(ctx)
		if err != nil {
			return err
		}
		changed, err := objects.pass(ctx)
		switch {
		case err != nil:
			return err
		case passes > 1 && fenced == 0 && len(changed) == 0:
			return nil
		case passes >= mostPasses && len(changed) > 0:
			return fmt.Errorf("something still writes to the old store, such as %q: end the nodes of every host", changed[0])
		}
		m.Progress("Fenced %d nodes, and copied %d changes.", fenced, len(changed))
		if err := clock.Sleep(ctx, m.from.Clock, passPause); err != nil {
			return err
		}
	}
}

// tellOfRestart says why a fence waits if the old store has restarted. It is closed, so no controller will vouch for it.
func (m *move) tellOfRestart(ctx context.Context) {
	for len(m.from.standings) > 0 && clock.Sleep(ctx, m.from.Clock, 2*passPause) == nil {
		if standings, _ := m.from.config.Store.Standings(ctx); slices.ContainsFunc(standings, isWaiting) { // It may be down.
			m.Progress("The old store has restarted. If it has its newest data, run `sluice store accept` with the old cluster file, and this goes on.")
			return
		}
	}
}

// checkNotCancelled also lets a leader in again, if this move has shut it out just after a cancellation.
func (m *move) checkNotCancelled(ctx context.Context) error {
	err := m.from.checkHeld(ctx, m.fromHome)
	if errors.Is(err, errOvertaken) {
		if now, unread := cluster.ReadHome(ctx, m.from.Store); unread == nil && now.Value.Closed == "" {
			return errors.Join(err, leader.Open(ctx, m.from.Store))
		}
	}
	return err
}

// open is the last step, once the old store has been left for good.
func (m *move) open(ctx context.Context) error {
	home := m.toHome.Value
	if m.toHome.Revision == 0 {
		return fmt.Errorf("the cluster was moved to %s, which is empty now. Bring back its data, or run `sluice cluster fork` on the old store", m.to)
	} else if home.Closed != cluster.Arriving || !home.Other.Equal(m.result.From) && !m.fromHome.Value.Has(home.Other) {
		return home.Closure() // It is open already, or a later move has closed it.
	}
	if err := errors.Join(m.to.endSession(ctx, home), m.to.Delete(ctx, []string{copiesKey})); err != nil {
		return err
	}
	if err := errors.Join(m.to.note(ctx, "store move from "+m.from.String()), leader.Open(ctx, m.to.Store)); err != nil {
		return err
	}
	home.Closed, home.Other = "", cluster.Address{}
	return m.to.setHome(ctx, &m.toHome, home)
}

// CancelMove opens a store that a move has closed, unless that move has ended. The part that was copied stays where it is, and closed.
func CancelMove(ctx context.Context, c cluster.Config) (target cluster.Address, _ error) {
	s, err := reach(ctx, c)
	if err != nil {
		return target, err
	}
	home, err := s.home(ctx)
	if err != nil {
		return target, err
	}
	next := home.Value
	if next.Closed != cluster.Leaving || !s.config.IsHome(ctx, s.Store, next) {
		return target, unfit("%s is not being moved", s)
	}
	// This swap comes first, so that a move which still runs cannot end after a leader has been let in.
	if err := s.setHome(ctx, &home, next); err != nil {
		return target, err
	}
	if err := leader.Open(ctx, s.Store); err != nil {
		return target, err
	}
	target, next.Closed, next.Other = next.Other, "", cluster.Address{}
	return target, s.setHome(ctx, &home, next)
}
