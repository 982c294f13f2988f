package blackbox

import (
	"context"
	"os"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// mirrorEvery is how far the file may lag, apart from the end of the log.
	mirrorEvery = 250 * time.Millisecond
	// mirrorPatience is how long an answer waits for that end to be in the file.
	mirrorPatience = 50 * time.Millisecond
)

// mirror copies a box that is in memory to its file, for a death that the node's parent shares. Only its own goroutine touches the disk.
type mirror struct {
	// changed says that the file lags. changes gets a value when it begins to.
	changed atomic.Bool
	changes chan struct{}
	logEnds chan logEnd
	// stalled says that an answer has given up, and that no write has ended since.
	stalled atomic.Bool
}

// logEnd is the record at logWord. saved is closed once it has been written.
type logEnd struct {
	record []byte
	saved  chan struct{}
}

// startMirror owns the file until ctx ends.
func startMirror(ctx context.Context, words []byte, file *os.File) *mirror {
	m := &mirror{logEnds: make(chan logEnd, 1), changes: make(chan struct{}, 1)}
	go func() {
		defer file.Close()
		var due <-chan time.Time
		// A write that fails leaves an earlier record. One that is torn reads as none, and is written again.
		for ctx.Err() == nil {
			select {
			case end := <-m.logEnds:
				_, _ = file.WriteAt(end.record, 8*logWord)
				m.stalled.Store(false)
				close(end.saved)
			case <-m.changes:
				due = time.After(mirrorEvery)
			case <-due:
				m.changed.Store(false)
				_, _ = file.WriteAt(words[:8*logWord], 0)
				_, _ = file.WriteAt(words[8*firstSuspect:], 8*firstSuspect)
			case <-ctx.Done():
			}
		}
	}()
	return m
}

func (m *mirror) noteChange() {
	if m != nil && !m.changed.Load() && !m.changed.Swap(true) {
		select {
		case m.changes <- struct{}{}:
		default:
		}
	}
}

// saveLogEnd is for one caller at a time. The result waits until the record is in the file, unless the disk hangs.
func (m *mirror) saveLogEnd(record []byte) (await func()) {
	end := logEnd{slices.Clone(record), make(chan struct{})}
	select {
	case <-m.logEnds: // This one says more.
	default:
	}
	m.logEnds <- end
	return func() {
		if m.stalled.Load() {
			return
		}
		patience := time.NewTimer(mirrorPatience)
		defer patience.Stop()
		select {
		case <-end.saved:
		case <-patience.C:
			m.stalled.Store(true)
		}
	}
}
