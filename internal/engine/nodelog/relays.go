package nodelog

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/base/backoff"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/lane"
)

const (
	// A relay that is slow to close a node is asked for signs of life. It has firstPatience
	// for the first, and then laterPatience, since reading a lane for many fencers is hard work.
	firstPatience, laterPatience = 400 * time.Millisecond, 1500 * time.Millisecond
	// It also has as long as so many requests would take the fencer.
	patienceInTrips = 8
)

var probeGaps = backoff.Policy{First: 100 * time.Millisecond, Most: 800 * time.Millisecond}

// Relays is what a node knows of its fleet's relays. It uses them for its own log, and to fence others.
type Relays struct {
	store    record.Store
	dial     func(addr string) lane.Relay
	salvager *Salvager
	changed  clock.Bell

	mu     sync.Mutex
	chosen []string
}

// NewRelays returns a node's view, with none chosen. With no dial, none is ever called.
func NewRelays(ctx context.Context, s record.Store, dial func(addr string) lane.Relay) *Relays {
	return &Relays{store: s, dial: dial, salvager: NewSalvager(ctx, s), changed: clock.NewBell()}
}

// Choose names the relays to use from now on, the best first. No choice can harm a log.
func (r *Relays) Choose(addrs []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.dial != nil && !slices.Equal(addrs, r.chosen) {
		r.chosen = addrs
		r.changed.Ring()
	}
}

func (r *Relays) current() []string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.chosen
}

// closeAll closes a node in the lanes that its frozen record names, and returns what they have.
func (r *Relays) closeAll(ctx context.Context, node string, lanes []lane.Name, silent []string) (carried, error) {
	closed := make([]lane.Closed, len(lanes))
	group, ctx := errgroup.WithContext(ctx)
	// Safeguard: closing every named lane.
	for i, name := range lanes {
		group.Go(func() (err error) {
			closed[i], err = r.close(ctx, name, node, silent)
			return err
		})
	}
	err := group.Wait()
	return gather(closed), err
}

// close asks the lane's own relay, which can spare the lane. Then it asks those that every other fencer
// will ask too, so that a lane is read once however many nodes were lost with it.
func (r *Relays) close(ctx context.Context, name lane.Name, node string, silent []string) (lane.Closed, error) {
	order, tried := lane.CloseOrder{Lane: name.ID, Node: node}, append(slices.Clone(silent), "") // A stand-in for a lost record names no relay.
	for r.dial != nil {
		// A zone's hosts are found silent one by one, so the choice may well change meanwhile.
		left := slices.DeleteFunc(append([]string{name.Relay}, r.current()...), func(addr string) bool { return slices.Contains(tried, addr) })
		if len(left) == 0 {
			break
		}
		if closed, err := r.ask(ctx, r.dial(left[0]), order); err == nil {
			return closed, nil
		}
		tried = append(tried, left[0])
	}
	return r.salvager.Close(ctx, order)
}

// ask waits for a relay as long as it shows that it is alive and has the store, or the store is as slow for this node.
// To seal a lane and read it would then only add to the store's load, and drive every node that uses it to its own slots.
func (r *Relays) ask(ctx context.Context, relay lane.Relay, order lane.CloseOrder) (lane.Closed, error) {
	ctx, giveUp := context.WithCancel(ctx)
	defer giveUp()
	go func() {
		defer giveUp()
		clk := r.store.Clock
		patience, heard := firstPatience, clk.Now()
		for probes := 1; clock.Sleep(ctx, clk, probeGaps.After(probes)) == nil; probes++ {
			probe, cancel := clock.WithTimeout(ctx, clk, patience+2*slowTrip(r.store))
			_, err := relay.Join(probe)
			if cancel(); err == nil {
				patience, heard = laterPatience, clk.Now()
			} else if silent := clk.Now() - heard; silent > patienceInTrips*r.storeTrip(ctx, order.Lane) {
				return
			}
		}
	}()
	return relay.Close(ctx, order)
}

// storeTrip times an empty listing, which waits for every process of the store.
func (r *Relays) storeTrip(ctx context.Context, id string) time.Duration {
	began := r.store.Clock.Now()
	_, _ = laneSlots(id).list(ctx, r.store, math.MaxUint64) // It fails only once the answer no longer matters.
	return r.store.Clock.Now() - began
}

// carried is what lanes have of one node's log.
type carried struct {
	batches map[uint64][]byte
	// below says that every batch below it was saved.
	below uint64
	// damage, if any, may hide the log's end.
	damage error
	// quiets has what relays know of when the batches below some were first sent.
	quiets []control.Quiet
	// reads and pace are as in Evidence.
	reads int
	pace  func(context.Context, func() error) error
}

func gather(lanes []lane.Closed) (c carried) {
	c.batches = map[uint64][]byte{}
	for _, closed := range lanes {
		quiet := control.Quiet{For: closed.Quiet}
		for _, b := range closed.Batches {
			quiet.Next = max(quiet.Next, b.Number+1) // A node first sends its batches in order.
			if other, again := c.batches[b.Number]; again && !bytes.Equal(other, b.Data) {
				c.damage = fmt.Errorf("two copies of %s have saved different batches as number %d", b.Node, b.Number)
			}
			// Safeguard: telling a lost slot of a lane from a gap.
			c.batches[b.Number], c.below = b.Data, max(c.below, b.Below)
		}
		if c.quiets = append(c.quiets, quiet); closed.Damage != "" {
			c.damage = errors.New(closed.Damage)
		}
	}
	return c
}

// quietFor returns how long before its lanes were closed the node is known to have sent every batch below end.
func (c carried) quietFor(end uint64) (longest time.Duration) {
	for _, quiet := range c.quiets {
		// Safeguard: a relay's quiet time only for the log's last batch.
		if quiet.Next >= end {
			longest = max(longest, quiet.For)
		}
	}
	return longest
}
