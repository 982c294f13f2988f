package judge

import (
	"math"
	"time"

	"sluice.dev/sluice/internal/protocol/evidence"
	"sluice.dev/sluice/internal/protocol/fleet"
)

const (
	// rejectionSlack is added to errorRate for 4xx, which clients cause as often as releases do.
	rejectionSlack = 0.2
	// A series is slow if slowShare of its calls are far above the old release's usualQuantile, which takes fewestTimed calls to know.
	slowShare, usualQuantile, fewestTimed = 0.2, 0.95, 10

	// A fault must have lasted, since bursts pass and holding a rollout harms nobody.
	mustLast = 3 * time.Second
	// Time counts for more if nothing has ever worked. It counts for far less if the fault
	// may not be the release's, unless nearlyAll of a kind of work fails.
	neverWorked, alone, aloneAndDown, nearlyAll = 3.0, 0.125, 0.3, 0.9
	// One slice of a quiet series stands for longestGap at most, and counts for a third of mustLast at most.
	longestGap = 3 * time.Second
	// Above the rate inBurst, cells that fail some calls in a row are nothing special.
	inBurst = 0.15
	// allClear good calls in a row show that an outage is over.
	allClear = 60
	// ampleSpread is a share of calls that shows several cells to be going wrong, however high the limit.
	ampleSpread = 0.25
)

// brokenPart is the part of errorRate that cells may break at, for each fault. They do so far less often than calls fail.
var brokenPart = [evidence.Faults]float64{evidence.Failed: 1.0 / 25, evidence.Rejected: 1.0 / 5}

// slack is how far the new release's rate of failures, or of rejections, may exceed the old one's.
func slack(limits fleet.Thresholds, rejections bool) float64 {
	if rejections {
		return float64(limits.ErrorRate) + rejectionSlack
	}
	return float64(limits.ErrorRate)
}

// standing is what the slices so far say of a series.
type standing struct {
	faults [evidence.Faults]measure
	slow   measure
	// slowOver is the time that counted as slow in the last slice, and usual the old release's.
	slowOver, usual time.Duration
	cells           [evidence.Faults]breakage
	// well is as wellAfter returns it.
	well [evidence.Faults]uint64
	// last is when the series last had a call.
	last time.Duration
}

// measure is one way in which a series may be worse. It takes both breadth and length to condemn.
type measure struct {
	// test has a fair sample, to which no one cell adds much.
	test test
	// lasted grows while all calls together are over their limit, as they last were at over, and shrinks while they are not.
	lasted, over time.Duration
}

// sight is what one slice shows of one measure.
type sight struct {
	fair, raw evidence.Share
	limit     float64
	// spread is the raw hits that were each in another cell than the last, or all of them if no other cell could be doing better.
	spread uint64
}

// over reports whether too many calls went wrong, and not by the doing of one cell.
func (s sight) over() bool {
	return s.raw.Rate() > s.limit && float64(s.spread) > min(s.limit, ampleSpread)*float64(s.raw.Of)
}

// with returns the measure after a slice that stands for some time, and has some weight.
func (m measure) with(s sight, span time.Duration, weight float64, now time.Duration) measure {
	if m.test = m.test.with(s.fair, s.limit); s.over() {
		m.lasted, m.over = min(m.lasted+min(time.Duration(weight*float64(span)), mustLast/3), 2*mustLast), now
	} else { // A slice counts by the faults that it was allowed and did not have.
		if now-m.over > mustLast { // The fault has ended. Unless it is forgotten at the full rate, separate outages add up.
			weight = 1
		}
		m.lasted -= min(m.lasted, time.Duration(min(weight, 1)*float64(span)*min(float64(s.raw.Of)*max(s.limit, 0.01), 2)))
	}
	return m
}

// breakage follows the cells that worked before they moved.
type breakage struct {
	// broken leaves out those that broke in a burst. chance is how likely the others were to fail so often in a row anyway.
	broken evidence.Share
	chance float64
	// hits and of are the fair sample of the last few seconds.
	hits, of float64
}

func (b breakage) with(broken, fair, old evidence.Share, span time.Duration) breakage {
	const priorCalls = 10
	kept := math.Exp(-span.Seconds() / mustLast.Seconds())
	b.hits, b.of, b.broken.Of = kept*b.hits+float64(fair.Hits), kept*b.of+float64(fair.Of), b.broken.Of+broken.Of
	if rate := max(b.hits/(b.of+priorCalls), old.Rate()); broken.Hits > 0 && rate < inBurst {
		b.broken.Hits, b.chance = b.broken.Hits+broken.Hits, max(b.chance, rate*rate*rate)
	}
	return b
}

