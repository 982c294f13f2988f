package sealed

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"time"

	"sluice.dev/sluice/internal/base/gobs"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/node/celldb"
	"sluice.dev/sluice/internal/node/question"
	"sluice.dev/sluice/internal/node/request"
	"sluice.dev/sluice/internal/protocol/compare"
	"sluice.dev/sluice/internal/protocol/host"
	"sluice.dev/sluice/internal/protocol/link"
)

const (
	startedPath   = host.OpenPrefix + "started"
	turnPath      = host.OpenPrefix + "turn"
	yieldPath     = host.OpenPrefix + "yield"
	primePath     = host.OpenPrefix + "prime"
	tryPath       = "/try"
	leftoversPath = "/leftovers"
	lingersPath   = "/lingers"
	weighPath     = "/weigh"
)

// Task says what a trial does.
type Task uint8

// Each task is listed with the fields of the Trial that it uses. All but Admit first migrate the cell.
const (
	// Migrate does nothing more. Its outcome has what the migrations wrote.
	Migrate Task = iota
	// Admit gives Request to App.Admit, and needs no bytes.
	Admit
	// Replay runs Request for Caller, or the timer that is due if there is no Request.
	Replay
	// FireEarly runs the timer of the name Timer.
	FireEarly
	// Deliver gives Letter to App.OnMail, as if the cell had sent it to itself.
	Deliver
	// RunTasks runs the tasks that the last trial has started, on the cell as that has left it. It needs no bytes.
	RunTasks
)

// Trial is work for a copy of a cell. It travels in gob, between programs of different releases.
type Trial struct {
	Task Task
	// Route, if set, answers for the goroutines that the trial leaves behind.
	Route string
	Cell  string
	Age   time.Duration
	// File is the cell's, to which After is applied first.
	File  []byte
	After engine.Tail
	// Columns are those of the old schema. Without them, the outcome is in the schema that the migrations leave.
	Columns celldb.Columns
	// Condense says that the holder can compare a large write by its digests, and takes compare.CellTooLarge for one that no answer has room for.
	Condense bool
	// MayOmit says that the holder takes a Result that is Omitted.
	MayOmit bool
	// Patience is how long the app may take, unless its own limit is less.
	Patience time.Duration
	// Lag is how far SQLite's clock is set back, and the app's if its runtime can do that.
	Lag time.Duration

	Request *link.Request
	Caller  Caller
	Timer   string
	Letter  []byte
	// Answers are those that the app may ask for.
	Answers []question.Exchange
	// Desk, if set, names where the run waits for the answer to any other question.
	Desk string
	// Neighbour, if set, runs beside a Replay. What comes of that is dropped.
	Neighbour *Neighbour
}

// Caller is what a request takes with it from App.Admit.
type Caller struct {
	Name   string
	Header http.Header
}

// Result is what came of a trial.
type Result struct {
	compare.Outcome
	// Caller is set by Admit.
	Caller Caller
	// Primed counts the reads that App.Admit has dealt with while the process had the network.
	Primed int
	// Met says that the process had run an event of the cell before, or of the caller, so that the app may remember something of those.
	Met bool
	// Lags says that the app's runtime has set its clock back by the trial's Lag.
	Lags bool
	// SQLLags says so of SQLite, and CanWait that the process knows Trial.Desk. Neither is set by a program of 0.5.0.
	SQLLags, CanWait bool
	// TakesNeighbour says that it knows Trial.Neighbour.
	TakesNeighbour bool
	// Columns are those that the outcome is in, and Migrations is how many the release has.
	Columns    celldb.Columns
	Migrations int
	// Migrated is what the migrations wrote, and Wrote what the event did.
	Migrated, Wrote engine.Tail
	// Omitted says that Migrated is left out, since no answer has room for it.
	Omitted bool
	// Waiting names the cell's first timer of each kind.
	Waiting []string
	// Answered counts those of the trial's Answers that the run has used.
	Answered int
	// Questions, if there are any, have ended the run for lack of their answers.
	Questions []question.Question
}

