package plan

import (
	"strings"
	"testing"

	"sluice.dev/sluice/internal/controller/observe"
	"sluice.dev/sluice/internal/protocol/fleet"
)

func TestOnlyANodeThatReadsStrictlyGetsCellsOfAStrictRelease(t *testing.T) {
	for _, lax := range []string{"", "b0", "b1"} {
		s := rolling()
		s.Record.Releases[1].Forced, s.Record.Releases[1].Config.StrictReads = true, true
		for _, n := range s.Nodes {
			n.Report.Storage.StrictReads = n.Release == 2 && n.Name != lax
		}
		d := s.plan()
		if refused := strings.Contains(d.Progress.Verdict(2), lax+" cannot honour strictReads"); refused != (lax != "") || s.stepped(d) == refused {
			t.Errorf("if %q reads on its lease, the plan is %q, and the verdict %q", lax, s.outline(d), d.Progress.Verdict(2))
		}
	}
}

func TestAnOlderSupervisorKeepsNoStrictFleetFromHealing(t *testing.T) {
	strict := func() *scene {
		s := steady(4, 4)
		s.Record.Releases[0].Config.StrictReads = true
		for _, n := range s.Nodes {
			n.Report.Storage.StrictReads = true
		}
		s.Hosts = append(s.Hosts, observe.Host{Name: "h4", DropsStrictReads: true})
		return s
	}
	check(t, strict, []row{
		{"a lost node is replaced elsewhere", func(s *scene) { s.Hosts[1].DropsStrictReads, s.node("a1").Exited = true, now }, "start r1 on h0", ""},
		{"a node that began there all the same is given up", func(s *scene) { s.add("lax", 1, 4) }, "condemn lax", ""},
	})
	s := strict()
	s.deploy(fleet.Release{})
	s.Hosts[1].DropsStrictReads, s.node("a1").Exited = true, now
	s.Record.Releases[0].Config.StrictReads, s.Record.Releases[1].Config.StrictReads = false, true
	if got := s.outline(s.plan()); !strings.Contains(got, "start r1 on h1") {
		t.Errorf("a release without strictReads is repaired by %q", got)
	}
}
