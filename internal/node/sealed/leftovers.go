package sealed

import (
	"bytes"
	"context"
	"regexp"
	"runtime/pprof"
	"strconv"
	"sync/atomic"
	"time"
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

func (tr *trail) leftovers() (map[string]int, error) {
	var profile bytes.Buffer
	now := time.Now()
	if err := pprof.Lookup("goroutine").WriteTo(&profile, 1); err != nil {
		return nil, err
	}
	running, counts := map[string]bool{}, map[string]int{}
	for _, match := range labelled.FindAllSubmatch(profile.Bytes(), -1) {
		running[string(match[1])] = true
	}
	for ; len(*tr) > 0 && now.Sub((*tr)[0].ended) >= leftAfter; *tr = (*tr)[1:] {
		if oldest := (*tr)[0]; running[oldest.id] {
			counts[oldest.route]++
		}
	}
	return counts, nil
}
