package owner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/base/backoff"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/engine/governor"
	"sluice.dev/sluice/internal/engine/nodelog"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

const (
	parallelLeases = 256
	previewReads   = 16
	// discardDelay lets the requests that were held for many lost nodes have the store first.
	discardDelay = 4 * time.Second
)

var exitChecks = backoff.Policy{First: 5 * time.Millisecond, Most: 500 * time.Millisecond}

// taker takes the ranges that no node can hand over: unheld ones, and those of a lost node.
type taker struct {
	*life
	granter *granter
	settler *settler

	mu sync.Mutex
	// recovering has the last recovery that was ordered of each lost node, until that ends.
	recovering map[string]*task
}

func nothingUnsaved() error { return nil }

// acquire serves the ranges whose leases are unheld or already name this node.
func (t *taker) acquire(o control.AcquireOrder) error {
	courier := t.granter.newCourier(t.self(), o.Dir)
	// These are read beside the leases, since a preview's requests are waiting.
	ahead := map[keyspace.Range]*traces{}
	for _, span := range o.Ranges[:min(len(o.Ranges), parallelLeases)] {
		ahead[span] = readTraces(t.life, span)
	}
	return eachLease(t.life, o.Ranges, func(current lease.Record) error {
		if current.Value.Holder.Name == "" {
			found := ahead[current.Value.Range]
			if found == nil {
				found = readTraces(t.life, current.Value.Range)
			}
			if err := found.check(current); err != nil {
				return unlessStale(t.life, current, err)
			}
			next, err := t.granter.prepare(t.ctx, current, current.Value, nil, courier)
			if next.TakenFrom = lease.Nobody; err == nil {
				current, err = lease.Swap(t.ctx, t.Store, current, next)
			}
			if err != nil {
				return err
			}
		}
		if current.Value.Holder.Name != t.Node.Name {
			return nil
		}
		if err := noteReached(t.life, current); err != nil {
			return err
		}
		return courier.deliver(current)
	})
}

