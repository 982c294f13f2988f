package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"sluice.dev/sluice/internal/bench/check"
	"sluice.dev/sluice/internal/bench/plot"
	"sluice.dev/sluice/internal/bench/traffic"
	"sluice.dev/sluice/internal/bench/worker"
	"sluice.dev/sluice/internal/store"
)

const (
	// aftermath is how long traffic is still judged once the action has ended.
	aftermath = 5 * time.Second
	// A rollout counts only within these limits on waits.
	tailLimit, waitLimit = 250 * time.Millisecond, 2 * time.Second

	steadySamples  = 5
	timelineSlices = 240
	previewRate    = 5
)

// moment is a time, and the store's and the leader's counters then.
type moment struct {
	at     check.Time
	stats  store.Stats
	leader readings
}

// trial is an action taken under traffic.
type trial struct {
	started check.Time
	// warmup has moments spread over the time before the action, which ran from began to ended and is judged until over.
	warmup             []moment
	began, ended, over moment
	// fleet covers the workload's fleet, and everyone its previews too. calm covers the fleet before the action.
	fleet, everyone, calm worker.Digest
	slice                 time.Duration
}

func (t trial) took() time.Duration { return t.ended.at.Sub(t.began.at) }

func (s *session) now(ctx context.Context) moment {
	var m moment
	if s.store != nil {
		ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
		defer cancel()
		m.stats, _ = s.store.Stats(ctx) // Without counters, or amid faults, the rest is still worth measuring.
	}
	m.leader, _ = s.readUsage(ctx, s.leader) // The figure is left out.
	m.at = traffic.Now()
	return m
}

func (s *session) load() traffic.Load {
	load := traffic.Standard(s.Rate)
	load.Writes, load.Gateways, load.Failover = s.Writes, s.Gateways, s.Failover
	if s.Subscribers {
		load.SubscribeEvery = s.CellsPerSubscriber
	}
	if s.Agents {
		load.WorkingSet = s.workingSet()
	}
	return load
}

// during sends a load to the fleet, and a little to its awake previews, while f runs.
func (s *session) during(ctx context.Context, load traffic.Load, f func() error) error {
	loads := map[string]traffic.Load{s.host(s.Fleet): load}
	for i := range min(s.Awake, s.Previews) {
		little := traffic.Standard(previewRate)
		little.Gateways, little.Failover = load.Gateways, load.Failover
		loads[s.host(s.previewName(i))] = little
	}
	err := s.Crew.Start(ctx, loads)
	if err == nil {
		err = f()
	}
	// Workers on other machines must be stopped even after an interrupt.
	stopping, cancel := context.WithTimeout(context.WithoutCancel(ctx), 3*time.Minute)
	defer cancel()
	return errors.Join(err, s.Crew.Stop(stopping))
}

// underTraffic measures act amid a load, and follows the spread of a release.
func (s *session) underTraffic(ctx context.Context, load traffic.Load, release int, act func() error) (t trial, err error) {
	s.sayf("Sending %s requests a second", grouped(load.Rate))
	since := time.Now()
	if err := s.during(ctx, load, func() error { return s.follow(ctx, &t, act) }); err != nil {
		return t, err
	}
	window := worker.Window{From: t.began.at, To: t.over.at, Since: t.started}
	if t.everyone, err = s.Crew.Digest(ctx, window); err != nil {
		return t, err
	}
	t.slice = max(t.over.at.Sub(t.started)/timelineSlices, 50*time.Millisecond)
	window.Host, window.Release, window.Slice = s.host(s.Fleet), uint32(release), t.slice
	window.Casualties = s.casualties(ctx, since)
	if t.fleet, err = s.Crew.Digest(ctx, window); err != nil {
		return t, err
	}
	// The first fifth of the warm-up is left out: connections are still being made.
	t.calm, err = s.Crew.Digest(ctx, worker.Window{From: t.started + (t.began.at-t.started)/5, To: t.began.at, Since: t.started, Host: window.Host})
	return t, err
}

func (s *session) follow(ctx context.Context, t *trial, act func() error) error {
	t.started = traffic.Now()
	if err := pause(ctx, s.Warmup/2); err != nil {
		return err
	}
	for range steadySamples {
		t.warmup = append(t.warmup, s.now(ctx))
		if err := pause(ctx, s.Warmup/2/steadySamples); err != nil {
			return err
		}
	}
	t.began = s.now(ctx)
	t.warmup = append(t.warmup, t.began)
	if s.Faults {
		s.sayf("Measuring from %v UTC, for at least %v", t.began.at, max(s.Hold, aftermath))
	}
	if err := act(); err != nil {
		return err
	}
	ended := traffic.Now()
	t.ended = s.now(ctx)
	t.ended.at = ended
	err := pause(ctx, max(aftermath, s.Hold-t.took()))
	t.over = s.now(ctx)
	return err
}

