package judge

import (
	"cmp"
	"slices"

	"sluice.dev/sluice/internal/protocol/evidence"
)

// Unseen is a series that a release has yet to run.
type Unseen struct {
	// Name is such as "requests to POST /notes", or "timers".
	Name string
	// PerSecond is its rate on the old release. A canary that has a share s of the cells can expect s times that.
	PerSecond float64
}

// Unseen returns the series that have had traffic on the old release since the deploy, and none on the new one, busiest first.
func (c Case) Unseen() (unseen []Unseen) {
	t := c.Trial
	if t == nil {
		return nil
	}
	// Each kind of work counts for the calls that none of its routes has.
	var routed [evidence.Works]uint64
	renamed := t.renamed()
	for _, l := range slices.Backward(t.lines) {
		own := l.old.since
		if l.kind != nil {
			routed[l.key.Work] += own
		} else {
			own -= min(own, routed[l.key.Work])
		}
		// A fault that is excused shows nothing. What has never worked is not worth waiting for.
		excused := l.all.Faults[evidence.Failed].Chronic.Hits + l.all.Faults[evidence.Rejected].Chronic.Hits
		if own > 0 && l.all.Calls <= excused && l.old.all.Succeeded() > 0 && !renamed[l] {
			unseen = append(unseen, Unseen{l.key.String(), float64(own) / max(t.oldUntil-t.oldFrom, slice).Seconds()})
		}
	}
	slices.SortStableFunc(unseen, func(a, b Unseen) int { return cmp.Compare(b.PerSecond, a.PerSecond) })
	return unseen
}

// renamed returns the routes whose requests the new release seems to serve under other names, so that none will come under the old ones.
// Those are the busiest that it has not had, as far as the share of its requests that have new names can account for them.
func (t *Trial) renamed() map[*line]bool {
	requests := t.byKey[evidence.Key{Work: evidence.Requests}]
	var absent []*line
	var underNewNames uint64
	for _, l := range t.lines {
		switch {
		case l.kind != requests:
		case l.old.all.Calls == 0:
			underNewNames += l.all.Succeeded()
		case l.all.Calls == 0:
			absent = append(absent, l)
		}
	}
	const leeway = 2 // A canary's requests are not quite the fleet's.
	left, renamed := leeway*float64(underNewNames)/float64(max(requests.all.Calls, 1))*float64(requests.old.since), map[*line]bool{}
	slices.SortStableFunc(absent, func(a, b *line) int { return cmp.Compare(b.old.since, a.old.since) })
	for _, l := range absent {
		if calls := float64(l.old.since); calls <= left {
			left, renamed[l] = left-calls, true
		}
	}
	return renamed
}
