package plan

import (
	"strings"
	"testing"
)

func TestACutOffGatewayHoldsARolloutOnlyWhileUsersComeToIt(t *testing.T) {
	for name, c := range map[string]struct {
		failing, awaited []string
		reason           string
	}{
		"users come to it":                  {[]string{"g2"}, nil, "gateways_reach: gateway g2 cannot reach any node"},
		"none does":                         {nil, nil, ""},
		"another has yet to reach a target": {nil, []string{"b1"}, "target_ready: a gateway has yet to reach b1"},
	} {
		s := rolling()
		s.Gateways.CutOff, s.Gateways.Failing = []string{"g2"}, c.failing
		s.Introduced(c.awaited)
		if d := s.plan(); s.stepped(d) != (c.reason == "") || !strings.HasPrefix(d.Reason, c.reason) {
			t.Errorf("if %s, the plan is %q, because %q", name, s.outline(d), d.Reason)
		}
	}
}
