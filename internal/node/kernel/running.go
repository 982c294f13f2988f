package kernel

import (
	"errors"
	"fmt"
	"runtime/metrics"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"sluice.dev/sluice/internal/node/blackbox"
	"sluice.dev/sluice/internal/node/sched"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/evidence"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/launch"
	"sluice.dev/sluice/internal/protocol/logs"
)

const (
	// StuckAfter is when a handler begins to count in Traffic.Stuck.
	StuckAfter = evidence.HungAfter
	// maxLingering bounds a cell's handlers that have timed out and still run. Go cannot
	// stop them, so a cell that spins could otherwise take a core with each request.
	maxLingering = 2
)

var (
	// errCellUnfit refuses to run the app in a cell that endangers the node.
	errCellUnfit = errors.New("the cell is suspended")
	errStuck     = fmt.Errorf("it has been running for over %v; `sluice cluster profile NODE FILE --kind goroutine` shows where", StuckAfter)
)

// Event names what the app is called about, for the black box and the log. The app itself gets an app.Event.
type Event struct {
	ID blackbox.EventID
	// Kind and name describe it in the log, such as POST and a path.
	Kind, Name string
	// fromCell says that Name is another cell's.
	fromCell bool
}

// NewEvent returns the event that a callback's kind, its subject's name and a number identify.
func NewEvent(kind, name string, number uint64) Event {
	return Event{ID: blackbox.EventID(xxhash.Sum64String(kind) ^ xxhash.Sum64String(name) + number), Kind: kind, Name: name}
}

// NewEventFrom is NewEvent for what another cell has sent.
func NewEventFrom(kind, cell string, number uint64) Event {
	e := NewEvent(kind, cell, number)
	e.fromCell = true
	return e
}

// fields describe the event in a line of the log. Another cell's name has a field of its own, by which a purge finds the line.
func (e Event) fields() []any {
	if e.fromCell {
		return []any{"handler", e.String(), logs.FromKey, e.Name}
	}
	return []any{"handler", e.String()}
}

func (e Event) String() string { return strings.TrimSpace(fmt.Sprintf("%s %.200s", e.Kind, e.Name)) }

// Running knows in which cells the app's code is running.
type Running struct {
	mu  sync.Mutex
	box *blackbox.Box
	// views maps each transaction to its slot in the black box.
	views     map[*View]int
	freeSlots []int
	// lingering has the handlers that timed out and have not returned, and lingeringIn counts by cell those that may still run.
	// They have the last slots of the black box, but for freeLateSlots.
	lingering     map[*View]lingerer
	freeLateSlots []int
	lingeringIn   map[string]int
	// mostLingering is how many may linger before the node stops.
	mostLingering int
	// tasks has the cells whose tasks are in the black box. They have the first slots, but for freeTaskSlots.
	tasks         map[keyspace.Hash]*cellTasks
	freeTaskSlots []int
}

// lingerer is a handler that has timed out. Its slot is zero if it has none.
type lingerer struct {
	slot   int
	mayRun bool
	// purged says that its cell must not be named.
	purged bool
}

// lingeringEach is how many handlers may linger for each that may run.
const lingeringEach = 2

// slotsFor is how many the black box needs for so many handlers.
func slotsFor(most int) int { return (1 + lingeringEach) * most }

// newRunning has room for the given number of handlers, as the gate has.
func newRunning(most int, box *blackbox.Box) *Running {
	r := &Running{box: box, mostLingering: lingeringEach * most, views: map[*View]int{}, lingering: map[*View]lingerer{}, lingeringIn: map[string]int{}}
	for slot := range most {
		r.freeSlots = append(r.freeSlots, blackbox.TaskSlots+most-1-slot)
	}
	for slot := slotsFor(most) - 1; slot >= most; slot-- {
		r.freeLateSlots = append(r.freeLateSlots, blackbox.TaskSlots+slot)
	}
	r.tasks = map[keyspace.Hash]*cellTasks{}
	return r
}

// add notes that the app is about to run, unless it must not.
func (r *Running) add(v *View, e Event) error {
	hash := keyspace.HashOf(v.Cell)
	r.mu.Lock()
	defer r.mu.Unlock()
	if _, again := r.views[v]; again {
		return nil
	}
	if left := r.box.Quarantine(hash); left > 0 {
		r.box.Identify(v.Cell)
		return fmt.Errorf("%w for %v more: its code was running each time that its node died", errCellUnfit, left.Round(time.Second))
	}
	if r.lingeringIn[v.Cell] >= maxLingering {
		return fmt.Errorf("%w until its handlers that ran out of time return", errCellUnfit)
	}
	if len(r.freeSlots) == 0 { // Abandoned handlers are about to give theirs back.
		return sched.ErrNoCapacity
	}
	last := len(r.freeSlots) - 1
	r.views[v], r.freeSlots = r.freeSlots[last], r.freeSlots[:last]
	v.Event = e
	r.box.Set(r.views[v], hash, e.ID)
	return nil
}

// fatal reports whether an event has taken down two nodes in a row, as far as can be told.
func (r *Running) fatal(cell string, e Event) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.box.Fatal(keyspace.HashOf(cell), e.ID)
}

// suspension is as in Call.Suspension.
func (r *Running) suspension(cell string) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	return max(r.box.Quarantine(keyspace.HashOf(cell)), 0)
}

func (r *Running) remove(v *View) bool {
	slot, ok := r.views[v]
	if ok {
		delete(r.views, v)
		r.box.Set(slot, 0, 0)
		r.freeSlots = append(r.freeSlots, slot)
	}
	return ok
}

