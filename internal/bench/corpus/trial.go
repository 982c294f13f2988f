// Package corpus tries releases of the tracker app against the gate, each on a
// cluster of its own, and sees what its users would: through the command line and the gateway.
package corpus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/bench/check"
	"sluice.dev/sluice/internal/bench/corpus/catalog"
	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/protocol/cluster"
)

const (
	// aftermath is how long a release that has reached every cell is kept under traffic, for a late verdict.
	aftermath = 5 * time.Second
	// jobsSettle is the time by which a job that is not done has failed.
	jobsSettle = 2 * catalog.MailRetry
	// resumption is how long traffic runs again before a rollback.
	resumption = time.Second
	// lagLimit is the lateness of its own at which the workload would take a healthy timer for a failed one.
	lagLimit = time.Second
)

// Setup is what all trials have in common.
type Setup struct {
	Hosts        int           `json:"hosts"`
	Nodes        int           `json:"nodes"`
	Cells        int           `json:"cells"`
	Rate         float64       `json:"rate"`
	StoreLatency time.Duration `json:"storeLatency"`
	// Warmup is how long traffic runs before the deploy, and Patience bounds each rollout.
	Warmup   time.Duration `json:"warmup"`
	Patience time.Duration `json:"patience"`
	// After the last call of a rare route come RareDeploys harmless deploys, and then a restart of the cluster if RareRestart is set.
	RareDeploys int  `json:"rareDeploys"`
	RareRestart bool `json:"rareRestart"`
	// Settings is YAML that is merged into the fleet file.
	Settings string `json:"settings,omitempty"`

	// Sluice is the program, and Programs has the app's by release.
	Sluice   string            `json:"-"`
	Programs map[string]string `json:"-"`
}

// Trial is one deploy of a release.
type Trial struct {
	Release catalog.Release
	// Seed decides the cells and the traffic.
	Seed uint64
	// Dir is a new folder for the cluster.
	Dir string
	// Undo has even a healthy release that passes rolled back.
	Undo bool
	// State, if set, makes it the last of a fleet's harmless deploys, and Earlier counts those before it.
	State   State
	Earlier int
}

type trial struct {
	Setup
	*client
	release   catalog.Release
	random    *rand.Rand
	cli       rig.CLI
	directory *directory
}

// status is the part of `sluice status` that a trial needs.
type status struct {
	Release  int     `json:"release"`
	Verdict  string  `json:"verdict"`
	Reason   string  `json:"reason"`
	Unproven bool    `json:"unproven"`
	Moved    float64 `json:"moved"`
	Differs  bool    `json:"awaitsAcceptance"`
}

// Try starts a cluster, seeds a fleet, deploys the release under traffic, and rolls it back unless it is healthy and passed.
func (s Setup) Try(ctx context.Context, what Trial) (o Outcome, err error) {
	o = Outcome{Release: what.Release, Seed: what.Seed}
	local, err := rig.Up(ctx, rig.Options{Sluice: s.Sluice, Dir: what.Dir, Hosts: s.Hosts, StoreLatency: s.StoreLatency, Listen: "127.0.0.1:0"})
	if err != nil {
		return o, err
	}
	t := &trial{
		Setup: s, release: what.Release, cli: local.CLI,
		random: rand.New(rand.NewPCG(what.Seed, 0)), directory: newDirectory(what.Release.Outage),
	}
	defer t.directory.Close()
	defer func() { err = errors.Join(err, local.Stop()) }()
	found, err := cluster.ReadContext(local.Context)
	if err != nil {
		return o, err
	}
	t.client = newClient(strings.TrimPrefix(found.Gateways[0], "http://"), populate(s.Cells, what.Release.Broken, t.random))
	defer t.http.CloseIdleConnections()
	if what.Release.Idle {
		t.Rate = 0
	}
	if err := t.seed(ctx); err != nil {
		return o, fmt.Errorf("seeding: %w", err)
	}
	err = t.run(ctx, &o, what.Undo)
	t.mu.Lock()
	defer t.mu.Unlock()
	if o.Promises = t.promises; t.unsent != nil {
		o.Misses = append(o.Misses, "some requests could not be sent: "+t.unsent.Error())
	}
	if t.lag > lagLimit {
		o.Misses = append(o.Misses, fmt.Sprintf("the machine is too busy: a request was sent %v late", t.lag.Round(time.Millisecond)))
	}
	return o, err
}

