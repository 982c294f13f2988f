package e2e

import (
	"os"
	"path/filepath"

	"sluice.dev/sluice/internal/testkit"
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
