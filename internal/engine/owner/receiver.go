package owner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/protocol/lease"
)

// receiver gets ready for the ranges that are coming to this node, and starts serving them.
type receiver struct {
	*life
	table   *table
	library *library
	copier  *copier
	books   *books

	mu   sync.Mutex
	dirs map[string]string // of other nodes on this host
}

func (r *receiver) noteDir(of lease.Node, dir string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.dirs[of.Name] = cmp.Or(dir, r.dirs[of.Name])
}

func (r *receiver) dirOf(n lease.Node) string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.dirs[n.Name]
}

// willTake fails unless this is the named node, and may be granted ranges under the number.
func (r *receiver) willTake(name string, release int) error {
	switch {
	case name != r.Node.Name:
		return fmt.Errorf("this is %s, not %s", r.Node.Name, name)
	// Safeguard: granting only under a number that the taker has.
	case release != 0 && release > r.number.get():
		return fmt.Errorf("%s has yet to take the number %d", r.Node.Name, release)
	case r.table.retired():
		return engine.ErrRetired
	}
	return nil
}

// expect is Peer.Expect.
func (r *receiver) expect(ctx context.Context, n Notice) error {
	if err := r.willTake(n.To, n.Release); err != nil {
		return err
	}
	dir, local := r.dirOf(n.From), r.library.shelf
	var copies errgroup.Group
	copies.SetLimit(r.CopiesAhead)
	for _, p := range n.Packs {
		copies.Go(func() error {
			// A pack that cannot be copied is read from the store when it is needed.
			if local.Link(dir, p); ctx.Err() == nil {
				_ = r.copier.copyFrom(ctx, p, n.From)
			}
			if local.Has(p) {
				ctx, cancel := clock.WithTimeout(ctx, r.clock, stall) // The copy may lack its index, and the store may be failing the pack.
				defer cancel()
				local.Keep([]lease.Pack{p}, offerStands)
				r.library.parseAhead(ctx, p)
			}
			return nil
		})
	}
	err := copies.Wait()
	return errors.Join(err, context.Cause(ctx), context.Cause(r.ctx))
}

// adopt is Peer.Adopt. It links the packs that are in dir.
func (r *receiver) adopt(ctx context.Context, parcel Parcel, dir string) error {
	for _, small := range parcel.Packs {
		r.library.shelf.PutLater(small.Pack, small.Data)
	}
	var group errgroup.Group
	gained := r.table.gained()
	for _, granted := range parcel.Leases {
		group.Go(func() error {
			l := granted.Value
			if l.Holder.Name != r.Node.Name || l.Split || !l.Range.Valid() {
				return fmt.Errorf("the lease of range %s is not for %s", l.Range, r.Node.Name)
			}
			h := newHolding(r.life, granted, parcel.From)
			resident, saveNote := r.link(h, dir), func() {}
			// Safeguard: noting every failover.
			if l.TakenFrom != "" && l.TakenFrom != lease.Nobody {
				saveNote = h.awaitNote(r.life)
			}
			if installed, err := r.table.install(h); !installed {
				h.end()
				r.table.caughtUp(granted)
				return err
			}
			go saveNote()
			r.load(ctx, h, resident)
			return nil
		})
	}
	err := group.Wait()
	// Warming goes through every range, and an heir is brought each of its leases.
	if r.table.gained() != gained {
		r.copier.warm()
	}
	return err
}

// link reports whether the indexes of all h's packs are on the disk, once those that are in dir have been linked.
func (r *receiver) link(h *holding, dir string) bool {
	resident := true
	for _, p := range h.lease().Value.Packs {
		resident = r.library.shelf.Link(dir, p) && r.library.shelf.Covers(p, indexOf(p)) && resident
	}
	r.copier.arrive(h)
	return resident
}

// load reads h's indexes, and waits for that only if they are on the disk. A range that
// cannot be loaded is still held: its requests get the reason.
func (r *receiver) load(ctx context.Context, h *holding, resident bool) {
	if resident {
		_ = r.books.load(ctx, h)
	} else {
		r.books.startLoading(h)
	}
}
