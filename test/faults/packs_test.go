//go:build linux

package faults

import (
	"slices"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/controller/admin"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/testkit"
)

// withoutWills is for a set-up that needs every commit in a pack. Handoffs write those while the store lists a gateway of protocol 6.
func withoutWills(l *testcluster.Lab, rollOut func()) {
	root, name := record.Store{Bucket: l.Bucket, Clock: clock.System()}, l.Gateways[0].Name
	announce := func(m cluster.Member) {
		l.Must(cluster.Announce(l.Context(), root, cluster.GatewaysPrefix, m))
		listed := func() ([]fleet.Process, error) { return admin.Processes.Call(l.Context(), l.Admin, admin.None{}) }
		testcluster.Await(l.Cluster, listed, func(all []fleet.Process) bool {
			return slices.ContainsFunc(all, func(p fleet.Process) bool { return p.Name == name && p.Build == m.Build })
		})
	}
	genuine := testkit.Must(record.Read[cluster.Member](l.Context(), root, cluster.GatewaysPrefix+name)).Value
	older := genuine
	older.Build, older.Protocol = "0.5.0", 0
	announce(older)
	rollOut()
	announce(genuine)
}

// deployIntoPacks rolls a program out, and leaves every commit from before in a pack.
func deployIntoPacks(l *testcluster.Lab, program string) {
	withoutWills(l, func() { l.Run("deploy", notes, program, "--wait") })
}
