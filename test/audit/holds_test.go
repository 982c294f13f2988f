package audit

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/supervisor/sandbox"
)

// comparedInFull leaves rollout.compare at its default. Each answer has its release's FLAW, so every new label differs.
const comparedInFull = "{watch: 1h, rehearse: 3s}"

// review makes a release that differs, and asks every cell what it is on while that waits. It accepts the release or not, and rolls back.
func (o *operator) review(accepts bool) func(*episode, *rand.Rand) error {
	return func(e *episode, _ *rand.Rand) error {
		s, err := o.release("", func(n int) bool { return o.hasAnswered(n) || o.status().AwaitsAcceptance }, "env", "set", fleet, "FLAW="+e.Label)
		if e.Verdict = s.Verdict != nil; err == nil && o.status().AwaitsAcceptance {
			e.Waited = true
			o.run(o.Context(), "rollout", "resume", fleet) // That accepts nothing.
			o.sweep(o.crowd, call{Op: Op{Kind: Read}, Get: "/look"})
			if accepts {
				e.Accepted = o.now()
				err = o.accept(s.Release)
			}
		}
		return errors.Join(err, o.rollBack(e))
	}
}

// accept returns once the release has answered a client, or has been judged bad.
func (o *operator) accept(release int) error {
	err := o.persist(func() error {
		if c := o.run(o.Context(), "rollout", "accept", fleet, "--if-release", fmt.Sprint(release)); c.Exit != 0 && o.status().AwaitsAcceptance {
			return errors.New(c.String())
		}
		return nil
	})
	if err == nil {
		_, err = o.await(func(s status) bool { return s.Verdict != nil || o.hasAnswered(release) })
	}
	return err
}

// checkWait demands that a release which has waited for a person answered nobody until it was accepted.
func (c *checker) checkWait(e episode) {
	if !e.Waited {
		return
	}
	for k, t := range c.record.tries() {
		c.require(!e.ran(t) || e.Accepted != 0 && t.End > e.Accepted, shielded, "%v was answered by %q, which nobody had accepted", k, e.Label)
	}
}

func TestReleasesThatWaitForAPerson(t *testing.T) {
	if err := sandbox.CheckSeal(); err != nil {
		t.Skip("this machine cannot seal: ", err)
	}
	o := &operator{auditor: start(t, releasesFile(3, unwatched)), nodes: 3}
	o.Run("env", "unset", fleet, "WITNESS", "--wait") // A sealed process cannot write to that file, so each of its trials would fail.
	o.populate()
	ctx, spawn, stop := o.clients()
	spawn(func(r *rand.Rand) { o.browse(ctx, r) })

	episodes := []action{
		o.episode("reject a difference", Sound, comparedInFull, o.review(false)),
		o.episode("accept a difference", Sound, comparedInFull, o.review(true)),
	}
	for _, e := range episodes {
		o.actUntilItWaits(ctx, e)
	}
	faults := append(o.faults(), o.drain())
	o.underFaults(episodes, faults, faults)
	stop()
	if !o.judge() {
		return
	}
	e := o.Episodes[slices.IndexFunc(o.Episodes, func(e episode) bool { return e.Accepted != 0 })]
	forgery{o.record}.answer(span{e.Start, e.Accepted}, View{Flaw: e.Label})
	found := findings{}
	if checkEpisodes(o.record, found); len(found[shielded]) == 0 {
		t.Error("a planted answer from before the acceptance was not found")
	}
}

// actUntilItWaits repeats an episode whose comparison had no time, as on a machine that stalls.
func (o *operator) actUntilItWaits(ctx context.Context, e action) {
	r := rand.New(rand.NewPCG(*seed, 0))
	for began := time.Now(); time.Since(began) < testcluster.Patience; {
		if o.act(ctx, r, e); o.Episodes[len(o.Episodes)-1].Waited {
			return
		}
	}
	o.t.Errorf("%s: no release waited", e.name)
}
