package telemetry

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// Each kind of line has a limit of its own, so that a flood of one kind hides no other.
const (
	linesPerSecond, linesAtOnce = 5, 50
	// tellDroppedAfter is how long after a line is dropped the log says so.
	tellDroppedAfter = time.Second
)

// Flood keeps failures from flooding a log, and says how many lines it has dropped. Its zero value is ready.
type Flood struct {
	mu sync.Mutex
	// kinds is by message. Messages are constants, so there are few.
	kinds map[string]*lineKind
}

type lineKind struct {
	log   *slog.Logger
	level slog.Level
	pace  *rate.Limiter
	// dropped counts the lines that the log has not been told of.
	dropped int
}

// Admit reports whether a line may be logged, and otherwise counts it. A message always has the same log and level.
func (f *Flood) Admit(log *slog.Logger, level slog.Level, message string) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	kind := f.kinds[message]
	if kind == nil {
		if f.kinds == nil {
			f.kinds = map[string]*lineKind{}
		}
		kind = &lineKind{log: log, level: level, pace: rate.NewLimiter(linesPerSecond, linesAtOnce)}
		f.kinds[message] = kind
	}
	if kind.pace.Allow() {
		return true
	}
	kind.dropped++
	if kind.dropped == 1 {
		time.AfterFunc(tellDroppedAfter, func() { f.tellDropped(message) })
	}
	return false
}

// tellDropped logs how many lines of one kind have been dropped since it last did, if any.
func (f *Flood) tellDropped(message string) {
	f.mu.Lock()
	kind := f.kinds[message]
	count := kind.dropped
	kind.dropped = 0
	f.mu.Unlock()
	if count > 0 {
		kind.log.Log(context.Background(), kind.level, "lines were dropped from the log", "line", message, "count", count)
	}
}

// Flush does not leave the last counts to a process that is about to exit.
func (f *Flood) Flush() {
	f.mu.Lock()
	messages := slices.Sorted(maps.Keys(f.kinds))
	f.mu.Unlock()
	for _, message := range messages {
		f.tellDropped(message)
	}
}
