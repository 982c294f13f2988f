package bundler_test

import (
	"encoding/json"
	"fmt"
	"math/rand"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/evanw/esbuild/pkg/api"

	"sluice.dev/sluice/internal/bundler"
	"sluice.dev/sluice/internal/testkit"
	"sluice.dev/sluice/internal/testkit/tsapp"
)

// orderOfModules checks the language's rules, whichever import comes first. It follows the declaration of imports.
const orderOfModules = `
const ran = [], check = (ok, what) => { if (!ok) throw new Error(what + " in " + JSON.stringify(imports)); };
const walk = (m, within = () => true, seen = new Set()) => !within(m) || seen.has(m) ? [] : (seen.add(m), [...imports[m].flatMap((i) => walk(i, within, seen)), m]);
const loaded = (m) => check(walk(m).every((i) => ran.includes(i)), m + " is not loaded");
const after = (ms) => new Promise((resolve) => setTimeout(resolve, ms));
globalThis.run = (m) => { imports[m].filter((i) => !walk(i).includes(m)).forEach(loaded); ran.push(m); };
await Promise.all([%s]);
for (const m of ran) {
	const cycle = ran.filter((i) => walk(m).includes(i) && walk(i).includes(m));
	check(String(walk(cycle.at(-1), (i) => cycle.includes(i))) === String(cycle), "the order " + cycle);
}
console.log("done");`

func TestRandomModulesLoadAsTheyWouldUnbundled(t *testing.T) {
	testkit.Slow(t)
	nodeJS := tsapp.Versions(t)[0]
	for seed := range int64(60) {
		random, dir := rand.New(rand.NewSource(seed)), t.TempDir()
		imports := make([][]int, 3+random.Intn(6))
		for m := range imports {
			imports[m] = []int{}
			text := ""
			for range random.Intn(4) {
				imports[m] = append(imports[m], random.Intn(len(imports)))
				text += fmt.Sprintf(`%s "./%d.mjs";`, []string{"import", "export * from"}[random.Intn(2)], imports[m][len(imports[m])-1])
			}
			if random.Intn(2) == 0 {
				text += fmt.Sprintf("await new Promise((resolve) => setTimeout(resolve, %d));", random.Intn(8))
			}
			tsapp.Write(dir, fmt.Sprintf("%d.mjs", m), text+fmt.Sprintf("run(%d); export const value = 1;", m))
		}
		late := ""
		for _, use := range []string{"", "", "globalThis.used = ", "globalThis.used = "} {
			late += fmt.Sprintf(`after(%d).then(async () => { %sawait import("./%d.mjs"); loaded(%[3]d); }),`, random.Intn(10), use, random.Intn(len(imports)))
		}
		tsapp.Write(dir, "main.mjs", fmt.Sprintf("const imports = %s;"+orderOfModules, testkit.Must(json.Marshal(imports)), late))
		built := api.Build(api.BuildOptions{
			EntryPoints: []string{filepath.Join(dir, "main.mjs")}, Bundle: true, Metafile: true, Format: api.FormatESModule, Banner: map[string]string{"js": bundler.AwaitImport},
		})
		tsapp.Write(dir, "bundle.mjs", string(testkit.Must(bundler.MendImports(built.OutputFiles[0].Contents, built))))
		if output, _ := exec.Command(nodeJS.Path, filepath.Join(dir, "bundle.mjs")).CombinedOutput(); string(output) != "done\n" {
			t.Errorf("seed %d: %.600s", seed, output)
		}
	}
}
