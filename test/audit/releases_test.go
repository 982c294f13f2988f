package audit

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"sluice.dev/sluice/internal/bench/rig"
)

const (
	// population is how many cells get traffic, and budget is the default rollout.canary of them.
	population = 1000
	budget     = population * 2 / 100
	// lookEvery is the time between requests.
	lookEvery = 4 * time.Millisecond
)

// The rollouts' settings. All else is at its default. No release passes a watch of an hour.
// The ledger records which build wrote each entry, so even sound releases differ.
const (
	rehearsedInFull = "{watch: 1h, compare: report}"
	writesRehearsed = "{watch: 1h, rehearseWrites: true, compare: report}"
	heldAtTheCanary = "{watch: 1h, rehearse: 200ms, compare: report}"
	unwatched       = "{watch: 0s}"
)

func releasesFile(nodes int, rollout string) string {
	return fmt.Sprintf("{name: %s, nodes: %d, rollout: %s}", fleet, nodes, rollout)
}

// episode is one or more releases, and the way back to a sound one.
type episode struct {
	span
	// Flaw is that of its releases. Label is the FLAW of each, unless the flaw is in the build.
	Flaw  Flaw
	Label string
	// Verdict says that the last release was judged bad.
	Verdict bool
	// Waited says that it was held for a difference, and Accepted when the operator began to accept that, if ever.
	Waited   bool
	Accepted time.Duration
	// Rollbacks were given without --to. The first two raced.
	Rollbacks []command
	// Again asked for the release that was judged bad once more, without --force.
	Again *command
	// Undoing has a look at every cell, a rollback from the canary, and another look.
	Undoing span
	// DryRun came between two looks at the fleet's releases.
	DryRun        *command
	Before, After string
	// Spells say what must run after each rollback that concerns a secret.
	Spells []spell
}

// spell is a time in which every cell is on one build, with one secret.
type spell struct {
	span
	Build  Flaw
	Secret string
}

// status is the part of `sluice status` that the operator acts on.
type status struct {
	Release, Nodes   int
	Phase            string
	Verdict          any
	AwaitsAcceptance bool
}

// operator makes releases, one episode at a time.
type operator struct {
	*auditor
	builds map[Flaw]string
	crowd  []*cell
	// nodes is the fleet's size until the faults begin.
	nodes int
	// cold has two equal blobs, and gets a request only after a migration has been judged.
	cold *cell
}

func (o *operator) calm() bool { return o.now() < o.FaultsBegan }

func (o *operator) await(done func(status) bool) (status, error) {
	ctx := o.Context()
	return rig.Poll(ctx, func() (status, error) {
		sleep(ctx, 50*time.Millisecond)
		return rig.JSON[status](ctx, o.Rig.CLI, "status", fleet)
	}, done)
}

func (o *operator) status() status {
	s, _ := o.await(func(status) bool { return true }) // What depends on it fails in turn.
	return s
}

// persist repeats a step that faults can make fail.
func (o *operator) persist(step func() error) error {
	for ctx := o.Context(); ; {
		if err := step(); err == nil || o.calm() || !sleep(ctx, 500*time.Millisecond) {
			return err
		}
	}
}

func (o *operator) configure(r *rand.Rand, rollout string) error {
	nodes := o.nodes
	if !o.calm() {
		nodes = 1 + r.IntN(4)
	}
	return o.persist(func() error { return o.Rig.Apply(o.Context(), releasesFile(nodes, rollout)) })
}

func (o *operator) resize(r *rand.Rand, nodes int) {
	o.nodes = nodes
	o.Must(o.configure(r, unwatched))
	_, err := o.await(func(s status) bool { return s.Nodes == nodes && s.Phase == "Ready" })
	o.Must(err)
}

// release makes one release, however often it has to ask. It returns once that is judged bad, is on every cell, or is enough.
func (o *operator) release(input string, enough func(release int) bool, args ...string) (status, error) {
	seen := o.status().Release
	err := o.persist(func() error {
		c := o.runWith(o.Context(), input, append(args, "--json", "--if-release", fmt.Sprint(seen))...)
		if c.Exit != 0 && o.status().Release == seen {
			return errors.New(c.String())
		}
		return nil
	})
	if err != nil {
		return status{}, err
	}
	return o.await(func(s status) bool { return s.Verdict != nil || s.Phase == "Ready" || enough(s.Release) })
}

func never(int) bool { return false }

func (o *operator) hasAnswered(release int) bool {
	_, ok := o.seen.Load(release)
	return ok
}

// sweep sends one request to each of some cells.
func (o *operator) sweep(cells []*cell, k call) {
	var senders sync.WaitGroup
	for part := range slices.Chunk(cells, 20) {
		senders.Go(func() {
			for i, at := range part {
				e := o.errand(at, k)
				o.send(at, e.call, e.body, i%len(o.gateways), guise{})
			}
		})
	}
	senders.Wait()
}

