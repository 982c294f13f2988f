package fleet

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/migration"
)

// operator begins and ends restores as a controller does.
type operator struct {
	*testing.T
	f    Fleet
	all  Restores
	now  time.Time
	keys int
}

func newOperator(t *testing.T) *operator {
	return &operator{T: t, f: withReleases(0, 0, 0), now: restoreTime}
}

func (o *operator) resolve(q RestoreRequest, again bool) RestoreRequest {
	o.Helper()
	q.Again = again
	resolved, err := o.all.Resolve(o.f, q, o.now)
	if err != nil {
		o.Fatal(err)
	}
	return resolved
}

// begin checks the ID that the operator gets, and the error.
func (o *operator) begin(q RestoreRequest, after int, want string) {
	o.Helper()
	o.keys++
	r := Restore{RestoreRequest: o.resolve(q, false), Key: fmt.Sprint(o.keys), Phase: RestoreRestoring, Began: o.now, Plan: SavedList{Tag: "plan"}}
	r.Incumbent = o.f.Progress.LastCompleted()
	joined, joins, err := o.all.Admit(o.f, r, after)
	if !joins && err == nil {
		r.Number = o.all.NextID(o.f)
		o.all, joined = o.all.Add(r), r
	}
	if got := fmt.Sprint(joined.Number, " ", err); !strings.HasPrefix(got, want) {
		o.Fatalf("got %q, want %q", got, want)
	}
}

func (o *operator) edit(id int, change func(*Restore)) {
	r, _ := o.all.Get(id)
	change(&r)
	o.all = o.all.With(r)
}

func (o *operator) end(id int) {
	o.edit(id, func(r *Restore) { r.Phase, r.Ended = RestoreDone, o.now })
}

func ofCell(name string, release int) RestoreRequest {
	return RestoreRequest{Scope: before(release), Cell: new(cellops.IDOf(name))}
}

func TestOneRestoreOfAFleetAtATime(t *testing.T) {
	o := newOperator(t)
	two, three := RestoreRequest{Scope: before(2)}, RestoreRequest{Scope: before(3)}
	o.begin(two, 0, "1 <nil>")
	o.begin(two, 1, "1 <nil>") // Its command was lost, and is run again.
	o.begin(three, 1, "0 restore 1 of notes to before release 2 is under way")
	o.begin(RestoreRequest{Scope: before(2), SkipLaterWrites: true}, 1, "0 restore 1 of notes")
	o.begin(ofCell("urgent", 3), 0, "2 <nil>")
	o.begin(ofCell("urgent", 3), 0, "2 <nil>")
	o.end(1)
	o.begin(two, 0, "1 <nil>") // The slower of two operators.
	o.begin(three, 0, "0 notes has just had a restore")
	o.begin(three, 1, "3 <nil>")
	o.edit(3, func(r *Restore) { *r = r.Cancel(false) })
	o.begin(three, 3, "0 restore 3 of notes to before release 3 is under way")
	o.end(3)
	o.f.Progress = o.f.Progress.with(State{Release: 3, Standing: Failed, Verdict: "it fails"})
	o.begin(three, 3, "0 release 3 was judged bad")
}

func TestRestoresTakeTurnsAndNoneWaitsForAnothersRollback(t *testing.T) {
	all := Restores{List: []Restore{
		{Number: 1, Phase: RestoreWaiting, Floor: 3}, {Number: 2, Phase: RestoreWaiting}, {Number: 3, Phase: RestoreWaiting},
	}}
	expect := func(want string) {
		t.Helper()
		var got []int
		for _, r := range all.List {
			ahead, _ := all.Ahead(r.Number)
			got = append(got, ahead.Number)
		}
		if fmt.Sprint(got) != want {
			t.Errorf("while the second is %s, these are ahead: %v, want %s", all.List[1].Phase, got, want)
		}
	}
	expect("[0 0 2]")
	for _, all.List[1].Phase = range []RestorePhase{RestoreHolding, RestorePlanning, RestoreRestoring, RestoreSettling} {
		expect("[2 0 2]")
	}
	all.List[1].Phase = RestoreReleasing
	expect("[0 0 0]")
}

