package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/testkit"
	"sluice.dev/sluice/internal/testkit/tsapp"
)

// queueingApp names no routes. Its handlers fill a queue, which a timer sends, putting back what fails.
const queueingApp = `
const service = "SERVICE";
const queue: string[] = [];
setInterval(() => {
  for (const event of queue.splice(0, 4)) fetch(service, { method: "POST", body: event }).catch(() => queue.push(event));
}, 20);
const greetings = new Map<string, string>();
export default {
  migrations: ["CREATE TABLE items (name)"],
  async fetch(request: Request, cell: any) {
    const path = new URL(request.url).pathname;
    queue.push(JSON.stringify({ method: request.method }));
    if (path === "/items" && request.method === "POST") {
      cell.sql.run("INSERT INTO items VALUES ('cup')");
      return new Response(null, { status: 201 });
    }
    if (path === "/items") return Response.json({ currency: "EUR", shelf: 1 });
    if (path === "/charges") {
      await fetch(new Request(service + "/charges", { method: "POST", body: JSON.stringify({ amount: 5 }) }));
      return new Response(null, { status: 204 });
    }
    const key = path;
    if (!greetings.has(key)) greetings.set(key, "hello " + path);
    return Response.json({ greeting: greetings.get(key) });
  },
};
`

func TestARetryingQueueHidesNoDifferenceOfATypeScriptRelease(t *testing.T) {
	tsapp.Versions(t)
	t.Parallel()
	testcluster.SkipIfShort(t)
	service := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer service.Close()
	release := func(edits ...string) string {
		dir := tsapp.New(t)
		tsapp.Write(dir, "src/index.ts", strings.NewReplacer(append(edits, "SERVICE", service.URL)...).Replace(queueingApp))
		return dir
	}
	c := testcluster.Start(t, rig.Options{})
	c.Apply("name: notes\nnodes: 2\nrollout: {watch: 0s, rehearse: 10s}\n")
	if said := c.Run("deploy", fleet, release(), "--wait"); strings.Contains(said, "compared") {
		t.Errorf("the first deploy said:\n%s", said)
	}
	defer keepSending(t, c, func(cell string) []testcluster.Request {
		return []testcluster.Request{
			postTo(fleet, cell+"/items", ""), get(cell + "/items"), postTo(fleet, cell+"/charges", ""), get(cell + "/zqalice/profile"), get(cell + "/zqbob/profile"),
		}
	})()

	c.Run("deploy", fleet, release("shelf: 1", "shelf: 1, added: true"), "--dry-run")
	wrong := release(`currency: "EUR", `, "", "INSERT INTO items", "INSERT INTO nothing_", "key = path", `key = "all"`, "amount: 5", "amount: 500")
	// A machine that stalls may leave a comparison too little time.
	for began := time.Now(); time.Since(began) < testcluster.Patience; {
		out, _ := c.Rig.Run(c.Context(), "deploy", fleet, wrong, "--dry-run")
		said := string(out)
		if t.Log(said); strings.Contains(said, "zq") {
			t.Error("it shows a user's name")
		}
		lacks := func(want string) bool { return !strings.Contains(strings.Join(strings.Fields(said), " "), want) }
		if !slices.ContainsFunc([]string{
			"GET /items body.currency missing", "POST /items status status 201 fails", "GET /*/ body.greeting value", "POST /charges call.body.amount value",
		}, lacks) {
			return
		}
	}
	t.Error("no dry run found every difference")
}

func TestAReleaseThatDoesNotStartSealedSaysWhy(t *testing.T) {
	tsapp.Versions(t)
	t.Parallel()
	testcluster.SkipIfShort(t)
	dir := tsapp.New(t)
	tsapp.Write(dir, "src/index.ts", fmt.Sprintf(`import { openSync } from "node:fs";
openSync(%q, "a");
export default { fetch: () => new Response("hello") };`, filepath.Join(t.TempDir(), "app.log")))
	c := testcluster.Start(t, rig.Options{Hosts: 1})
	c.Apply("name: notes\nnodes: 1\nrollout: {watch: 0s, rehearse: 1s}\n")
	c.Run("deploy", fleet, dir, "--wait")
	tsapp.Edit(t, dir, "hello", "goodbye")
	testkit.Eventually(t, "a dry run gives the cause", func() bool {
		out, err := c.Rig.Run(t.Context(), "deploy", fleet, dir, "--dry-run")
		said := string(out)
		if t.Log(said); err == nil {
			t.Fatal("the dry run passed with nothing compared")
		}
		return strings.Contains(said, "release 1 does not run sealed") && strings.Contains(said, "failed to load at index.ts:2")
	})
}
