package rehearsal

import (
	"math/rand/v2"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/hostcpu"
)

// filling is how a host of 8 cores fared whose 9 holders each had 620 samples beyond their budgets.
type filling struct {
	trials int
	// took is when the last trial ended, and full for how long the host was busy.
	took, full time.Duration
}

// fill runs that host in simulated time, with the share of it that users take. Unless the trials are paced, they all run while it is idle.
func fill(users float64, trial time.Duration, paced bool, seed uint64) (f filling) {
	const holders, cores, samples, tick, ticksInPulse = 9, 8.0, 620, orderTick / 2, int(2 * pulse / orderTick)
	const whole = 5 * time.Second
	random, start := rand.New(rand.NewPCG(1, seed)), time.Now()
	var spares [holders]*spareTime
	var clocks [holders]sampleClock
	var phases, begun [holders]int
	for i := range spares {
		spares[i], phases[i], clocks[i].past = newSpareTime(0), random.IntN(ticksInPulse), whole*3/4
		if paced {
			spares[i].cores = cores / holders
		}
		spares[i].follow(new(reading), start)
		spares[i].ended(1, trial) // A route's first sample waits for no pulse.
	}
	var history []float64
	var owed time.Duration
	for n := range int(whole / tick) {
		now := start.Add(time.Duration(n) * tick)
		for i, s := range spares {
			if n >= ticksInPulse && n%ticksInPulse == phases[i] {
				used := meanOf(history[n-ticksInPulse:]) + 0.03*random.NormFloat64()
				s.follow(&reading{load: hostcpu.LoadOf(used), queue: hostcpu.Idle, used: used}, now)
			}
			if clocks[i].isUp(whole) && !clocks[i].awaitsIdleHosts(whole) {
				continue
			}
			clocks[i].advance(now.Sub(start), whole, s.loadWithout())
			count := s.allowed(now)
			if !s.paces() && s.last.load == hostcpu.Idle && owed < holders*sampleLanes*trial {
				count = sampleLanes
			}
			if count = min(count, samples-begun[i]); count == 0 {
				continue
			}
			s.began(count, now)
			s.ended(count, time.Duration(count)*trial)
			begun[i], f.trials, owed = begun[i]+count, f.trials+count, owed+time.Duration(count)*trial
		}
		worked := min(owed, time.Duration((1-users)*cores*float64(tick)))
		owed, history = owed-worked, append(history, users+worked.Seconds()/tick.Seconds()/cores)
		if worked > 0 {
			f.took = time.Duration(n+1) * tick
		}
		if n >= 10 && hostcpu.LoadOf(meanOf(history[n-9:])) == hostcpu.Busy {
			f.full += tick
		}
	}
	return f
}

func meanOf(shares []float64) (mean float64) {
	for _, share := range shares {
		mean += share / float64(len(shares))
	}
	return mean
}

func meanFilling(users float64, trial time.Duration, paced bool) (mean filling) {
	const seeds = 20
	for seed := range uint64(seeds) {
		f := fill(users, trial, paced, seed)
		mean.trials, mean.took, mean.full = mean.trials+f.trials, mean.took+f.took/seeds, mean.full+f.full/seeds
	}
	mean.trials /= seeds
	return mean
}

func TestSpareTimeTriesAsMuchAndKeepsItsHostLessBusy(t *testing.T) {
	for _, users := range []float64{0.1, 0.28, 0.4, 0.45, 0.55, 0.7} {
		for _, trial := range []time.Duration{usualTrial / 2, usualTrial, 2 * usualTrial, 4 * usualTrial} {
			unpaced, paced := meanFilling(users, trial, false), meanFilling(users, trial, true)
			report := t.Logf
			if paced.trials < unpaced.trials || paced.full > unpaced.full {
				report = t.Errorf
			}
			report("users take %.2f, and a trial %v. Unpaced, %d take %v, with %v busy. Paced, %d take %v, with %v busy",
				users, trial, unpaced.trials, unpaced.took, unpaced.full, paced.trials, paced.took, paced.full)
		}
	}
}

func TestSpareTimeGivesWayAtOnce(t *testing.T) {
	for name, full := range map[string]*reading{
		"a busy host":  {load: hostcpu.Busy, queue: hostcpu.Idle, used: 0.9},
		"a queue":      {load: hostcpu.Moderate, queue: hostcpu.Moderate, used: 0.2},
		"unknown load": {load: hostcpu.Moderate, queue: hostcpu.Idle},
	} {
		s, now := newSpareTime(1), time.Now()
		s.follow(&reading{load: hostcpu.Idle, queue: hostcpu.Idle, used: 0.2}, now)
		now = now.Add(pulse)
		before := s.allowed(now)
		if s.follow(full, now); before == 0 || s.allowed(now.Add(pulse)) > 0 || s.loadWithout() != full.load {
			t.Errorf("%s: %d trials were allowed before, and %d are now", name, before, s.allowed(now.Add(pulse)))
		}
	}
}
