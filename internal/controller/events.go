package controller

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"

	"sluice.dev/sluice/internal/controller/timing"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/controller/audit"
	"sluice.dev/sluice/internal/controller/leader"
	"sluice.dev/sluice/internal/controller/redact"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// clusterEvents stands for a fleet's ID in the key of the events that are no fleet's.
const clusterEvents = "cluster"

var errEventsUnread = &rpc.Error{Status: http.StatusServiceUnavailable, Message: "the store does not answer, and has the events so far"}

func eventsKey(fleetID string) string { return "meta/events/" + fleetID }

// journal keeps the recent events of one fleet, or of the cluster.
type journal struct {
	term          *term
	name, id, key string
	// close ends ctx and stops the saving, so that the events of a deleted fleet stay deleted.
	ctx             context.Context
	close           context.CancelFunc
	unsaved, urgent clock.Bell

	mu sync.Mutex
	// stored is nil until it has been read.
	stored *record.Record[[]fleet.Event]
	own    []fleet.Event
	count  uint64
	purged redact.Names
	// unaudited has the calls that the audit trail lacks. Unlike the events, it is never trimmed.
	unaudited []audit.Entry
	// orders has the events in the fleet's receipts. ordersDue says that they have yet to be compared with the rest.
	orders    []fleet.Event
	ordersDue bool
	// saved is the Seq of the last event in the store. saves is closed and replaced when that changes.
	saved uint64
	saves chan struct{}
}

func newJournal(ctx context.Context, t *term, name, id string) *journal {
	j := &journal{term: t, name: name, id: id, key: eventsKey(id), unsaved: clock.NewBell(), urgent: clock.NewBell(), saves: make(chan struct{})}
	j.ctx, j.close = context.WithCancel(ctx)
	t.spawn(j.keep)
	return j
}

func (j *journal) add(e fleet.Event) (seq uint64) {
	j.mu.Lock()
	defer j.mu.Unlock()
	e.Time = j.term.config.Calendar.Now()
	return j.append(e)
}

// append keeps the event's time. The caller has the lock.
func (j *journal) append(e fleet.Event) (seq uint64) {
	t := j.term
	t.config.Log.Info(e.Message, "fleet", j.name, "event", e.Kind)
	t.metrics.events.WithLabelValues(e.Kind).Inc()
	j.count++
	e.Seq, e.Message = t.Epoch<<32|j.count, j.purged.Text(e.Message)
	if e.By != "" {
		j.unaudited = append(j.unaudited, audit.EntryOf(j.name, j.id, e))
	}
	if j.own = append(j.own, e); j.count%fleet.KeptEvents == 0 {
		j.own = fleet.TrimEvents(j.own)
	}
	j.unsaved.Ring()
	return e.Seq
}

// follow copies the events in a fleet's receipts that no leader has copied yet. So an order has its event, whatever has
// become of its caller and of the leader that carried it out.
func (j *journal) follow(f fleet.Fleet) {
	orders := f.OrderEvents()
	j.mu.Lock()
	defer j.mu.Unlock()
	if slices.EqualFunc(orders, j.orders, fleet.Event.SameOrder) {
		return
	}
	j.orders, j.ordersDue = orders, true
	j.copyOrders()
}

// copyOrders has to wait until the stored events have been read. The caller has the lock.
func (j *journal) copyOrders() {
	if !j.ordersDue {
		return
	} else if j.stored == nil {
		j.unsaved.Ring()
		return
	}
	for _, e := range fleet.MissingOrders(j.orders, j.known()) {
		j.append(e)
	}
	j.ordersDue = false
}

// forget takes the names of purged cells out of the events so far. The next save stores that.
func (j *journal) forget(cells []string) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.purged.Add(cells)
	j.purged.Events(j.own)
}

// redacted returns the fleet's record without the names that have been forgotten.
func (j *journal) redacted(f fleet.Fleet) fleet.Fleet {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.purged.Fleet(f)
}

