package bench

import (
	"cmp"
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/worker"
)

// event is one of a fleet's.
type event struct {
	Time    time.Time `json:"time"`
	Message string    `json:"message"`
}

// eventsSince returns nothing if the leader cannot be asked. Amid faults, the rest is still worth measuring.
func (s *session) eventsSince(ctx context.Context, since time.Time) []event {
	events, _ := rig.JSON[[]event](ctx, s.cli, "events", s.Fleet)
	return slices.DeleteFunc(events, func(e event) bool { return !e.Time.After(since) })
}

// milestone says when the recoveries of some nodes reached one point, counted from the fault.
type milestone struct {
	what         string
	nodes        int
	median, last time.Duration
}

// describeRecovery adds the timeline of a trial in which nodes were lost. It goes by the cluster's clock and this machine's.
func (s *session) describeRecovery(ctx context.Context, r *Result, t trial) {
	// The fault may have been caused from outside, so it is dated by the first request that was held for long.
	before := min(int(t.began.at.Sub(t.started)/t.slice), len(t.fleet.Timeline))
	held := slices.IndexFunc(t.fleet.Timeline[before:], func(slice worker.Slice) bool { return slice.Waits.Max >= t.fleet.Waits().Max*2/3 })
	if held < 0 {
		return
	}
	struck := time.Unix(0, int64(t.started.Add(time.Duration(before+held)*t.slice)))
	logs, _ := s.cli.Run(ctx, "logs", s.Fleet, "--lines", "0") // A lost host's cannot be read, and the others' still come.
	for _, m := range timelineOf(struck, s.eventsSince(ctx, time.Unix(0, int64(t.began.at))), string(logs)) {
		name := strings.ReplaceAll(m.what, " ", "_")
		r.add(name+"_s", fmt.Sprintf("timeline: %s, median of %d", m.what, m.nodes), m.median.Seconds())
		if m.nodes > 1 {
			r.add(name+"_last_s", "timeline:   the last", m.last.Seconds())
		}
	}
}

var (
	replacement = regexp.MustCompile(`^starting \S+ on \S+ to replace `)
	// These are in the line that a taker logs. Its times count from when it got the order.
	recovered     = regexp.MustCompile(`recovered a node's ranges.*\blost\W+([\w.-]+)(.*)`)
	loggedTime    = regexp.MustCompile(`(\w+)\W+([\d.mµns]+s)`)
	takersReached = map[string]string{"lanes": "lanes closed", "reading": "log read", "waiting": "read lease over", "serving": "all ranges served"}
)

func timelineOf(struck time.Time, events []event, logs string) (timeline []milestone) {
	times, ordered := map[string][]time.Duration{}, map[string]time.Duration{}
	note := func(what string, at time.Duration) { times[what] = append(times[what], at) }
	for _, e := range events {
		at := e.Time.Sub(struck)
		if found := recovery.FindStringSubmatch(e.Message); found != nil && ordered[found[1]] == 0 {
			ordered[found[1]] = at
			note("recovery ordered", at)
		} else if replacement.MatchString(e.Message) {
			note("replacement started", at)
		}
	}
	for line := range strings.Lines(logs) {
		found := recovered.FindStringSubmatch(line)
		if found == nil || ordered[found[1]] == 0 {
			continue
		}
		for _, field := range loggedTime.FindAllStringSubmatch(found[2], -1) {
			if took, err := time.ParseDuration(field[2]); err == nil && takersReached[field[1]] != "" {
				note(takersReached[field[1]], ordered[found[1]]+took)
			}
		}
	}
	for what, at := range times {
		slices.Sort(at)
		timeline = append(timeline, milestone{what, len(at), at[len(at)/2], at[len(at)-1]})
	}
	slices.SortFunc(timeline, func(a, b milestone) int {
		return cmp.Or(cmp.Compare(a.median, b.median), strings.Compare(a.what, b.what))
	})
	return timeline
}
