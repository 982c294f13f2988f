package judge

import (
	"cmp"
	"slices"
	"time"

	"sluice.dev/sluice/internal/protocol/evidence"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// A hearing keeps the doubts and growths that have lasted longest. One of either is enough for a verdict.
const mostDoubts, mostGrowths = 8, 4

// Hearing returns what another leader needs to know of the new release, to go on with the trial.
func (t *Trial) Hearing() fleet.Hearing {
	h := fleet.Hearing{Release: t.New, Against: t.Old, Pardons: t.Pardons, Overloaded: t.overload.lasted}
	doubted := slices.DeleteFunc(slices.Clone(t.lines), func(l *line) bool { return l.weighed.lasted() == 0 })
	slices.SortStableFunc(doubted, func(a, b *line) int { return cmp.Compare(b.weighed.lasted(), a.weighed.lasted()) })
	for _, l := range doubted[:min(len(doubted), mostDoubts)] {
		s := l.weighed
		d := fleet.Doubt{Key: l.key, Slow: s.slow.saved(), Well: s.well}
		for f := range evidence.Faults {
			d.Faults[f], d.Broken[f], d.Chance[f] = s.faults[f].saved(), s.cells[f].broken, s.cells[f].chance
		}
		h.Doubts = append(h.Doubts, d)
	}
	for name, s := range t.nodes {
		if g := s.memory; s.release == t.New && g.rises > 0 && g.fast() {
			h.Growths = append(h.Growths, fleet.Growth{
				Node: name, RangesVersion: g.ranges, Rises: g.rises, First: g.first.saved(), Before: g.before.saved(), Last: g.last.saved(),
			})
		}
	}
	slices.SortFunc(h.Growths, func(a, b fleet.Growth) int { return cmp.Or(cmp.Compare(b.Rises, a.Rises), cmp.Compare(a.Node, b.Node)) })
	h.Growths = h.Growths[:min(len(h.Growths), mostGrowths)]
	return h
}

// Resume has a new trial go on from its hearing, if an earlier leader saved one. It returns how much of its minute the release has had.
func (t *Trial) Resume(saved []fleet.Hearing, now time.Duration) (judged time.Duration) {
	i := slices.IndexFunc(saved, func(h fleet.Hearing) bool { return h.Release == t.New && h.Against == t.Old && h.Pardons == t.Pardons })
	if i < 0 {
		return 0
	}
	h := saved[i]
	t.overload.lasted, t.resumedGrowths = h.Overloaded, h.Growths
	// Safeguard: doubts that outlast their leader.
	for _, d := range h.Doubts {
		l := t.line(d.Key)
		if l == nil {
			continue
		}
		l.resumed, l.weighed = true, standing{slow: measureOf(d.Slow, now), well: d.Well}
		for f := range evidence.Faults {
			l.weighed.faults[f], l.weighed.cells[f] = measureOf(d.Faults[f], now), breakage{broken: d.Broken[f], chance: d.Chance[f]}
		}
	}
	return h.Judged
}

// lasted is the longest that any measure has been over its limit.
func (s standing) lasted() time.Duration {
	return max(s.slow.lasted, s.faults[evidence.Failed].lasted, s.faults[evidence.Rejected].lasted)
}

func (m measure) saved() fleet.Measure {
	return fleet.Measure{Wealth: m.test.wealth, Looks: m.test.looks, Lasted: m.lasted}
}

func measureOf(saved fleet.Measure, now time.Duration) measure {
	m := measure{test: test{saved.Wealth, saved.Looks}, lasted: saved.Lasted}
	if m.lasted > 0 {
		m.over = now
	}
	return m
}

func (r reading) saved() fleet.MemoryReading {
	return fleet.MemoryReading{Uptime: r.at, Bytes: r.bytes}
}

func readingOf(saved fleet.MemoryReading) reading {
	return reading{at: saved.Uptime, bytes: saved.Bytes}
}

// resumedGrowth returns what earlier leaders saw of a node's memory.
func (t *Trial) resumedGrowth(node string) growth {
	for _, g := range t.resumedGrowths {
		if g.Node == node {
			return growth{ranges: g.RangesVersion, rises: g.Rises, first: readingOf(g.First), before: readingOf(g.Before), last: readingOf(g.Last)}
		}
	}
	return growth{}
}