// record is add for an event that must not be lost. It returns once this leader has saved it within its lease.
func (j *journal) record(ctx context.Context, e fleet.Event) error {
	if e.Time.IsZero() {
		e.Time = j.term.config.Calendar.Now()
	}
	seq, repeats := j.repeated(e)
	if !repeats {
		events, stored := j.all(ctx)
		if stored == nil { // An earlier leader may have recorded this very call.
			return errEventsUnread
		}
		var err error
		if seq, err = j.addOnce(e, events); err != nil {
			return err
		}
	}
	for {
		j.mu.Lock()
		saved, saves := j.saved, j.saves
		j.mu.Unlock()
		if saved >= seq && j.term.Valid() {
			return nil
		}
		j.unsaved.Ring()
		j.urgent.Ring()
		if err := j.term.awaitClosing(ctx, j.ctx, j.name, saves); err != nil {
			return err
		}
	}
}

// repeated finds the call of an event among this leader's. It spares each page of a command for all cells a copy of all events.
func (j *journal) repeated(e fleet.Event) (seq uint64, found bool) {
	j.mu.Lock()
	defer j.mu.Unlock()
	for _, other := range slices.Backward(j.own) {
		if e.Repeats(other) {
			return other.Seq, true
		}
	}
	return 0, false
}

// addOnce is add, unless the event's call is among the earlier events or has been added since. One command may make many attempts at once.
func (j *journal) addOnce(e fleet.Event, earlier []fleet.Event) (seq uint64, _ error) {
	isSame := func(other fleet.Event) bool { return e.Repeats(other) || e.Call != "" && e.SameOrder(other) }
	if i := slices.IndexFunc(earlier, isSame); i >= 0 {
		return earlier[i].Seq, nil
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	if i := slices.IndexFunc(j.own, isSame); i >= 0 {
		return j.own[i].Seq, nil
	}
	if e.Kind == "cell" && len(j.unaudited) >= mostUnaudited {
		return 0, errTrailBehind
	}
	e.Time = j.term.config.Calendar.Now()
	return j.append(e), nil
}

// keep is the only writer of the stored events. A damaged record is replaced, which costs only the events of earlier leaders.
func (j *journal) keep() {
	t := j.term
	j.all(j.ctx) // Operators want the events most when the store is away, so they are read now.
	for t.await(j.ctx, j.unsaved) && t.sleep(j.ctx, timing.SaveEvents, j.urgent) {
		events, stored := j.all(j.ctx)
		if stored == nil || !t.Valid() || j.audit() != nil {
			j.unsaved.Ring()
			continue
		}
		current, err := record.Swap(j.ctx, t.store, j.key, *stored, events)
		if errors.Is(err, record.ErrDamaged) {
			current, err = replaceRecord(j.ctx, t, t.store, j.key, current, events)
		} else if errors.Is(err, record.ErrConflict) {
			j.urgent.Ring()
		}
		j.mu.Lock()
		if j.stored = &current; err == nil && len(events) > 0 {
			close(j.saves)
			j.saved, j.saves = events[len(events)-1].Seq, make(chan struct{})
		} else {
			j.unsaved.Ring()
		}
		j.mu.Unlock()
		if slices.ContainsFunc(current.Value, func(e fleet.Event) bool { return e.Seq>>32 > t.Epoch }) {
			t.end(leader.ErrDeposed)
		}
	}
}

// all returns earlier leaders' events, unless the store does not answer, followed by this one's.
func (j *journal) all(ctx context.Context) (events []fleet.Event, stored *record.Record[[]fleet.Event]) {
	t := j.term
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.stored == nil {
		j.mu.Unlock()
		ctx, cancel := t.timeout(ctx, timing.LoadEvents)
		found, err := record.Read[[]fleet.Event](ctx, t.store, j.key)
		cancel()
		j.mu.Lock()
		if err == nil || errors.Is(err, bucket.ErrNotFound) || errors.Is(err, record.ErrDamaged) {
			j.stored = cmp.Or(j.stored, &found)
		}
	}
	j.copyOrders()
	return j.known(), j.stored
}

// known is all for a caller that has the lock, and reads nothing.
func (j *journal) known() (events []fleet.Event) {
	if j.stored != nil {
		events = slices.DeleteFunc(slices.Clone(j.stored.Value), func(e fleet.Event) bool {
			// The last leader's save of an order's event may have landed after this one had made its own copy.
			copied := slices.ContainsFunc(j.orders, e.SameOrder) && slices.ContainsFunc(j.own, e.SameOrder)
			return e.Seq>>32 >= j.term.Epoch || copied
		})
		j.purged.Events(events)
	}
	return fleet.TrimEvents(append(events, j.own...))
}
