package fleet

import (
	"encoding/json"
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/clock"
)

func TestAFileWithBadGroupsIsRefused(t *testing.T) {
	many := make([]string, MaxGroupedCells+1)
	for i := range many {
		many[i] = fmt.Sprint("c", i)
	}
	for file, want := range map[string]string{
		"groups: {Staff: [a]}":                                          "groups.Staff: want 1 to 63",
		"groups: {a: [x], b: [x]}":                                      "groups.b[0]: this cell is already groups.a[0]",
		`groups: {a: [""]}`:                                             "groups.a[0]: want a cell's name",
		"groups: {a: x}":                                                "groups.a: want a list",
		"groups: {a: [" + strings.Join(many, ",") + "]}":                "at most 256 cells",
		"rollout: {stages: [{group: a}]}":                               `no group named "a"`,
		"groups: {a: [x]}\nrollout: {stages: [{group: a, percent: 5}]}": "not both",
		"groups: {a: [x]}\nrollout: {stages: [10%, {group: a}]}":        "before the canary",
		"groups: {a: [x]}\nrollout: {stages: [{group: a}, {group: a}]}": "already has a stage",
		"groups: {a: [x]}\nrollout: {stages: [{group: a}, 20%, 10%]}":   "above 20%",
	} {
		if _, err := ParseFile([]byte("name: notes\n" + file)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.80s: got %v, want %q", file, err, want)
		}
	}
}

var monday = time.Date(2027, 1, 4, 9, 0, 0, 0, time.UTC)

func at(now time.Time) clock.Reading { return clock.Reading{At: now} }

const groupsFile = "name: notes\ngroups: {staff: [ada, 007], acme: [acme]}\nrollout: {stages: [{group: staff, manual: true}]}\n"

// week is a fleet whose changes fail a test if they are refused.
type week struct {
	Fleet
	t *testing.T
}

func (w *week) do(f Fleet, err error) {
	w.t.Helper()
	if w.Fleet = f; err != nil {
		w.t.Fatal(err)
	}
}

func (w *week) apply(text string) (Fleet, error) {
	w.t.Helper()
	file, err := ParseFile([]byte(text))
	if err != nil {
		w.t.Fatal(err)
	}
	return w.Apply(file, "id", monday)
}

// end finishes the newest release's rollout.
func (w *week) end(kept ...Kept) {
	number := w.Newest().Number
	w.Progress = w.Progress.After(number, Completed{}).EndTrial()
	w.Progress.Rollout, w.Progress.Kept = Rollout{Release: number, Ended: monday}, kept
}

func (w *week) deploy(program string) { w.Fleet = w.Deploy(program, "", Options{}, monday) }

func (w *week) queue(program string) {
	w.Fleet = Order{}.Queue(w.Fleet, w.Deploy(program, "", Options{}, monday), program, at(monday))
}

func (w *week) upkeep() (changed bool) {
	w.Fleet, changed = w.Upkeep(at(monday), false)
	return changed
}

// newWeek has the group acme held on release 1, and all else on release 2.
func newWeek(t *testing.T) *week {
	w := &week{t: t}
	w.do(w.apply(groupsFile))
	w.deploy("a")
	w.end()
	w.do(w.Hold(Hold{Group: "acme", Until: monday.Add(time.Hour)}, monday))
	w.deploy("b")
	w.end(Kept{"acme", 1})
	return w
}

