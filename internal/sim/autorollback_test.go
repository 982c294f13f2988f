package sim

import (
	"context"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/fleet"
)

func init() {
	for _, m := range []struct {
		removal
		foundBy string
	}{
		{removal{"a halted release does not cancel a rollback", " && !s.Halted()", ""}, "TestAHaltedDeployDoesNotCancelTheRollbackOfTheLast"},
		{removal{"an unfinished trial holds a rollback", "r.answers(node)", "false"}, "TestARollbacksTrialPassesOnlyIfItHasRun"},
	} {
		mutants, scripted[m.safeguard] = append(mutants, m.removal), m.foundBy
	}
}

func TestAHaltedDeployDoesNotCancelTheRollbackOfTheLast(t *testing.T) {
	for name, next := range map[string]string{"judged bad": abort, "at a manual stage": "good3"} {
		t.Run(name, func(t *testing.T) {
			scenario(t, 2, func(b *testbed) {
				b.set(func() { b.rate = 50 })
				b.serve(2, "")
				b.deploy("good2", fleet.Options{RollbackOnFailure: true})
				b.awaitDone("notes", 20*time.Second)
				b.apply("nodes: 2\nrollout: {watch: 0s, stages: [{percent: 50, manual: true}]}")
				b.deploy(next, fleet.Options{})
				b.await("a halt", 20*time.Second, func() bool { return b.status("notes").Phase == fleet.Paused })
				for _, n := range b.nodesWhere(func(n *node) bool { return n.Release == 2 }) {
					b.set(func() { n.program = failing })
				}
				b.await("the rollback", 40*time.Second, func() bool { return b.record().Newest().RollbackTo == 1 })
				b.awaitDone("notes", 20*time.Second)
			})
		})
	}
}

func withMigrations(n *node, r *control.Report) error {
	r.Migrations.List = migrationsOf(n.digest)
	return nil
}

func TestARollbacksTrialPassesOnlyIfItHasRun(t *testing.T) {
	for name, c := range map[string]struct {
		hinder     func(*testbed)
		unfinished bool
	}{
		"the target starts slowly": {hinder: func(b *testbed) { b.pace.start = 12 * time.Second }},
		"the holder finds nothing": {unfinished: true, hinder: func(b *testbed) {
			b.tamper = func(n *node, r *control.Report) error {
				r.Rehearsal = nil
				return withMigrations(n, r)
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, 2, func(b *testbed) {
				b.set(func() { b.rate, b.tamper = 50, withMigrations })
				b.serve(1, "")
				b.deploy("good+a", fleet.Options{})
				b.awaitDone("notes", 20*time.Second)
				b.set(func() { c.hinder(b) })
				plan, err := b.record().PlanRollback(fleet.RollbackWish{})
				if err != nil || plan.MissingMigrations == 0 {
					t.Fatalf("the plan is %+v: %v", plan, err)
				}
				b.call(func(ctx context.Context, leader *controllerProcess) error {
					trial, err := leader.TryRollback(ctx, "notes", plan)
					refusal := trial.Refusal("notes", plan)
					if c.unfinished && (refusal == nil || !strings.Contains(refusal.Error(), "did not finish")) || !c.unfinished && (refusal != nil || trial.Requests == 0) {
						t.Errorf("the trial is %+v, and its refusal %v", trial, refusal)
					}
					return err
				})
			})
		})
	}
}
