package routes

import (
	"context"
	"errors"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/link"
	"sluice.dev/sluice/internal/protocol/paths"
)

// This file has a gateway's side of a fleet's routes, which say what cell a path leads to. At any moment, all gateways lead a path to the same cell:
//
//   - A fleet that has had routes is served only under a readLease.
//   - Any other fleet gets its first routes only once a later release has every cell. So it needs a lease only for a node of a release that is unknown here.
//   - A path that has changed its cell waits until every lease on the former routes has ended.

const (
	routingPath = "/routes/routing"
	// formerKeyTime outlasts the ten minutes in which a request that a former cell has answered may be repeated.
	formerKeyTime = 10*time.Minute + link.RetryWindow + link.Extension
)

var (
	errRoutingUnread = errors.New("the gateway cannot tell which cell this path leads to, since the store does not answer")
	// ErrPathMoved is why a request or a socket no longer goes to the cell that was chosen for it.
	ErrPathMoved = errors.New("the fleet's routes have changed, and this path now leads elsewhere")
)

// routing is a fleet's, as of the release Newest.
type routing struct {
	fleet.Routing
	Newest int `json:"newest"`
}

// heardRouting is never changed, but for moved. Its times are by clock.Wary.
type heardRouting struct {
	routing
	// heard is when the gateway learned of it.
	heard time.Duration
	// moved is a time.Duration by which paths had last changed their cells. It can only get earlier, and routings with the same moves share it.
	moved *atomic.Int64
}

// Choice is where a path leads.
type Choice struct {
	// Found and Cell are as in paths.Table.CellOf, and Routed and Mount as in link.Request.
	Found  bool
	Cell   string
	Routed bool
	Mount  string
	// FormerCells has the other cells that the path led to, for as long as those may have the key of a request that is repeated.
	FormerCells []string
}

// router is the part of a View that knows the fleet's routes.
type router struct {
	lease readLease[*heardRouting]
	known atomic.Pointer[heardRouting]

	mu      sync.Mutex
	watches map[*pathWatch]struct{}
	// isKept says that keepLease is running.
	isKept bool
}

// pathWatch stands for a connection that stays with the cell of its path.
type pathWatch struct {
	uri, cell string
	moved     func()
}

func routingOf(f *Fleet) routing {
	if f.FrontDoor == nil {
		return routing{Newest: f.Newest}
	}
	return routing{f.FrontDoor.Routing, f.Newest}
}

// readRouting returns nil if the record is damaged or gone. Its routes cannot have changed then.
func readRouting(ctx context.Context, store record.Store, of recordQuery) (*routing, error) {
	found, err := fleet.ReadNewest(ctx, store, of.Name)
	if errors.Is(err, bucket.ErrNotFound) || errors.Is(err, record.ErrDamaged) || err == nil && found.Value.ID != of.ID {
		return nil, nil
	}
	return &routing{found.Value.Routing(), found.Value.Newest().Number}, err
}

func (v *View) fetchRouting(began time.Duration) (*heardRouting, bool) {
	read, ok := readOrAsk(v, routingPath, readRouting)
	if read == nil {
		return v.router.known.Load(), ok
	}
	return v.hear(*read, func(known *heardRouting) bool { return known.heard <= began }), true
}

// hear returns what it makes of some news. That becomes the known routing, if it replaces the last.
func (v *View) hear(news routing, replaces func(known *heardRouting) bool) *heardRouting {
	r := &v.router
	r.mu.Lock()
	defer r.mu.Unlock()
	known, now := r.known.Load(), v.table.store.Clock.Wary()
	if known != nil && reflect.DeepEqual(known.routing, news) {
		return known
	}
	next := &heardRouting{routing: news, heard: now, moved: new(atomic.Int64)}
	if next.moved.Store(int64(now)); known != nil && known.HasSameMoves(news.Routing) {
		next.moved = known.moved
	}
	if known == nil || replaces(known) {
		r.known.Store(next)
		if known != nil && !reflect.DeepEqual(known.Routing, news.Routing) {
			for w := range r.watches {
				r.check(w)
			}
		}
	}
	return next
}

// hearOfAge takes a leader's word that no path has moved for some time. So a gateway that starts later neither waits nor asks former cells anew.
func (v *View) hearOfAge(of fleet.Routing, age time.Duration) {
	r := &v.router
	r.mu.Lock()
	defer r.mu.Unlock()
	if known := r.known.Load(); known.HasSameMoves(of) {
		known.moved.Store(min(known.moved.Load(), int64(v.table.store.Clock.Wary()-age)))
	}
}

// check ends a watch whose path has moved. The caller has mu.
func (r *router) check(w *pathWatch) {
	if cell, _ := r.known.Load().cellOf(w.uri); cell != w.cell {
		delete(r.watches, w)
		go w.moved()
	}
}

// cellOf is for a request's URI that has had a cell.
func (r routing) cellOf(uri string) (cell string, routed bool) {
	if len(r.Routes)+len(r.Apart) == 0 {
		return paths.FirstSegment(uri), false
	}
	segments, ok := paths.Split(uri)
	if !ok {
		return "", true
	}
	table := r.TableFor(segments)
	cell, _ = table.CellOf(segments)
	return cell, len(table) > 0
}