// weigh returns a series' standing after a further slice of the new release's calls.
func (t *Trial) weigh(l *line, c *evidence.Counts, now time.Duration, limits fleet.Thresholds) standing {
	s := l.weighed
	if c.Calls+l.stuck == 0 {
		return s
	}
	old, span := l.baseline(), slice
	if s.last != 0 {
		span = min(now-s.last, longestGap)
	}
	s.last = now
	for f := range evidence.Faults {
		seen, slack := l.sight(c, f), slack(limits, f == evidence.Rejected)
		seen.limit = old.limit(f, slack)
		if t.CountsChronic {
			seen.limit = max(seen.limit, slack+old.withChronic(f))
		}
		if s.well[f] = wellAfter(s.well[f], seen.fair, old); s.well[f] < allClear && old.endedBadly(f, slack) {
			seen.limit = 1
		}
		s.faults[f] = s.faults[f].with(seen, span, l.weight(f, seen.raw), now)
		s.cells[f] = s.cells[f].with(c.Faults[f].Broken, seen.fair, old.last.Fair(f), span)
	}
	if s.usual = old.usual(); s.usual > 0 {
		s.slowOver = max(time.Duration(float64(s.usual)*limits.LatencyRatio), s.usual+limits.LatencySlack)
		slow, weight := evidence.Share{Hits: slowerThan(c.Slowed, s.slowOver), Of: c.Repeats}, alone
		if old.alongside() {
			weight = 1
		}
		s.slow = s.slow.with(sight{fair: slow, raw: slow, limit: slowShare, spread: slow.Hits}, span, weight, now)
	}
	return s
}

// sight lacks its limit.
func (l *line) sight(c *evidence.Counts, f evidence.Fault) sight {
	s := sight{fair: c.Fair(f), raw: c.Raw(f), spread: c.Faults[f].Spread}
	if l.all.Cells() <= 1 || l.all.Succeeded() == 0 {
		s.spread = s.raw.Hits
	}
	if f == evidence.Failed { // A cell whose handler hangs has no more calls to fail.
		s.raw.Hits, s.raw.Of, s.spread = s.raw.Hits+l.stuck, s.raw.Of+l.stuck, s.spread+l.stuck
	}
	return s
}

// weight is what time counts for. Without the old release a fault may be the world's, and in one cell of many it may be that cell's.
func (l *line) weight(f evidence.Fault, raw evidence.Share) float64 {
	old := l.baseline()
	switch excusable := !old.alongside() || l.all.Faults[f].Spread == 0 && old.all.Cells() > 1; {
	case excusable && l.kind == nil && raw.Rate() >= nearlyAll:
		return aloneAndDown
	case excusable:
		return alone
	case l.all.Succeeded() == 0:
		return neverWorked
	}
	return 1
}

// wellAfter counts the calls in a row that have gone well since the old release was last seen, up to allClear.
func wellAfter(well uint64, fair evidence.Share, old *baseline) uint64 {
	if old.alongside() || well < allClear && fair.Hits > 0 {
		return 0
	}
	return min(well+fair.Of, allClear)
}

// fewCalls is how many calls are the last few.
const fewCalls = 8

// endedBadly reports whether the old release was in trouble in its last few calls. There is no telling how much worse that has got.
func (b *baseline) endedBadly(f evidence.Fault, slack float64) bool {
	last := b.lastFault[f]
	return !b.alongside() && b.since-last.at < fewCalls && last.rate > b.all.Fair(f).Rate()+slack
}

// fewestFair is too small a fair sample to stand for the rest.
const fewestFair = 5

// typical is the share of some of the old release's calls that had a fault, leaving out what is only one cell's.
func (b *baseline) typical(c evidence.Counts, f evidence.Fault) evidence.Share {
	// When every cell fails, nearly all of their calls are left out of the fair sample.
	oneCellOfMany := c.Faults[f].Spread == 0 && b.all.Cells() > 1 && b.all.Succeeded() > 0
	if fair := c.Fair(f); fair.Of >= fewestFair || oneCellOfMany {
		return fair
	}
	return evidence.Share{Hits: c.Faults[f].Hits, Of: c.Calls}
}

// limit is the rate of a fault that the new release must keep within. The old release is taken at its worst: over
// its life, lately, and at present. So a dependency that has just failed for both does not condemn the new one.
func (b *baseline) limit(f evidence.Fault, slack float64) float64 {
	all := b.typical(b.all, f)
	worst := max(all.Rate(), roundedUp(b.typical(b.last, f)), roundedUp(b.typical(b.recent[0].Plus(b.recent[1]), f)))
	for _, c := range b.slices {
		if c.Calls >= fewestFair {
			worst = max(worst, b.typical(c, f).Rate())
		}
	}
	return max(atMost(all), slack+worst)
}

// withChronic is the old release's rate of a fault at its worst, with no cell left out.
func (b *baseline) withChronic(f evidence.Fault) float64 {
	rate := func(c evidence.Counts) float64 { return roundedUp(evidence.Share{Hits: c.Faults[f].Hits, Of: c.Calls}) }
	return max(rate(b.all), b.trialRates[f], rate(b.recent[0].Plus(b.recent[1])))
}

// usual is the old release's usualQuantile at its worst, or zero if it sets no standard. One that fails is often quick about it.
func (b *baseline) usual() time.Duration {
	faults := b.all.Calls - b.all.Succeeded()
	if b.all.Calls < fewestTimed || float64(faults) > slowShare*float64(b.all.Calls) {
		return 0
	}
	return max(b.all.Latency.Quantile(usualQuantile), b.last.Latency.Quantile(usualQuantile), b.recent[0].Plus(b.recent[1]).Latency.Quantile(usualQuantile))
}

// middle is the time halfway through a bucket.
func middle(bucket int) time.Duration { return evidence.Bound(bucket) * 3 / 4 }

// slowerThan places each call in the middle of its bucket.
func slowerThan(h evidence.Histogram, limit time.Duration) (calls uint64) {
	for i, n := range h {
		if middle(i) > limit {
			calls += n
		}
	}
	return calls
}
