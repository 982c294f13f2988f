package plan

import (
	"cmp"
	"fmt"
	"slices"
	"testing"

	"sluice.dev/sluice/internal/controller/observe"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/lease"
)

// BenchmarkAPlanAmidWideSteps has a tenth of a fleet on the new release, and another tenth in the claim. Half of the rest have their successors.
func BenchmarkAPlanAmidWideSteps(b *testing.B) {
	for _, size := range []int{200, 1000, 5000} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			s := steady(size, 14)
			s.Hosts = s.Hosts[:size/10]
			s.deploy(fleet.Release{})
			progress := &s.Record.Progress
			progress.Rollout.Steps, progress.Rollout.Passed, progress.Claim = 8, 1, &fleet.Claim{Purpose: fleet.ForRollout}
			for i, n := range s.Nodes[:size] {
				switch n.Host = s.Hosts[i%len(s.Hosts)].Name; {
				case i < size/10:
					n.Node = lease.Node{Name: fmt.Sprint("b", i), Release: 2}
				case i < size/5:
					progress.Claim.Transfers = append(progress.Claim.Transfers, fleet.Transfer{From: n.Name, To: s.spare(fmt.Sprint("b", i), 2, n.Name).Name})
				case i < size*3/5:
					s.spare(fmt.Sprint("b", i), 2, n.Name)
				}
			}
			slices.SortFunc(s.Hosts, func(a, b observe.Host) int { return cmp.Compare(a.Name, b.Name) })
			for b.Loop() {
				s.plan()
			}
		})
	}
}
