package control

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"sluice.dev/sluice/internal/protocol/evidence"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

// Schema is what a node's release asks of its cells.
type Schema struct {
	// Sum stands for the list of migrations. Checks says that the app has a Check.
	Sum    uint64 `json:"sum,omitempty"`
	Checks bool   `json:"checks,omitempty"`
	// Runs says that the app has runs, whose journals the next release must be able to replay.
	Runs bool `json:"runs,omitempty"`
	// A node tries its migrations on an empty database as it starts. Trying says that
	// this has not ended, and Failure is the cause if it has ended badly.
	Trying  bool   `json:"trying,omitempty"`
	Failure string `json:"failure,omitempty"`
}

// Spares reports whether cells can come from a node with the old schema without being rehearsed.
// A cell may have runs that its release has no function for, as after a rollback.
func (s Schema) Spares(old Schema) bool { return s.Sum == old.Sum && !s.Checks && !old.Runs && !s.Runs }

// RehearsalLapse is how long a RehearsalOrder stands unless it is repeated.
const RehearsalLapse = 15 * time.Second

// RehearsalPast is the most of its past that a holder can rehearse.
const RehearsalPast = 4 * time.Second

// RehearsalOrder has a node that holds cells try a newer release on copies of them. The holder
// keeps the findings, so they outlast a crash of To and a change of controller.
//
// It stands for as long as each ReportOrder repeats it. A ReportOrder without one stops the work,
// which a later order for the same release resumes. While it stands, a handoff to that release first
// rehearses the cells that were written since their turn, for a moment. It is refused if any cell of
// its ranges has failed, so to move those regardless, leave them out of the order.
type RehearsalOrder struct {
	// To is any node of the newer release, at best the one that will take Ranges. Once it holds
	// cells it runs none of the app's code for a rehearsal: no requests and no Check, only migrations.
	To lease.Node `json:"to"`
	// A change of Round forgets all failures and requests, as after a repair. Cells that have passed are not tried again.
	Round int `json:"round,omitempty"`
	// Ranges are those whose every cell is to be migrated and checked, in this order.
	Ranges []keyspace.Range `json:"ranges,omitempty"`
	// Rollback says that To's release is one, which no run's journal may hold up.
	Rollback bool `json:"rollback,omitempty"`
	// Requests is for how long in all requests are sampled, from any of the holder's cells. If To fails or changes meanwhile, the time starts again.
	Requests time.Duration `json:"requests,omitempty"`
	// Past is how much of that time may be from before the order, if the holder has kept those reads. One of protocol 6 keeps none.
	Past time.Duration `json:"past,omitempty"`
	// Budget is the holder's part of the fleet's trials of requests, which it spreads over that time. The first sample of
	// each route and status is tried besides. Without a Budget, only the holder's own pace limits them.
	Budget int `json:"budget,omitempty"`
	// Cores is the holder's part of its host's, by which it paces the trials that go beyond the Budget. Without it, those run unpaced while the hosts are idle.
	Cores float64 `json:"cores,omitempty"`
	// Writes adds other methods than GET and HEAD, socket messages and timers.
	Writes bool `json:"writes,omitempty"`
}

// Rehearsal answers a RehearsalOrder. Any of its Failures is a verdict: noise has been ruled out.
type Rehearsal struct {
	Release int `json:"release"`
	Round   int `json:"round,omitempty"`
	// Passed lists those of the order's Ranges in which every cell has been tried, and none has failed.
	Passed []keyspace.Range `json:"passed,omitempty"`
	Cells  Tally            `json:"cells,omitzero"`
	// Sampling is true until the order's time for requests is up, and those in hand are settled.
	Sampling bool `json:"sampling,omitempty"`
	// Routes has up to MaxRehearsedRoutes entries, by name.
	Routes []RouteTally `json:"routes,omitempty"`
	// Failures has the first MaxFailures. The tallies count them all.
	Failures []Failure `json:"failures,omitempty"`
	// RandomRuns counts the further runs of requests whose failures did not repeat.
	RandomRuns RandomRuns `json:"tosses,omitzero"`
	// WarmUp is the holder's own, as in its evidence. It comes with Failures.
	WarmUp time.Duration `json:"warmUp,omitempty"`
	// Suspects were being tried when a node of the release died, which may have been chance. Each
	// is tried again, alone, on the next To. It becomes a failure if that dies too.
	Suspects []Failure `json:"suspects,omitempty"`
	// Retried were Suspects, and have had that second trial. A crash that does not repeat leaves no other trace.
	Retried []Failure `json:"retried,omitempty"`
	// Obstacle says why the work is held up, such as that To does not answer.
	Obstacle string `json:"obstacle,omitempty"`
}

