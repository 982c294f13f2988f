package slowhost

import (
	"slices"
	"time"

	"sluice.dev/sluice/internal/base/backoff"
	"sluice.dev/sluice/internal/protocol/fleet"
)

var (
	// Probation is how long a slow host must be well before it is taken back. It doubles each time.
	Probation = backoff.Policy{First: 30 * time.Second, Most: time.Hour}
	// exile takes its place once the host has been emptied, since cells move again when it is taken back. It doubles twice each time.
	exile = backoff.Policy{First: 10 * time.Minute, Most: 12 * time.Hour}
)

const (
	// forgiven is how long a host must be well for its probation to be the shortest again.
	forgiven = 24 * time.Hour
	// noticeable is the wait from which users' harm is told although no symptom explains it, and from which a move may be worth its cost.
	noticeable = 250 * ms
)

// Verdict is what is held against a host. The zero Verdict is nothing.
type Verdict struct {
	// Cause is empty unless the host is slow, or on probation. It then gets no more nodes, and is no relay, if another host will do.
	Cause fleet.SlowCause
	// Sign is what showed it.
	Sign string
	// Probation is how much longer the host must be well, or zero while it is slow.
	Probation time.Duration
	// Vacate says that its nodes are to leave, as far as other hosts have room. Otherwise Kept may say why they stay.
	Vacate bool
	Kept   string
	// InTurn says that they leave as in a drain: after a copy, and with the rollout if there is one. Otherwise they all go at once, before any other step.
	InTurn bool
	// ReliefExpected says that other work takes its processors or its disk stalls, and that a rollout is passing, or it will be emptied within seconds if its users wait.
	// Its nodes then queue requests that they would otherwise refuse. It needs no Cause.
	ReliefExpected bool
	// Harm is what its users suffer. Without a Cause, it is told only once it has lasted.
	Harm Harm
}

// Named reports whether the host is slow or on probation.
func (v Verdict) Named() bool { return v.Cause != "" }

// Ailing reports whether it is slow now.
func (v Verdict) Ailing() bool { return v.Named() && v.Probation == 0 }

// Detail says what is wrong with a named host, and what is done about it.
func (v Verdict) Detail() string {
	if !v.Ailing() {
		return "it is on probation, and must be well for another " + v.Probation.Round(time.Second).String()
	}
	detail := v.Sign
	if v.Harm.Share > 0 {
		detail += "; " + v.Harm.String()
	}
	if v.Kept != "" {
		detail += "; it is not emptied, since " + v.Kept
	}
	return detail
}

// Judge remembers the last rounds. The zero Judge has seen none.
type Judge struct {
	hosts map[string]*record
	// judged is when the last round ended.
	judged time.Duration
	// These have the rounds in which most hosts that were heard were late, and in which fewer than half of all were prompt.
	mostLate, mostAmiss rounds
}

// record is one host's past.
type record struct {
	Verdict
	reading Reading
	// shown and stoodOut have the rounds of each symptom. In those of harmed its users suffered, and in those of hesitated a pulse was a little late.
	shown, stoodOut   [symptomCount]rounds
	harmed, hesitated rounds
	// measured has those in which it had enough requests to tell their Gain.
	measured rounds
	// stalled and late are sums in which older rounds count less: of the supervisor's stalls, and of the worst pulses.
	stalled, late time.Duration
	// lost is such a sum of its users' Delay, and calm is when no rollout of its cells was last on its way.
	lost, calm time.Duration
	// spells counts the times that it was named. The last began at named, and it was last slow at ailed. It was last to be emptied from vacated.
	spells                int
	named, ailed, vacated time.Duration
	// emptyings counts the spells in which it was emptied.
	emptyings int
	// symptom and lastCause are those of its last spell, and outlast the verdict.
	symptom   *symptom
	lastCause fleet.SlowCause
}

// Of returns the verdict on a host.
func (j Judge) Of(name string) Verdict {
	if r := j.hosts[name]; r != nil {
		return r.Verdict
	}
	return Verdict{}
}

// Suspects reports whether a host should be timed closely. A few pulses a second would miss most of a lossy network's losses.
func (j Judge) Suspects(name string) bool {
	r := j.hosts[name]
	return r != nil && (r.hesitated|r.harmed).inLast(shortRun) > 0
}

// Next returns the judge after one more round, which has a reading of every host. Now is never zero.
func (j Judge) Next(now time.Duration, readings []Reading) Judge {
	next := Judge{
		hosts: make(map[string]*record, len(readings)), judged: now,
		mostLate: j.mostLate.then(most(readings, (*Reading).late)), mostAmiss: j.mostAmiss.then(mostAmiss(readings)),
	}
	all := make([]*record, len(readings))
	for i, reading := range readings {
		all[i] = &record{calm: now}
		if last := j.hosts[reading.Name]; last != nil {
			*all[i] = *last
		}
		all[i].takeIn(reading)
		all[i].weigh(now)
		next.hosts[reading.Name] = all[i]
	}
	var peers [symptomCount][]int
	for s := range symptoms {
		peers[s] = compare(s, all)
	}
	for _, r := range all {
		r.sentence(now, now-j.judged, r.worstSymptom(peers))
	}
	vacate(now, all)
	return next
}

