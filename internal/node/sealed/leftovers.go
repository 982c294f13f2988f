package sealed

import (
	"bytes"
	"context"
	"regexp"
	"runtime"
	"runtime/pprof"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/protocol/compare"
)

const (
	// A goroutine that ends within leftAfter of its trial was only finishing its work.
	leftAfter = 2 * time.Second
	// trialLabel is the profiler's label by which a goroutine is laid to a trial. Every goroutine inherits its starter's labels.
	trialLabel = "sluice-trial"
)

var (
	labelled  = regexp.MustCompile(`"` + trialLabel + `":"(\d+)"`)
	lastTrial atomic.Int64
)

// trail has the trials that have yet to be looked at for leftovers, the oldest first.
type trail []followed

type followed struct {
	id, route string
	ended     time.Time
}

func (tr *trail) follow(ctx context.Context, route string, trial func(context.Context)) {
	id := strconv.FormatInt(lastTrial.Add(1), 10)
	pprof.Do(ctx, pprof.Labels(trialLabel, id), trial)
	if route != "" {
		*tr = append(*tr, followed{id, route, time.Now()})
	}
}

// runningTrials returns the ids of those that have a goroutine.
func runningTrials() (map[string]bool, error) {
	var profile bytes.Buffer
	err, running := pprof.Lookup("goroutine").WriteTo(&profile, 1), map[string]bool{}
	for _, match := range labelled.FindAllSubmatch(profile.Bytes(), -1) {
		running[string(match[1])] = true
	}
	return running, err
}

func (tr *trail) leftovers() (map[string]int, error) {
	now, counts := time.Now(), map[string]int{}
	running, err := runningTrials()
	if slices.ContainsFunc(*tr, func(f followed) bool { return running[f.id] && now.Sub(f.ended) >= leftAfter }) {
		// The whole process may have stalled. Each short sleep gives its goroutines a turn, and one long sleep might not.
		for range 20 {
			time.Sleep(5 * time.Millisecond)
		}
		running, err = runningTrials()
	}
	if err != nil {
		return nil, err
	}
	for ; len(*tr) > 0 && now.Sub((*tr)[0].ended) >= leftAfter; *tr = (*tr)[1:] {
		if oldest := (*tr)[0]; running[oldest.id] {
			counts[oldest.route]++
		}
	}
	return counts, nil
}

func (s *server) lingers(context.Context, bool) (bool, error) {
	s.trying.Lock()
	defer s.trying.Unlock()
	running, err := runningTrials()
	return slices.ContainsFunc(s.trail, func(f followed) bool { return running[f.id] }), err
}

func (s *server) weigh(context.Context, bool) (compare.Weight, error) {
	s.trying.Lock()
	defer s.trying.Unlock()
	s.last = nil
	for range 2 { // A sync.Pool keeps its items through one collection.
		runtime.GC()
	}
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	return compare.Weight{Bytes: int64(memory.HeapAlloc), Goroutines: runtime.NumGoroutine()}, nil
}
