package e2e

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/testkit/tsapp"
)

// deleteWithToken gives ada two notes, and deletes one with a token. It returns once that has expired.
func (p pinning) deleteWithToken(life time.Duration) {
	p.send(http.MethodPost, "/ada/notes", "hello")
	p.send(http.MethodPost, "/ada/notes", "hello")
	until := time.Now().Add(life)
	p.send(http.MethodDelete, fmt.Sprint("/ada/notes/1?until=", until.UnixMilli()), "")
	time.Sleep(time.Until(until))
}

func TestAGoRouteWhoseTokenHasExpiredIsUntestedOrTriedWithALaterOne(t *testing.T) {
	p := startPinning(t, 1, "")
	p.deleteWithToken(31 * time.Second) // By then the sample is not fresh.
	p.wantHeld("wipes", "DELETE /notes/{id} - unfinished", "untested")
	p.wantHeld("v2", "DELETE /notes/{id} - unfinished", "untested")
	p.Run("rollout", "accept", fleet)
	p.Await(fleet, rig.Status.Ready)
	p.Run("deploy", fleet, p.program("v3"), "--wait")
	p.send(http.MethodPost, fmt.Sprint("/bob/notes?until=", time.Now().Add(time.Hour).UnixMilli()), "hello")
	p.wantHeld("wipes", "DELETE /notes/{id} rows.notes.removed length")
}

func TestAChangeOfWordingIsNamedAndHoldsNothing(t *testing.T) {
	t.Parallel()
	testcluster.SkipIfShort(t)
	reword := func(t *testing.T, before, after, bad string) {
		p := pinning{Cluster: testcluster.Start(t, rig.Options{}), t: t}
		p.apply(1, "")
		p.Run("deploy", fleet, before, "--wait")
		p.send(http.MethodGet, "/ada/about", "")
		p.Run("deploy", fleet, after, "--wait")
		if said := p.Run("rollout", "status", fleet); !strings.Contains(said, "since its wording has changed") {
			p.t.Errorf("the route is not named in:\n%s", said)
		}
		p.send(http.MethodGet, "/ada/about", "")
		p.wantProgramHeld(bad, "body.words missing")
	}
	t.Run("Go", func(t *testing.T) {
		t.Parallel()
		program := pinning{t: t}.program
		reword(t, program("tulips"), program("daisies"), program("wipes"))
	})
	t.Run("TypeScript", func(t *testing.T) {
		tsapp.Versions(t)
		t.Parallel()
		release := func(text string) string {
			dir := tsapp.New(t)
			tsapp.Write(dir, "src/index.ts", "export default { migrations: [], fetch: (_: Request, cell: any) => new Response(`"+text+"`) };")
			return dir
		}
		reword(t, release("Tulips for ${cell.name}"), release("Daisies for ${cell.name}"), release("Roses for"))
	})
}

func TestARouteThatNeedsASessionInMemoryIsNamedAndHoldsNothing(t *testing.T) {
	p := startPinning(t, 1, "")
	second, third := p.program("v2"), p.program("v3")
	session := p.Do(postTo(fleet, "/ada/login", "")).Body
	p.send(http.MethodPost, "/ada/notes", "hello")
	p.send(http.MethodDelete, "/ada/notes/1?session="+session, "")
	p.awaitStored(3)
	for _, program := range []string{second, third} {
		p.Run("deploy", fleet, program, "--wait")
		if said := p.Run("rollout", "status", fleet); !strings.Contains(said, "Not compared: DELETE /notes/{id}") {
			t.Errorf("the route is not named in:\n%s", said)
		}
	}
}

// pinboardInTypeScript reads the time in two ways, as libraries for tokens do.
const pinboardInTypeScript = `
class Instant extends Date {}
export default {
  migrations: ["CREATE TABLE notes (id INTEGER PRIMARY KEY AUTOINCREMENT, text TEXT)"],
  async fetch(request: Request, cell: any) {
    if (request.method === "POST") {
      cell.sql.run("INSERT INTO notes (text) VALUES (?)", await request.text());
      return new Response("VERSION");
    }
    const until = Number(new URL(request.url).searchParams.get("until"));
    if (Date.now() > until || new Date() > new Date(until) || new Instant().getTime() > until || new Date().constructor !== Date) {
      return new Response("log in again", { status: 401 });
    }
    cell.sql.run("DELETE FROM notes WHERE id = 1");
    return new Response(null);
  },
};
`

func TestATypeScriptSampleWhoseTokenHasExpiredRunsAtItsOwnTime(t *testing.T) {
	tsapp.Versions(t)
	t.Parallel()
	testcluster.SkipIfShort(t)
	release := func(edits ...string) string {
		dir := tsapp.New(t)
		tsapp.Write(dir, "src/index.ts", strings.NewReplacer(edits...).Replace(pinboardInTypeScript))
		return dir
	}
	p := pinning{Cluster: testcluster.Start(t, rig.Options{}), t: t}
	p.apply(1, "")
	p.Run("deploy", fleet, release(), "--wait")
	p.deleteWithToken(10 * time.Second)
	p.Run("deploy", fleet, release("log in again", "please log in"), "--wait")
	if said := p.Run("rollout", "status", fleet); strings.Contains(said, "Not compared") {
		t.Errorf("the status is:\n%s", said)
	}
	p.Restart()
	p.Await(fleet, rig.Status.Ready)
	p.wantProgramHeld(release(" WHERE id = 1", ""), "rows.notes.removed length")
}
