package rollout

import (
	"maps"
	"slices"

	"sluice.dev/sluice/internal/controller/action"
	"sluice.dev/sluice/internal/controller/diagnose"
	"sluice.dev/sluice/internal/controller/plan/wait"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/migration"
)

// Admission keeps cells from the newest release until the saved record has its migrations. They enter
// that with the first step's claim, so they cost no round trip, and not before, so a release that is
// stopped earlier commits the fleet to nothing. Any older release that is given cells has been through this.
type Admission struct {
	// Ask names the node whose next report may admit them.
	Ask []string

	f    *diagnose.Fleet
	list migration.List
	// unsaved says that the record lacks some. withheld says why the release may have no cell yet.
	unsaved  bool
	withheld wait.Reason
}

// Admit returns progress with what the holders have said of their migrations, and with a verdict if the newest release's disagree.
func Admit(f *diagnose.Fleet, next fleet.Progress) (fleet.Progress, Admission) {
	a := Admission{f: f}
	next.Migrations = applied(f, next.Migrations)
	n := Spokesman(f, f.Newest.Number)
	if n == nil { // Then nothing can be given to it.
		return next, a
	}
	a.list = n.Report.Migrations.List
	a.unsaved = !f.Record.Progress.Migrations.Covers(a.list)
	rejected := next.Verdict(f.Newest.Number) != ""
	overruled := f.Newest.Forced || next.Rollout.Refused && !rejected
	switch objection, settled := Objection(f, next.Migrations, f.Newest, a.list); {
	case !a.unsaved && objection == "" && settled, f.Newest.SkipsStops():
	case overruled && (a.list.Tried || objection == "" && settled):
	case objection != "" && !overruled:
		a.withheld = migrationsRefused{objection}
		if !rejected {
			next = next.After(f.Newest.Number, fleet.Judged{Verdict: "migrations: " + objection + wayPast(f)})
			next.Rollout.Refused = true
		}
	case !settled, overruled: // Only its schema shows whether a script displaces the one that it replaces.
		a.withheld, a.Ask = migrationsUntried{n.Name}, []string{n.Name}
	}
	return next, a
}

// Objection is the ledger's to a release's migrations, with the rules that depend on what the fleet has run.
func Objection(f *diagnose.Fleet, ledger migration.Ledger, release fleet.Release, list migration.List) (objection string, settled bool) {
	objection, settled = ledger.Objection(list)
	mayHaveData := len(ledger) > 0 || f.Record.Progress.LastCompleted() != 0 || f.Holders.Any(func(h *node) bool { return h.Release != release.Number })
	if objection == "" && mayHaveData {
		objection = ranOnAllData(f, ledger, release).Unended(list)
	}
	if objection == "" && settled && mayHaveData && isNewProgram(f, release) {
		objection, settled = oldDamage(f, ledger, list)
	}
	return objection, settled || objection != ""
}

// ranOnAllData leaves out, for a new program, the migrations that the serving one lacks. Data may have come without them since, as by an import.
func ranOnAllData(f *diagnose.Fleet, ledger migration.Ledger, release fleet.Release) migration.Ledger {
	progress := f.Record.Progress
	if count, saved := progress.MigrationCounts[progress.LastCompleted()]; saved && isNewProgram(f, release) {
		return ledger[:min(count, len(ledger))]
	}
	return ledger
}

// isNewProgram is false for a rollback, and for a program that has cells, as when only its settings change.
func isNewProgram(f *diagnose.Fleet, release fleet.Release) bool {
	hasCells := func(other fleet.Release) bool {
		holds := other.Number == f.Record.Progress.LastCompleted() || f.Holders.Any(func(h *node) bool { return h.Release == other.Number })
		return other.Digest == release.Digest && holds
	}
	return release.RollbackTo == 0 && !slices.ContainsFunc(f.Record.Releases, hasCells)
}

