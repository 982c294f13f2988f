package fleet

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/compare"
)

func showing(differences ...compare.Difference) *Comparison {
	return &Comparison{Differences: differences, Unaccepted: len(differences)}
}

func deployAccepting(t *testing.T, f Fleet, digest string, r Report) Fleet {
	t.Helper()
	next, err := Order{Join: true, Reported: r.Rows}.Release(f, func(f Fleet) (Fleet, error) { return f.Deploy(digest, "", Options{}, time.Time{}), nil })
	if err != nil {
		t.Fatal(err)
	}
	return next
}

func TestAReportAcceptsOnlyWhatItShowed(t *testing.T) {
	unfinished := compare.Difference{Route: "DELETE /cart", Spot: compare.Spot{Kind: compare.Unfinished}}
	everywhere := compare.Difference{Route: AllRoutes, Spot: compare.Spot{Path: "*", Kind: compare.Value}}
	f := heldTwice()
	report := f.ReportOf(showing(totalDiffers, statusDiffers, unfinished, everywhere))
	otherRoute, otherPath, otherKind, otherStatus := totalDiffers, totalDiffers, totalDiffers, statusDiffers
	otherRoute.Route, otherPath.Path, otherKind.Kind, otherStatus.New = "GET /carts", "body.total.tax", compare.Missing, string(compare.Fails)
	deployed := deployAccepting(t, f, "merged", report)
	for name, accepts := range map[string]func(compare.Difference) bool{
		"a deploy":  deployed.Accepts(deployed.Newest()),
		"a dry run": f.Accepts(Release{Number: -1, Digest: "merged", Reported: report.Rows}),
	} {
		for _, d := range []compare.Difference{totalDiffers, statusDiffers, unfinished, otherRoute, otherPath, otherKind, otherStatus} {
			if want := d == totalDiffers || d == statusDiffers; accepts(d) != want {
				t.Errorf("%s accepts %v: %v", name, d, !want)
			}
		}
	}
	if later := deployAccepting(t, deployed, "later", Report{}); later.Accepts(later.Newest())(totalDiffers) {
		t.Error("the next program has inherited the report")
	}
}

func TestADeployWithAReportJoinsOnlyARolloutThatHasIt(t *testing.T) {
	report := heldTwice().ReportOf(showing(totalDiffers))
	f := deployAccepting(t, heldTwice(), "new", report)
	if again := deployAccepting(t, f, "new", report); f.Newest().Number != 3 || again.Newest().Number != 3 {
		t.Errorf("the deploy made release %d, and its repeat release %d", f.Newest().Number, again.Newest().Number)
	}
}

func TestAReportsIDNamesItsFleetAndItsRows(t *testing.T) {
	f, counted, shifted := Fleet{ID: "id"}, totalDiffers, totalDiffers
	counted.Samples = 7
	shifted.Route, shifted.Path = "GET", "/cart body.total"
	id := f.ReportOf(showing(totalDiffers, statusDiffers)).ID
	if same := f.ReportOf(showing(statusDiffers, counted)).ID; same != id || CheckReportID(id) != nil {
		t.Errorf("the same rows have the ids %s and %s", id, same)
	}
	for _, other := range []Report{Fleet{ID: "other"}.ReportOf(showing(totalDiffers, statusDiffers)), f.ReportOf(showing(totalDiffers)), f.ReportOf(showing(shifted, statusDiffers))} {
		if other.ID == id {
			t.Errorf("%v has that id too", other.Rows)
		}
	}
	for _, bad := range []string{"", "null", id[1:], id + "\n", "../" + id[3:]} {
		if CheckReportID(bad) == nil {
			t.Errorf("%q is taken for an id", bad)
		}
	}
}

func TestOnlyTheLatestReportsAreKept(t *testing.T) {
	var all Reports
	for i := range 2 * mostReports {
		all = all.With(Report{ID: fmt.Sprint(i)}).With(Report{ID: "renewed"})
	}
	if len(all) != mostReports || all[0].ID != fmt.Sprint(mostReports+1) || all[len(all)-1].ID != "renewed" {
		t.Fatalf("%d are kept, from %s on", len(all), all[0].ID)
	}
	large := []Acceptance{{Route: strings.Repeat("a", mostReportsBytes/2)}}
	if all = all.With(Report{"first", large}).With(Report{"second", large}); !slices.EqualFunc(all, []string{"second"}, func(r Report, id string) bool { return r.ID == id }) {
		t.Errorf("%d are kept beside a large one", len(all))
	}
}