// RandomRuns counts runs for which a coin picked the release. Its hits are failures.
type RandomRuns struct {
	New evidence.Share `json:"new"`
	Old evidence.Share `json:"old"`
	// Last is the new release's last failure.
	Last Failure `json:"last,omitzero"`
}

// These bound a Rehearsal.
const (
	MaxRehearsedRoutes = 64
	MaxFailures        = 16
	MaxCauseBytes      = 300
)

// Tally counts trials that have come to a result.
type Tally struct {
	Tried int `json:"tried"`
	// Alike counts the cells among them that had no trial of their own: their migrations touch no row, and have passed in a cell of the same schema.
	Alike int `json:"alike,omitempty"`
	// Unchecked counts further ones that App.Check has not seen: no disk has all of them, and they were not in its sample of such cells.
	Unchecked int `json:"unchecked,omitempty"`
	// Failed counts those that fail on the new release every time, and never on the old.
	Failed int `json:"failed,omitempty"`
	// Excused counts those that failed on the old release too, or only now and then.
	Excused int `json:"excused,omitempty"`
	// Differed counts successes with another status or body than the client got. They are no evidence.
	Differed int `json:"differed,omitempty"`
}

// RouteTally is the tally of a route, or of OnMessage or OnTimer.
type RouteTally struct {
	Route string `json:"route"`
	Tally
}

// Failure is a trial that went wrong. It has nothing of a request but its route.
type Failure struct {
	Fault Fault `json:"fault"`
	// Cell is empty for an empty database, and Route unless a request, message or timer was tried.
	Cell  string `json:"cell,omitempty"`
	Route string `json:"route,omitempty"`
	// Migration is the number of the one that is to blame, if any.
	Migration int `json:"migration,omitempty"`
	// Cause is one line.
	Cause string `json:"cause"`
}

// Suspected describes for a verdict what holders were trying when a node died. Any of it may be
// the cause, so it names each route, with one cell, and first those that have passed the fewest trials.
func Suspected(reports []*Rehearsal) string {
	survived, cells := map[string]int{}, map[string]string{}
	for _, r := range reports {
		survived[""] += r.Cells.Tried
		for _, route := range r.Routes {
			survived[route.Route] += route.Tried
		}
		for _, s := range slices.Concat(r.Suspects, r.Retried) {
			cells[s.Route] = cmp.Or(cells[s.Route], s.Cell)
		}
	}
	var places []string
	for _, route := range slices.SortedFunc(maps.Keys(cells), func(a, b string) int { return cmp.Or(survived[a]-survived[b], strings.Compare(a, b)) }) {
		places = append(places, Failure{Cell: cells[route], Route: cmp.Or(route, "migrations and App.Check")}.place())
	}
	return strings.Join(places[:min(len(places), 4)], ", or ")
}

// Fault is a way in which a trial goes wrong.
type Fault string

// The faults.
const (
	// FaultMigration is a migration that fails, and FaultSize one that takes a cell past its limit.
	FaultMigration Fault = "migration"
	FaultSize      Fault = "size"
	FaultCheck     Fault = "check"
	// FaultRun is a run that cannot replay its journal.
	FaultRun Fault = "run"
	// FaultError is a 5xx, a panic or a returned error, and FaultRejection a 4xx.
	FaultError     Fault = "error"
	FaultRejection Fault = "rejection"
	// FaultHang is a migration, a Check or a handler that runs out of time.
	FaultHang  Fault = "hang"
	FaultCrash Fault = "crash"
)

// String describes the failure for a verdict.
func (f Failure) String() string { return f.place() + ": " + f.Cause }

func (f Failure) place() string {
	where := "on an empty database"
	if f.Cell != "" {
		where = "in cell " + strconv.Quote(f.Cell)
	}
	return strings.TrimSpace(f.Route + " " + where)
}
