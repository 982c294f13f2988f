package rehearsal_test

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/hostcpu"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/node/rehearsal"
	"sluice.dev/sluice/internal/protocol/control"
)

// onHost makes the nodes see their host under a load, whatever else this machine is doing. No order may stand yet.
func onHost(load hostcpu.Load, nodes ...*Player) {
	for _, n := range nodes {
		n.Rehearsal.SetHostLoad(func() hostcpu.Load { return load })
	}
}

func trialsOf(r *control.Rehearsal) (trials int) {
	for _, route := range r.Routes {
		trials += route.Tried
	}
	return trials
}

func TestASmallBudgetStillFindsARareRouteAndARareStatus(t *testing.T) {
	for name, load := range map[string]hostcpu.Load{"idle": hostcpu.Idle, "moderate": hostcpu.Moderate, "busy": hostcpu.Busy} {
		t.Run(name, func(t *testing.T) { findRareFaultsOnASmallBudget(t, load) })
	}
}

func findRareFaultsOnASmallBudget(t *testing.T, load hostcpu.Load) {
	cached := func(status int) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			if r.URL.RawQuery != "" {
				w.WriteHeader(status)
			}
		}
	}
	th := NewTheatre(t, Notebook(RouteTable{"GET /rare": ListNotes, "GET /page": cached(http.StatusNotModified)}))
	th.Fill(200)
	next := th.Start(2, Notebook(RouteTable{"GET /rare": Answering(http.StatusInternalServerError), "GET /page": cached(http.StatusBadGateway)}))
	onHost(load, th.Old, next)
	order := control.RehearsalOrder{To: next.Identity, Requests: time.Hour, Budget: 20}
	th.Await(order, func(*control.Rehearsal) bool { return th.Old.Rehearsal.Sampling() })
	for i := range 400 {
		th.Must("GET", CellName(i/2), []string{"/notes", "/page"}[i%2], "")
	}
	th.Must("GET", "cell-0", "/rare", "")
	th.Send("GET", "cell-0", "/page?since=1", "")
	order.Requests = time.Millisecond
	report := th.Await(order, func(r *control.Rehearsal) bool { return !r.Sampling })
	WantFailures(t, report,
		`error GET /page in cell "cell-0": it answers 502 Bad Gateway`, `error GET /rare in cell "cell-0": it answers 500 Internal Server Error`)
	// Idle hosts may go beyond the budget.
	if trials := trialsOf(report); load != hostcpu.Idle && trials > order.Budget+4 {
		t.Errorf("a budget of %d, and four pairs of route and status, had %d trials", order.Budget, trials)
	}
}

func TestSamplingEndsOnTimeAlthoughSamplesWait(t *testing.T) {
	th := NewTheatre(t, Notebook(nil))
	th.Fill(200)
	next := th.Start(2, Notebook(nil))
	order := control.RehearsalOrder{To: next.Identity, Requests: time.Hour}
	th.Await(order, func(*control.Rehearsal) bool { return th.Old.Rehearsal.Sampling() })
	// The successor is slow: it takes no trial until the time is well up.
	next.Frozen.Lock()
	for i := range 200 {
		th.Must("GET", CellName(i), "/notes", "")
	}
	order.Requests = time.Millisecond
	th.Await(order, func(*control.Rehearsal) bool { return !th.Old.Rehearsal.Sampling() })
	time.Sleep(rehearsal.SampleOvertime)
	next.Frozen.Unlock()
	report := th.Await(order, func(r *control.Rehearsal) bool { return !r.Sampling })
	if trials := trialsOf(report); trials > rehearsal.SampleLanes {
		t.Errorf("%d trials ended after the time was up, although only %d can have been in flight", trials, rehearsal.SampleLanes)
	}
}

func TestSamplingGivesWayOnABusyHost(t *testing.T) {
	for name, loads := range map[string][2]hostcpu.Load{"neither": {}, "the holder's": {hostcpu.Busy, hostcpu.Idle}, "the successor's": {hostcpu.Idle, hostcpu.Busy}} {
		t.Run(name, func(t *testing.T) {
			const cells = 10
			var trials atomic.Int64
			th := NewTheatre(t, Notebook(nil))
			th.Fill(cells)
			next := th.Start(2, Notebook(RouteTable{"GET /notes": func(http.ResponseWriter, *http.Request) { trials.Add(1) }}))
			onHost(loads[0], th.Old)
			onHost(loads[1], next)
			order := control.RehearsalOrder{To: next.Identity, Requests: time.Hour}
			th.Await(order, func(*control.Rehearsal) bool { return th.Old.Rehearsal.Sampling() })
			defer th.Traffic(1, func(i int) { th.Must("GET", CellName(i%cells), "/notes", "") })()
			if loads == [2]hostcpu.Load{} {
				th.Await(order, func(*control.Rehearsal) bool { return trials.Load() > 10*cells })
				return
			}
			th.Await(order, func(*control.Rehearsal) bool { return trials.Load() >= cells })
			time.Sleep(2 * rehearsal.Pulse)
			if trials.Load() != cells {
				t.Errorf("%d cells had %d trials", cells, trials.Load())
			}
		})
	}
}

func TestABusyHostWithFewCellsStillTriesTheirDifferentRequests(t *testing.T) {
	search := func(status int) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			if r.URL.RawQuery == "page=4" {
				w.WriteHeader(status)
			}
		}
	}
	th := NewTheatre(t, Notebook(RouteTable{"GET /search": search(http.StatusOK)}))
	th.Fill(1)
	next := th.Start(2, Notebook(RouteTable{"GET /search": search(http.StatusInternalServerError)}))
	onHost(hostcpu.Busy, th.Old, next)
	order := control.RehearsalOrder{To: next.Identity, Requests: time.Hour}
	th.Await(order, func(*control.Rehearsal) bool { return th.Old.Rehearsal.Sampling() })
	for page := range 5 {
		th.Must("GET", "cell-0", fmt.Sprint("/search?page=", page), "")
	}
	report := th.Await(order, func(r *control.Rehearsal) bool { return len(r.Failures) > 0 })
	WantFailures(t, report, `error GET /search in cell "cell-0": it answers 500 Internal Server Error`)
}
