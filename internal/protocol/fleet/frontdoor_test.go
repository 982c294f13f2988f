package fleet

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/protocol/compare"
)

func TestAFileWithABadFrontDoorIsRefused(t *testing.T) {
	for file, want := range map[string]string{
		"assets: {dir: ../x}":                        "line 2: assets.dir",
		"assets: {dir: /srv}":                        "assets.dir",
		"assets: {dir: .}":                           "assets.dir",
		"assets: {fallback: index.html}":             "assets.dir",
		"assets: {dir: public, fallback: ../a}":      "assets.fallback",
		`routes: [{path: "/a/{id}", cell: "{who}"}]`: "routes[0].cell: the path has no {who}",
		"routes: [{path: a/b, cell: a}]":             "begins with a slash",
		`routes: [{path: "/a/:id", cell: "{id}"}]`:   "with its braces",
		`routes: [{path: "/a/{a-b}", cell: a}]`:      "{a-b} is no name",
		`routes: [{path: "/a/{b...}", cell: a}]`:     "write a last *",
		`routes: [{path: "/a/**", cell: a}]`:         "write a last *",
		"routes: [{path: /a/{id}, cell: a}]":         "quot",
		"routes:\n- path: /a/{id}\n  cell: {id}":     "in quotes",
		"assets: {dir: a/../..}":                     "assets.dir",
		"routes: [{cell: a}]":                        "routes[0].path",
	} {
		if _, err := ParseFile([]byte("name: notes\n" + file)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", file, err, want)
		}
	}
}

func TestAssetsTakeTheUsualSpellings(t *testing.T) {
	for _, assets := range []string{"{dir: ./web/dist, fallback: ./index.html}", "{dir: web/dist/, fallback: /index.html}"} {
		if file, err := ParseFile([]byte("name: notes\nassets: " + assets)); err != nil || file.Assets != (Assets{"web/dist", "index.html"}) {
			t.Errorf("%s: got %+v, %v", assets, file.Assets, err)
		}
	}
}

func (w *week) deployWith(program, assets string) {
	w.do(w.WithAssets(assets))
	w.deploy(program)
}

func TestAssetsGoWithTheirRelease(t *testing.T) {
	w := &week{t: t}
	expect := func(when, want string) {
		t.Helper()
		if door := w.FrontDoor(); fmt.Sprint(door.Assets, " ", door.OtherAssets) != want {
			t.Errorf("%s: got %+v, want %s", when, door, want)
		}
	}
	w.do(w.apply("name: notes\nassets: {dir: public}"))
	if _, err := w.WithAssets(""); err == nil || w.FrontDoor() != nil {
		t.Error("a deploy may leave out the assets, or there are some before it")
	}
	w.deployWith("p", "a")
	w.end()
	w.deployWith("p", "b")
	expect("before the first step", "a []")
	w.Progress.Rollout = Rollout{Release: 2, Steps: 1}
	expect("during the rollout", "a [b]")
	w.end()
	w.do(w.EditEnv(Edit{Set: map[string]string{"A": "1"}}, monday))
	w.end()
	expect("after a change of settings", "b [a]")
	w.do(w.Rollback(1, monday))
	expect("as a rollback begins", "a [b]")

	next, _ := w.WithAssets("c")
	w.Fleet = Order{}.Queue(w.Fleet, next.Deploy("q", "", Options{}, monday), "request", at(monday))
	if w.Config.Assets != "a" || !slices.Contains(w.Programs(), "c") || !slices.Contains(w.Programs(), "b") {
		t.Errorf("with a deploy queued, the fleet has %q and keeps %q", w.Config.Assets, w.Programs())
	}
	w.end()
	w.Fleet, _ = w.Upkeep(at(monday), false)
	w.end(Kept{"acme", 2})
	expect("after the queued deploy, with a group held", "c [a b]")
}

func TestAMovedRouteIsNoSuspectOfTheNextComparison(t *testing.T) {
	moved := compare.Difference{Route: "/r/{id}", Spot: compare.Spot{Path: "cell", Kind: compare.OtherCell}}
	p := Progress{Rollout: Rollout{Release: 2, Comparison: &Comparison{Differences: []compare.Difference{moved}, Unaccepted: 1}}}
	if suspects := p.Suspects(); len(suspects) > 0 {
		t.Errorf("the next comparison waits for a sample of %q", suspects)
	}
}
