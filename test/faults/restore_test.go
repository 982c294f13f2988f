//go:build linux

package faults

import (
	"context"
	"crypto/rand"
	mathrand "math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/controller/admin"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/test/faults/mixed"
)

// restoreRun is a run in which an operator restores cells, fleets and backups while their clients go on.
type restoreRun struct {
	*run
	load    *mixed.Rewinding
	random  *mathrand.Rand
	harm    deck[card]
	backups string
}

// slowRestores has a byte budget under which a fleet's restore lasts long enough for faults to strike it.
var slowRestores = settings(3, noWatch+", bytesPerSecond: 4MB") + "limits: {memory: 512MiB, cores: 1, handler: 10s}\n"

func startRestoreRun(t *testing.T, fleetFile string) *restoreRun {
	if *wrongClocks {
		t.Skip("history follows the wall clock")
	}
	r := &restoreRun{run: startRun(t, mixed.Program), random: mathrand.New(mathrand.NewPCG(*seed, 3)), harm: deck[card]{all: cards()}, backups: t.TempDir()}
	r.Apply(fleetFile)
	r.converge()
	r.load = mixed.StartRewinding(t.Context(), mixed.Options{
		Fleet: notes, Gateways: r.GatewayAddrs(), Admin: r.Admin, Dir: t.TempDir(), Cells: sized(60, 120), Seed: *seed, Patience: testcluster.Patience,
	})
	t.Cleanup(r.load.Stop)
	r.copyDisks()
	return r
}

// Each kind of restore is struck by the loss of a node and of the leader. Under -long, random faults follow.
func TestRestoresOnMixedWork(t *testing.T) {
	r := startRestoreRun(t, slowRestores)
	rounds := []func([]card){r.restoreToATime, r.restoreBeforeARelease, r.restoreCells, r.restoreABackup}
	losses := slices.CompactFunc(slices.DeleteFunc(cards(), func(c card) bool {
		return (c.name != "kill a node and wipe its files" || c.victim != aHost) && (c.name != "crash" || c.victim != theLeader)
	}), func(a, b card) bool { return a.name == b.name })
	for _, round := range rounds {
		round(losses)
		r.converge()
	}
	for began := time.Now(); *long && time.Since(began) < *length && !t.Failed(); r.converge() {
		pick(r.random, rounds)([]card{r.harm.deal(r.random), r.harm.deal(r.random)})
	}
	r.audit()
}

func (r *restoreRun) audit() {
	r.load.Stop()
	r.verify()
	counts, err := r.load.Audit()
	r.counts[workDone] = counts
	r.Must(err)
}

// amid does some work while faults strike, one after the other. The first comes within a second.
func (r *restoreRun) amid(name string, faults []card, work func()) {
	logf(r.t, "%s", name)
	r.count(operationsTried, name)
	random := mathrand.New(mathrand.NewPCG(r.random.Uint64(), 0))
	var striking sync.WaitGroup
	defer striking.Wait()
	striking.Go(func() {
		for _, c := range faults {
			time.Sleep(upTo(random, time.Second))
			r.strike(c, blow{r.run, c.victim.machines(r.Lab, random), random}, upTo(random, pick(random, sized(shortFaults[:1], longFaults))))
		}
	})
	work()
	logf(r.t, "  done: %s", name)
}

// insist repeats a call that a fault may make fail.
func (r *restoreRun) insist(call func(context.Context) error) {
	ctx := r.Context()
	_, err := rig.Poll(ctx, func() (bool, error) { return true, call(ctx) }, func(bool) bool { return true })
	if err != nil {
		r.t.Error(err)
	}
}

// mark holds every cell while it fixes a point. Then all but the first few get writes, and an operator deletes some first.
// Unless the restore is to undo those deletions, a cell must go back to just after its own, and the one that is not written again rests.
func (r *restoreRun) mark(undoesDeletions bool, point func()) (resting, written []*mixed.RewoundCell) {
	all := slices.Clone(r.load.Cells)
	r.random.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	resting, written = all[:len(all)/6], all[len(all)/6:]
	mixed.Each(all, (*mixed.RewoundCell).Hold)
	mixed.Each(all, (*mixed.RewoundCell).Mark)
	point()
	for _, c := range written[:3] {
		r.Run("cell", "delete", notes, c.Name, "--yes")
		c.Deleted()
	}
	rewritten := written[1:]
	if !undoesDeletions {
		mixed.Each(written[:3], (*mixed.RewoundCell).Mark)
		resting, written = all[:len(resting)+1], rewritten
	}
	mixed.Each(written, (*mixed.RewoundCell).Release)
	mixed.Each(rewritten, (*mixed.RewoundCell).Write)
	return resting, written
}