func (r *record) takeIn(reading Reading) {
	r.reading, r.harmed = reading, r.harmed.then(reading.Harm.Share > 0)
	r.hesitated, r.measured = r.hesitated.then(reading.Worst >= hesitation), r.measured.then(reading.Gain.known())
	r.stalled, r.late = r.stalled*3/4+reading.Vitals.Stalled, r.late*3/4+reading.Worst
}

// compare notes which hosts show a symptom in this round, and which stand out. It returns how often each has lately shown it, in order.
func compare(s int, all []*record) (counts []int) {
	var measures []time.Duration
	for _, r := range all {
		if r.reading.heard() {
			measures = append(measures, symptoms[s].measure(&r.reading))
		}
	}
	slices.Sort(measures)
	for _, r := range all {
		r.shown[s] = r.shown[s].then(symptoms[s].shownBy(&r.reading))
		r.stoodOut[s] = r.stoodOut[s].then(symptoms[s].standsOut(&r.reading, measures))
		if r.reading.heard() {
			counts = append(counts, r.shown[s].inLast(longRun))
		}
	}
	slices.Sort(counts)
	return counts
}

// worstSymptom returns the one for which the host is slow, or nil. Peers has what compare returned for each.
func (r *record) worstSymptom(peers [symptomCount][]int) (worst *symptom) {
	for i := range symptoms {
		s, shown := &symptoms[i], r.shown[i].inLast(longRun)
		// Where every host is late now and then, each is the only one in some rounds.
		// Safeguard: a host is slow only if it is so far more often than its peers.
		unusual := i == diskFails || shown >= 3*medianOfOthers(peers[i], shown)+shortEnough
		switch {
		case (!r.stoodOut[i].persists() || !unusual) && (i != coresTaken || !r.starved()):
		case r.Named() && s == r.symptom: // Even without its leastHarm, since a host that has been emptied has no users to be harmed.
			return s
		case worst == nil && r.reading.Harm.Here >= s.leastHarm:
			worst = s
		}
	}
	return worst
}

// starved reports whether other work has taken the host's cores while its users or its pulses waited, in a few rounds, and has lately come back.
// Both the cause and the harm are measured, so that needs fewer rounds than lateness, which may be chance.
func (r *record) starved() bool {
	taken := r.stoodOut[coresTaken]
	// Safeguard: one burst of other work does not make a host slow.
	return (taken&(r.harmed|r.hesitated)).inLast(longRun) >= starvedEnough && taken.inLast(shortRun) > 0
}

// sentence names a host that has a symptom, and otherwise lets its probation run. The round has lasted for span.
func (r *record) sentence(now, span time.Duration, s *symptom) {
	switch {
	case s != nil:
		r.name(now, s)
	case r.Named():
		// Safeguard: silence does not shorten a probation.
		if !r.reading.heard() {
			r.ailed = min(r.ailed+span, now)
		}
		if r.Probation = r.ailed + r.probation() - now; r.Probation <= 0 {
			r.Verdict = Verdict{}
		}
	}
	if r.Harm = r.reading.Harm; !r.Ailing() && (r.harmed.inLast(2*shortRun) < 2*shortRun || r.Harm.Here < noticeable) {
		r.Harm = Harm{}
	}
}

func (r *record) probation() time.Duration {
	if r.emptied() {
		// Safeguard: an emptied host stays away for much longer each time.
		return exile.After(2*r.emptyings - 1)
	}
	// Safeguard: probation that grows.
	return Probation.After(r.spells)
}

// emptied reports whether the host has been emptied in this spell.
func (r *record) emptied() bool { return r.vacated >= r.named }

func (r *record) name(now time.Duration, s *symptom) {
	if !r.Named() && !s.shownBy(&r.reading) { // The next round that shows it will have the words.
		return
	}
	if !r.Named() {
		if now-r.ailed > forgiven {
			r.spells, r.emptyings = 0, 0
		}
		r.spells, r.named = r.spells+1, now
	}
	if r.ailed, r.Probation = now, 0; !s.shownBy(&r.reading) {
		return
	}
	r.Cause, r.Sign = s.cause, s.say(&r.reading, s.measure(&r.reading))
	if s.cause == fleet.SlowNetwork && 2*r.stalled >= r.late {
		r.Cause, r.Sign = fleet.SlowProcessor, "it keeps standing still, and "+r.Sign
	}
	r.symptom, r.lastCause = s, r.Cause
}
