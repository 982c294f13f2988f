package owner

import (
	"context"
	"io"

	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

// Peer is a node as another node of its fleet sees it. Every call is safe to repeat or to deliver late.
type Peer interface {
	// Offer lists the packs of ranges that are about to move, and stops replacing them for a while.
	// It streams their tails to the heir, until the offer grows old.
	Offer(context.Context, Offer) ([]lease.Pack, error)
	// Expect returns once the node has what it can get of the packs, or fails if it will take no range.
	Expect(context.Context, Notice) error
	// Bequeath has the node keep commits of ranges that are about to move, and get ready to serve those that have closed.
	Bequeath(context.Context, Bequest) error
	// Inherit serves ranges whose whole tails the node has, and whose mark is saved.
	Inherit(context.Context, []Tail) error
	// Carry returns once the node's own log has, or names, the tails of ranges that it has inherited. Their giver may then make its will.
	Carry(context.Context, Estate) error
	// Settled returns once the lease of a range lags no mark of the node's.
	Settled(context.Context, keyspace.Range) error
	// Adopt serves ranges whose leases have been swapped to the node, or resolve to it.
	Adopt(context.Context, Parcel) error
	// Serving reports whether the named node is at this address and has not stopped. A closed port is a plain no.
	Serving(ctx context.Context, name string) (bool, error)
	// ReadPack streams the pages that the node has of a pack, as a sender does.
	ReadPack(context.Context, lease.Pack) (io.ReadCloser, error)
}

// Offer asks a holder for what Heir needs of some ranges.
type Offer struct {
	Ranges []keyspace.Range `json:"ranges"`
	Heir   lease.Node       `json:"heir"`
}

// Notice tells a node of packs that it will need.
type Notice struct {
	From lease.Node `json:"from"`
	To   string     `json:"to"`
	// Release, unless zero, is the number under which To will be granted ranges.
	Release int          `json:"release,omitempty"`
	Packs   []lease.Pack `json:"packs"`
	// Partial says that From has only working sets on its disk. To then fetches no more of the ranges than From has.
	Partial bool `json:"partial,omitempty"`
}

// Parcel brings a node leases that the store has accepted, and small packs that leases are about to name.
type Parcel struct {
	From   lease.Node     `json:"from"`
	Packs  []SmallPack    `json:"packs,omitempty"`
	Leases []lease.Record `json:"leases,omitempty"`
}

// SmallPack is a pack with its bytes.
type SmallPack struct {
	Pack lease.Pack `json:"pack"`
	Data []byte     `json:"-"`
}

// maxInlinePack is the largest pack that travels in a parcel.
const maxInlinePack = 256 << 10

// Offer implements Peer.
func (e *Engine) Offer(ctx context.Context, o Offer) ([]lease.Pack, error) {
	return e.giver.offer(ctx, o), nil
}

// Bequeath implements Peer.
func (e *Engine) Bequeath(ctx context.Context, b Bequest) error { return e.heir.receive(ctx, b) }

// Inherit implements Peer.
func (e *Engine) Inherit(_ context.Context, tails []Tail) error { return e.heir.inherit(tails) }

// Carry implements Peer.
func (e *Engine) Carry(ctx context.Context, estate Estate) error {
	return e.heir.carry(ctx, estate)
}

// Settled implements Peer.
func (e *Engine) Settled(ctx context.Context, span keyspace.Range) error {
	return e.giver.settler.await(ctx, span)
}

// Expect implements Peer.
func (e *Engine) Expect(ctx context.Context, n Notice) error {
	e.copier.noteGiver(n.From, n.Partial)
	return e.receiver.expect(ctx, n)
}

// Adopt implements Peer.
func (e *Engine) Adopt(ctx context.Context, parcel Parcel) error {
	return e.receiver.adopt(ctx, parcel, e.receiver.dirOf(parcel.From))
}

// Serving implements Peer.
func (e *Engine) Serving(_ context.Context, name string) (bool, error) {
	return name == e.Node.Name && e.ctx.Err() == nil, nil
}

// ReadPack implements Peer.
func (e *Engine) ReadPack(ctx context.Context, p lease.Pack) (io.ReadCloser, error) {
	return e.sender.open(ctx, p)
}
