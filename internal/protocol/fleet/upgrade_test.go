package fleet

import (
	"strings"
	"testing"
	"time"
)

func TestWhichFormatsAFleetAdmits(t *testing.T) {
	for name, c := range map[string]struct {
		upgraded                             int
		isCurrent, hasServed, asked, preview bool
		want                                 string
	}{
		"a new fleet's first program":     {isCurrent: true},
		"an old program after an old one": {hasServed: true},
		"an upgrade without the flag":     {isCurrent: true, hasServed: true, want: "deploy it with --upgrade"},
		"an upgrade with the flag":        {isCurrent: true, hasServed: true, asked: true},
		"a preview's upgrade":             {isCurrent: true, hasServed: true, preview: true},
		"a deploy after the upgrade":      {upgraded: 1, isCurrent: true, hasServed: true},
		"an old program after it":         {upgraded: 1, hasServed: true, asked: true, want: "cannot read format 3"},
		"the same in a preview":           {upgraded: 1, preview: true, want: "--reset"},
	} {
		f := Fleet{Releases: []Release{{Number: 2, Options: Options{Upgrade: c.asked}}}, Progress: Progress{Upgraded: c.upgraded}}
		if c.preview {
			f.Parent = "parent"
		}
		if got := f.FormatVerdict(c.isCurrent, c.hasServed); (got == "") != (c.want == "") || !strings.Contains(got, c.want) {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

func TestAnUpgradeNeedsNoForceAndEndsRollbacks(t *testing.T) {
	deploy := func(f Fleet, options Options) (Fleet, error) {
		return Order{}.Release(f, func(f Fleet) (Fleet, error) { return f.Deploy("new", "", options, time.Time{}), nil })
	}
	f := Fleet{ID: "id"}.Deploy("old", "", Options{}, time.Time{})
	f.Progress = f.Progress.After(1, Completed{}).After(1, Cleared{})
	f, _ = deploy(f, Options{})
	f.Progress = f.Progress.After(2, Judged{Verdict: f.FormatVerdict(true, true)})
	f, err := deploy(f, Options{Upgrade: true})
	if err != nil {
		t.Fatalf("after a deploy without the flag, one with it got %v", err)
	}
	if _, err := f.PlanRollback(RollbackWish{}); err != nil {
		t.Errorf("before the release has a cell, a rollback got %v", err)
	}
	f.Progress.Upgraded = 3
	for _, to := range []int{0, 1} {
		if _, err := f.PlanRollback(RollbackWish{To: to}); err == nil || !strings.Contains(err.Error(), "release 1 cannot read format 3") {
			t.Errorf("a rollback to %d got %v", to, err)
		}
	}
}

func TestAnOldProgramNeverTakesANumberAboveTheUpgrade(t *testing.T) {
	f := Fleet{ID: "id"}.Deploy("old", "", Options{}, time.Time{})
	f.Progress = f.Progress.After(1, Completed{}).After(1, Cleared{})
	f = f.Deploy("new", "", Options{Upgrade: true}, time.Time{})
	f.Progress.Upgraded = 2
	f = f.Deploy("old", "", Options{}, time.Time{})

	untried, err := f.Deploy("new", "", Options{}, time.Time{}).Rollback(3, time.Time{})
	if err != nil || untried.Renumbers(1, untried.Newest()) {
		t.Errorf("the old nodes may take the number of a rollback to their program, or it got %v", err)
	}
	f.Progress = f.Progress.After(3, Judged{Verdict: f.FormatVerdict(false, true)})
	if _, err := f.Deploy("new", "", Options{}, time.Time{}).Rollback(3, time.Time{}); err == nil || !strings.Contains(err.Error(), "release 3 cannot read format 3") {
		t.Errorf("a rollback to the refused release got %v", err)
	}
}
