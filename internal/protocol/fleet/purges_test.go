package fleet

import (
	"slices"
	"testing"
)

func TestStrandedNodesAreListedUntilTheLastHostHasScrubbed(t *testing.T) {
	p := Purges{}.MissedBy([]string{"h2"}, []string{"n2"}).MissedBy([]string{"h1", "h2"}, []string{"n1", "n2"}).ScrubbedBy("h2")
	if !slices.Equal(p.Away, []string{"h1"}) || !slices.Equal(p.Stranded, []string{"n1", "n2"}) {
		t.Errorf("with one host away, the record is %+v", p)
	}
	if p = p.ScrubbedBy("h1"); len(p.Away)+len(p.Stranded) > 0 {
		t.Errorf("with no host away, the record is %+v", p)
	}
}
