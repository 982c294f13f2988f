package judge

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"sluice.dev/sluice/internal/protocol/compare"
	"sluice.dev/sluice/internal/protocol/evidence"
	"sluice.dev/sluice/internal/protocol/fleet"
)

const (
	// A test raises a doubt at doubtAt, and a grave one at graveAt.
	doubtAt, graveAt = 3, 300
	// A doubt is worth briefly, and a grave one at length. So is one about a series that has yet to work, since a rare route's next call is far off.
	briefly, atLength = 10 * time.Second, time.Minute
	// fewestSlow keeps one or two slow calls from proving anything.
	fewestSlow = 3
)

// series returns the worst finding on any series.
func (c Case) series(limits fleet.Thresholds) (worst Finding) {
	t := c.Trial
	// Routes come first, so that of two equal findings the one that names a route stands.
	for i := range t.lines {
		l := t.lines[(i+int(evidence.Works))%len(t.lines)]
		if l.key.Work == evidence.Migrations || l.key.Work == evidence.Invariants || l.all.Calls == 0 || t.lacksStandard(l) {
			continue
		}
		// A rollback delivers what the release that it undoes has sent.
		if c.Rollback && l.key.SentBy() != 0 {
			continue
		}
		// What is yet to be weighed can raise a doubt, or settle one, but not condemn.
		pending := l.held.Plus(l.open)
		h := hearing{l, t.weigh(l, &pending, t.now, limits), t, c.StoreAway, limits}
		worst = worst.or(h.fault(evidence.Failed)).or(h.cells(evidence.Failed))
		// A rollback may well lack a route or be slower, and there is nothing to go back to.
		if c.Rollback {
			continue
		}
		if l.old.all.Succeeded() > 0 && !c.meansToRefuse(l.key) {
			worst = worst.or(h.fault(evidence.Rejected)).or(h.cells(evidence.Rejected))
		}
		// Requests differ too much from route to route, and a cell's first of each may be slow.
		if l.key != (evidence.Key{Work: evidence.Requests}) && l.key.SentBy() == 0 {
			worst = worst.or(h.latency())
		}
	}
	return worst
}

// meansToRefuse reports whether a series has refusals that were accepted. App.Admit's can fall on any route.
func (c Case) meansToRefuse(key evidence.Key) bool {
	return key.Work == evidence.Requests && slices.ContainsFunc(c.MeantRefusals, func(route string) bool {
		return key.Route == "" || route == compare.AdmitRoute || route == evidence.WithoutTag(key.Route)
	})
}

// migrations finds against a release when one of its own has failed. One that the old release has too would fail there as well.
func (c Case) migrations() Finding {
	for _, l := range c.Trial.lines {
		if failed := l.all.Faults[evidence.Failed].Hits; l.key.Work == evidence.Migrations && failed > 0 {
			if number, _ := strconv.Atoi(l.key.Route); number > c.Trial.oldMigrations || c.Trial.replaces(number) {
				return Finding{Outcome: Bad, Reason: fmt.Sprintf("migrations: %d failed%s", failed, shown(l.examples[evidence.Failed]))}
			}
		}
	}
	return Finding{}
}

// invariants finds against a release once one of its writes has made a cell fail App.Check. The node has ruled out chance.
func (c Case) invariants() (found Finding) {
	// A route comes after its kind of work, and says more.
	for _, l := range c.Trial.lines {
		if failed := l.all.Faults[evidence.Failed].Hits; l.key.Work == evidence.Invariants && failed > 0 {
			found = Finding{Outcome: Bad, Reason: fmt.Sprintf("invariants: App.Check failed after %d of the writes of %s%s",
				failed, cmp.Or(l.key.Route, "the release"), shown(l.examples[evidence.Failed]))}
		}
	}
	return found
}

// replaces reports whether the new release has another migration of some number than the old one.
func (t *Trial) replaces(number int) bool {
	return 0 < number && number <= min(len(t.oldScripts), len(t.newScripts)) && t.oldScripts[number-1] != t.newScripts[number-1]
}

// hearing is a series with its standing as of the last report.
type hearing struct {
	*line
	latest    standing
	trial     *Trial
	storeAway bool
	limits    fleet.Thresholds
}

// threshold is the value at which a test with some part of the series' chance of a false alarm has its proof.
func (h hearing) threshold(part float64) float64 {
	if h.kind == nil {
		return 1 / (kindPart * part)
	}
	return 1 / (routePart * part)
}

// grade returns a measure's finding, without its reason.
func (h hearing) grade(weighed, latest measure, part float64) Finding {
	switch e := latest.test.value(); {
	case min(e, weighed.test.value()) >= h.threshold(part) && weighed.lasted >= mustLast:
		return Finding{Outcome: Bad}
	case latest.lasted == 0: // Whatever it was has passed.
	case e >= graveAt:
		return Finding{Outcome: Doubtful, Patience: atLength, Urgent: h.trial.now-latest.over < mustLast}
	case e >= doubtAt && h.all.Succeeded() == 0:
		return Finding{Outcome: Doubtful, Patience: atLength}
	case e >= doubtAt:
		return Finding{Outcome: Doubtful, Patience: briefly}
	}
	return Finding{}
}