func refTo(c *mixed.RewoundCell, at time.Time) admin.CellRef {
	return admin.CellRef{Ref: admin.Ref{Fleet: notes}, Target: cellops.Target{Cell: c.Name, Past: cellops.Point{At: at}}}
}

func nextSecond() time.Time {
	next := time.Now().Truncate(time.Second).Add(time.Second)
	time.Sleep(time.Until(next))
	return next
}

// restoreFleet begins a restore, calls during, and waits for the restore's end.
func (r *restoreRun) restoreFleet(to cellops.Point, written []*mixed.RewoundCell, faults []card, during func()) {
	// Some of the cells have been deleted since the point.
	query := admin.RestoreQuery{Ref: admin.Ref{Fleet: notes}, RestoreRequest: fleet.RestoreRequest{Scope: cellops.Scope{Point: to}, IncludeDeleted: true}}
	plan, err := admin.PlanRestore.Call(r.Context(), r.Admin, query)
	r.Must(err)
	mixed.Each(written, (*mixed.RewoundCell).Expect)
	begun, err := admin.BeginRestore.Call(r.Context(), r.Admin, admin.RestoreOrder{RestoreQuery: query, Key: rand.Text(), After: plan.After})
	r.Must(err)
	var last fleet.RestoreStatus
	r.amid("fleet restore "+strings.Fields(admin.PointFlags(to))[0], faults, func() {
		during()
		r.insist(func(ctx context.Context) (err error) {
			last, err = r.Admin.AwaitRestore(ctx, admin.RestoreRef{Ref: plan.Ref, Pin: plan.Pin, Restore: begun.ID}, func(fleet.RestoreStatus) {})
			return err
		})
		mixed.Each(written, (*mixed.RewoundCell).Restored)
	})
	if !last.Complete() || plan.Cells != len(written) || last.Reach.Cells != len(written) || last.Restored != len(written) {
		r.t.Errorf("%d cells were written, %d were counted, and the restore ended as %+v", len(written), plan.Cells, last)
	}
}

// restoreToATime goes on through a rollout. The cells that rested until it began are written meanwhile, and must keep that.
func (r *restoreRun) restoreToATime(faults []card) {
	var at time.Time
	resting, written := r.mark(true, func() { at = nextSecond() })
	r.restoreFleet(cellops.Point{At: at}, written, faults, func() {
		mixed.Each(resting, (*mixed.RewoundCell).Release)
		r.try("deploy", notes, pick(r.random, r.good))
	})
}

// restoreBeforeARelease does not wait for the rollback, so the release that is undone still writes to some cells.
func (r *restoreRun) restoreBeforeARelease(faults []card) {
	var release int
	resting, written := r.mark(false, func() {
		r.Run("env", "set", notes, "ROUND="+strconv.FormatUint(r.random.Uint64(), 10), "--wait")
		release = r.converge().Release
	})
	r.Run("rollback", notes)
	r.restoreFleet(cellops.Point{BeforeRelease: release}, written, faults, func() {})
	mixed.Each(resting, (*mixed.RewoundCell).Release)
}

func (r *restoreRun) restoreCells(faults []card) {
	var at time.Time
	resting, written := r.mark(true, func() { at = nextSecond() })
	mixed.Each(resting, (*mixed.RewoundCell).Release)
	r.amid("cell restore", faults, func() {
		mixed.Each(written, func(c *mixed.RewoundCell) {
			time.Sleep(time.Duration(slices.Index(written, c)) * 2 * time.Second / time.Duration(len(written)))
			c.Expect()
			order := admin.CellRestoration{Key: rand.Text(), CellRef: refTo(c, at)}
			r.insist(func(ctx context.Context) error {
				_, err := admin.RestoreCell.Call(ctx, r.Admin, order)
				return err
			})
			c.Restored()
		})
	})
}

// restoreABackup strikes both its making and its restore. A command that fails is run again, and may then put a cell back again.
func (r *restoreRun) restoreABackup(faults []card) {
	all := r.load.Cells
	mixed.Each(all, func(c *mixed.RewoundCell) {
		c.Write() // A backup has no empty cell.
		c.Hold()
		defer c.Release()
		c.Mark()
	})
	command := func(before func(), args ...string) {
		time.Sleep(upTo(r.random, time.Second))
		r.insist(func(ctx context.Context) error {
			before()
			_, err := r.Rig.Run(ctx, args...)
			return err
		})
	}
	r.amid("backup create", faults[:1], func() {
		command(func() {}, "backup", "create", notes, r.backups)
		mixed.Each(all, (*mixed.RewoundCell).Widen)
	})
	mixed.Each(all, (*mixed.RewoundCell).Write)
	r.amid("backup restore", faults, func() {
		command(func() { mixed.Each(all, (*mixed.RewoundCell).Expect) }, "backup", "restore", notes, r.backups, "--replace")
		mixed.Each(all, (*mixed.RewoundCell).Restored)
	})
}
