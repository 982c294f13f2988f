package comparison_test

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	. "sluice.dev/sluice/internal/node/nodetest"
)

func TestARoundThatIsShortOfTimeStillTriesEachShapeOfRequest(t *testing.T) {
	const shapes = 20
	old := answering(func(*http.Request) string { return `{"last":false}` })
	next := answering(func(r *http.Request) string { return fmt.Sprintf(`{"last":%v}`, r.URL.Query().Has("p7")) })
	th := NewTheatre(t, old, keepingSamples)
	for i := range shapes {
		th.Must(http.MethodPut, CellName(i), fmt.Sprint("/?p", i), "")
	}
	Eventually(t, "the requests are samples", func() bool { return len(th.Old.Comparison.SampledCells()) == shapes })

	starved := lastMoments(th, old, next)
	starved.For, starved.Extra = -time.Minute, 0
	if got := await(th, starved, ended).Hurried; !slices.Equal(got, []string{"PUT /"}) {
		t.Errorf("with no time, it was hurried on %q", got)
	}
	found := await(th, lastMoments(th, old, next), ended)
	if spots(found) == nil || found.Findings["PUT /"].Compared != shapes || found.Hurried != nil {
		t.Errorf("it has found %q in %d samples, and was hurried on %q", spots(found), found.Findings["PUT /"].Compared, found.Hurried)
	}
	resumed := lastMoments(th, old, next)
	resumed.Settled, resumed.Shapes = []string{"PUT /"}, found.Shapes
	if await(th, resumed, ended).Findings.HasTried("PUT /") {
		t.Error("a later round has begun again")
	}
}

func TestARoundThatIsShortOfTimeStillTriesANewMigrationOnManyCells(t *testing.T) {
	old := answering(func(*http.Request) string { return "" })
	next := old
	next.Migrations = []string{old.Migrations[0], `CREATE TABLE more (n)`}
	th := NewTheatre(t, old, keepingSamples)
	for i := range 12 {
		th.Must(http.MethodPut, CellName(i), "/", "")
	}
	if got := await(th, lastMoments(th, old, next), ended).Findings["Migrations"].Compared; got < 10 {
		t.Errorf("it has tried %d cells", got)
	}
}

func TestAShapeWhoseTrialIsCutOffIsReported(t *testing.T) {
	over := make(chan struct{})
	defer close(over)
	old := answering(func(*http.Request) string { return "" })
	next := answering(func(*http.Request) string { <-over; return "" })
	th := NewTheatre(t, old, keepingSamples)
	th.Must(http.MethodPut, CellName(0), "/", "")
	Eventually(t, "the request is a sample", func() bool { return len(th.Old.Comparison.SampledCells()) == 1 })

	order := lastMoments(th, old, next)
	order.For, order.Extra = -time.Minute, 56*time.Second // It may begin shapes, and is overdue after a second.
	if got := await(th, order, ended); !slices.Contains(got.Hurried, "PUT /") {
		t.Errorf("got %+v", got)
	}
}