// returned notes that a transaction's worker has finished.
func (r *Running) returned(v *View) {
	r.mu.Lock()
	defer r.mu.Unlock()
	wasRunning := r.remove(v)
	if wasRunning && v.ctx.Err() == nil {
		r.box.Acquit(keyspace.HashOf(v.Cell), v.Event.ID)
	}
	late := r.lingering[v]
	delete(r.lingering, v)
	if late.slot != 0 {
		r.box.Set(late.slot, 0, 0)
		r.freeLateSlots = append(r.freeLateSlots, late.slot)
	}
	if late.mayRun {
		r.lingeringIn[v.Cell]--
		if r.lingeringIn[v.Cell] == 0 {
			delete(r.lingeringIn, v.Cell)
		}
	}
}

// abandon notes that nobody waits for a transaction's worker any more. It reports
// whether so many handlers linger that only a new process can get rid of them.
func (r *Running) abandon(v *View, timedOut, deadlocked bool) (swamped bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	wasRunning := r.remove(v)
	if wasRunning && timedOut {
		r.lingering[v] = r.linger(v, !deadlocked)
	}
	return len(r.lingering) > r.mostLingering
}

// linger keeps a handler that may still run in the black box, since it can yet kill the node. It needs mu.
func (r *Running) linger(v *View, mayRun bool) lingerer {
	late := lingerer{mayRun: mayRun}
	if !mayRun {
		return late
	}
	r.lingeringIn[v.Cell]++
	if last := len(r.freeLateSlots) - 1; last >= 0 {
		late.slot, r.freeLateSlots = r.freeLateSlots[last], r.freeLateSlots[:last]
		r.box.Set(late.slot, keyspace.HashOf(v.Cell), 0) // Its event is settled, and does not come again.
	}
	return late
}

// watchMemory notes in the black box whether the process is over its limit.
func (r *Running) watchMemory(limit int64) {
	memory := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	metrics.Read(memory)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.box.SetOverMemory(int64(memory[0].Value.Uint64()-memory[1].Value.Uint64()) > limit)
}

// Count returns how many handlers are running, and how many of them are stuck.
func (r *Running) Count() (all, stuck int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for v := range r.views {
		if v.stuck() {
			stuck++
		}
	}
	return len(r.views) + len(r.lingering), stuck + len(r.lingering)
}

// newlyStuck returns each stuck handler once.
func (r *Running) newlyStuck() (found []*View) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for v := range r.views {
		if !v.foundStuck && v.stuck() {
			v.foundStuck, found = true, append(found, v)
		}
	}
	return found
}

// Inherit learns what an earlier node on this host was doing when it died.
func (r *Running) Inherit(dir string, killed bool) {
	if dir != "" {
		r.InheritRemains(launch.ReadRemains(dir, killed))
	}
}

// InheritRemains is Inherit for a node that has ended on any host.
func (r *Running) InheritRemains(remains launch.Remains) {
	r.mu.Lock()
	release := r.box.Release()
	r.mu.Unlock()
	strikes := blackbox.Examine(remains, release)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.box.Inherit(strikes)
}

// Suspended lists the suspended cells whose names are known.
func (r *Running) Suspended() []control.Suspension {
	r.mu.Lock()
	defer r.mu.Unlock()
	all := r.box.Suspended()
	var held []string
	for v, late := range r.lingering {
		if !late.purged && r.lingeringIn[v.Cell] >= maxLingering {
			held = append(held, v.Cell)
		}
	}
	slices.Sort(held)
	for _, cell := range held {
		if !slices.ContainsFunc(all, func(s control.Suspension) bool { return s.Cell == cell }) {
			all = append(all, control.Suspension{Cell: cell})
		}
	}
	return all
}

// Forget drops the names of purged suspects. Their strikes stay, under their hashes.
func (r *Running) Forget(purged func(cell string) bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.box.Forget(purged)
	for v, late := range r.lingering {
		late.purged = late.purged || purged(v.Cell)
		r.lingering[v] = late
	}
}

// overdue returns the transactions that are stuck.
func (r *Running) overdue() (found []*View) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for v := range r.views {
		if v.stuck() {
			found = append(found, v)
		}
	}
	return found
}

// Renumber keeps the node's suspects for a successor that is started under its new number.
func (r *Running) Renumber(release int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.box.Renumber(release)
}

// cellTasks is the slot that a cell's running tasks share in the black box.
type cellTasks struct{ slot, count int }

// addTask notes that a task is about to run, and reports whether the black box had room.
func (r *Running) addTask(cell keyspace.Hash, event blackbox.EventID) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	tasks := r.tasks[cell]
	if tasks == nil {
		if len(r.tasks) == blackbox.TaskSlots {
			return false
		}
		tasks = &cellTasks{slot: len(r.tasks)}
		if last := len(r.freeTaskSlots) - 1; last >= 0 {
			tasks.slot, r.freeTaskSlots = r.freeTaskSlots[last], r.freeTaskSlots[:last]
		}
		r.tasks[cell] = tasks
	}
	tasks.count++
	r.box.Set(tasks.slot, cell, event)
	return true
}

// taskReturned undoes addTask. A task that was cut short has not shown that it is harmless.
func (r *Running) taskReturned(cell keyspace.Hash, event blackbox.EventID, whole bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if whole {
		r.box.Acquit(cell, event)
	}
	tasks := r.tasks[cell]
	tasks.count--
	if tasks.count == 0 {
		delete(r.tasks, cell)
		r.box.Set(tasks.slot, 0, 0)
		r.freeTaskSlots = append(r.freeTaskSlots, tasks.slot)
	}
}

// unlessDying runs f unless its goroutine is in a panic, which is about to end the process. It must be deferred itself.
// It is for what clears the black box, which has to show the next node whose code was running.
func unlessDying(f func()) {
	if p := recover(); p != nil {
		panic(p)
	}
	f()
}
