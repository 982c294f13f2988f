package audit

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"
)

// troubles are those of TestPromises' faults that a lab can have: there only a node may be killed by a signal.
func (s *saboteur) troubles() []action {
	return slices.DeleteFunc(s.faults(), func(f action) bool { return strings.HasPrefix(f.name, "kill ") && f.name != "kill a node" })
}

func TestLargeWrites(t *testing.T) {
	s := startLongLab(t)
	s.serve(fleetFile(4))
	s.serveDiaries()
	s.serveAnother(heirs, 2)
	s.copyDisks()
	s.largePages = true
	s.FaultsBegan = s.now() // A node may refuse a large write at any time.
	ctx, spawn, stop := s.clients()
	var heavy, surging []*cell
	for i := range 4 {
		at := s.add(&cell{Fleet: fleet, Name: fmt.Sprint("heavy-", i)})
		heavy = append(heavy, at)
		for range 2 {
			spawn(func(r *rand.Rand) { s.work(ctx, at, r, func() time.Duration { return upTo(r, 3**think) }) })
			spawn(func(r *rand.Rand) {
				for sleep(ctx, upTo(r, 60**think)) {
					s.heave(ctx, at, r)
				}
			})
		}
		for gateway := range s.gateways {
			spawn(func(r *rand.Rand) { s.probe(ctx, at, r, gateway) })
		}
		spawn(func(r *rand.Rand) {
			for sleep(ctx, upTo(r, time.Second)) {
				s.converse(ctx, at, r)
			}
		})
	}
	for i := range 16 {
		at := s.add(&cell{Fleet: fleet, Name: fmt.Sprint("surging-", i)})
		surging = append(surging, at)
		spawn(func(r *rand.Rand) { s.mirror(ctx, at, r, Read, 0) })
		spawn(func(r *rand.Rand) { s.mirror(ctx, at, r, Set, 1) })
	}
	for _, at := range heavy {
		spawn(func(r *rand.Rand) { s.post(ctx, at, r, heavy, 10**think) })
	}
	spawn(func(r *rand.Rand) { s.surge(ctx, surging, r) })
	spawn(func(r *rand.Rand) { s.recall(ctx, r, heavy) })
	spawn(func(r *rand.Rand) { s.watch(ctx, r, heavy) })
	spawn(func(r *rand.Rand) { s.backUp(ctx, r) })
	spawn(func(r *rand.Rand) { s.rewind(ctx, r) })
	spawn(func(r *rand.Rand) { s.bequeath(ctx, r) })

	s.Run(s.nextGeneration("--wait")...)
	s.Run("deploy", fleet, s.program, "--replace-hosts", "--wait")
	s.underFaults(except(s.operations(), "deploy to the preview"), append(s.cuts(), s.restarts()...), s.troubles())
	s.wantRecovered()
	stop()
	s.drill()
	s.gatherLogs()
	t.Logf("answers to large writes: %v; restores after a purge: %d; backups: %d", largeStatuses(s.record), len(s.Heirs), len(s.backups))
	if s.judge() {
		plantViolations(t, s.record, violationsOfLarge)
		plantAcross(t, s.record, violationsAroundLarge)
	}
}