func TestIDsGoOnFromThoseOfAnEarlierVersion(t *testing.T) {
	o := newOperator(t)
	o.f.Restore = Restore{Number: 7}
	o.begin(RestoreRequest{Scope: before(2)}, 0, "8 <nil>")
}

func TestARetriedScriptReachesNoFurtherThanItDid(t *testing.T) {
	o := newOperator(t)
	ago := func(d time.Duration) RestoreRequest {
		return RestoreRequest{Scope: cellops.Scope{Point: cellops.Point{At: o.now.Add(-d)}}, Ago: d}
	}
	first := o.resolve(ago(10*time.Minute), false)
	first.Scope.Until = o.now.Truncate(time.Second)
	o.begin(first, 0, "1 <nil>")
	o.edit(1, func(r *Restore) { r.Scope.Until = first.Scope.Until })
	o.end(1)

	o.now = o.now.Add(9 * time.Minute)
	absolute := RestoreRequest{Scope: cellops.Scope{Point: first.Scope.Point}}
	for _, retry := range []RestoreRequest{ago(10 * time.Minute), absolute} {
		if got := o.resolve(retry, false); got.Scope != first.Scope {
			t.Errorf("a retry goes to %+v, and the first went to %+v", got.Scope, first.Scope)
		}
	}
	isNew := func(why string, q RestoreRequest, again bool) {
		t.Helper()
		if got := o.resolve(q, again).Scope; !got.At.Equal(q.Scope.At.Truncate(time.Second)) || !got.Until.IsZero() {
			t.Errorf("%s, it goes to %+v", why, got)
		}
	}
	isNew("with --again", ago(10*time.Minute), true)
	isNew("with another distance", ago(11*time.Minute), false)
	o.begin(RestoreRequest{Undo: 1}, 1, "2 <nil>")
	o.end(2)
	isNew("once the first is undone", ago(10*time.Minute), false)
	o.begin(RestoreRequest{Undo: 2}, 2, "3 <nil>")
	o.end(3)
	if got := o.resolve(ago(10*time.Minute), false); got.Scope != first.Scope {
		t.Errorf("once the undo is undone, a retry goes to %+v", got.Scope)
	}
	o.now = o.now.Add(2 * time.Minute)
	isNew("when its ten minutes no longer reach the first", ago(10*time.Minute), false)
}

func TestAKeyStandsForItsRestoreWhileThatIsRemembered(t *testing.T) {
	o := newOperator(t)
	for i, c := range []struct {
		name   string
		ending func(*Restore)
		lasts  bool
	}{
		{"complete", func(*Restore) {}, true},
		{"cancelled", func(r *Restore) { *r = r.Cancel(false) }, true},
		{"cancelled without a plan", func(r *Restore) { r.Cancelled, r.Plan = true, SavedList{} }, true},
		{"failed", func(r *Restore) { r.Failure = "the history is damaged" }, true},
		{"failed without a plan", func(r *Restore) { r.Failure, r.Plan = "rebuild the app", SavedList{} }, false},
	} {
		o.begin(ofCell(c.name, 2), 0, fmt.Sprint(i+1, " <nil>"))
		o.edit(i+1, c.ending)
		o.end(i + 1)
		if _, found := o.all.WithKey(fmt.Sprint(i+1), o.now.Add(24*time.Hour)); found != c.lasts {
			t.Errorf("that the key of a restore which is %s holds the next day is %t", c.name, found)
		}
	}
}

