package kernel

import (
	"context"
	"fmt"
	"runtime/pprof"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

var errScannerPanicked = fmt.Errorf("%w in a Scanner", ErrPanicked)

// workerLabel tells a running job's goroutine from all others in a profile. It serves another once that job has returned.
type workerLabel struct {
	ctx context.Context
	// shown is as a profile has it.
	shown string
}

var (
	lastWorkerLabel atomic.Uint64
	workerLabels    = sync.Pool{New: func() any {
		const key = "sluice_worker"
		value := strconv.FormatUint(lastWorkerLabel.Add(1), 10)
		return &workerLabel{pprof.WithLabels(context.Background(), pprof.Labels(key, value)), fmt.Sprintf("%q:%q", key, value)}
	}}
)

// scannerWatch fails the handlers that a Scanner's panic has left waiting for ever. Only their stacks show that.
type scannerWatch struct{ looking atomic.Bool }

const (
	// A handler that has rows open is looked at after firstLook, and again whenever its time has doubled.
	firstLook = 100 * time.Millisecond
	// restFactor keeps the looks to a twentieth of one core.
	restFactor = 19
)

func (w *scannerWatch) watch(r *Running) {
	if !w.looking.CompareAndSwap(false, true) {
		return
	}
	suspects := r.slowWithOpenRows()
	if len(suspects) == 0 {
		w.looking.Store(false)
		return
	}
	go func() {
		defer w.looking.Store(false)
		began := time.Now()
		stacks := deadlockedWorkers()
		for _, v := range suspects {
			// If it has returned, the label may be another's.
			if strings.Contains(stacks, v.worker.shown) && r.has(v) {
				v.cancel(overdueError{errScannerPanicked})
			}
		}
		time.Sleep(restFactor * time.Since(began))
	}()
}

// deadlockedWorkers returns their entries in the profile of goroutines. One that a handler has started has its label, but not its last frame.
func deadlockedWorkers() string {
	var profile, found strings.Builder
	_ = pprof.Lookup("goroutine").WriteTo(&profile, 1) // A builder does not fail.
	for entry := range strings.SplitSeq(profile.String(), "\n\n") {
		rest, matches := entry, true
		for _, function := range scanDeadlockFrames {
			if matches {
				_, rest, matches = strings.Cut(rest, function+"+")
			}
		}
		if matches && strings.Contains(rest, "kernel.(*Call).protect+") {
			found.WriteString(entry)
		}
	}
	return found.String()
}

// slowWithOpenRows returns the transactions that are due for a look.
func (r *Running) slowWithOpenRows() (found []*View) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for v := range r.views {
		if s := v.session.Load(); s == nil || !s.HasOpenRows() || v.reading.Load() {
			continue
		}
		if took := v.ownTime(); took >= max(firstLook, 2*v.lookedAt) {
			v.lookedAt, found = took, append(found, v)
		}
	}
	return found
}

func (r *Running) has(v *View) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	_, running := r.views[v]
	return running
}
