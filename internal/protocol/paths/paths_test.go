package paths

import (
	"fmt"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

// table reads routes of the form "PATH=CELL", with spaces between.
func table(text string) (t Table) {
	for route := range strings.FieldsSeq(text) {
		path, cell, _ := strings.Cut(route, "=")
		t = append(t, Route{path, cell})
	}
	return t
}

func TestAPathGoesToTheCellOfTheFirstRouteThatMatches(t *testing.T) {
	routes := table("/=home /mcp=tools /rooms/new=lobby /rooms/{id}/*=room.{id} /{org}/docs/{doc}={doc}.{org}")
	for path, want := range map[string]string{
		"/": "home", "/mcp": "tools", "/m%63p": "tools", "/mcp/": "", "/mcp/x": "", "/MCP": "", "/rooms/new": "lobby", "/rooms/new/": "room.new",
		"/rooms/a": "room.a", "/rooms/a/b/c": "room.a", "/rooms/": "", "/rooms": "", "/rooms//a": "", "/rooms/a%20b": "room.a b", "/rooms%2Fa": "",
		"/acme/docs/plan": "plan.acme", "/acme/docs/%7Borg%7D": "{org}.acme", "/room.a/": "",
		"/rooms/a/../b": "bad", "/rooms/a/%2e%2E/b": "bad", "/rooms/%zz": "bad", "*": "bad", "": "bad",
	} {
		got := "bad"
		if segments, ok := Split(path); ok {
			got, _, _ = routes.Match(segments)
		}
		if got != want {
			t.Errorf("%s: got %q, want %q", path, got, want)
		}
	}
}

func TestABadRouteIsRefused(t *testing.T) {
	for route, want := range map[string]string{
		"/=a": "", "/*=a": "", "/a/=a": "", "/{a}/{b}/*={a}.{b}": "",
		"=a": "path", "a=a": "path", "/a//b=a": "path", "/*/a=a": "path", "/a*=a": "path", "/x{a}=a": "path", "/{}=a": "path", "/{a}/{a}=a": "path",
		"/..=a": "path", "/a%20b=a": "path", "/a?b=a": "path", strings.Repeat("/a", MostSegments+1) + "=a": "path",
		"/a=": "cell", "/a={a}": "cell", "/{a}={a": "cell", "/{a}=}{a}": "cell", "/a=..": "cell", "/{a}/{b}={a}{b}": "cell",
	} {
		if key, _ := table(route)[0].Problem(); key != want {
			t.Errorf("%s: the problem is with %q, want %q", route, key, want)
		}
	}
}

func TestOnlyAChangeForAPathThatWasServedIsAMove(t *testing.T) {
	for _, c := range []struct{ old, next, want string }{
		{"/r/{id}/*=r.{id}", "/r/{name}/*=r.{name} /mcp=tools", "[]"},
		{"/r/{id}=r.{id}", "/r/{id}/*=r.{id}", "[]"},
		{"/r/{id}/*=r.{id}", "/r/{id}=r.{id}", "[{/r/{id}/* r.{id} no cell false}]"},
		{"/r/{id}/*=r.{id}", "/r/{id}/*=room.{id}", "[{/r/{id}/* r.{id} room.{id} by /r/{id}/* true}]"},
		{"/r/{id}/*=r.{id}", "/r/new=lobby /r/{id}/*=r.{id}", "[{/r/{id}/* r.{id} lobby by /r/new true}]"},
		{"/a/*=a", "/a=a /a/{x}/*=a", "[{/a/* a no cell false}]"},
		{"/a/*=a", "/a=a /a/=a /a/{x}/*=a", "[{/a/* a no cell false}]"},
		{"/{a}/{b}={a}", "/{b}/{a}={a}", "[{/{a}/{b} {a} {a} by /{b}/{a} true}]"},
		{"", "/{id}/*={id}", "[{/{cell}/* {cell} {id}, and the app sees another path false}]"},
	} {
		if got := fmt.Sprint(table(c.old).MovesTo(table(c.next))); got != c.want {
			t.Errorf("from %s to %s: got %s, want %s", c.old, c.next, got, c.want)
		}
	}
}

func TestAnyPathThatChangesItsCellIsAmongTheMoves(t *testing.T) {
	route := rapid.Custom(func(t *rapid.T) Route {
		var r Route
		cells := []string{"a", "b"}
		for i, segment := range rapid.SliceOfN(rapid.SampledFrom([]string{"a", "b", ""}), 1, 3).Draw(t, "segments") {
			if segment == "" {
				segment = fmt.Sprintf("{p%d}", i)
				cells = append(cells, segment)
			}
			r.Path += "/" + segment
		}
		r.Path += rapid.SampledFrom([]string{"", "/", "/*"}).Draw(t, "end")
		r.Cell = rapid.SampledFrom(cells).Draw(t, "cell")
		return r
	})
	all := [][]string{nil}
	for i := 0; len(all[i]) < 5; i++ {
		for _, segment := range []string{"a", "b", "c", ""} {
			all = append(all, append(all[i][:len(all[i]):len(all[i])], segment))
		}
	}
	rapid.Check(t, func(t *rapid.T) {
		old, next := Table(rapid.SliceOfN(route, 0, 3).Draw(t, "old")), Table(rapid.SliceOfN(route, 0, 3).Draw(t, "next"))
		moved := map[string]bool{}
		for _, move := range old.MovesTo(next) {
			moved[move.Route] = true
		}
		for _, path := range all[1:] {
			was, by, served := old.Match(path)
			if now, _, _ := next.Match(path); served && now != was && !moved[by.Path] {
				t.Fatalf("%q goes from %q to %q unseen", path, was, now)
			}
		}
	})
}