func TestRequestsThatAreRefused(t *testing.T) {
	o := newOperator(t)
	o.begin(RestoreRequest{Scope: before(2)}, 0, "1 <nil>")
	refused := func(q RestoreRequest, want string) {
		t.Helper()
		if _, err := o.all.Resolve(o.f, q, o.now); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%+v: got %v, want %q", q, err, want)
		}
	}
	refused(RestoreRequest{Undo: 1}, "under way")
	refused(RestoreRequest{Undo: 2}, "has no restore 2")
	refused(RestoreRequest{Undo: 1, Scope: cellops.Scope{Through: 2}}, "no time and no release")
	refused(RestoreRequest{Scope: cellops.Scope{Point: cellops.Point{At: o.now}}, SkipLaterWrites: true}, "does not go with --at")
	o.end(1)
	o.now = o.now.Add(o.f.Spec.History + time.Minute)
	refused(RestoreRequest{Undo: 1}, "no longer reaches restore 1")
	if left := o.all.Expire(o.f, o.now); len(left.List) > 0 || left.NextID(o.f) != 2 {
		t.Errorf("past its history, the record is %+v", left)
	}
}

func TestTheRecordIsBoundedAndKeepsAFleetsRestoreLongest(t *testing.T) {
	o := newOperator(t)
	o.begin(RestoreRequest{Scope: before(2)}, 0, "1 <nil>")
	o.end(1)
	for i := range 2 * MaxRestores {
		o.begin(ofCell(fmt.Sprint(i), 2), 0, fmt.Sprint(i+2, " <nil>"))
		o.end(i + 2)
	}
	if len(o.all.List) != MaxRestores || o.all.OfFleet().Number != 1 {
		t.Errorf("it has %d restores, and that of the fleet is %d", len(o.all.List), o.all.OfFleet().Number)
	}
	for i := range MaxRunningRestores {
		o.begin(ofCell(fmt.Sprint(i), 3), 0, "")
	}
	o.begin(ofCell("one more", 3), 0, "0 200 restores of notes are under way")
}

func TestWhatNodesAreTold(t *testing.T) {
	o := newOperator(t)
	o.begin(RestoreRequest{Scope: before(2)}, 0, "1 <nil>")
	o.begin(ofCell("a", 2), 0, "2 <nil>")
	expect := func(want cellops.Notice) {
		t.Helper()
		if got := o.all.Notice(o.f); !reflect.DeepEqual(got, want) {
			t.Errorf("got %+v, want %+v", got, want)
		}
	}
	expect(cellops.Notice{Holds: []cellops.Hold{{ID: 1, Restoring: true}, {ID: 2, Cell: new(cellops.IDOf("a")), Restoring: true}}})
	o.end(2) // Its cell must remember it while the first could still reach that.
	o.edit(1, func(r *Restore) { *r = r.Cancel(false) })
	expect(cellops.Notice{Holds: []cellops.Hold{{ID: 1}}})
	o.edit(1, func(r *Restore) { r.Phase = RestoreReleasing })
	expect(cellops.Notice{Over: 2})
}

func TestALateRetryOfADistanceIsRefused(t *testing.T) {
	o := newOperator(t)
	tenMinutesAgo := func(again bool) Restore {
		q := RestoreRequest{Scope: cellops.Scope{Point: cellops.Point{At: o.now.Add(-10 * time.Minute)}}, Ago: 10 * time.Minute}
		return Restore{RestoreRequest: o.resolve(q, again), Key: "another"}
	}
	o.begin(tenMinutesAgo(false).RestoreRequest, 0, "1 <nil>")
	o.end(1)
	o.now = o.now.Add(time.Hour)
	o.begin(tenMinutesAgo(false).RestoreRequest, 1, "0 restore 1 was also given --at 10m")
	if joined, _ := o.all.WithKey("1", o.now); joined.Number != 1 {
		t.Errorf("under its key, it joins restore %d", joined.Number)
	}
	if _, joins, err := o.all.Admit(o.f, tenMinutesAgo(true), 1); joins || err != nil {
		t.Errorf("with --again, it joins: %v, %v", joins, err)
	}
}

