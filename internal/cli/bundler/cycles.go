package bundler

import "regexp"

// esbuild makes a function of each module that an import() reaches, which awaits those of its imports. In a cycle they
// would await each other for ever. Node.js skips the import that closes a cycle, and so does awaitImport.
// Each member of a cycle gets the one that awaits it as its head. A module outside the cycle awaits the last head.
const awaitImport = `const sluiceAwaitImport = (importer, imported) => { ` +
	`for (;; imported = imported.head) { ` +
	`for (let at = imported; at; at = at.awaits) if (at === importer) { for (at = imported; at !== importer; at = at.awaits) at.awaits.head ??= at; return; } ` +
	`if (!imported.head) { importer.awaits = imported; return imported(); } } };`

var (
	// asyncModule matches the start of such a function, up to the end of its imports. Each has a line.
	asyncModule   = regexp.MustCompile(`(?m)^var (init_[^\s(]+) = __esm\(\{\n  async .*\(\) \{\n(?:    .*\n)*`)
	awaitedImport = regexp.MustCompile(`(?m)^    await (init_[^\s(]+)\(\);$`)
	lateImport    = regexp.MustCompile(`\b(init_[^\s(]+)\(\)(\.then\(\(\) => [^\s(]+_exports\d*\))`)
)

// breakCycles adds no line to a script, so its source map stays right.
func breakCycles(script []byte) []byte {
	script = lateImport.ReplaceAll(script, []byte("sluiceAwaitImport({}, $1)$2"))
	return asyncModule.ReplaceAllFunc(script, func(module []byte) []byte {
		importer := string(asyncModule.FindSubmatch(module)[1])
		return awaitedImport.ReplaceAllFunc(module, func(line []byte) []byte {
			return []byte("    await sluiceAwaitImport(" + importer + ", " + string(awaitedImport.FindSubmatch(line)[1]) + ");")
		})
	})
}
