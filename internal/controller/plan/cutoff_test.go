package plan

import (
	"testing"

	"sluice.dev/sluice/internal/testkit"
)

func TestK4_13ADeployWaitsOnWhileOneGatewayIsCutOff(t *testing.T) {
	s := rolling()
	if s.Deployed = 1; !s.stepped(s.plan()) {
		t.Fatal("the rollout waits with no gateway cut off")
	}
	s.Gateways.CutOff = []string{"g2"}
	d := s.plan()
	testkit.KnownIssue(t, !s.stepped(d), "%v after the deploy, the reason to wait is %q", now, d.Reason)
}