// startRecovery lets an earlier recovery of the same node end first. An order is repeated when the store is slow, which is no time to do it all twice.
// For the same reason, one that had to wait is dropped if ctx has ended by then. It calls ended when this one has.
func (t *taker) startRecovery(ctx context.Context, o control.RecoverOrder, ended func()) *task {
	if len(o.Relays) > 0 {
		t.relays.Choose(o.Relays)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	earlier := t.recovering[o.Lost]
	var this *task
	this = startTask(func() error {
		defer ended()
		var err error
		if earlier != nil {
			_ = earlier.wait(t.ctx) // Whatever it has left undone is done now.
			err = context.Cause(ctx)
		}
		if err == nil {
			err = t.recoverFrom(o)
		}
		t.mu.Lock()
		defer t.mu.Unlock()
		if t.recovering[o.Lost] == this {
			delete(t.recovering, o.Lost)
		}
		return err
	})
	t.recovering[o.Lost] = this
	return this
}

func (t *taker) recoverFrom(o control.RecoverOrder) error {
	defer t.governor.Burst()()
	ctx, cancel := context.WithCancel(t.ctx)
	defer cancel()
	var log *nodelog.EndedLog
	var remains *nodelog.Remains
	var reading, waiting time.Duration
	began := t.clock.Now()
	ended := startTask(func() (err error) {
		log, err = nodelog.EndLog(ctx, t.Store, o.Lost, t.evidence(o))
		reading = t.clock.Now() - began
		return err
	})
	// The node's record is sealed beside the leases' swaps.
	fenced := startTask(func() error {
		err := ended.wait(ctx)
		if err == nil {
			err = log.AwaitReadLease(ctx)
		}
		if waiting = t.clock.Now() - began; err == nil {
			remains, err = log.Finish(ctx)
		}
		return err
	})
	var departed nodelog.Revisions
	notes := startTask(func() (err error) {
		if len(o.Moves) > 0 {
			departed, err = nodelog.ReadDepartures(ctx, t.Store, o.Lost)
		}
		return err
	})
	givers := map[string]func() error{}
	for name, quiet := range o.Others {
		givers[name] = onceTask(t.ctx, func() error { return t.relieve(name, quiet, o.SilentRelays) })
	}
	// Leases are read during the fence. If one is swapped meanwhile, the fencer's own swap finds out.
	var moves errgroup.Group
	var mu sync.Mutex
	taken := nodelog.Revisions{}
	note := func(span keyspace.Range, revision uint64) {
		mu.Lock()
		defer mu.Unlock()
		taken[span] = revision
	}
	moves.Go(func() error {
		if ended.wait(t.ctx) != nil {
			return nil
		}
		// The node closed these ranges before it saved their mark, so its read lease does not matter to them.
		// Safeguard: a fencer that completes a mark.
		return t.settler.asFencer(o.Lost, log.Remains, o.Dir)
	})
	for _, move := range o.Moves {
		courier := t.granter.newCourier(move.To, o.Dir)
		moves.Go(func() error {
			if err := t.checkTaker(move.To); err != nil {
				return err
			}
			return eachLease(t.life, move.Ranges, func(current lease.Record) error {
				if current.Value.Holder.Name != o.Lost {
					note(current.Value.Range, current.Revision)
					if current.Value.TakenFrom == o.Lost { // An earlier recovery has moved it.
						return nil
					}
					return t.unlessLagging(current, givers[current.Value.Holder.Name])
				}
				indexed, awaitNote := t.readAhead(current, move.To, o.Dir), t.noteForLost(current)
				if err := cmp.Or(ended.wait(t.ctx), notes.wait(t.ctx)); err != nil {
					return err
				}
				// The lease was resolved before the record was frozen, and its swap would not notice a will.
				// Safeguard: heeding the will in the frozen record.
				if log.Willed(current.Value) {
					return record.ErrConflict
				}
				// Safeguard: granting a marked range to nobody else.
				if _, marked := log.Heir(current.Value); marked {
					return nil
				}
				grant, err := t.takeOver(current, log, departed, courier, indexed, awaitNote)
				if err != nil {
					return unlessStale(t.life, current, err)
				}
				note(grant.Value.Range, grant.Revision)
				return courier.deliver(grant)
			})
		})
	}
	moved := startTask(moves.Wait)
	go func() {
		if len(o.Moves) > 0 && fenced.wait(t.ctx) == nil {
			<-moved.done
			t.tidyUp(remains, taken, moved.err == nil)
		}
	}()
	<-moved.done
	serving := t.clock.Now() - began
	switch failure, err := moved.err, fenced.wait(t.ctx); {
	case failure != nil:
		return failure
	case errors.Is(err, nodelog.ErrNoLog):
		return nil // The node never started, and none of these leases names it.
	case err != nil:
		return t.damage.note(t.ctx, err)
	case len(o.Moves) == 0:
		return discardLog(t.life, remains)
	}
	t.Log.Info("recovered a node's ranges", "lost", o.Lost, "lanes", (log.LanesClosed - began).String(), "reading", reading.String(), "waiting", waiting.String(), "serving", serving.String())
	return nil
}

// tidyUp says in a lost node's record which leases have been taken. If that is all of them, it deletes the log.
func (t *taker) tidyUp(remains *nodelog.Remains, taken nodelog.Revisions, all bool) {
	remains, err := remains.Record(t.ctx, t.Store, taken)
	if err == nil && all && (!t.governor.Crowded() || clock.Sleep(t.ctx, t.clock, discardDelay) == nil) {
		_ = discardLog(t.life, remains) // The controller orders a sweep too.
	}
}

// readAhead reads, while the fence goes on, the indexes of a range that this node is to take.
func (t *taker) readAhead(current lease.Record, to lease.Node, dir string) *task {
	packs, library := current.Value.Packs, t.granter.library
	if to.Name != t.Node.Name {
		packs = nil
	}
	return startTask(func() error {
		for _, p := range packs {
			library.shelf.Link(dir, p)
		}
		return library.eachPack(len(packs), func(i int) lease.Pack { return packs[i] }, func(i int) error {
			library.parseAhead(t.ctx, packs[i])
			return nil
		})
	})
}

// step counts a part of a recovery, unless that has failed.
func (t *taker) step(err error) error {
	if err == nil {
		t.recoverySteps.Add(1)
	}
	return err
}

func (t *taker) evidence(o control.RecoverOrder) nodelog.Evidence {
	pace := func(ctx context.Context, read func() error) error {
		return t.step(t.governor.RequestBeyondShare(ctx, read))
	}
	// Safeguard: the last report as the log's least end.
	known := nodelog.Evidence{Relays: t.relays, SilentRelays: o.SilentRelays, Quiet: o.Quiet, LogNext: o.LogNext, Pace: pace}
	if t.Confined { // A lost host may have had dozens of previews, whose logs are all in their own slots.
		known.Reads = previewReads
	}
	switch {
	case o.Exited && o.PortClosed:
		known.AwaitExit = func(context.Context, string) error { return nil }
	case o.Exited && !t.Confined:
		known.AwaitExit = func(ctx context.Context, addr string) error {
			return t.confirmExit(ctx, lease.Node{Name: o.Lost, Addr: addr})
		}
	}
	return known
}

// confirmExit returns nil once a node that is reported to have exited is not at its address. A supervisor
// can be wrong, as on a cloned machine.
func (t *taker) confirmExit(ctx context.Context, lost lease.Node) error {
	if lost.Addr == "" {
		return errors.New("the node's record has no address")
	}
	for failures := 1; ; failures++ {
		// Safeguard: a second witness to an exit.
		if serving, err := t.Dial(lost).Serving(ctx, lost.Name); err == nil && !serving {
			return nil
		}
		if err := clock.Sleep(ctx, t.clock, exitChecks.After(failures)); err != nil {
			return err
		}
	}
}

// checkTaker makes sure that a node has opened its log. A lease that named one that had not would look like lost data.
func (t *taker) checkTaker(to lease.Node) error {
	ctx, cancel := clock.WithTimeout(t.ctx, t.clock, catchUpPatience)
	defer cancel()
	return t.granter.notify(ctx, to, nil)
}

// relieve ends the log of a node that was lost together with its heir, and moves the leases that lag its marks.
// It takes no range from the node, so it leaves the rest of the fence to whoever does that, or deletes the log.
func (t *taker) relieve(giver string, quiet control.Quiet, silentRelays []string) error {
	ctx, cancel := context.WithCancel(t.ctx)
	defer cancel()
	log, err := nodelog.EndLog(ctx, t.Store, giver, nodelog.Evidence{Relays: t.relays, SilentRelays: silentRelays, Quiet: quiet})
	if err != nil {
		return err
	}
	return t.settler.asFencer(giver, log.Remains, "")
}

// unlessLagging returns a conflict if a lease that names another node was about to move: the lost node may be its heir.
// Relieve is nil unless that other node is lost too. If the lease does not move, the controller finds it again.
func (t *taker) unlessLagging(read lease.Record, relieve func() error) error {
	giver, span := read.Value.Holder, read.Value.Range
	ctx, cancel := clock.WithTimeout(t.ctx, t.clock, catchUpPatience)
	defer cancel()
	switch {
	case giver.Name == t.Node.Name:
		_ = t.settler.await(ctx, span)
	case relieve != nil:
		_ = relieve()
	case giver.Name != "" && !t.Confined:
		_ = t.Dial(giver).Settled(ctx, span)
	}
	if now, err := lease.Read(t.ctx, t.Store, span); err == nil && now.Value.Epoch > read.Value.Epoch {
		return record.ErrConflict
	}
	return nil
}

// unlessStale turns damage into a conflict if the lease has changed since it was read: the log need only fit the newest.
func unlessStale(l *life, read lease.Record, err error) error {
	if errors.Is(err, record.ErrDamaged) {
		now, failure := lease.ReadStored(l.ctx, l.Store, read.Value.Range)
		if failure != nil {
			return failure
		}
		// Safeguard: rereading a lease before calling its log damaged.
		if now.Revision > read.Revision {
			return record.ErrConflict
		}
	}
	return err
}

// takeOver saves a range's tail while the lost node's read lease runs out, so that only the swap follows.
func (t *taker) takeOver(current lease.Record, log *nodelog.EndedLog, departed nodelog.Revisions, courier *courier, indexed *task, awaitNote func(*nodelog.EndedLog) error) (grant lease.Record, _ error) {
	current, tail, err := t.granter.library.tailOf(current, log.Remains)
	if err != nil {
		return grant, err
	}
	// Safeguard: reading what a lease has reached before a takeover.
	if current.Revision < departed[current.Value.Range] {
		return grant, lease.OlderCopy(current, "a note under reached/"+current.Value.Holder.Name)
	}
	if !log.KnowsRevisions(current.Value.Range) {
		if err := readTraces(t.life, current.Value.Range).check(current); err != nil {
			return grant, err
		}
	}
	next := current.Value
	next.Age, next.Floor = log.Age(next), log.Floor(next)
	prepare := func() (err error) {
		next, err = t.granter.prepare(t.ctx, current, next, tail, courier)
		return err
	}
	if len(tail) == 0 { // It makes no request, and so says nothing of the store's pace.
		err = prepare()
	} else {
		err = t.step(t.governor.Request(governor.Writing(t.ctx), prepare))
	}
	if next.TakenFrom, err = current.Value.Holder.Name, cmp.Or(err, awaitNote(log)); err == nil {
		// Safeguard: a takeover that follows the read lease.
		err = log.AwaitReadLease(t.ctx)
	}
	if err == nil {
		// Requests wait for this alone, so it goes before any read that is still queued.
		err = t.governor.Request(governor.Urgent(governor.Writing(t.ctx)), func() (err error) {
			grant, err = lease.Swap(t.ctx, t.Store, current, next)
			return t.step(err)
		})
	}
	return grant, errors.Join(err, indexed.wait(t.ctx))
}

// eachLease calls visit for the leases that cover the ranges, at once, and reads
// them afresh whenever it meets record.ErrConflict. A failure does not stop the others.
func eachLease(l *life, ranges []keyspace.Range, visit func(lease.Record) error) error {
	defer l.governor.Burst()()
	var group errgroup.Group
	group.SetLimit(parallelLeases)
	reader := lease.NewReader(l.Store)
	for _, r := range ranges {
		group.Go(func() error {
			if !r.Valid() {
				return fmt.Errorf("%s is not a range", r)
			}
			var leaves []lease.Record
			err := l.governor.Request(l.ctx, func() (err error) {
				leaves, err = reader.Leaves(l.ctx, r)
				return err
			})
			for _, leaf := range leaves {
				failure := visit(leaf)
				if errors.Is(failure, record.ErrConflict) {
					failure = eachLease(l, []keyspace.Range{leaf.Value.Range}, visit)
				}
				err = errors.Join(err, failure)
			}
			return l.damage.note(l.ctx, err)
		})
	}
	return group.Wait()
}
