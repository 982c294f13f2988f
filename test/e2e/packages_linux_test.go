package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/testkit"
	"sluice.dev/sluice/internal/testkit/tsapp"
)

// addonSource is a module for Node-API whose value is 42.
const addonSource = `int napi_create_int32(void *env, int value, void **result);
void *napi_register_module_v1(void *env, void *exports) { napi_create_int32(env, 42, &exports); return exports; }`

// The package finds its addon by listing a folder, as node-gyp-build does.
const addonLoader = `import { readdirSync } from "node:fs";
import { createRequire } from "node:module";
export const answer = createRequire(import.meta.url)("./prebuilds/" + readdirSync(new URL("prebuilds", import.meta.url))[0]);
export let calls = 0;
export const call = () => calls++;`

const addonApp = `import * as fast from "fast";
import { readFileSync } from "node:fs";
fast.call();
export default { fetch: () => new Response(fast.answer + " " + fast.calls + " " + readFileSync(new URL("data/word", import.meta.url))) };`

func TestAnAddonAndAFileShipBesideTheBundle(t *testing.T) {
	tsapp.Versions(t)
	if _, err := exec.LookPath("cc"); err != nil {
		t.Skip("a C compiler is not installed")
	}
	t.Parallel()
	testcluster.SkipIfShort(t)
	app := tsapp.New(t)
	for path, text := range map[string]string{
		"package.json": `{"sluice": {"external": ["fast"], "files": ["data"]}}`, "src/index.ts": addonApp, "data/word": "one",
		"node_modules/fast/package.json": `{"type": "module", "main": "index.js"}`, "node_modules/fast/index.js": addonLoader, "node_modules/fast/prebuilds/fast.node": "",
	} {
		tsapp.Write(app, path, text)
	}
	addon := filepath.Join(app, "node_modules/fast/prebuilds/fast.node")
	compile := func(source string) {
		cc := exec.Command("cc", "-shared", "-fPIC", "-x", "c", "-o", addon, "-")
		cc.Stdin = strings.NewReader(source)
		if said, err := cc.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, said)
		}
	}
	compile(addonSource)
	c := testcluster.Start(t, rig.Options{Hosts: 1})
	spec := filepath.Join(t.TempDir(), "fleet.yaml")
	testkit.Must(0, os.WriteFile(spec, []byte("name: "+fleet+"\nrollout: {watch: 0s}"), 0o600))
	c.Run("apply", "-f", spec)
	c.Run("deploy", fleet, app, "--wait")
	wantStatusAndBody(t, c, postTo(fleet, "/ada/", ""), "200 42 1 one")

	tsapp.Write(app, "data/word", "two")
	c.Run("deploy", fleet, app, "--wait")
	wantStatusAndBody(t, c, postTo(fleet, "/ada/", ""), "200 42 1 two")
	c.Run("preview", "create", fleet, "pr", app, "--wait") // Its guest loads the addon in a sandbox.
	c.Run("rollback", fleet, "--wait")

	compile(strings.Replace(addonSource, "napi_register_module_v1", "node_register_module_v1", 1))
	wantFailureSaying(t, c, 1, []string{"deploy", fleet, app, "--wait"}, "host-1", "the package fast was built for", "ABI 1, and the host has")
	wantStatusAndBody(t, c, postTo(fleet, "/ada/", ""), "200 42 1 one")
}
