package plan

import (
	"strings"
	"testing"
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