func (h hearing) fault(f evidence.Fault) Finding {
	part, old := mainPart, &h.baseline().all
	if f == evidence.Rejected {
		part = sidePart
	}
	found, hits := h.grade(h.weighed.faults[f], h.latest.faults[f], part), h.all.Faults[f].Hits
	if found.Outcome < Bad && hits == h.all.Calls && h.hopeless(f) {
		found.Outcome, found.Patience = Failing, max(found.Patience, briefly)
	}
	if found.Outcome == Good && hits == h.all.Calls && h.neverFailedBefore(f) {
		found = Finding{Outcome: Doubtful, Patience: atLength}
	}
	if found.Outcome == Good {
		return found
	}
	switch hung := min(h.all.Hung, hits); {
	case f == evidence.Rejected:
		found.Reason = fmt.Sprintf("rejections: %d of %d %s were turned away", hits, h.all.Calls, h.key)
	case 2*h.all.Refused > hits:
		found.Reason = fmt.Sprintf("refusals: %d of %d %s were refused for a limit", h.all.Refused, h.all.Calls, h.key)
	case 2*hung >= hits && h.storeAway:
		return Finding{}
	case 2*hung >= hits:
		found.Reason = fmt.Sprintf("hangs: %d of %d %s hang and %d failed", hung, h.all.Calls, h.key, hits-hung)
	default:
		found.Reason = fmt.Sprintf("errors: %d of %d %s failed", hits, h.all.Calls, h.key)
	}
	before := evidence.Share{Hits: old.Faults[f].Hits, Of: old.Calls}
	found.Reason += fmt.Sprintf(", against %.1f%% before%s%s", 100*before.Rate(), h.mostly(f), shown(h.examples[f]))
	return found
}

// neverFailedBefore reports whether the series is mail or timers that the old release has done without a fault.
// Those are tried again by themselves, so a failure that is too little for a test is soon followed by more, or by a success.
func (h hearing) neverFailedBefore(f evidence.Fault) bool {
	return f == evidence.Failed && (h.key.Work == evidence.Mail || h.key.Work == evidence.Timers) && h.old.all.Calls > 0 && h.old.all.Faults[f].Hits == 0
}

// mostly names the route that has most of the faults of a kind of work, if one does.
func (h hearing) mostly(f evidence.Fault) string {
	for _, l := range h.trial.lines {
		if l.kind == h.line && 2*l.all.Faults[f].Hits > h.all.Faults[f].Hits {
			return "; mostly " + l.key.String()
		}
	}
	return ""
}

// hopeless reports whether it means something that every call so far has had a fault, though they are too few for a proof.
func (h hearing) hopeless(f evidence.Fault) bool {
	m := h.latest.faults[f]
	if m.test.value() >= graveAt && m.lasted >= mustLast {
		return true
	}
	// Where the old release never failed a request, one cell is enough.
	spotless := f == evidence.Failed && h.key == evidence.Key{Work: evidence.Requests} && h.old.all.Faults[f].Hits == 0
	repeated := h.all.Calls > 1 || h.stuck > 0
	return spotless && repeated && m.over != 0
}

// cells finds against a release on which too many cells that worked before they moved have failed ever since.
func (h hearing) cells(f evidence.Fault) Finding {
	// When most break, it may as well be the world's doing, and the other tests know better.
	const most = 1.0 / 3
	broken := h.latest.cells[f].broken
	if broken.Hits == 0 || h.all.Faults[f].Broken.Rate() > most || h.limits.ErrorRate >= 1 {
		return Finding{}
	}
	// Each cell is one trial, whose outcome comes late. So the test is of the sums.
	limit := float64(h.limits.ErrorRate)*brokenPart[f] + h.latest.cells[f].chance
	var found Finding
	switch e := (test{}).with(broken, limit).value(); {
	case e >= h.threshold(sidePart):
		found.Outcome = Bad
	case e >= graveAt:
		found.Outcome, found.Patience = Doubtful, briefly
	default:
		return found
	}
	found.Reason = fmt.Sprintf("cells: %d of %d that worked before they moved have %s all %s since%s",
		broken.Hits, broken.Of, [...]string{evidence.Failed: "failed", evidence.Rejected: "turned away"}[f], h.key, shown(h.examples[f]))
	return found
}

func (h hearing) latency() Finding {
	over, kind := h.latest.slowOver, &h.all
	if over == 0 {
		return Finding{}
	}
	if h.kind != nil {
		kind = &h.kind.all
	}
	slow := evidence.Share{Hits: slowerThan(h.all.Slowed, over), Of: h.all.Repeats}
	// Slowness comes and goes on a busy machine, so it is never urgent.
	found := Finding{Outcome: h.grade(h.weighed.slow, h.latest.slow, sidePart).Outcome, Patience: briefly}
	switch {
	case found.Outcome == Bad && kind.Calls >= uint64(h.limits.MinRequests):
	case h.key.Work == evidence.Requests && slow.Hits >= fewestSlow && slowerThan(kind.Slowed, over) == kind.Repeats:
		found.Outcome = Failing
	case found.Outcome != Good, slow.Hits > 0 && slow.Hits == slow.Of:
		found.Outcome = Doubtful
	// Only a cell's second call tells a slow release from a cold one.
	case slow.Of == 0 && slowerThan(h.all.Latency, over) == h.all.Calls:
		found.Outcome, slow = Doubtful, evidence.Share{Hits: h.all.Calls, Of: h.all.Calls}
	default:
		return Finding{}
	}
	found.Reason = fmt.Sprintf("latency: %d of %d %s took over %s; 95%% took under %s before", slow.Hits, slow.Of, h.key, over.Round(time.Millisecond), h.latest.usual)
	return found
}

// shown ends a reason with an example.
func shown(e evidence.Example) (text string) {
	quoted := make([]string, len(e.Cells))
	for i, cell := range e.Cells {
		quoted[i] = strconv.Quote(cell)
	}
	switch len(quoted) {
	case 0:
	case 1:
		text = "; in cell " + quoted[0]
	default:
		text = "; in cells such as " + strings.Join(quoted, ", ")
	}
	if e.Line != "" {
		text += "; logged: " + e.Line
	}
	return text
}