// rollBack is two people at once, and a third who waits.
func (o *operator) rollBack(e *episode) error {
	e.Rollbacks = make([]command, 2)
	var people sync.WaitGroup
	for i := range e.Rollbacks {
		people.Go(func() { e.Rollbacks[i] = o.run(o.Context(), "rollback", fleet, "--json") })
	}
	people.Wait()
	return o.persist(func() error {
		c := o.run(o.Context(), "rollback", fleet, "--json", "--wait")
		if e.Rollbacks = append(e.Rollbacks, c); c.Exit != 0 {
			return errors.New(c.String())
		}
		return nil
	})
}

// episode makes an action of a plot. Whatever the faults do, each must come to its end.
func (o *operator) episode(name string, flaw Flaw, rollout string, plot func(*episode, *rand.Rand) error) action {
	return action{name, func(_ context.Context, r *rand.Rand) error {
		e := episode{span: span{Start: o.now()}, Flaw: flaw, Label: fmt.Sprint(flaw, "/", o.id())}
		err := o.configure(r, rollout)
		if err == nil {
			err = plot(&e, r)
		}
		e.End = o.now()
		if o.Episodes = append(o.Episodes, e); err != nil {
			o.t.Errorf("%s, from %v: %v", name, e.Start, err)
		}
		return err
	}}
}

// condemn makes a release that a rehearsal should stop.
func (o *operator) condemn(e *episode, args ...string) error {
	s, err := o.release("", func(n int) bool { return e.Flaw != BadMigration && o.hasAnswered(n) }, args...)
	if e.Verdict = s.Verdict != nil; e.Flaw == BadMigration {
		o.sweep([]*cell{o.cold}, call{Op: Op{Kind: Read}})
	}
	if err = errors.Join(err, o.rollBack(e)); err != nil || !e.Verdict {
		return err
	}
	again := o.run(o.Context(), args...)
	e.Again = &again
	return nil
}

func (o *operator) badSetting(e *episode, _ *rand.Rand) error {
	return o.condemn(e, "env", "set", fleet, "FLAW="+e.Label)
}

func (o *operator) badBuild(e *episode, _ *rand.Rand) error {
	e.Label = ""
	return o.condemn(e, "deploy", fleet, o.builds[e.Flaw])
}

// series makes one release after another, of which none passes its watch, and asks every cell what it is on.
func (o *operator) series(length int) func(*episode, *rand.Rand) error {
	return func(e *episode, r *rand.Rand) (err error) {
		for i := 0; i < length && err == nil; i++ {
			_, err = o.release("", o.hasAnswered, "env", "set", fleet, "FLAW="+e.Label, "TURN="+o.id())
			o.sweep(o.crowd, call{Op: Op{Kind: Set, B: r.IntN(Accounts)}})
			err = errors.Join(err, o.configure(r, heldAtTheCanary))
		}
		o.giveStaleOrders()
		look := call{Op: Op{Kind: Read}, Get: "/look"}
		e.Undoing.Start = o.now()
		o.sweep(o.crowd, look)
		err = errors.Join(err, o.rollBack(e))
		o.sweep(o.crowd, look)
		e.Undoing.End = o.now()
		return err
	}
}

// The flag that an operator gives who saw a fleet that has since been made again, and the FLAW of any stale order.
const (
	otherID    = "--if-id=0123456789abcdef"
	staleLabel = string(Sound) + "/stale"
)

func (o *operator) giveStaleOrders() {
	earlier := fmt.Sprint(o.status().Release - 1)
	for _, order := range [][]string{
		{"rollout", "pause", fleet}, {"rollout", "resume", fleet, "--force"}, {"rollback", fleet},
		{"env", "set", fleet, "FLAW=" + staleLabel},
	} {
		o.run(o.Context(), slices.Concat(order, []string{"--json", "--if-release", earlier})...)
		o.run(o.Context(), slices.Concat(order, []string{"--json", otherID})...)
	}
}

func (o *operator) history() (text string) {
	_ = o.persist(func() error { // The text of one that fails differs from any other.
		releases, err := rig.JSON[[]struct {
			Release         int
			Digest, Outcome string
		}](o.Context(), o.Rig.CLI, "rollout", "history", fleet)
		text = fmt.Sprint(releases, err)
		return err
	})
	return text
}

func (o *operator) dryRun(e *episode, _ *rand.Rand) error {
	e.Label, e.Before = "", o.history()
	c := o.run(o.Context(), "deploy", fleet, o.builds[e.Flaw], "--dry-run")
	e.DryRun, e.After = &c, o.history()
	return nil
}

