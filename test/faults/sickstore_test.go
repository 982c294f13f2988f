//go:build linux

package faults

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/store"
)

func blamesStore(how string) func(fleet.Status) bool {
	return func(s fleet.Status) bool {
		return slices.ContainsFunc(s.Problems, func(p string) bool { return strings.HasPrefix(p, "the store "+how) })
	}
}

func TestAStoreThatTurnsSlowOrThrottlesFailsNoRequest(t *testing.T) {
	l := startLab(t, testcluster.LabOptions{})
	load := serve(t, l, settings(4, noWatch), 300)
	for _, trouble := range []struct {
		store.Faults
		named string
	}{
		{store.Faults{Latency: sized(2*time.Second, 5*time.Second)}, "is slow"},
		{store.Faults{ErrorRate: 0.25}, "throttles"},
	} {
		heal := l.TroubleStore(trouble.Faults)
		awaitStatus(t, l, blamesStore(trouble.named))
		want := load.Tally().OK + 1000
		_, err := rig.Poll(l.Context(), func() (int, error) { return load.Tally().OK, nil }, func(ok int) bool { return ok >= want })
		l.Must(err)
		heal()
	}
	load.goOn()
	load.verifyUnnoticed()
}

// A request that waited for the store would end with 504, and only after half a minute.
func TestRequestsAreRefusedWhileTheStoreIsLongAway(t *testing.T) {
	l := startLab(t, testcluster.LabOptions{})
	load := serve(t, l, settings(4, noWatch), 300)
	refusedWith := func(reason string) {
		t.Helper()
		_, err := rig.Poll(l.Context(), func() (string, error) { return fmt.Sprint(load.Record().Failures()), nil }, func(failures string) bool {
			return strings.Contains(failures, reason) || strings.Contains(failures, "504 ")
		})
		if l.Must(err); !strings.Contains(fmt.Sprint(load.Record().Failures()), reason) {
			t.Fatalf("requests failed with %v, want %q", load.Record().Failures(), reason)
		}
	}
	victim := running(l)[0]
	heal := l.TroubleStore(store.Faults{Outage: true})
	l.Must(victim.Kill(l.Context()))
	refusedWith("503 the store does not answer")
	refusedWith("cannot be reached, and the store does not answer")
	heal()
	load.goOn()
	load.verify()
}