// Turn is a holder's sole use of a set of processes.
type Turn struct {
	Number int64
	// Open says that no trial has run, so that the processes still have the network.
	Open bool
	// Waiting counts the holders that wait for a turn.
	Waiting int
	// Spent is the time that all holders have given to each route. Yield takes only what this turn has.
	Spent map[string]time.Duration
}

// Process is a sealed process, as a holder calls it.
type Process struct {
	Client *rpc.Client
	Addr   string
}

func ask[Answer any](ctx context.Context, p Process, path string, question any) (answer Answer, said host.SealedAnswer, err error) {
	var body bytes.Buffer
	if err := gobs.NewEncoder(&body).Encode(question); err != nil {
		return answer, said, err
	}
	said, err = host.AskSealed(ctx, p.Client, p.Addr, path, &body)
	if err == nil {
		err = gobs.NewDecoder(bytes.NewReader(said.Body)).Decode(&answer)
	}
	return answer, said, err
}

// AwaitStart returns once the process serves.
func (p Process) AwaitStart(ctx context.Context) error {
	_, err := host.AskSealed(ctx, p.Client, p.Addr, startedPath, http.NoBody)
	return err
}

// Twin returns a process of the same program that has run nothing, and ends with ctx.
func (p Process) Twin(ctx context.Context) (Process, error) {
	addr, err := host.StartTwin(ctx, p.Client, p.Addr)
	return Process{p.Client, addr}, err
}

// AwaitTurn returns once every holder that asked earlier has had its turn. The caller gives the turn to Yield.
func (p Process) AwaitTurn(ctx context.Context) (Turn, error) {
	turn, _, err := ask[Turn](ctx, p, turnPath, true)
	return turn, err
}

// Yield ends a turn.
func (p Process) Yield(ctx context.Context, turn Turn) error {
	_, _, err := ask[bool](ctx, p, yieldPath, turn)
	return err
}

// Prime runs App.Admit on a read while the process still has the network, so that the app can fetch and keep its keys.
// Any rehearsal does as much on a node of the new release.
func (p Process) Prime(ctx context.Context, read *link.Request) error {
	_, _, err := ask[bool](ctx, p, primePath, read)
	return err
}

// Try runs a trial. The first takes the network from the process for good.
func (p Process) Try(ctx context.Context, t Trial) (Result, error) {
	t.Condense, t.MayOmit = true, true
	result, said, err := ask[Result](ctx, p, tryPath, t)
	result.ReachedOut, result.Restless = result.ReachedOut || said.ReachedOut > 0, said.Unasked > 0
	return result, err
}

// Shut takes the network from the process for good, as any call does that is not open.
func (p Process) Shut(ctx context.Context) error {
	turn, err := p.AwaitTurn(ctx)
	if err != nil {
		return err
	}
	if turn.Open { // No trial has run, so there are no leftovers to lose.
		_, err = p.Leftovers(ctx)
	}
	return errors.Join(err, p.Yield(ctx, Turn{Number: turn.Number}))
}

// Leftovers counts, for each route, the trials whose goroutines still run seconds later. It counts no trial twice.
func (p Process) Leftovers(ctx context.Context) (map[string]int, error) {
	counts, _, err := ask[map[string]int](ctx, p, leftoversPath, true)
	return counts, err
}

// Lingers reports whether a trial that Leftovers has yet to count has a goroutine.
func (p Process) Lingers(ctx context.Context) (bool, error) {
	lingers, _, err := ask[bool](ctx, p, lingersPath, true)
	return lingers, err
}

// Weigh collects the process's garbage, and says what is left.
func (p Process) Weigh(ctx context.Context) (compare.Weight, error) {
	weight, _, err := ask[compare.Weight](ctx, p, weighPath, true)
	return weight, err
}

// IsRead reports whether a request may be given to Prime.
func IsRead(r *link.Request) bool {
	return request.IsClients(r) && (r.Method == http.MethodGet || r.Method == http.MethodHead)
}
