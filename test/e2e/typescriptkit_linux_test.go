package e2e

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/testkit"
	"sluice.dev/sluice/internal/testkit/tsapp"
)

const askingApp = `export default {
  migrations: ["CREATE TABLE t (n)"],
  async fetch(request, cell) {
    if (cell.name === "page") return Response.redirect(new URL("/" + (request.headers.get("origin") === new URL(request.url).origin), request.url));
    cell.emit(JSON.stringify(await cell.ask("team", "hello").then(String, (error) => error.code)));
    return new Response();
  },
  onAsk: (from, payload) => payload + " " + from,
};`

const askingTest = `import assert from "node:assert/strict";
import { setTimeout } from "node:timers/promises";
import { startFleet } from "sluice/testing";

const fleet = await startFleet("asking");
await fleet.fetch("/team/");
await fleet.fetch("/doc/");
const payloads = () => ["team", "doc"].map((cell) => fleet.entries.find((entry) => entry.cell === cell)?.payload);
while (payloads().includes(undefined)) {
  await setTimeout(20);
}
const page = await fleet.fetch("/page/", { headers: { origin: fleet.url }, redirect: "manual" });
await fleet.stop();
assert.equal(page.headers.get("location"), fleet.url + "/page/true");
assert.deepEqual(payloads(), ["no-cell", "hello doc"]);`

// writeAskingApp adds an app that asks and emits to a folder that has the package, and returns the script that tests it.
func writeAskingApp(dir string) (script string) {
	dir = filepath.Join(dir, "asking")
	testkit.Must(0, os.Mkdir(dir, 0o700))
	for name, text := range map[string]string{"package.json": `{"type": "module", "main": "app.js"}`, "app.js": askingApp, "check.js": askingTest} {
		testkit.Must(0, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
	}
	return filepath.Join(dir, "check.js")
}

const remindingApp = `const day = 86_400_000;
async function job(run, url) {
  await run.step("call", async ({ idempotencyKey }) => void (await fetch(url, { method: "POST", body: idempotencyKey })));
  await run.sleep("rest", day);
  await run.transact("save", (cell) => cell.mail("log", "run"));
}
export default {
  migrations: ["CREATE TABLE notes (text)"],
  runs: { job },
  async fetch(request, cell) {
    if (request.method === "POST") {
      cell.startRun("job", job, await request.text());
      cell.setTimer("daily", Date.now() + day);
    }
    return Response.json({ now: Date.now(), notes: cell.sql.all("SELECT text FROM notes ORDER BY 1").map((row) => row.text).join() });
  },
  onTimer(name, payload, cell) {
    cell.mail("log", "timer");
    cell.setTimer(name, Date.now() + day);
  },
  onMail(from, payload, cell) {
    cell.sql.run("INSERT INTO notes VALUES (?)", String(payload));
  },
};`

const remindingTest = `import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { startFleet } from "sluice/testing";

const hour = 3_600_000, calls = [];
const outside = createServer((request, response) => calls.push(response));
await once(outside.listen(0, "127.0.0.1"), "listening");
const called = async (count) => { while (calls.length < count) await once(outside, "request"); };
const fleet = await startFleet();
const log = async () => (await fleet.fetch("/log/")).json();

await fleet.fetch("/ada/", { method: "POST", body: "http://127.0.0.1:" + outside.address().port });
await called(1);
await fleet.crash();
await called(2);
await fleet.deploy();
calls[1].end();
await fleet.advance(23 * hour);
assert.equal((await log()).notes, "");
await fleet.advance(26 * hour);
assert.equal((await log()).notes, "run,timer,timer");
assert.equal(calls.length, 2);
await assert.rejects(fleet.advance(-1), /only forward/);

writeFileSync("src/index.ts", readFileSync("src/index.ts", "utf8").replace("(text)", "(text, edited)"));
await assert.rejects(fleet.deploy(), /migration/);
await fleet.advance(24 * hour);
const { now, notes } = await log();
assert.equal(notes, "run,timer,timer,timer");
assert.equal(Math.round((now - Date.now()) / hour), 73);
await fleet.stop();
await assert.rejects(fleet.crash(), /has stopped/);
outside.close().closeAllConnections();`

func TestTheTypeScriptKitAdvancesCrashesAndDeploys(t *testing.T) {
	nodeJS := tsapp.Versions(t)[0].Path
	t.Parallel()
	testcluster.SkipIfShort(t)
	app := tsapp.New(t)
	tsapp.Write(app, "src/index.ts", remindingApp)
	tsapp.Write(app, "check.js", remindingTest)
	cmd := exec.CommandContext(t.Context(), nodeJS, "check.js")
	cmd.Dir, cmd.Env = app, append(os.Environ(), "SLUICE="+testcluster.Sluice(t))
	var output bytes.Buffer
	cmd.Stdout, cmd.Stderr = &output, &output
	testkit.Must(0, testcluster.AwaitTurn(t)(cmd.Start))
	if err := cmd.Wait(); err != nil {
		t.Fatalf("%v\n%s", err, &output)
	}
}