// rotate rolls back a program from under a new secret, and then a change of the secret alone.
func (o *operator) rotate(e *episode, _ *rand.Rand) error {
	first, kept := o.status().Release, secret+" "+o.id()
	steps := []struct {
		input string
		args  []string
	}{
		{"", []string{"deploy", fleet, o.builds[Sound]}},
		{kept, []string{"secret", "set", fleet, "SECRET"}},
		{"", []string{"rollback", fleet, "--to", fmt.Sprint(first)}},
		{secret + " " + o.id(), []string{"secret", "set", fleet, "SECRET"}},
		{"", []string{"rollback", fleet, "--secrets"}},
	}
	for _, step := range steps {
		s, err := o.release(step.input, never, step.args...)
		if e.Verdict = s.Verdict != nil; err != nil || e.Verdict {
			return errors.Join(err, o.rollBack(e))
		}
		if began := o.now(); step.args[0] == "rollback" {
			o.sweep(o.crowd[:100], call{Op: Op{Kind: Read}})
			e.Spells = append(e.Spells, spell{span{began, o.now()}, "", kept})
		}
	}
	return nil
}

// browse sends requests to the crowd at a steady rate, and waits for none. A fifth are writes, and one in 50 is for a rare route.
func (o *operator) browse(ctx context.Context, r *rand.Rand) {
	var sent sync.WaitGroup
	for sleep(ctx, lookEvery) {
		k := call{Op: Op{Kind: Read}, Get: "/look"}
		if n := r.IntN(50); n == 0 {
			k.Get = "/rare"
		} else if n <= 10 {
			k = call{Op: Op{Kind: Transfer, A: r.IntN(Accounts), B: r.IntN(Accounts)}}
		}
		e, gateway := o.errand(pick(r, o.crowd...), k), r.IntN(len(o.gateways))
		sent.Go(func() { o.send(e.at, e.call, e.body, gateway, guise{}) })
	}
	sent.Wait()
}

func (o *operator) populate() {
	for i := range population {
		o.crowd = append(o.crowd, o.add(&cell{Fleet: fleet, Name: fmt.Sprint("cell-", i)}))
	}
	o.sweep(o.crowd, call{Op: Op{Kind: Set}})
}

func TestReleases(t *testing.T) {
	o := &operator{auditor: start(t, releasesFile(3, unwatched)), builds: map[Flaw]string{}, nodes: 3}
	for _, flaw := range []Flaw{Sound, BadReads, Dry} {
		o.builds[flaw] = ledger(t, flaw)
	}
	o.populate()
	o.cold = o.add(&cell{Fleet: fleet, Name: "cold"})
	for id := range 2 {
		o.sweep([]*cell{o.cold}, call{Op: Op{Kind: Put, A: id, Data: []byte("the same")}})
	}
	ctx, spawn, stop := o.clients()
	spawn(func(r *rand.Rand) { o.browse(ctx, r) })

	episodes := []action{
		o.episode("try a sound build", Dry, heldAtTheCanary, o.dryRun),
		o.episode("try a bad build", BadReads, rehearsedInFull, o.dryRun),
		o.episode("rotate secrets", Sound, unwatched, o.rotate),
		o.episode("fail one route", BadRoute, rehearsedInFull, o.badSetting),
		o.episode("fail some cells", BadCells, rehearsedInFull, o.badSetting),
		o.episode("crash on reads", Crashes, rehearsedInFull, o.badSetting),
		o.episode("damage data", BadData, writesRehearsed, o.badSetting),
		o.episode("rewrite a migration", Rewritten, unwatched, o.badSetting),
		o.episode("fail writes again and again", BadWrites, heldAtTheCanary, o.series(3)),
		o.episode("watch a sound release", Sound, heldAtTheCanary, o.series(1)),
		o.episode("fail a cold cell's migration", BadMigration, heldAtTheCanary, o.badSetting),
	}
	// A build can be judged bad only once without --force. That its dry run was does not count.
	r := rand.New(rand.NewPCG(*seed, 0))
	for _, e := range slices.Insert(slices.Clone(episodes), 2, o.episode("fail all reads", BadReads, rehearsedInFull, o.badBuild)) {
		o.act(ctx, r, e)
	}
	o.resize(r, 1)
	o.act(ctx, r, o.episode("fail writes on one node", BadWrites, heldAtTheCanary, o.series(2)))
	o.resize(r, 3)
	faults := append(o.faults(), o.drain())
	o.underFaults(episodes, faults, faults)
	stop()
	if renumbered(o.record) == 0 {
		t.Error("no node answered for two releases, so no rollback left one where it stood")
	}
	if o.judge() {
		plantInEpisodes(t, o.record)
	}
	o.wantRehearsed(http.MethodGet, http.MethodPost)
}
