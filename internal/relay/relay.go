package relay

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/engine/nodelog"
	"sluice.dev/sluice/internal/protocol/lane"
)

// Tuning trades a write's wait, store requests and memory. None of it affects safety.
type Tuning struct {
	// Gap is the least time between two slots, and Window how many may be unsaved at once.
	Gap    time.Duration
	Window uint64
	// Copies is how many slots in a row a batch boards, unless one lands first. Copies fill a slot to no more than CopyBytes.
	Copies, CopyBytes int
	// HeldBytes bounds the batches that a lane has and their nodes' records have not passed.
	HeldBytes int
	// HostBytes bounds those of all fleets' lanes together.
	HostBytes int64
	// Upkeep is the pause between two looks at a lane. The waits below are no finer.
	Upkeep time.Duration
	// A node that has sent nothing for Silent has its record read. A batch that is known to be still needed after Stuck moves to a new slot.
	Silent, Stuck time.Duration
	// A lane's record is amended when its trim mark has moved, after any commit, after so many slots, or at this age if the lane has any.
	AmendSlots uint64
	AmendAge   time.Duration
}

// DefaultTuning is for 100 PUTs a second at most, unless slots are full.
func DefaultTuning() Tuning {
	return Tuning{
		Gap: 10 * time.Millisecond, Window: 64, Copies: 3, CopyBytes: 256 << 10, HeldBytes: 256 << 20, HostBytes: 512 << 20,
		Upkeep: time.Second, Silent: 3 * time.Second, Stuck: 45 * time.Second, AmendSlots: 128, AmendAge: 10 * time.Second,
	}
}

// Config is a relay's world.
type Config struct {
	// Life begins the IDs of lanes. No other process may ever have it.
	Life string
	// StoreOf returns a fleet's own part of the store.
	StoreOf func(fleetID string) record.Store
	Log     *slog.Logger
	Tuning
}

// Relay is one life of a relay.
type Relay struct {
	config  Config
	ctx     context.Context
	metrics *metrics
	// heldBytes adds up what the lanes hold. Lanes that accept at the same moment may each pass HostBytes by a batch.
	heldBytes atomic.Int64

	mu     sync.Mutex
	fleets map[string]*fleet
	lanes  int
}

// New returns a relay that does nothing until a node joins it, and runs until ctx ends.
func New(ctx context.Context, c Config) *Relay {
	return &Relay{config: c, ctx: ctx, metrics: newMetrics(), fleets: map[string]*fleet{}}
}

// fleet is the relay as one fleet's nodes see it.
type fleet struct {
	*Relay
	id       string
	ctx      context.Context
	end      context.CancelFunc
	store    record.Store
	salvager *nodelog.Salvager
	// present is nil until a node joins. The relay's mu guards it.
	present *carrier

	guarding sync.Once
	handler  http.Handler
}

// For returns the relay as a fleet's nodes see it. They reach nothing of any other fleet's through it.
func (r *Relay) For(fleetID string) lane.Relay { return r.fleet(fleetID) }

func (r *Relay) fleet(fleetID string) *fleet {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.fleets[fleetID] == nil {
		f := &fleet{Relay: r, id: fleetID, store: r.config.StoreOf(fleetID)}
		f.ctx, f.end = context.WithCancel(r.ctx)
		f.salvager = nodelog.NewSalvager(f.ctx, f.store)
		r.fleets[fleetID] = f
	}
	return r.fleets[fleetID]
}

// Forget stops writing for a deleted fleet, and drops all that is held of it.
func (r *Relay) Forget(fleetID string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if f := r.fleets[fleetID]; f != nil {
		f.end()
		delete(r.fleets, fleetID)
	}
}

// Join implements lane.Relay.
func (f *fleet) Join(ctx context.Context) (lane.Ride, error) {
	f.mu.Lock()
	if f.present == nil || f.present.ctx.Err() != nil {
		f.lanes++
		f.present = startCarrier(f, fmt.Sprint(f.config.Life, "-", f.lanes))
	}
	c := f.present
	f.mu.Unlock()
	return lane.Ride{Lane: c.id, Save: c.accept, Ask: c.ask, Over: c.ctx.Done()}, c.admit(ctx)
}

var (
	errOver    = errors.New("the lane has ended")
	errStalled = errors.New("the relay cannot save")
)

func checkID(id string) error {
	if !lane.ValidID(id) {
		return &rpc.Error{Status: http.StatusBadRequest, Message: fmt.Sprintf("%.80q is not a lane", id)}
	}
	return nil
}

// ReadAhead implements lane.Relay.
func (f *fleet) ReadAhead(_ context.Context, id string) error {
	err := checkID(id)
	if err == nil {
		f.salvager.ReadAhead(id)
	}
	return err
}

// Close implements lane.Relay.
func (f *fleet) Close(ctx context.Context, o lane.CloseOrder) (lane.Closed, error) {
	if err := checkID(o.Lane); err != nil {
		return lane.Closed{}, err
	}
	f.mu.Lock()
	c := f.present
	f.mu.Unlock()
	if c != nil && c.id == o.Lane {
		if closed, err := c.close(ctx, o.Node); !errors.Is(err, errOver) {
			return closed, err
		}
	}
	return f.salvager.Close(ctx, o)
}
