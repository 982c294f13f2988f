package slowhost

import (
	"cmp"
	"slices"
	"time"
)

const (
	// At most one of vacantParts of the hosts is emptied, but always one.
	vacantParts = 10
	// leastLeft hosts must stay, so that the loss of one more does not take every node.
	leastLeft = 2
	// Many hosts look slow if more than one of manyParts do, and more than one.
	manyParts = 4
	// mostBusy is the share of their cores that the other hosts may need afterwards.
	mostBusy = 0.75
	// A host's slowness has left with its cells if it ended within followWithin of its emptying. Those cells are then left alone for followRest.
	followWithin, followRest = 20 * time.Second, 10 * time.Minute
	// reliefTime is how long an emptying should take. A host that has nodes after that may keep them, for lack of room elsewhere.
	reliefTime = 10 * time.Second
)

// vacate decides which slow hosts are to be emptied. One stays so through its probation, unless too few others are left.
func vacate(now time.Duration, all []*record) {
	inService := slices.DeleteFunc(slices.Clone(all), func(r *record) bool { return r.reading.Drained })
	sound := slices.DeleteFunc(slices.Clone(inService), func(r *record) bool { return r.Ailing() || !r.reading.heard() })
	for _, r := range all {
		r.Kept = ""
		switch {
		case !r.Named() || r.reading.Drained:
			r.Vacate = false
		case r.indispensable(sound):
			r.Vacate, r.Kept = false, "fewer than two sound hosts would be left"
		case !r.Ailing() || r.Vacate:
		case !r.gains():
			r.Kept = "fewer than a tenth of its requests would be spared a wait of " + noticeable.String()
		default:
			if r.Kept = cmp.Or(r.objection(now, inService, sound), r.tooCostly(now)); r.Kept == "" {
				makeWay(inService)
				r.empty(now)
			}
		}
		r.InTurn = r.InTurn && r.mayTakeTurns(now)
		r.ReliefExpected = r.expectsRelief(now, inService, sound)
	}
}

func (r *record) empty(now time.Duration) {
	if !r.emptied() {
		r.emptyings++
	}
	// Safeguard: a large host's cells are copied before they leave.
	r.Vacate, r.InTurn, r.vacated = true, r.large(), now
}

func (r *record) indispensable(sound []*record) bool {
	// Safeguard: two hosts that stay.
	return len(r.others(sound)) < leastLeft
}

func (r *record) others(all []*record) []*record {
	return slices.DeleteFunc(slices.Clone(all), func(other *record) bool { return other == r })
}

// expectsRelief needs only one round, since a starved node has a backlog long before its host is named.
func (r *record) expectsRelief(now time.Duration, inService, sound []*record) bool {
	switch {
	case (r.stoodOut[coresTaken] | r.stoodOut[diskStalls]).inLast(shortRun) == 0:
		return false
	case r.awaitsRollout(now): // The backlog of its nodes' starts and moves ends with the rollout.
		return true
	case r.Vacate:
		// Safeguard: no long queues on a host whose emptying does not end.
		return now-r.vacated < reliefTime
	}
	// Safeguard: no long queues on a host that would not be emptied.
	return !r.indispensable(sound) && r.objection(now, inService, r.others(sound)) == ""
}

func count(all []*record, fits func(*record) bool) (n int) {
	for _, r := range all {
		if fits(r) {
			n++
		}
	}
	return n
}

func mostVacant(inService []*record) int { return max(len(inService)/vacantParts, 1) }

// objection says why emptying the host could do harm, or is empty.
func (r *record) objection(now time.Duration, inService, sound []*record) string {
	switch from := slices.IndexFunc(inService, func(other *record) bool { return r.inherits(other, now) }); {
	// Safeguard: no emptying while many hosts look slow.
	case count(inService, (*record).looksSlow) > max(len(inService)/manyParts, 1):
		return "many hosts look slow"
	// Safeguard: two hosts do not take turns to be emptied.
	case r.vacated != 0 && (!r.Named() || !r.emptied()) && now-r.vacated < exile.First && !r.failing():
		return "it was emptied only minutes ago"
	// Safeguard: no emptying when the slowness follows the cells.
	case from >= 0:
		return "the slowness has come with the cells of " + inService[from].reading.Name
	// Safeguard: emptying at most a tenth of the hosts.
	case count(inService, func(other *record) bool { return other.Vacate && other.Ailing() }) >= mostVacant(inService):
		return "as many hosts are empty as may be"
	// Safeguard: emptying only if the other hosts have cores to spare.
	case !r.fitsOn(sound):
		return "the other hosts have too little processor time to spare"
	}
	return ""
}

// looksSlow includes a host that is about to be named. Hosts that turn slow together are not all named in one round.
func (r *record) looksSlow() bool {
	for s := range symptoms {
		if symptoms[s].leastHarm == 0 && r.shown[s].recurs() || r.stoodOut[s].recurs() && r.reading.Harm.Share > 0 {
			return true
		}
	}
	return r.Ailing()
}

// inherits reports whether the host turned slow, in the same way, just as another was emptied and got well.
func (r *record) inherits(other *record, now time.Duration) bool {
	cured := other != r && other.vacated != 0 && !other.Ailing() && other.ailed-other.vacated < followWithin
	next := other.vacated < r.named && r.named < other.ailed+2*shortRun*Round
	return cured && next && other.lastCause == r.Cause && now-r.named < followRest
}

// fitsOn reports whether some hosts have the cores for this one's work. A starved host uses less than its cells need, so they are taken to need the average.
func (r *record) fitsOn(others []*record) bool {
	var used, cores float64
	for _, other := range others {
		used, cores = used+other.reading.ownCores(), cores+other.reading.Capacity()
	}
	return used+max(r.reading.ownCores(), used/float64(len(others))) <= mostBusy*cores
}

// makeWay ends the probation of an empty host, if no other may be emptied beside it. A host that is well now is better than one that is slow.
func makeWay(inService []*record) {
	if count(inService, func(r *record) bool { return r.Vacate }) < mostVacant(inService) {
		return
	}
	if i := slices.IndexFunc(inService, func(r *record) bool { return r.Vacate && !r.Ailing() && r.reading.heard() }); i >= 0 {
		inService[i].Verdict = Verdict{}
	}
}
