package sim

import (
	"flag"
	"fmt"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/mutant"
)

var ordered = flag.Bool("ordered", false, "says that this build has the edits of orderedGo")

// orderedGo takes away the choices that Go makes by itself, which no seed decides:
// among ready cases, equal timers and the children of a cancelled context, when to preempt, and when to turn to the global run queue.
var orderedGo = []mutant.Edit{
	{File: "runtime/select.go", Old: "cheaprandn(uint32(norder + 1))", New: "norder"},
	{File: "runtime/time.go", Old: "t.rand = cheaprand()", New: "t.rand = 0"},
	{File: "runtime/proc.go", Old: "pp.schedtick%61 == 0 &&", New: "false &&"},
	{File: "runtime/proc.go", Old: "forcePreemptNS = 10 * 1000 * 1000", New: "forcePreemptNS = 1 << 50"},
	// A full local queue spills into the global one, where the runtime's own goroutines arrive at any time.
	{File: "runtime/runtime2.go", Old: "[256]guintptr", New: "[8192]guintptr"},
	{File: "runtime/proc.go", Old: "[256]guintptr", New: "[8192]guintptr"},
	{File: "context/context.go", Old: "import (\n", New: "import (\n\"maps\"\n\"slices\"\n"},
	{File: "context/context.go", Old: "children map[canceler]struct{}", New: "born int\nchildren map[canceler]int"},
	{File: "context/context.go", Old: "make(map[canceler]struct{})", New: "make(map[canceler]int)"},
	{File: "context/context.go", Old: "p.children[child] = struct{}{}", New: "p.born++\np.children[child] = p.born"},
	{File: "context/context.go", Old: "child := range c.children {",
		New: "_, child := range slices.SortedFunc(maps.Keys(c.children), func(a, b canceler) int { return c.children[a] - c.children[b] }) {"},
}

func TestASeedReplaysExactly(t *testing.T) {
	if !*ordered {
		rerunOrdered(t, fmt.Sprint("-seed=", *firstSeed), fmt.Sprint("-seeds=", *seeds))
		return
	}
	for _, sc := range scenarios {
		seedOf := map[uint64]uint64{}
		for seed := *firstSeed; seed < *firstSeed+max(*seeds, 5); seed++ {
			var digests [2]uint64
			for i := range digests {
				simulate(t, seed, func(_ *testing.T, s *simulation) {
					_ = sc.run(s) // TestSeeds judges the outcome.
					digests[i], _ = s.Digest()
				})
			}
			if digests[0] != digests[1] {
				t.Errorf("%s: seed %d ran differently the second time", sc.name, seed)
			}
			if other, same := seedOf[digests[0]]; same {
				t.Errorf("%s: seeds %d and %d ran alike", sc.name, other, seed)
			}
			seedOf[digests[0]] = seed
		}
	}
}

// rerunOrdered runs the test in a build with the edits of orderedGo. The first time, that compiles everything again.
func rerunOrdered(t *testing.T, flags ...string) {
	if testing.Short() || !strings.HasPrefix(runtime.Version(), "go1.26") {
		t.Skip("needs Go 1.26, whose source it edits, and no -short")
	}
	root, err := exec.Command("go", "env", "GOROOT").Output()
	if err != nil {
		t.Fatal(err)
	}
	var edits []mutant.Edit
	for _, edit := range orderedGo {
		edit.File = filepath.Join(strings.TrimSpace(string(root)), "src", edit.File)
		edits = append(edits, edit)
	}
	args := []string{"test", mutant.Overlay(t, edits...), "-vet=off", "-timeout=0", "-count=1", "-run=^" + t.Name() + "$", ".", "-ordered"}
	output, err := exec.CommandContext(t.Context(), "go", append(args, flags...)...).CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
}
