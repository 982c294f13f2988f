package comparison_test

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/compare"
	"sluice.dev/sluice/internal/protocol/control"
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

func TestAShapeThatFailsOnlyWhenSealedHasNotBeenTried(t *testing.T) {
	lacking := answering(func(r *http.Request) string {
		if r.URL.Query().Has("session") {
			panic("it lacks what the node has in memory")
		}
		return "1"
	})
	live := answering(saying("1"))
	th := NewTheatre(t, live, keepingSamples)
	th.Must(http.MethodPut, CellName(0), "/", "")
	th.Must(http.MethodPut, CellName(1), "/?session", "")
	th.Must(http.MethodPost, CellName(2), "/?session", "")
	Eventually(t, "the requests are samples", func() bool { return len(th.Old.Comparison.SampledCells()) == 3 })

	found := await(th, lastMoments(th, lacking, lacking), ended)
	if missed := slices.Sorted(maps.Values(found.Missed)); !slices.Equal(missed, []string{"POST /", "PUT /"}) || !slices.Equal(found.Owed, []string{"POST /"}) || found.Findings.HasTried("POST /") {
		t.Errorf("it has missed shapes of %q, and owes %q", missed, found.Owed)
	}
	if repair := await(th, lastMoments(th, lacking, live), ended); len(repair.Missed)+len(repair.Owed) > 0 {
		t.Errorf("a repair has missed %v, and owes %q", repair.Missed, repair.Owed)
	}
}

func TestAnInheritedWriteThatTheOldReleaseNoLongerDoesLeavesItsRouteUntested(t *testing.T) {
	for name, again := range map[string]func(http.ResponseWriter){
		"fails":        func(http.ResponseWriter) { panic("there is no such row") },
		"is refused":   func(w http.ResponseWriter) { w.WriteHeader(http.StatusNotFound) },
		"does nothing": func(http.ResponseWriter) {},
	} {
		t.Run(name, func(t *testing.T) {
			app := App{Migrations: []string{`CREATE TABLE t AS SELECT 1 AS n`}, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if Must(Must(sluice.Tx(r.Context()).Exec(`DELETE FROM t`)).RowsAffected()) == 0 {
					again(w)
				}
			})}
			th := NewTheatre(t, app, keepingSamples)
			th.Must(http.MethodDelete, "ada", "/", "")
			Eventually(t, "the request is a sample", func() bool { return th.Old.Comparison.SampledCells()["ada"] })
			next := th.Start(1, app)
			Check(th.HandOff(next))
			Eventually(t, "the sample has come", func() bool { return next.Comparison.SampledCells()["ada"] })
			found := await(th, lastMoments(th, app, app), ended)
			if !slices.Equal(found.OwedServed, []string{"DELETE /"}) || !slices.Contains(found.Findings.Gaps(), compare.Gap{Route: "DELETE /", Why: compare.Untested}) {
				t.Errorf("got %+v", found)
			}
			for release, holdsAgain := range map[int]bool{1: true, 2: false} {
				taker := th.Start(release, app)
				if next.Comparison.Bequeath(t.Context(), control.Move{To: taker.Identity, Ranges: EveryCell}); taker.Comparison.SampledCells()["ada"] != holdsAgain {
					t.Errorf("a node of release %d has the sample: %v", release, !holdsAgain)
				}
			}
		})
	}
}

func TestARoundThatIsShortOfTimeStillTriesANewMigrationOnALargeCell(t *testing.T) {
	if testing.Short() {
		t.Skip("writes megabytes, which starves the other tests under the race detector")
	}
	old := answering(func(r *http.Request) string {
		if r.Method == http.MethodPost {
			Must(sluice.Tx(r.Context()).Exec(`INSERT INTO t VALUES (randomblob(5000000))`))
		}
		return ""
	})
	next := old
	next.Migrations = []string{old.Migrations[0], `DELETE FROM t`}
	th := NewTheatre(t, old, keepingSamples)
	th.Must(http.MethodPost, "large", "/", "")
	th.Old.Comparison.Forget(func(string) bool { return true })
	for i := range 30 {
		th.Must(http.MethodPut, CellName(i), "/", "")
	}
	differed := func(found *control.Comparison) bool { return found.Findings.Doubts() != nil || spots(found) != nil }
	if found := await(th, lastMoments(th, old, next), func(found *control.Comparison) bool { return ended(found) || differed(found) }); !differed(found) {
		t.Error("the rows that it deletes were not missed")
	}
}