func TestTheRunsOfARequestAreTheRestoresOfTheSameWrites(t *testing.T) {
	o := newOperator(t)
	o.begin(ofCell("urgent", 2), 0, "1 <nil>")
	o.begin(ofCell("other", 3), 0, "2 <nil>")
	o.end(1)
	o.end(2)
	for want, q := range map[string]RestoreRequest{
		"[1]": o.resolve(RestoreRequest{Scope: before(2)}, false),
		"[]":  o.resolve(RestoreRequest{Scope: before(2)}, true),
		"[2]": o.resolve(RestoreRequest{Scope: before(3)}, false),
	} {
		if ids := o.all.Precedents(o.f, q).Runs; fmt.Sprint(ids) != want {
			t.Errorf("for %+v it names %v, want %s", q, ids, want)
		}
	}
}

func TestAResumedUndoReachesNoFurtherThanItsFirstRun(t *testing.T) {
	saved, surveyed, undo := SavedList{Tag: "saved"}, time.Unix(9, 0), RestoreRequest{Undo: 1}
	all := Restores{}.Add(Restore{Number: 1, Plan: saved, Began: time.Unix(5, 0), Ended: time.Unix(6, 0)})
	if until := all.Question(withReleases(0), undo).Until; !until.IsZero() {
		t.Errorf("the first run ends at %v", until)
	}
	all = all.Add(Restore{Number: 2, RestoreRequest: undo, Plan: saved, Surveyed: surveyed, Began: time.Unix(12, 0), Ended: time.Unix(20, 0), Cancelled: true})
	if until := all.Question(withReleases(0), undo).Until; !until.Equal(surveyed) {
		t.Errorf("the second run ends at %v", until)
	}
}

func TestOnlyTheSameRequestRepeatsAFinishedRestore(t *testing.T) {
	at := func(second int64, selection string) RestoreRequest {
		return RestoreRequest{Scope: cellops.Scope{Point: cellops.Point{At: time.Unix(second, 0)}}, Selection: selection}
	}
	var all Restores
	for i, q := range []RestoreRequest{at(3, ""), at(5, "part"), at(5, ""), {Undo: 2, Selection: "one"}, at(9, "one")} {
		all = all.Add(Restore{Number: i + 1, RestoreRequest: q, Plan: SavedList{Tag: "saved"}, Ended: time.Unix(20, 0)})
	}
	if !all.Precedents(withReleases(0), at(5, "")).Finished {
		t.Error("the repeat may take cells")
	}
	if joined, _, err := all.Admit(withReleases(0), Restore{RestoreRequest: at(5, "")}, 5); joined.Number != 3 || err != nil {
		t.Errorf("the repeat joins restore %d: %v", joined.Number, err)
	}
	if got := all.Precedents(withReleases(0), at(5, "another")); got.Finished {
		t.Errorf("a new part asks %+v", got)
	}
}

func TestARestoreAfterTheRollbackIsNoRepeatOfOneBeforeIt(t *testing.T) {
	f, q := withReleases(0, 0, 1), RestoreRequest{Scope: before(2)}
	q.Scope.Through = 2
	for until, want := range map[time.Time]bool{time.Unix(5, 0): false, {}: true} {
		first := Restore{Number: 1, RestoreRequest: q, Plan: SavedList{Tag: "saved"}, Ended: time.Unix(20, 0)}
		first.Scope.Until = until
		if got := (Restores{}).Add(first).Precedents(f, q); got.Finished != want {
			t.Errorf("after a first run that reached until %v, it asks %+v", until, got)
		}
	}
}

