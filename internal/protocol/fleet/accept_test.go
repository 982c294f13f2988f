package fleet

import (
	"encoding/json"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/compare"
	"sluice.dev/sluice/internal/testkit"
)

func deployUnder(o Order, f Fleet, digest string, options Options) (Fleet, error) {
	return o.Release(f, func(f Fleet) (Fleet, error) { return f.Deploy(digest, "", options, time.Time{}), nil })
}

// differing deploys a program, and has it wait as the controller would.
func differing(f Fleet, digest string) Fleet {
	f = f.Deploy(digest, "", Options{}, time.Time{})
	c := Comparison{With: 1, Differences: []compare.Difference{{Route: "GET /a"}, {Route: "GET /b"}}}.Accepting(nil)
	f.Progress.Rollout = Rollout{Release: f.Newest().Number, Comparison: &c}
	f.Progress = f.Progress.After(f.Newest().Number, Differed{})
	return f
}

func settledShop() Fleet {
	f := Fleet{ID: "id", Name: "shop", Spec: DefaultSpec()}.Deploy("v1", "", Options{}, time.Time{})
	f.Progress = f.Progress.After(1, Completed{}).EndTrial()
	return f
}

func TestOnlyTheDifferencesThatWereSeenAreAccepted(t *testing.T) {
	var f Fleet
	if err := json.Unmarshal(testkit.Must(json.Marshal(differing(settledShop(), "v2"))), &f); err != nil || !f.AwaitsAcceptance() {
		t.Fatalf("a new leader reads %+v (%v)", f, err)
	}
	seen := Order{Seen: f.Seen()}
	judged := f
	judged.Progress = f.Progress.After(2, Judged{"errors"})
	for want, c := range map[string]struct {
		Order
		Fleet
	}{
		"no differences of release 2 have been shown": {Order{Seen: settledShop().Deploy("v2", "", Options{}, time.Time{}).Seen()}, f},
		"the order was for release 2":                 {seen, differing(f, "v3")},
		"judged bad":                                  {seen, judged},
		"must say what its sender saw":                {Order{}, f},
	} {
		if next, err := c.AcceptDifferences(c.Fleet); err == nil || !strings.Contains(err.Error(), want) || !reflect.DeepEqual(next, c.Fleet) {
			t.Errorf("got %v, want %q", err, want)
		}
	}

	accepted, err := seen.AcceptDifferences(f)
	if c := accepted.Progress.Rollout.Comparison; err != nil || accepted.AwaitsAcceptance() || c.Unaccepted != 0 || len(c.Differences) != 2 {
		t.Errorf("got %+v (%v)", accepted.Progress, err)
	}
	if !f.AwaitsAcceptance() || f.Progress.Rollout.Comparison.Unaccepted != 2 {
		t.Error("the order changed its argument")
	}
	if again, err := seen.AcceptDifferences(accepted); err != nil || !reflect.DeepEqual(again, accepted) {
		t.Errorf("a repeat gave %+v (%v)", again.Progress, err)
	}
	if resumed, err := (Order{Seen: f.Seen(), Force: true}).Resume(f); err != nil || !resumed.AwaitsAcceptance() {
		t.Errorf("a resume accepted them (%v)", err)
	}
}

func TestAcceptedRoutesAndHasteAreForOneReleaseAlone(t *testing.T) {
	set := func(o Order, f Fleet) Release {
		return testkit.Must(o.Release(f, func(f Fleet) (Fleet, error) { return f.EditEnv(Edit{Set: map[string]string{"A": "1"}}, time.Time{}) })).Newest()
	}
	f := testkit.Must(deployUnder(Order{Accept: Routes{"GET /a"}}, settledShop(), "v2", Options{Urgent: true}))
	if r := set(Order{Accept: Routes{"GET /b"}}, f); r.Urgent || !slices.Equal(r.Accept, Routes{"GET /b"}) {
		t.Errorf("a setting during the rollout made %+v", r)
	}
	if r := testkit.Must(deployUnder(Order{}, f, "v3", Options{})).Newest(); r.Urgent || r.Accept != nil {
		t.Errorf("the next deploy made %+v", r)
	}
	f.Progress = f.Progress.After(2, Completed{})
	if r := set(Order{}, f); r.Urgent || r.Accept != nil {
		t.Errorf("a setting after the rollout made %+v", r)
	}
}

func TestADeployThatAcceptsMoreJoinsNoRolloutThatWouldWait(t *testing.T) {
	f := differing(settledShop(), "v2")
	for want, accept := range map[int]Routes{2: nil, 3: {"GET /a"}} {
		if got := testkit.Must(deployUnder(Order{Join: true, Accept: accept}, f, "v2", Options{})).Newest(); got.Number != want {
			t.Errorf("with %q the newest is %+v", accept, got)
		}
	}
}

func TestRoutesThatCannotBeAccepted(t *testing.T) {
	for _, routes := range []Routes{{""}, {"\xff"}, {strings.Repeat("x", mostRouteBytes+1)}, slices.Repeat(Routes{"GET /"}, mostRoutes+1)} {
		if f, err := deployUnder(Order{Accept: routes}, settledShop(), "v2", Options{}); err == nil || f.Newest().Number != 1 {
			t.Errorf("%.20q was taken", routes)
		}
	}
}

func TestRolloutCompareIsHoldOrReport(t *testing.T) {
	parse := func(value string) (File, error) {
		return ParseFile([]byte("name: shop\nrollout: {compare: " + value + "}"))
	}
	if _, err := parse("warn"); err == nil || err.Error() != `line 2: rollout.compare: want hold or report, not "warn"` {
		t.Errorf("got %v", err)
	}
	f := testkit.Must(Fleet{}.Apply(testkit.Must(ParseFile([]byte("name: shop"))), "id", time.Time{}))
	for value, want := range map[string][]string{"hold": nil, "report": {"changes rollout.compare from hold to report"}} {
		if got := f.ChangesBy(testkit.Must(parse(value))); !slices.Equal(got, want) {
			t.Errorf("%s: got %q", value, got)
		}
	}
}

func TestRehearseWritesIsTrueFalseOrNever(t *testing.T) {
	f := testkit.Must(Fleet{}.Apply(testkit.Must(ParseFile([]byte("name: shop"))), "id", time.Time{}))
	for value, want := range map[string]WriteTrials{"true": {RehearseWrites: true}, "never": {NeverSeal: true}} {
		file := testkit.Must(ParseFile([]byte("name: shop\nrollout: {rehearseWrites: " + value + "}")))
		if got := f.ChangesBy(file); file.Rollout.WriteTrials != want || !slices.Equal(got, []string{"changes rollout.rehearseWrites from false to " + value}) {
			t.Errorf("%s: got %+v and %q", value, file.Rollout.WriteTrials, got)
		}
	}
	if _, err := ParseFile([]byte("name: shop\nrollout: {rehearseWrites: sealed}")); err == nil || !strings.Contains(err.Error(), "want true, false or never") {
		t.Errorf("got %v", err)
	}
}