// leasedRouting returns what a request that came at the time asked may go by.
func (v *View) leasedRouting(ctx context.Context, asked time.Duration) (*heardRouting, error) {
	leased, ok := v.router.lease.get(ctx, asked, func(granted *heardRouting) bool { return granted == v.router.known.Load() })
	if !ok {
		return nil, errRoutingUnread
	}
	return leased, nil
}

// HasHadRoutes reports false if a path's first segment names its cell, for all that is known. Confirm then has the last word.
func (v *View) HasHadRoutes() bool { return v.router.known.Load().Leased }

// Choose says where a path's segments lead. Before each attempt to get there, the caller must call Confirm.
func (v *View) Choose(ctx context.Context, segments []string) (Choice, error) {
	watch := v.table.store.Clock
	for {
		r := v.router.known.Load()
		if r.Leased {
			var err error
			if r, err = v.leasedRouting(ctx, watch.Wary()); err != nil {
				return Choice{}, err
			}
		}
		sinceChange := watch.Wary() - time.Duration(r.moved.Load())
		choice := r.choose(segments, sinceChange)
		// A path gets its new cell only once no gateway leads it to the old cell.
		if len(choice.FormerCells) == 0 || sinceChange >= fleet.DomainWait {
			return choice, nil
		}
		if clock.Sleep(ctx, watch, fleet.DomainWait-sinceChange) != nil {
			return Choice{}, errRoutingUnread
		}
	}
}

func (r routing) choose(segments []string, sinceChange time.Duration) Choice {
	table := r.TableFor(segments)
	choice := Choice{Routed: len(table) > 0, Mount: table.Mount(segments)}
	if choice.Cell, choice.Found = table.CellOf(segments); choice.Cell == "" || sinceChange > formerKeyTime {
		return choice
	}
	for _, former := range r.Former {
		if cell, _ := former.CellOf(segments); cell != "" && cell != choice.Cell && !slices.Contains(choice.FormerCells, cell) {
			choice.FormerCells = append(choice.FormerCells, cell)
		}
	}
	return choice
}

// Confirm returns nil if a client's request may go to its cell on a node of some release. It waits for the store for as long as the request's Window allows.
func (v *View) Confirm(ctx context.Context, request *link.Request, release int) error {
	r := v.router.known.Load()
	if r.needsLease(release) {
		ctx, cancel := context.WithTimeout(ctx, request.TimeLeft(true))
		defer cancel()
		var err error
		if r, err = v.attemptsRouting(ctx); err != nil {
			return err
		}
	}
	if !r.Leased && !request.Routed {
		return nil
	}
	if cell, routed := r.cellOf(request.URI); cell != request.Cell || routed != request.Routed {
		return ErrPathMoved
	}
	return nil
}

// ConfirmMessage is Confirm for a message of the socket that was opened at a URI. It outlasts a store that is away, until a deadline.
func (v *View) ConfirmMessage(ctx context.Context, uri, cell string, release int, deadline time.Time) error {
	if !v.router.known.Load().needsLease(release) {
		return nil
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	r, err := v.attemptsRouting(ctx)
	for err != nil && clock.Sleep(ctx, v.table.store.Clock, leaseRest) == nil {
		r, err = v.attemptsRouting(ctx)
	}
	if err != nil {
		return err
	}
	if now, _ := r.cellOf(uri); now != cell {
		return ErrPathMoved
	}
	return nil
}

// needsLease is for a call to a node of some release. One that is unknown here may have brought the first routes.
func (r *heardRouting) needsLease(release int) bool { return r.Leased || release > r.Newest }

// attemptsRouting returns what an attempt may go by. A read that has just been waited for will do, however slow the store is.
func (v *View) attemptsRouting(ctx context.Context) (*heardRouting, error) {
	return v.leasedRouting(ctx, v.table.store.Clock.Wary()-2*v.StoreLatency())
}

// WatchPath calls moved, on a goroutine of its own, once the gateway learns that a request's URI no longer leads to its cell.
func (v *View) WatchPath(uri, cell string, moved func()) (stop func()) {
	r, w := &v.router, &pathWatch{uri, cell, moved}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.watches == nil {
		r.watches = map[*pathWatch]struct{}{}
	}
	r.watches[w] = struct{}{}
	if r.check(w); !r.isKept {
		r.isKept = true
		go v.keepLease()
	}
	return func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		delete(r.watches, w)
	}
}

// keepLease renews the lease for as long as there are watches, since those bring no requests that would.
func (v *View) keepLease() {
	r, watch := &v.router, v.table.store.Clock
	isWatched := func() bool {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.isKept = len(r.watches) > 0
		return r.isKept
	}
	for clock.Sleep(v.life, watch, renewAfter) == nil && isWatched() {
		if v.HasHadRoutes() {
			_, _ = v.leasedRouting(v.life, watch.Wary()) // Connections outlast a store that is away.
		}
	}
}
