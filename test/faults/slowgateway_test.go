//go:build linux

package faults

import (
	"slices"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/protocol/fleet"
)

func TestAGatewayThatKeepsStandingStillIsNamed(t *testing.T) {
	l := startLab(t, testcluster.LabOptions{})
	l.Apply(settings(1, noWatch))
	l.Run("deploy", notes, release(t, "v1"), "--wait")
	sick := l.Gateways[0]
	heal := sick.Stutter()
	awaitStatus(t, l, func(s fleet.Status) bool {
		return s.Health == fleet.Degraded && slices.ContainsFunc(s.Problems, func(p string) bool { return strings.HasPrefix(p, "gateway "+sick.Name+" is slow") })
	})
	heal()
	awaitStatus(t, l, func(s fleet.Status) bool { return s.Health == fleet.Healthy })
}