func TestARestoreThatHasWaitedRanAfterThoseThatWentAhead(t *testing.T) {
	all := Restores{List: []Restore{{Number: 2, Began: time.Unix(9, 0)}, {Number: 3, Began: time.Unix(5, 0)}, {Number: 4, Began: time.Unix(9, 0)}}}
	for pair, want := range map[[2]int]bool{{2, 3}: true, {3, 2}: false, {4, 2}: true, {2, 2}: false, {1, 2}: false, {0, 2}: false} {
		if other, _ := all.Get(pair[1]); all.RanAfter(pair[0], other) != want {
			t.Errorf("that restore %d ran after %d is not %t", pair[0], pair[1], want)
		}
	}
}

func TestARestoreToATimeRepeatsOnlyThoseToThatTime(t *testing.T) {
	at := func(second int64) RestoreRequest {
		return RestoreRequest{Scope: cellops.Scope{Point: cellops.Point{At: time.Unix(second, 0)}}}
	}
	var all Restores
	for i, q := range []RestoreRequest{at(5), {Undo: 1}, at(9), {Scope: before(2)}} {
		all = all.Add(Restore{Number: i + 1, RestoreRequest: q, Plan: SavedList{Tag: "saved"}})
	}
	if got := all.Precedents(withReleases(0, 0), at(9)).Runs; !slices.Equal(got, []int{3}) {
		t.Errorf("the runs are %v", got)
	}
}

func TestNodesAreToldWhichMigrationsCameBeforeARelease(t *testing.T) {
	o := newOperator(t)
	o.f = withReleases(0, 0, 0, 2, 0)
	for i := range o.f.Releases {
		o.f.Releases[i].Digest = []string{"one", "two", "three", "two", "three"}[i]
	}
	o.f.Progress.Migrations = migration.Ledger{{Release: 1}, {Release: 2}, {Release: 3}}
	// Release 5 brings back the migration that release 4 had left behind.
	for release, want := range map[int]int{1: 0, 2: 1, 3: 2, 5: 2} {
		q := RestoreRequest{Scope: cellops.Scope{Point: cellops.Point{BeforeRelease: release}}}
		if got := o.all.Question(o.f, q).EarlierMigrations; got != want {
			t.Errorf("%d migrations came before release %d, want %d", got, release, want)
		}
	}
	o.f.Progress.MigrationCounts = map[int]int{2: 2}
	o.f.Progress.Migrations[1] = migration.Entry{Scripts: []migration.Digest{1, 2}, Release: 5} // It has repaired that of release 2.
	for release, want := range map[int][]migration.Repair{3: nil, 5: {{Migration: 2, First: 5, Last: 5}}} {
		if count, repaired := o.f.EarlierMigrations(cellops.Scope{Point: cellops.Point{BeforeRelease: release}}); count != 2 || !slices.Equal(repaired, want) {
			t.Errorf("%d migrations came before release %d, which has repaired %v, want 2 and %v", count, release, repaired, want)
		}
	}
}

func TestTheKeysOfSingleCellsPushOutNoneOfAFleets(t *testing.T) {
	all := Restores{}.Spend(SpentKey{Key: "job"})
	for i := range MaxRestores + 1 {
		all = all.Spend(SpentKey{Key: fmt.Sprint(i), Single: true})
	}
	if !all.IsIdle("job") || all.IsIdle("0") || !all.IsIdle("1") {
		t.Errorf("%d keys are kept, the first of which is %q", len(all.Spent), all.Spent[0].Key)
	}
}

func TestARestoreIsUnfinishedOnceAnEarlierRunOfItIsUndone(t *testing.T) {
	f, q := withReleases(0, 0, 1), RestoreRequest{Scope: before(2)}
	q.Scope.Through = 2
	var all Restores
	for i, c := range []struct {
		ran      RestoreRequest
		finished bool
	}{{q, true}, {q, true}, {RestoreRequest{Undo: 1}, false}, {q, true}} {
		all = all.Add(Restore{Number: i + 1, RestoreRequest: c.ran, Plan: SavedList{Tag: "saved"}, Ended: time.Unix(20, 0)})
		if got := all.Precedents(f, q); got.Finished != c.finished {
			t.Errorf("after restore %d, it asks %+v", i+1, got)
		}
	}
}