func (t *trial) run(ctx context.Context, o *Outcome, undo bool) error {
	old, err := t.status(ctx)
	if err != nil {
		return err
	}
	var warmup Tally
	t.countIn(&warmup)
	began := time.Now().Add(t.Warmup)
	t.directory.deployAt.Store(&began)
	stop := t.start(ctx, t.Rate, t.random.Uint64())
	defer stop()
	sleep(ctx, t.Warmup)
	if t.countIn(&o.Tally); warmup.Failed != (Failures{}) {
		o.Misses = append(o.Misses, fmt.Sprintf("the old release failed before the deploy: %v", warmup.Reasons))
	}
	if err := t.decide(ctx, o, old.Release+1); err != nil {
		return err
	}
	stop() // The time that the survey takes must not add to the failures.
	if err := t.survey(ctx, o, old.Release+1); err != nil {
		return err
	}

	harmless := t.release.Kind == catalog.Healthy
	if o.Ending != Refused && (undo || !harmless || o.Ending != Passed) {
		stop := t.start(ctx, t.Rate, t.random.Uint64())
		sleep(ctx, resumption)
		asked := time.Now()
		err := rollback(ctx, t.cli, t.Patience)
		o.Rollback = time.Since(asked)
		if stop(); err != nil {
			return err
		}
	}
	sleep(ctx, jobsSettle)
	if err := t.readBack(ctx, o, old.Release+1, began); err != nil {
		return err
	}
	if harmless && o.Damaged > 0 {
		t.brokef(check.Lost, "%d cells are damaged or unreadable after a healthy release", o.Damaged)
	}
	return nil
}

func (t *trial) status(ctx context.Context) (status, error) {
	return rig.JSON[status](ctx, t.cli, "status", fleetName)
}

// decide deploys the release, which gets the given number, and waits for its ending.
func (t *trial) decide(ctx context.Context, o *Outcome, number int) error {
	began := time.Now()
	failure := t.deploy(ctx, t.release.Name)
	o.Took = time.Since(began)
	exit, exited := errors.AsType[*rig.ExitError](failure)
	if failure != nil && !exited {
		return failure
	}
	now, err := t.status(ctx)
	switch {
	case err != nil:
		return err
	case exited && now.Release < number:
		o.Ending, o.Verdict = Refused, strings.TrimSpace(exit.Stderr)
		return nil
	case exited && now.Differs:
		o.Ending, o.Verdict = Held, now.Reason
		return nil
	case exited && now.Verdict == "" && o.Took < t.Patience:
		return failure
	case exited && now.Verdict == "":
		o.Ending, o.Verdict = Undecided, now.Reason
		return nil
	}
	for until := time.Now().Add(aftermath); now.Verdict == "" && time.Now().Before(until) && sleep(ctx, aftermath/10); {
		if now, err = t.status(ctx); err != nil {
			return err
		} else if now.Verdict != "" {
			o.Took = time.Since(began)
		}
	}
	o.Verdict, o.Unproven, o.Moved = now.Verdict, now.Unproven, now.Moved
	switch {
	case now.Verdict == "":
		o.Ending = Passed
	case exited && now.Moved < 1:
		o.Ending = Stopped
	default:
		o.Ending = Late
	}
	return context.Cause(ctx)
}

// survey reads every cell and a new one, to see which the release has reached and which it has locked out.
func (t *trial) survey(ctx context.Context, o *Outcome, number int) error {
	var lockedOut, seen atomic.Int64
	read := func(c *cell) {
		if t.ask(ctx, c, http.MethodGet, "/ping", "", userPatience).err() != nil {
			lockedOut.Add(1)
		}
	}
	read(newCell("newcomer", catalog.Team{}))
	err := t.sweep(ctx, func(c *cell) error {
		if read(c); c.releases[number] {
			seen.Add(1)
		}
		return nil
	})
	now, statusErr := t.status(ctx)
	o.LockedOut, o.Seen = int(lockedOut.Load()), float64(seen.Load())/float64(len(t.cells))
	if now.Release == number {
		o.Moved = max(o.Moved, now.Moved) // A step may have been under way at the verdict.
	}
	return cmp.Or(err, statusErr)
}

// readBack compares every cell with what was acknowledged, and finds the jobs that have failed since the deploy.
func (t *trial) readBack(ctx context.Context, o *Outcome, number int, since time.Time) error {
	return t.sweep(ctx, func(c *cell) error {
		team, ok := decode[catalog.Team](t.ask(ctx, c, http.MethodGet, "/export", "", t.Patience))
		intact := ok && c.intact(team.Tasks) && (o.Rollback == 0 || !c.releases[number] || t.works(ctx, c))
		t.count(func(tally *Tally) {
			if tally.Failed.addJobs(team.Jobs, since); !intact {
				o.Damaged++
			}
		})
		return nil
	})
}

// works reports whether each route still does in a cell. What a release has done to a schema outlasts its rollback.
func (t *trial) works(ctx context.Context, c *cell) bool {
	for _, r := range routes {
		method, path, _ := strings.Cut(strings.Replace(r.request, "{id}", "1", 1), " ")
		if a := t.ask(ctx, c, method, path, "", t.Patience); a.status >= http.StatusInternalServerError && !a.excused() {
			return false
		}
	}
	return true
}