func TestWhatAHoldRefuses(t *testing.T) {
	w := newWeek(t)
	second := func(_ Fleet, err error) error { return err }
	for want, err := range map[string]error{
		"no group named":      second(w.Hold(Hold{Group: "nobody", Until: monday.Add(time.Hour)}, monday)),
		"in the past":         second(w.Hold(Hold{Group: "acme", Until: monday}, monday)),
		"has a stage":         second(w.Hold(Hold{Group: "staff", Until: monday.Add(time.Hour)}, monday)),
		"neither be removed":  second(w.apply("name: notes")),
		"nor get a stage":     second(w.apply("name: notes\ngroups: {acme: [acme]}\nrollout: {stages: [{group: acme}]}")),
		"has no manual stage": second(Order{Seen: Seen{ID: "id", Release: 2, Group: "acme"}}.Promote(w.Fleet)),
	} {
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestTheEndOfAHoldIsAReleaseThatARollbackLooksPast(t *testing.T) {
	w := newWeek(t)
	w.Migration = &MigrationJob{Release: 2, State: MigrationRunning}
	if w.upkeep() || w.HeldFloor() != 2 || !strings.Contains(w.HoldBelow(2), "sluice group unhold notes acme") {
		t.Fatalf("the hold does not stand: %+v", w.Fleet)
	}
	w.do(w.Unhold("acme", at(monday)))
	if r := w.Newest(); r.Number != 3 || r.Digest != "b" || r.SkipsStops() || w.GroupStages() != nil || w.Migration.Release != 3 || w.MigrationObstacle(nil) != "" {
		t.Fatalf("the release is %+v, and the job %+v", r, w.Migration)
	}
	if plan, err := w.PlanRollback(RollbackWish{}); plan.Target != 1 {
		t.Errorf("meanwhile a rollback would go to release %d: %v", plan.Target, err)
	}
	w.end()
	if plan, err := w.PlanRollback(RollbackWish{}); plan.Target != 1 || w.upkeep() {
		t.Errorf("a rollback would go to release %d: %v", plan.Target, err)
	}
}

func TestAFreezeHoldsTheQueueAndTheEndOfAHold(t *testing.T) {
	w := newWeek(t)
	w.Freeze = &Freeze{Reason: "sale"}
	w.do(w.Unhold("acme", at(monday)))
	if w.queue("c"); w.upkeep() || w.Newest().Number != 2 || w.QueueStatus(at(monday)).Reason == "" {
		t.Fatalf("release %d is the newest", w.Newest().Number)
	}
	w.Freeze = nil
	if !w.upkeep() || w.Newest().Digest != "c" || w.upkeep() {
		t.Errorf("the releases are %+v", w.Releases)
	}
}

func TestAQueuedDeployTakesItsNumberAndSettingsWhenItStarts(t *testing.T) {
	w := newWeek(t)
	w.queue("c") // Nothing is under way.
	w.queue("d")
	w.queue("e")
	w.do(w.EditEnv(Edit{Set: map[string]string{"MODE": "late"}}, monday))
	if w.upkeep() || !reflect.DeepEqual(w.Programs(), []string{"a", "b", "c", "c", "e"}) {
		t.Fatalf("the programs are %v", w.Programs())
	}
	w.end(Kept{"acme", 1})
	if w.upkeep(); w.Newest().Number != 5 || w.Newest().QueuedAs != "e" || w.Newest().Config.Env["MODE"] != "late" || w.Queued != nil {
		t.Errorf("the release is %+v", w.Newest())
	}
	if misses := w.Misses(1); !reflect.DeepEqual(misses, []string{"the program", "MODE"}) {
		t.Errorf("the held group misses %v", misses)
	}
}

func TestWhatDropsAQueuedDeploy(t *testing.T) {
	for name, drop := range map[string]func(*week){
		"a deploy":   func(w *week) { w.deploy("hotfix") },
		"a rollback": func(w *week) { w.do(w.Rollback(0, monday)) },
		"a verdict":  func(w *week) { w.Fleet = w.WithProgress(w.Progress.After(3, Judged{"errors"})) },
	} {
		w := newWeek(t)
		w.deploy("c")
		w.queue("d")
		if drop(w); w.Queued != nil {
			t.Errorf("it outlasts %s", name)
		}
	}
}

func TestTheRecordHasNoNameOfAGroupsCell(t *testing.T) {
	var sent, stored Groups
	if err := json.Unmarshal([]byte(`{"staff": ["ada@example.com"]}`), &sent); err != nil {
		t.Fatal(err)
	}
	data, _ := json.Marshal(sent)
	if err := json.Unmarshal(data, &stored); err != nil || strings.Contains(string(data), "ada") || !reflect.DeepEqual(stored["staff"], Members("ada@example.com")) {
		t.Errorf("%s is read as %v: %v", data, stored, err)
	}
}

func TestAHoldDoesNotRunOutUnderARestore(t *testing.T) {
	w, late := newWeek(t), monday.Add(2*time.Hour)
	if _, changed := w.Upkeep(at(late), true); changed {
		t.Error("the restore would begin unasked")
	}
	if f, _ := w.Upkeep(at(late), false); f.Holds != nil || !f.Newest().EndsHold {
		t.Errorf("the holds are %v, and the release is %+v", f.Holds, f.Newest())
	}
}

func TestAJumpOfTheClockEndsNoHoldOrFreeze(t *testing.T) {
	w, late := newWeek(t), monday.Add(96*time.Hour)
	w.do(w.Frozen(Freeze{Reason: "sale", Since: monday, Until: monday.Add(time.Hour)}))
	jumped := clock.Reading{At: late, Jumps: &clock.Jumps{Seconds: [][2]int64{{monday.Unix() + 60, late.Unix()}}}}
	if _, changed := w.Upkeep(jumped, false); changed || w.FrozenAt(jumped) == nil {
		t.Error("the jump has ended the hold or the freeze")
	}
	jumped.At = late.Add(59 * time.Minute)
	if f, _ := w.Upkeep(jumped, false); f.Holds != nil || w.FrozenAt(jumped) != nil {
		t.Error("the hold or the freeze outlasts its hour")
	}
}

func TestOnlyARollbackThatTakesAGroupBackEndsItsHold(t *testing.T) {
	w := newWeek(t)
	w.do(w.Rollback(0, monday))
	w.end(Kept{"acme", 3}) // Version 0.6.0 gave a held node the rollback's number.
	if w.do(w.Rollback(2, monday)); w.upkeep() || !w.IsHeld("acme") {
		t.Fatal("undoing a rollback has ended the hold")
	}
	w.end(Kept{"acme", 4})
	if w.do(w.Rollback(1, monday)); w.IsHeld("acme") {
		t.Error("the group stays on the release that was rolled back")
	}
}

func TestAVerdictOnACatchUpSlowsNoRollbackThatLeavesTheGroup(t *testing.T) {
	w := failCatchUp(t)
	w.Releases[1].Person = "ada"
	if authors := w.Authors(w.Newest()); !reflect.DeepEqual(authors, []string{"ada"}) {
		t.Errorf("the catch-up's authors are %v", authors)
	}
	w.deploy("c")
	if plan, err := w.PlanRollback(RollbackWish{}); err != nil || plan.Target != 2 || plan.Watched {
		t.Errorf("the plan is %+v: %v", plan, err)
	}
}

// failCatchUp has the end of a hold judged bad, before the group has moved.
func failCatchUp(t *testing.T) *week {
	w := newWeek(t)
	w.do(w.Unhold("acme", at(monday)))
	w.Progress = w.Progress.After(3, Judged{"a migration fails"})
	return w
}

func TestAProgramThatFailedOnAGroupIsReleasedAgainOnlyByForce(t *testing.T) {
	w := failCatchUp(t)
	for name, change := range map[string]func(Fleet) (Fleet, error){
		"a deploy":  func(f Fleet) (Fleet, error) { return f.Deploy("b", "", Options{}, monday), nil },
		"a setting": func(f Fleet) (Fleet, error) { return f.EditEnv(Edit{Set: map[string]string{"X": "1"}}, monday) },
	} {
		if _, err := (Order{}).Release(w.Fleet, change); err == nil || !strings.Contains(err.Error(), "release 3, which was judged bad") {
			t.Errorf("%s: %v", name, err)
		}
		if next, err := (Order{Force: true}).Release(w.Fleet, change); err != nil || next.Newest().Number != 4 {
			t.Errorf("%s with force: %v", name, err)
		}
	}
}

func TestARollbackIsWatchedIfItWouldBringAGroupWhatFailedOnIt(t *testing.T) {
	for name, takeGroup := range map[string]func(*week){
		"a rollback that has begun": func(w *week) { w.do(w.Rollback(1, monday)) },
		"a rollback that has ended": func(w *week) { w.do(w.Rollback(1, monday)); w.end() },
		"a fix that has ended":      func(w *week) { w.deploy("c"); w.end() },
	} {
		w := failCatchUp(t)
		takeGroup(w)
		if plan, err := w.PlanRollback(RollbackWish{To: 2}); err != nil || !plan.Watched {
			t.Errorf("after %s, the plan is %+v: %v", name, plan, err)
		}
	}
}

func TestAPauseThatVersion5StoredIsAnAdmins(t *testing.T) {
	var old, present Fleet
	if err := json.Unmarshal([]byte(`{"paused": true, "progress": {"epoch": 18446744073709551615, "leaderEpoch": 3}}`), &old); err != nil || !old.PausedByAdmin {
		t.Errorf("the record is read as %+v: %v", old, err)
	}
	data, _ := json.Marshal(Fleet{Paused: true, Progress: Progress{Epoch: 3}})
	if err := json.Unmarshal(data, &present); err != nil || present.PausedByAdmin {
		t.Errorf("%s is read as %+v: %v", data, present, err)
	}
}

func TestARollbackLeavesAGroupWhoseProgramsBeginningHasLeftTheHistory(t *testing.T) {
	f := Fleet{Releases: []Release{
		{Number: 23, Digest: "old", RollbackTo: 21}, {Number: 25, Digest: "new", RollbackTo: 5}, {Number: 26, Digest: "bad"}, {Number: 27, Digest: "new", RollbackTo: 25},
	}}
	f.Progress = f.Progress.After(26, Completed{})
	if !f.LeavesForLater(23) {
		t.Error("the group would get a program that it may never have run")
	}
}