func TestARequestThatAskedACellWhichHasGoneOwesNothing(t *testing.T) {
	app := answering(func(r *http.Request) string {
		switch r.Method {
		case http.MethodPost:
			Must(sluice.Ask(r.Context(), "team", nil))
		case http.MethodDelete:
			Check(sluice.Delete(r.Context()))
		}
		return "1"
	})
	app.OnAsk = func(context.Context, string, []byte) ([]byte, error) { return nil, nil }
	th := NewTheatre(t, app, keepingSamples)
	th.Must(http.MethodPut, "team", "/", "")
	th.Must(http.MethodPost, "ada", "/", "")
	th.Must(http.MethodDelete, "team", "/", "")
	Eventually(t, "the request is a sample", func() bool { return th.Old.Comparison.SampledCells()["ada"] })
	found := await(th, lastMoments(th, app, app), ended)
	if len(found.Missed)+len(found.Owed) > 0 || found.Findings.Gaps() != nil || found.Findings["POST /"].Compared == 0 {
		t.Errorf("it has missed %v, owes %q, and has the gaps %v", found.Missed, found.Owed, found.Findings.Gaps())
	}
}

func TestASampleRunsOnTheAnswersThatItsRealEventHad(t *testing.T) {
	app := answering(func(r *http.Request) string {
		if r.Method == http.MethodPut {
			Must(sluice.Tx(r.Context()).Exec(`INSERT INTO t VALUES (1)`))
		} else if string(Must(sluice.Ask(r.Context(), "team", nil))) != "1" {
			panic("the team is full")
		}
		return "1"
	})
	app.OnAsk = func(ctx context.Context, _ string, _ []byte) (count []byte, err error) {
		err = sluice.Tx(ctx).QueryRow(`SELECT count(*) FROM t`).Scan(&count)
		return count, err
	}
	th := NewTheatre(t, app, keepingSamples)
	th.Must(http.MethodPut, "team", "/", "")
	th.Must(http.MethodPost, "ada", "/", "")
	th.Must(http.MethodPut, "team", "/", "")
	Eventually(t, "the request is a sample", func() bool { return th.Old.Comparison.SampledCells()["ada"] })
	found := await(th, lastMoments(th, app, app), ended)
	if len(found.Owed) > 0 || found.Findings.Gaps() != nil {
		t.Errorf("it owes %q, and has the gaps %v", found.Owed, found.Findings.Gaps())
	}
}

func TestLongBodiesOfAboutOneSizeHaveOneShape(t *testing.T) {
	app := answering(func(r *http.Request) string { return strings.Repeat(" ", 1<<Must(strconv.Atoi(r.URL.Path[1:]))) })
	th := NewTheatre(t, app, keepingSamples)
	for bits := 8; bits < 18; bits++ {
		th.Must(http.MethodGet, CellName(bits), fmt.Sprint("/", bits), "")
	}
	Eventually(t, "the requests are samples", func() bool { return len(th.Old.Comparison.SampledCells()) == 10 })
	if got := await(th, lastMoments(th, app, app), ended).Findings["GET /"].Compared; got != 4 {
		t.Errorf("it has compared %d samples, and not those of 256 and 512 bytes, one from 1 KiB and one from 16 KiB", got)
	}
}

func TestAShapeThatAnotherSetHasTriedMeanwhileIsNotDue(t *testing.T) {
	began, goOn := make(chan struct{}, 1), make(chan struct{})
	app := answering(saying("1"))
	waiting := answering(func(*http.Request) string {
		select {
		case began <- struct{}{}:
		default:
		}
		<-goOn
		return "1"
	})
	th := NewTheatre(t, app, keepingSamples)
	const shapes = 20
	for i := range shapes {
		th.Must(http.MethodGet, CellName(i), fmt.Sprint("/?p", i), "")
	}
	Eventually(t, "the requests are samples", func() bool { return len(th.Old.Comparison.SampledCells()) == shapes })
	others := await(th, lastMoments(th, app, app), ended).Shapes
	order := lastMoments(th, waiting, waiting)
	th.Old.Comparison.Obey(&order)
	<-began
	order.Shapes = others
	th.Old.Comparison.Obey(&order)
	close(goOn)
	if found := await(th, order, ended); found.Findings["GET /"].Compared > 2 || found.Hurried != nil {
		t.Errorf("it has compared %d samples, and was hurried on %q", found.Findings["GET /"].Compared, found.Hurried)
	}
}

func TestALaterTryBeginsWithTheSamplesThatNoneHasTaken(t *testing.T) {
	app := answering(saying("1"))
	th := NewTheatre(t, app, keepingSamples)
	sampleReads(th, "/", "eve", "ada", "bob") // The oldest is the newest one's partner.
	failsForOne := answering(func(r *http.Request) string {
		return map[string]string{"ada": "2", "bob": "1", "eve": "1"}[sluice.Cell(r.Context())]
	})
	for try, settled := range [][]string{nil, {"Admit"}} {
		order := lastMoments(th, app, failsForOne)
		order.Settled = settled
		if found := await(th, order, ended); (spots(found) != nil) != (try == 1) {
			t.Errorf("try %d has found %q", try+1, spots(found))
		}
	}
}
