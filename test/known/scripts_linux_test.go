package known

import (
	"bytes"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/testkit"
)

var runScripts = flag.Bool("scripts", false, "run the testers' scripts, which need root")

// script shows the known issue with an id.
type script struct{ id, path string }

func scripts() (all []script) {
	for line := range strings.Lines(string(testkit.Must(os.ReadFile("testdata/scripts.txt")))) {
		id, path, _ := strings.Cut(strings.TrimSpace(line), " ")
		all = append(all, script{id, testkit.Must(filepath.Abs("testdata/" + path))})
	}
	return all
}

// A script prints its verdict last. It exits 1 if the bug shows, and 0 if not.
func TestScripts(t *testing.T) {
	if !*runScripts {
		t.Skip("needs -scripts")
	}
	for _, s := range scripts() {
		t.Run(s.id+"/"+filepath.Base(s.path), func(t *testing.T) {
			t.Parallel()
			run := exec.CommandContext(t.Context(), "unshare", "-n", "sh", "-c", `ip link set lo up && exec timeout -k 40 540 "$0"`, s.path)
			run.Dir, run.Env = "../..", append(os.Environ(), "PYTHONDONTWRITEBYTECODE=1", "AWS_EC2_METADATA_DISABLED=true")
			said, err := run.CombinedOutput()
			said = bytes.TrimSpace(said)
			verdict := said[bytes.LastIndexByte(said, '\n')+1:]
			showed := run.ProcessState.ExitCode() == 1 && bytes.Contains(verdict, []byte("FAIL"))
			if err != nil && !showed {
				t.Fatalf("the set-up failed: %v\n%s", err, said)
			}
			testkit.KnownIssue(t, showed, "%s", verdict)
		})
	}
}

func TestEachScriptParses(t *testing.T) {
	if _, err := exec.LookPath("python3"); err != nil {
		t.Skip(err)
	}
	args := append([]string{"-c", "import ast, sys\nfor path in sys.argv[1:]: ast.parse(open(path, 'rb').read(), path)"}, testkit.Must(filepath.Glob("testdata/*/*.py"))...)
	for _, s := range scripts() {
		args = append(args, s.path)
	}
	if said, err := exec.CommandContext(t.Context(), "python3", args...).CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, said)
	}
}
