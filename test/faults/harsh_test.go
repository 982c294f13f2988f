//go:build linux

package faults

import (
	"testing"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/store"
)

// The fleet begins on the S3-like store, so that it makes the checks which S3 needs.
func TestAFleetOutlastsThrottlingAndRollsOutOnContendedMachines(t *testing.T) {
	l := startLab(t, testcluster.LabOptions{})
	s3 := store.Faults{S3Like: true, S3Share: 0.15}
	l.TroubleStore(s3)
	load := serve(t, l, settings(6, noWatch), 300)
	throttled := func() (int64, error) {
		stats, err := l.Meter.Stats(l.Context())
		return stats.Sum(store.Series{}).Throttled, err
	}
	for _, reads := range []bool{true, false} {
		slowDown := s3
		slowDown.SlowDownReads, slowDown.SlowDownWrites = reads, !reads
		before, err := throttled()
		l.Must(err)
		l.TroubleStore(slowDown)
		_, err = rig.Poll(l.Context(), throttled, func(calls int64) bool { return calls >= before+100 })
		l.Must(err)
		l.TroubleStore(s3)
		load.goOn()
	}
	heal := l.Contend(l.Machines...)
	l.Run("deploy", notes, release(t, "v2"), "--wait")
	l.Run("rollback", notes, "--wait")
	heal()
	load.goOn()
	load.verifyUnnoticed()
}
