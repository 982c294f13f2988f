package supervisor

import (
	"context"
	"os"
	"runtime"
	"sync"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/hostcpu"
	"sluice.dev/sluice/internal/base/proc"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/protocol/host"
)

const (
	// The supervisor sleeps for stallNap at a time. Waking more than stallSlack late is a stall.
	stallNap, stallSlack = 50 * time.Millisecond, 10 * time.Millisecond
	// processorsEvery leaves the leader a new sample for each of its rounds.
	processorsEvery = 500 * time.Millisecond
	// Guests and sealed processes are looked for once in so many samples, since that means a look at every process of the machine.
	residentsEvery = 4
)

// vitals keeps the sums of host.Vitals that concern the processors.
type vitals struct {
	began time.Time

	mu   sync.Mutex
	sums host.Vitals
	// quota is as in host.State.
	quota float64
}

func (v *vitals) add(change func(*host.Vitals)) {
	v.mu.Lock()
	defer v.mu.Unlock()
	change(&v.sums)
}

func (v *vitals) readQuota() {
	quota := proc.Quota()
	v.mu.Lock()
	defer v.mu.Unlock()
	v.quota = quota
}

func (v *vitals) lastQuota() float64 {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.quota
}

// watchVitals starts all that pulse tells of.
func (s *Supervisor) watchVitals() {
	s.vitals.began = time.Now()
	for _, watch := range []func(){s.watchDisk, s.watchDevice, s.watchStalls, s.watchProcessors} {
		s.work.Go(watch)
	}
}

// pulse waits neither for the disk nor for the supervisor's lock.
func (s *Supervisor) pulse(ctx context.Context, _ struct{}) (v host.Vitals, _ error) {
	rpc.ShowLoss(ctx)
	s.vitals.add(func(sums *host.Vitals) { v = *sums })
	v.Uptime, v.Cores, v.DiskWait = time.Since(s.vitals.began), runtime.GOMAXPROCS(0), s.device.waited()
	v.Fetched = s.copies.Fetched()
	if err := s.DiskFault(); err != nil {
		v.DiskError = err.Error()
	}
	return v, nil
}

func (s *Supervisor) watchStalls() {
	for began := time.Now(); clock.Sleep(s.ctx, clock.System(), stallNap) == nil; began = time.Now() {
		if late := time.Since(began) - stallNap; late > stallSlack {
			s.vitals.add(func(sums *host.Vitals) { sums.Stalled += late })
		}
	}
}

// processorSample is what the host's cores, and each of its own processes, had done at one moment.
type processorSample struct {
	at    time.Time
	cores hostcpu.Times
	own   map[int]time.Duration
}

func (s *Supervisor) watchProcessors() {
	var residents []proc.Resident
	s.vitals.readQuota()
	last := s.sampleProcessors(nil)
	for i := 0; clock.Sleep(s.ctx, clock.System(), processorsEvery) == nil; i++ {
		if i%residentsEvery == 0 {
			s.vitals.readQuota()
		}
		if i%residentsEvery == 0 || s.awaitsGuest(residents) {
			residents = proc.Residents(s.config.Dir)
		}
		next := s.sampleProcessors(residents)
		var own time.Duration
		for pid, used := range next.own {
			own += max(used-last.own[pid], 0)
		}
		span := next.at.Sub(last.at)
		taken := time.Duration(next.cores.TakenSince(last.cores, own) * float64(span))
		s.vitals.add(func(sums *host.Vitals) {
			sums.Sampled, sums.Own, sums.Taken = sums.Sampled+span, sums.Own+own, sums.Taken+taken
		})
		s.noteStarved(last, next, residents)
		last = next
	}
}

func (s *Supervisor) sampleProcessors(residents []proc.Resident) processorSample {
	pids := []int{os.Getpid()}
	for _, r := range residents {
		pids = append(pids, r.ID.PID)
	}
	for _, n := range s.running() {
		pids = append(pids, n.PID)
	}
	cores, _ := hostcpu.Read() // On a system that does not say, nothing counts as taken.
	sample := processorSample{time.Now(), cores, make(map[int]time.Duration, len(pids))}
	for _, pid := range pids {
		if stat, err := proc.ReadStat(pid); err == nil {
			sample.own[pid] = stat.Processor
		}
	}
	return sample
}