// oldDamage says what a new program must settle, of that which earlier versions of Sluice have left in its fleet.
func oldDamage(f *diagnose.Fleet, ledger migration.Ledger, list migration.List) (objection string, settled bool) {
	if objection, settled = ledger.ApartObjection(list); objection != "" || !settled {
		return objection, settled
	}
	// A fleet that is down, as after the upgrade of a stopped cluster, is not kept so for an app that shows no sign of storing times.
	if list.Tried && list.Conversions == "" && !f.Holders.Any((*node).Serving) {
		return "", true
	}
	return list.TimesObjection()
}

// wayPast says how to deploy migrations that disagree with those applied.
func wayPast(f *diagnose.Fleet) string {
	if f.Record.Parent != "" {
		return ", or delete the preview's data with `sluice preview create --reset`"
	}
	if f.Newest.RollbackTo != 0 {
		return ", or resume with --force"
	}
	return ", or add --force"
}

// Withholds says why some transfers must wait for the migrations of their target.
func (a Admission) Withholds(transfers []fleet.Transfer) wait.Reason {
	if a.withheld == nil || !a.givesToNewest(transfers) {
		return nil
	}
	return a.withheld
}

// Enter adds the migrations to a plan's progress if the plan gives the release cells, and drops the orders that would until that is saved.
func (a Admission) Enter(next fleet.Progress, actions []action.Action) (fleet.Progress, []action.Action) {
	if !a.unsaved && a.withheld == nil {
		return next, actions
	}
	all := len(actions)
	actions = slices.DeleteFunc(actions, func(order action.Action) bool {
		acquires := order.Kind == action.Acquire && a.namesNewest(order.Node)
		return acquires || slices.ContainsFunc(order.Moves, func(m control.Move) bool { return a.namesNewest(m.To.Name) })
	})
	if a.withheld != nil || len(actions) == all && !a.givesToNewest(next.Transfers()) {
		return next, actions
	}
	if a.unsaved {
		next.Migrations = next.Migrations.Admit(a.f.Newest.Number, a.list)
	}
	return next, actions
}

func (a Admission) namesNewest(name string) bool {
	n := a.f.Node(name)
	return n != nil && a.f.IsNew(n)
}

func (a Admission) givesToNewest(transfers []fleet.Transfer) bool {
	return slices.ContainsFunc(transfers, func(t fleet.Transfer) bool { return a.namesNewest(t.To) })
}

// Spokesman returns a node that has said what a release's migrations are, or nil.
func Spokesman(f *diagnose.Fleet, release int) *node {
	return f.Nodes.Find(func(n *node) bool { return n.Release == release && n.Report != nil && !n.Gone() })
}

// applied adds to the ledger the schemas that the holders have learnt, and the migrations that have failed in their cells or in copies of them.
func applied(f *diagnose.Fleet, ledger migration.Ledger) migration.Ledger {
	lists := map[int]migration.List{}
	for _, n := range f.Nodes {
		if n.Report != nil && !lists[n.Release].Tried {
			lists[n.Release] = n.Report.Migrations.List
		}
	}
	added := map[int]bool{}
	for _, n := range f.Holders {
		if n.Report == nil {
			continue
		}
		if !added[n.Release] {
			ledger, added[n.Release] = ledger.With(n.Release, lists[n.Release]), true
		}
		for _, number := range n.Report.Migrations.Failed {
			ledger = ledger.WithFailure(lists[n.Release], number)
		}
		if rehearsal := n.Report.Rehearsal; rehearsal != nil {
			for _, failure := range rehearsal.Failures {
				ledger = ledger.WithFailure(lists[rehearsal.Release], failure.Migration)
			}
		}
	}
	return ledger
}

// migrationCounts returns those of the completed releases, with that of a holder's.
func migrationCounts(p fleet.Progress, holder *node) map[int]int {
	counts := map[int]int{}
	maps.Copy(counts, p.MigrationCounts)
	if holder.Report != nil {
		counts[holder.Release] = len(holder.Report.Migrations.Scripts)
	}
	maps.DeleteFunc(counts, func(release, _ int) bool { return !p.Reached(release) })
	return counts
}