func pause(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// describe adds the figures that every trial has.
func (r *Result) describe(t trial) {
	waits := t.fleet.Waits()
	r.add("requests", "requests", float64(waits.Count))
	r.headline("failed", "failed", float64(t.everyone.Tally.Failed()))
	r.add("p50_ms", "wait, p50", ms(waits.Quantile(0.5)))
	r.add("p99_ms", "wait, p99", ms(waits.Quantile(0.99)))
	r.headline("p999_ms", "wait, p99.9", ms(waits.Quantile(0.999)))
	r.headline("steady_p999_ms", "wait before it, p99.9", ms(t.calm.Waits().Quantile(0.999)))
	r.headline("max_ms", "wait, longest", ms(waits.Max))
	if cold := t.fleet.Cold; cold.Count > 0 {
		r.add("cold_requests", "further requests, for cold cells or old rows", float64(cold.Count))
		r.headline("cold_p50_ms", "wait of those, p50", ms(cold.Quantile(0.5)))
		r.add("cold_p99_ms", "wait of those, p99", ms(cold.Quantile(0.99)))
		r.headline("cold_max_ms", "wait of those, longest", ms(cold.Max))
	}
	if spared := t.fleet.Spared; spared.Count > 0 {
		r.headline("others_p999_ms", "wait of cells that lost no node, p99.9", ms(spared.Quantile(0.999)))
		r.headline("others_sent_p999_ms", "the same once on a connection, p99.9", ms(t.fleet.SparedSent.Quantile(0.999)))
		r.add("connections", "requests that waited for a connection", float64(t.fleet.Connecting.Count))
		r.add("connecting_max_ms", "that wait, longest", ms(t.fleet.Connecting.Max))
		r.add("others_max_ms", "wait of cells that lost no node, longest", ms(spared.Max))
	}
	r.add("lag_p999_ms", "sent late by the generator, p99.9", ms(t.fleet.Lag.Quantile(0.999)))
	if others := t.everyone.Waits(); others.Count > waits.Count {
		r.add("preview_requests", "requests to previews", float64(others.Count-waits.Count))
	}
	failures := t.everyone.Failures
	commonest := slices.SortedFunc(maps.Keys(failures), func(a, b string) int { return failures[b] - failures[a] })
	for _, reason := range commonest[:min(len(commonest), 5)] {
		r.Failures = append(r.Failures, fmt.Sprintf("%d times %s", failures[reason], reason))
	}

	r.Chart = &plot.Chart{Span: t.took()}
	for i, slice := range t.fleet.Timeline {
		r.Chart.Points = append(r.Chart.Points, plot.Point{
			At:  t.started.Sub(t.began.at) + time.Duration(i)*t.slice + t.slice/2,
			P50: slice.Waits.Quantile(0.5), P99: slice.Waits.Quantile(0.99), Max: slice.Waits.Max,
			Rate: float64(slice.Waits.Count) / t.slice.Seconds(), Failed: slice.Failed, Cells: slice.Cells, Upgraded: slice.Upgraded,
		})
	}
}

// judge notes each limit on failures and waits that a trial broke.
func (s *session) judge(r *Result, t trial) {
	if s.Faults {
		r.headline("outage_s", "longest that a cell went without answering", t.outage().Seconds())
		return
	}
	if failed := t.everyone.Tally.Failed(); failed > 0 {
		r.missf("%d requests failed", failed)
	}
	waits := t.fleet.Waits()
	if waits.Count == 0 {
		r.missf("no request was sent")
	}
	if tail := waits.Quantile(0.999); tail > tailLimit {
		r.missf("p99.9 of waits is %v, above %v", tail.Round(time.Millisecond), tailLimit)
	}
	if waits.Max > waitLimit {
		r.missf("the longest wait is %v, above %v", waits.Max.Round(time.Millisecond), waitLimit)
	}
}

// outage is how long some cells went without answering: a gateway holds their requests, or else refuses them.
func (t trial) outage() time.Duration {
	firstFailure := t.over.at.Sub(t.began.at) - t.fleet.FirstFailureLead
	return max(t.fleet.Waits().Max, t.fleet.LastFailure-firstFailure)
}

// storeRate is the store's work in a second.
type storeRate struct{ requests, bytesIn, bytesOut float64 }

// steady returns the median rate of the warm-up. A mean that took in one of the
// nodes' periodic checkpoints would make the action look cheaper than it is.
func (t trial) steady() (storeRate, bool) {
	var rates []storeRate
	for i := 1; i < len(t.warmup); i++ {
		if work, ok := between(t.warmup[i-1], t.warmup[i]); ok {
			sum, seconds := work.Sum(anything), t.warmup[i].at.Sub(t.warmup[i-1].at).Seconds()
			rates = append(rates, storeRate{float64(sum.Requests) / seconds, float64(sum.BytesIn) / seconds, float64(sum.BytesOut) / seconds})
		}
	}
	if len(rates) == 0 {
		return storeRate{}, false
	}
	slices.SortFunc(rates, func(a, b storeRate) int { return cmp.Compare(a.requests, b.requests) })
	return rates[len(rates)/2], true
}

// between returns the store's work from one moment to another, if both have counters and a restart has not set them back.
func between(from, to moment) (store.Stats, bool) {
	counted := len(from.stats.Rows) > 0 && len(to.stats.Rows) > 0
	return to.stats.Since(from.stats), counted && to.stats.Sum(anything).Requests >= from.stats.Sum(anything).Requests
}

func ms(d time.Duration) float64 { return float64(d) / float64(time.Millisecond) }
