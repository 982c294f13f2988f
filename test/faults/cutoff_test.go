//go:build linux

package faults

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/protocol/fleet"
)

func awaitReadiness(l *testcluster.Lab, m *testcluster.Machine, want int) {
	testcluster.Await(l.Cluster, func() (int, error) {
		response, err := http.Get("http://" + m.MetricsAddr() + "/readyz")
		if err != nil {
			return 0, err
		}
		return response.StatusCode, response.Body.Close()
	}, func(status int) bool { return status == want })
}

// degradedBy says that a fleet is degraded, and that one of its problems has some words.
func degradedBy(words string) func(fleet.Status) bool {
	return func(s fleet.Status) bool {
		return s.Health == fleet.Degraded && slices.ContainsFunc(s.Problems, func(p string) bool { return strings.Contains(p, words) })
	}
}

func TestAGatewayThatAloneReachesNoNodeIsUnreadyAndNamed(t *testing.T) {
	if testcluster.NotIsolated != nil {
		t.Skip(testcluster.NotIsolated)
	}
	l := startLab(t, testcluster.LabOptions{Hosts: 2, Gateways: 2})
	load := serve(t, l, settings(2, noWatch), 200)
	first, second := l.Gateways[:1], l.Gateways[1:]

	healFirst := l.Cut(first, slices.Concat(l.Controllers, l.Hosts))
	awaitStatus(t, l, degradedBy("gateway "+first[0].Name+" reaches no node"))
	awaitReadiness(l, first[0], http.StatusServiceUnavailable)
	awaitReadiness(l, second[0], http.StatusOK)

	healSecond := l.Cut(second, l.Hosts)
	awaitReadiness(l, first[0], http.StatusOK) // Neither is any better now.
	awaitReadiness(l, second[0], http.StatusOK)

	healFirst()
	awaitStatus(t, l, degradedBy("gateway "+second[0].Name+" reaches no node"))
	awaitReadiness(l, second[0], http.StatusServiceUnavailable)

	healSecond()
	awaitReadiness(l, second[0], http.StatusOK)
	awaitStatus(t, l, func(s fleet.Status) bool { return s.Health == fleet.Healthy })
	load.verify()
}
