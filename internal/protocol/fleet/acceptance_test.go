package fleet

import (
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/compare"
)

var (
	totalDiffers  = compare.Difference{Route: "GET /cart", Spot: compare.Spot{Path: "body.total", Kind: compare.Value}}
	statusDiffers = compare.Difference{Route: "GET /cart", Spot: compare.Spot{Path: "status", Kind: compare.Status}, Old: "200", New: "404"}
)

// heldTwice is a fleet whose release 2 waits for both.
func heldTwice() Fleet {
	f := Fleet{ID: "id", Name: "shop"}.Deploy("old", "", Options{}, time.Time{})
	f.Progress = f.Progress.After(1, Completed{}).EndTrial()
	f = f.Deploy("new", "", Options{}, time.Time{})
	f.Progress = f.Progress.After(2, Differed{})
	f.Progress.Rollout = Rollout{Release: 2, Comparison: &Comparison{Differences: []compare.Difference{totalDiffers, statusDiffers}, Unaccepted: 2}}
	return f
}

func TestPathsAreAcceptedOneByOne(t *testing.T) {
	f := heldTwice()
	accept := func(paths ...string) (err error) {
		f, err = Order{Seen: f.Seen(), AcceptPaths: paths}.AcceptDifferences(f)
		return err
	}
	if err := accept("GET /cart=status", "GET /cart=body"); err == nil || !strings.Contains(err.Error(), "GET /cart=body") || f.Progress.Rollout.Comparison.Unaccepted != 2 {
		t.Fatalf("a path that does not differ gave %v, and left %+v", err, f.Progress.Rollout.Comparison)
	}
	if err := accept("GET /cart=status"); err != nil || !f.AwaitsAcceptance() || f.Progress.Rollout.Comparison.Differences[0] != totalDiffers {
		t.Fatalf("one path gave %v, and left %+v", err, f.Progress.Rollout.Comparison)
	}
	if routes := f.Progress.Rollout.Comparison.MeantRefusals(); len(routes) != 1 {
		t.Errorf("refusals are meant on %q", routes)
	}
	if err := accept("GET /cart=body.total"); err != nil || f.AwaitsAcceptance() {
		t.Errorf("the other gave %v, and left %+v", err, f.Progress.Rollout.Comparison)
	}
	for _, bad := range []string{"", "GET /cart", "=status", "GET /cart=", "\xff=a"} {
		if (Paths{bad}).Check() == nil {
			t.Errorf("%q is taken for a path", bad)
		}
	}
}

func TestAnAcceptanceLastsWhileTheProgramIsTheSame(t *testing.T) {
	accepted, _ := Order{Seen: heldTwice().Seen()}.AcceptDifferences(heldTwice())
	live := accepted
	live.Progress = live.Progress.After(2, Completed{})
	deploy := func(f Fleet, digests ...string) Fleet {
		for _, digest := range digests {
			f = f.Deploy(digest, "", Options{}, time.Time{})
		}
		return f
	}
	fails := statusDiffers
	fails.New = string(compare.Fails)
	for name, c := range map[string]struct {
		Fleet
		lasts bool
	}{
		"released twice more": {deploy(accepted, "new", "new"), true},
		"never accepted":      {deploy(heldTwice(), "new"), false},
		"another program":     {deploy(accepted, "other"), false},
		"back after another":  {deploy(accepted, "other", "new"), false},
		"once it is live":     {deploy(live, "new"), false},
	} {
		if accepts := c.Accepts(c.Newest()); accepts(totalDiffers) != c.lasts || accepts(statusDiffers) != c.lasts || accepts(fails) {
			t.Errorf("%s: the fleet has accepted %+v", name, c.Accepted)
		}
	}
}

func TestARehearsalsRefusalIsOneMoreDifference(t *testing.T) {
	none := func(compare.Difference) bool { return false }
	refused := []Refused{{"GET /cart", 3, 3}, {"GET /rates", 1, 4}}
	c := heldTwice().Progress.Rollout.Comparison.WithRefusals(refused, none)
	if c.Unaccepted != 3 || c.Differences[0].Route != "GET /rates" {
		t.Fatalf("the comparison is %+v", c)
	}
	accepted := c.Accepting(Routes{AllRoutes})
	if again := accepted.WithRefusals(refused, none); again.Unaccepted != 0 || len(again.MeantRefusals()) != 2 {
		t.Errorf("once it is accepted, it is %+v", again)
	}
}
