package bundler

import (
	"bytes"
	"fmt"
	"regexp"
)

// esbuild makes a function of each module that an import() reaches, which awaits those of its imports. In a cycle they
// would await each other for ever. So, as in Node.js, the first import of any member loads the whole cycle, and every other
// import from outside awaits that one. Within the cycle, a member that has begun is skipped. A lone module is a cycle of one.
// It names no global, since the app may have its own Map or Promise.
const awaitImport = `const sluiceCycles = [], sluiceModule = (cycle, wrap) => (body) => { const load = wrap(body); let begun = false; ` +
	`const enter = () => sluiceCycles[cycle] ??= (async () => (await 0, enter.within()))(); ` +
	`enter.within = () => { if (!begun) return begun = true, load(); }; return enter; };`

var (
	// asyncModule matches the start of such a function, up to the end of its imports. Each has a line.
	asyncModule   = regexp.MustCompile(`(?m)^var (init_[^\s(]+) = __esm\(\{\n  async .*\(\) \{\n(?:    .*\n)*`)
	awaitedImport = regexp.MustCompile(`(?m)^    await (init_[^\s(]+)\(\);$`)
)

// breakCycles adds no line to a script, so its source map stays right.
func breakCycles(script []byte) []byte {
	var modules []string
	imports := map[string][]string{}
	for _, module := range asyncModule.FindAllSubmatch(script, -1) {
		name := string(module[1])
		modules = append(modules, name)
		for _, line := range awaitedImport.FindAllSubmatch(module[0], -1) {
			imports[name] = append(imports[name], string(line[1]))
		}
	}
	cycleOf := cycles(modules, imports)
	return asyncModule.ReplaceAllFunc(script, func(module []byte) []byte {
		own := cycleOf[string(asyncModule.FindSubmatch(module)[1])]
		module = bytes.Replace(module, []byte(" = __esm("), fmt.Appendf(nil, " = sluiceModule(%d, __esm)(", own), 1)
		return awaitedImport.ReplaceAllFunc(module, func(line []byte) []byte {
			imported := awaitedImport.FindSubmatch(line)[1]
			if cycle, isAsync := cycleOf[string(imported)]; isAsync && cycle == own {
				return fmt.Appendf(nil, "    await %s.within();", imported)
			}
			return line
		})
	})
}

// cycles numbers the modules, with one number for those that all reach each other. It is Kosaraju's algorithm.
func cycles(modules []string, imports map[string][]string) map[string]int {
	importers := map[string][]string{}
	for _, module := range modules {
		for _, imported := range imports[module] {
			importers[imported] = append(importers[imported], module)
		}
	}
	var finished []string
	seen := map[string]bool{}
	for _, module := range modules {
		finished = appendReached(finished, module, importers, seen)
	}
	cycleOf := map[string]int{}
	clear(seen)
	for i := len(finished); i > 0; i-- {
		for _, member := range appendReached(nil, finished[i-1], imports, seen) {
			cycleOf[member] = i
		}
	}
	return cycleOf
}

// appendReached appends each unseen module that edges lead to, after those that it leads to.
func appendReached(list []string, from string, edges map[string][]string, seen map[string]bool) []string {
	if seen[from] {
		return list
	}
	seen[from] = true
	for _, to := range edges[from] {
		list = appendReached(list, to, edges, seen)
	}
	return append(list, from)
}
