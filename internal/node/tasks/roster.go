package tasks

import (
	"sync"
	"time"

	"sluice.dev/sluice/internal/node/heartbeat"
)

// Roster has the tasks from sluice.Start that run in this process, or whose cells have yet to learn their results. Its zero value is ready.
type Roster struct {
	// heartbeats knows of those that run elsewhere.
	heartbeats heartbeat.Monitor
	exits      exits
	// Witness and Beacon know of those tasks' nodes.
	Witness heartbeat.Witness
	Beacon  heartbeat.Beacon
	// Keeper has the records of kept tasks. It is set before the first begins.
	Keeper Keeper
	// Impatient, in a test kit, gives up any task of a node that has exited. The wait for its silence is in real time, which a kit cannot skip.
	Impatient bool

	mu    sync.Mutex
	cells map[string]*cellTasks
	total int
}

type cellTasks struct {
	byTimer map[string]*started
	// intakes counts the parcels of which the cell has taken a part or a result.
	intakes int
}

func (r *Roster) add(cell string, t *started) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.cells == nil {
		r.cells = map[string]*cellTasks{}
	}
	if r.cells[cell] == nil {
		r.cells[cell] = &cellTasks{byTimer: map[string]*started{}}
	}
	r.cells[cell].byTimer[t.timer] = t
	r.total++
}

func (r *Roster) remove(cell string, t *started) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.cells[cell].byTimer, t.timer)
	if len(r.cells[cell].byTimer) == 0 {
		delete(r.cells, cell)
	}
	r.total--
}

func (r *Roster) has(cell, timer string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.of(cell).byTimer[timer] != nil
}

// of needs mu.
func (r *Roster) of(cell string) cellTasks {
	if tasks := r.cells[cell]; tasks != nil {
		return *tasks
	}
	return cellTasks{}
}

// noteIntake is for a task that is on the roster.
func (r *Roster) noteIntake(cell string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.cells[cell].intakes++
}

func (r *Roster) intakes(cell string) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.of(cell).intakes
}

// Count returns how many tasks it has.
func (r *Roster) Count() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.total
}

// Working reports whether it has any task but detached requests.
func (r *Roster) Working() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, tasks := range r.cells {
		for _, t := range tasks.byTimer {
			if t.work != nil {
				return true
			}
		}
	}
	return false
}

// Oldest returns the age of the oldest task, which is above zero if there is any.
func (r *Roster) Oldest() (age time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, tasks := range r.cells {
		for _, t := range tasks.byTimer {
			age = max(age, time.Since(t.began), 1)
		}
	}
	return age
}

// recheck has each of a cell's tasks ask the cell whether it is still wanted. The context of one that is not then ends.
func (r *Roster) recheck(cell string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, t := range r.of(cell).byTimer {
		t.news.Ring()
	}
}
