package supervisor

import (
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/hostcpu"
)

func TestAFetchRestsUnlessItsHostIsIdle(t *testing.T) {
	_, p := randomProgram()
	gentle := time.Duration(len(p.compressed)) * time.Second / gentleFetchBytes
	for load, want := range map[hostcpu.Load]time.Duration{hostcpu.Idle: 0, hostcpu.Moderate: gentle, hostcpu.Busy: gentle} {
		var rested time.Duration
		cache := newPrograms(t.Context(), t.TempDir(), storeWith(p), nil, func() {})
		cache.hostLoad, cache.rest = func() hostcpu.Load { return load }, func(d time.Duration) { rested += d }
		if err := cache.fetch(t.Context(), p.digest, nil); err != nil {
			t.Fatal(err)
		}
		if (rested - want).Abs() > want/100 {
			t.Errorf("under load %d, the fetch rested for %v, want %v", load, rested, want)
		}
	}
}

func TestALargeProgramRestsForOnlySoLong(t *testing.T) {
	var pace fetchPace
	var rested time.Duration
	for range maxProgramBytes >> 20 {
		rested += pace.restAfter(1<<20, hostcpu.Busy)
	}
	if rested != mostFetchRest {
		t.Errorf("it rested for %v", rested)
	}
}
