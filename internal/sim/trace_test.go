package sim

import (
	"slices"
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/fleet"
)

func partNamed(parts fleet.Parts, name string) fleet.Part {
	if i := slices.IndexFunc(parts, func(p fleet.Part) bool { return p.Name == name }); i >= 0 {
		return parts[i]
	}
	return fleet.Part{}
}

func expectWholeRollout(b *testbed, trace fleet.Trace) {
	b.t.Helper()
	f := b.record()
	// Each simulated process's clock runs a little fast or slow.
	if took := f.Progress.Rollout.Ended.Sub(f.Newest().Created); (trace.Took() - took).Abs() > took/100 {
		b.t.Errorf("the rollout took %s, and its phases %s: %s", took, trace.Took(), trace.Phases)
	}
}

func TestATraceHasEachPhaseOfARollout(t *testing.T) {
	scenario(t, 3, func(b *testbed) {
		b.set(func() { b.fleetRate = 2000 })
		b.serveMany(12, "watch: 3s, rehearse: 2s, stages: [{percent: 50, watch: 1s}]")
		trace := b.rollOut(time.Minute)
		expectWholeRollout(b, trace)
		var names []string
		for _, phase := range trace.Phases {
			names = append(names, phase.Name)
		}
		if want := []string{"upload", "first_start", "rehearsal", "canary", "steps", "stages", "last_exit"}; !slices.Equal(names, want) {
			t.Errorf("the phases are %s, want %v", trace.Phases, want)
		}
		for name, least := range map[string]time.Duration{"first_start": b.pace.start, "rehearsal": 2 * time.Second, "canary": 3 * time.Second, "stages": time.Second} {
			if took := partNamed(trace.Phases, name).Took; took < least || took > least+time.Second {
				t.Errorf("%s took %s, want a little over %s", name, took, least)
			}
		}
		if took := partNamed(trace.Checks, "requests_rehearsed").Took; took < 2*time.Second || took > partNamed(trace.Phases, "rehearsal").Took {
			t.Errorf("the phases are %s, and %s", trace.Phases, trace.Rehearsal())
		}
		if mean := partNamed(trace.Parts, "append").Took / time.Duration(trace.Steps); mean < 20*time.Millisecond || mean > 40*time.Millisecond {
			t.Errorf("the store takes 20 ms, and %s", trace.MeanStep())
		}
	})
}

func TestATraceNamesTheNodeThatAStepWaitedFor(t *testing.T) {
	scenario(t, 3, func(b *testbed) {
		b.serveMany(12, "watch: 0s")
		b.deploy("good2", fleet.Options{})
		b.await("a few steps", time.Minute, func() bool { return b.record().Progress.Rollout.Steps >= 3 })
		holders := b.holders()
		paused := holders[len(holders)-1]
		paused.Pause(400 * time.Millisecond)
		b.awaitEnd(time.Minute)
		slowest := b.trace().Slowest[0]
		if longest := slowest.Parts[0]; longest.Name != "fresh_evidence" || longest.Node != paused.Name || longest.Took < 300*time.Millisecond {
			t.Errorf("%s was paused for 400 ms, and the slowest is %s", paused.Name, slowest)
		}
	})
}

func TestATraceOutlastsItsLeader(t *testing.T) {
	scenario(t, 3, func(b *testbed) {
		b.serveMany(12, "watch: 0s")
		b.deploy("good2", fleet.Options{})
		b.await("half of the steps", time.Minute, func() bool { return b.record().Progress.Rollout.Steps >= 6 })
		before := b.trace()
		b.leader().Kill()
		b.awaitEnd(time.Minute)
		after := b.trace()
		expectWholeRollout(b, after)
		if partNamed(after.Phases, "untraced").Took < time.Second || after.Steps < before.Steps+4 || after.Phases[0] != before.Phases[0] {
			t.Errorf("the first leader had %d steps and %s, and the second %d and %s", before.Steps, before.Phases, after.Steps, after.Phases)
		}
	})
}

func TestOnlyTheLatestTracesAreKept(t *testing.T) {
	scenario(t, 3, func(b *testbed) {
		b.serveMany(6, "watch: 0s")
		for range fleet.KeptTraces + 1 {
			b.rollOut(time.Minute)
		}
		traces := b.record().Progress.Traces
		if len(traces) != fleet.KeptTraces || traces[0].Release != 3 || len(traces[0].Slowest) != fleet.SlowestSteps {
			t.Errorf("after 7 releases the record has %+v", traces)
		}
	})
}