func TestWhatMayRepeatAForgottenRestoreIsRefused(t *testing.T) {
	const refused = "0 notes remembers only 500 restores"
	at := func(t time.Time) cellops.Scope { return cellops.Scope{Point: cellops.Point{At: t}} }
	for _, selection := range []string{"", "names"} {
		o := newOperator(t)
		run := func(q RestoreRequest, want string) {
			t.Helper()
			q.Selection = cmp.Or(q.Selection, selection)
			o.begin(q, o.all.Last, want)
			o.end(o.all.Last)
		}
		first := o.now.Add(-10 * time.Minute)
		run(RestoreRequest{Scope: at(first), Ago: 10 * time.Minute}, "1 <nil>")
		run(RestoreRequest{Scope: before(2)}, "2 <nil>")
		for i := range MaxRestores {
			o.now = o.now.Add(time.Second)
			run(RestoreRequest{Scope: at(o.now.Add(-time.Second))}, fmt.Sprint(i+3, " <nil>"))
		}
		o.all = o.all.Expire(o.f, o.now)
		run(RestoreRequest{Scope: at(first)}, refused)
		run(RestoreRequest{Scope: at(o.now.Add(-10 * time.Minute)), Ago: 10 * time.Minute}, refused)
		run(RestoreRequest{Scope: before(2)}, refused)
		run(RestoreRequest{Scope: at(restoreTime)}, "3 <nil>") // It is remembered.
		run(RestoreRequest{Scope: before(3)}, "503 <nil>")
		run(ofCell("a", 2), "504 <nil>")

		again := Restore{RestoreRequest: o.resolve(RestoreRequest{Scope: at(first), Selection: selection}, true)}
		if _, joins, err := o.all.Admit(o.f, again, o.all.Last); joins || err != nil {
			t.Errorf("with --again, it joins: %t (%v)", joins, err)
		}
		if all := o.all.Expire(o.f, o.now.Add(o.f.Spec.History+time.Hour)); all.ForgottenWhole != all.ForgottenNamed {
			t.Errorf("the bounds outlast the history: %+v", all)
		}
		if selection != "" {
			o.begin(RestoreRequest{Scope: at(first)}, o.all.Last, "505 <nil>")
		}
	}
}

func TestAnyUndoOfAnyEarlierRunLeavesARestoreUnfinished(t *testing.T) {
	f, q := withReleases(0, 0, 1), RestoreRequest{Scope: before(2)}
	q.Scope.Through = 2
	skipping, other := q, q
	skipping.SkipLaterWrites, other.Scope.BeforeRelease = true, 1
	for name, c := range map[string]struct {
		ran      []RestoreRequest
		finished bool
	}{
		"a run with other flags":         {[]RestoreRequest{skipping, q, {Undo: 1}}, false},
		"a run that was redone":          {[]RestoreRequest{q, {Undo: 1}, {Undo: 2}, q, {Undo: 3}}, false},
		"a run that is undone once more": {[]RestoreRequest{q, {Undo: 1}, q, {Undo: 1, IncludeDeleted: true}}, false},
		"but not if it is redone again":  {[]RestoreRequest{skipping, q, {Undo: 1}, {Undo: 3}}, true},
		"nor if it was undone before":    {[]RestoreRequest{q, {Undo: 1}, q, {Undo: 2}, {Undo: 4}}, true},
		"nor a restore with another aim": {[]RestoreRequest{other, q, {Undo: 1}}, true},
	} {
		var all Restores
		for i, ran := range c.ran {
			all = all.Add(Restore{Number: i + 1, RestoreRequest: ran, Plan: SavedList{Tag: "saved"}, Ended: time.Unix(20, 0)})
		}
		if got := all.Precedents(f, q); got.Finished != c.finished {
			t.Errorf("%s: it asks %+v", name, got)
		}
	}
}

