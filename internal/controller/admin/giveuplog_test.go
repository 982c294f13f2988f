package admin

import (
	"context"
	"slices"
	"testing"

	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

// askedController notes the order of two questions.
type askedController struct {
	fakeController
	asked *[]string
}

func (c askedController) Reporting(name string) ([]string, error) {
	*c.asked = append(*c.asked, "who has reported")
	return c.fakeController.Reporting(name)
}

func (c askedController) Holders(ctx context.Context, name string, only ...keyspace.Range) (map[keyspace.Range]lease.Node, error) {
	*c.asked = append(*c.asked, "what is stranded")
	return c.fakeController.Holders(ctx, name, only...)
}

func TestARepairSparesOnlyNodesThatReportedBeforeItsSurvey(t *testing.T) {
	w := newWorld(t)
	var asked []string
	s := newServer(Config{Controller: askedController{fakeController{w, 0}, &asked}, Cluster: w.config, Bucket: w.bucket})
	_, err := s.giveUpLog(t.Context(), LogRef{Ref: Ref{"notes"}, Node: "lost"})
	if !slices.Equal(asked, []string{"who has reported", "what is stranded"}) {
		t.Errorf("it asked %q, and ended with %v", asked, err)
	}
}