func TestOnlyARestoreOfTheSameWritesCanBeResumed(t *testing.T) {
	o := newOperator(t)
	o.begin(ofCell("urgent", 2), 0, "1 <nil>")
	o.begin(ofCell("other", 3), 0, "2 <nil>")
	o.end(1)
	o.end(2)
	for id, want := range map[int]string{1: "<nil>", 2: "cannot resume it", 3: "no restore 3"} {
		if _, err := o.all.Resolve(o.f, RestoreRequest{Scope: before(2), Resume: id}, o.now); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("resuming restore %d: %v", id, err)
		}
	}
}

func TestAResumedRestoreKeepsItsFirstSelection(t *testing.T) {
	o := newOperator(t)
	q := RestoreRequest{Scope: before(2), Selection: "digest"}
	expect := func(name string, q RestoreRequest, want bool) {
		t.Helper()
		if r, resumes := o.all.Resumed(o.resolve(q, q.Again)); resumes != want || want && r.Number != 1 {
			t.Errorf("%s: got restore %d, %v", name, r.Number, resumes)
		}
	}
	o.begin(q, 0, "1 <nil>")
	o.end(1)
	expect("the repeat of a complete one", q, false)
	o.edit(1, func(r *Restore) { r.Cancelled = true })
	expect("the same command, which says nothing of going on", q, false)
	expect("with --resume", RestoreRequest{Scope: q.Scope, Selection: q.Selection, Resume: 1}, true)
	expect("with --again", RestoreRequest{Scope: q.Scope, Selection: q.Selection, Again: true}, false)
	expect("another statement", RestoreRequest{Scope: q.Scope, Selection: "other", Resume: 1}, false)
}

func TestARestoreHasWorkAgainOnceAMigrationIsWithdrawn(t *testing.T) {
	o := newOperator(t)
	q := RestoreRequest{Scope: before(2)}
	o.f.Progress.Migrations = migration.Ledger{}.With(2, migration.List{Scripts: []migration.Digest{1}})
	o.begin(q, 0, "1 <nil>")
	o.end(1)
	o.begin(q, 1, "1 <nil>")
	o.now = o.now.Add(time.Minute)
	o.f.Releases = append(o.f.Releases, Release{Number: 4, Digest: "mended", Created: o.now})
	o.f.Progress.Migrations = o.f.Progress.Migrations.With(4, migration.List{Scripts: []migration.Digest{2}})
	o.begin(q, 1, "2 <nil>")
	o.end(2)
	o.f.Progress = o.f.Progress.After(4, Completed{})
	o.begin(q, 2, "3 <nil>") // Cells could run it until now.
	o.end(3)
	o.begin(q, 3, "3 <nil>")
}

func TestARestoreWaitsUntilAWithdrawnMigrationCanNoLongerRun(t *testing.T) {
	f, scope := withReleases(0, 0, 0, 0), cellops.Scope{Point: before(2).Point, Through: 2}
	for i := range f.Releases {
		f.Releases[i].Digest = fmt.Sprint(i)
	}
	expect := func(when string, floor int) {
		t.Helper()
		if got := f.RestoreFloor(scope); got != floor {
			t.Errorf("%s, the floor is release %d, want %d", when, got, floor)
		}
	}
	f.Progress = Progress{MigrationCounts: map[int]int{1: 0, 2: 0, 3: 0}}
	expect("with no migration", 3)
	f.Progress = Progress{Migrations: migration.Ledger{}.With(2, migration.List{Scripts: []migration.Digest{1}}), MigrationCounts: map[int]int{1: 0, 2: 1, 3: 1}}
	expect("while release 4 may lack the migration", 4)
	f.Progress.MigrationCounts[4] = 1
	expect("if it has it", 3)
	f.Progress.MigrationCounts[4] = 0
	expect("if it lacks it", 4)
}
