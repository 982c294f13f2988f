package supervisor

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/base/checked"
	"sluice.dev/sluice/internal/base/proc"
	"sluice.dev/sluice/internal/protocol/host"
	"sluice.dev/sluice/internal/testkit"
)

func copyTree(t *testing.T, from, to string) {
	t.Helper()
	if output, err := exec.CommandContext(t.Context(), "cp", "-a", from+"/.", to).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
}

func TestASupervisorInACopiedDirectoryLeavesTheOriginalsNodesAlone(t *testing.T) {
	for _, name := range []string{"beside the original", "at the original's path"} {
		t.Run(name, func(t *testing.T) {
			original := newHost(t, Config{})
			living, dead := original.start(original.startOrder("living")), original.start(original.startOrder("dead"))
			testkit.Must(tell(living, "env"))
			if err := original.Kill(t.Context(), host.NodeOrder{Order: original.order, Node: "dead"}); err != nil {
				t.Fatal(err)
			}
			copied := &testHost{t: t, config: original.config, order: original.order}
			copied.config.Dir = t.TempDir()
			copyTree(t, original.config.Dir, copied.config.Dir)
			if name == "at the original's path" { // That is how it looks from another container.
				original.stop()
				aside := filepath.Join(t.TempDir(), "aside")
				if os.Rename(original.config.Dir, aside) != nil || os.Rename(copied.config.Dir, original.config.Dir) != nil {
					t.Fatal("the directories cannot be swapped")
				}
				copied.config.Dir = original.config.Dir
			}
			copied.open()
			defer copied.stop()

			if p, _ := copied.process("living"); p.PID != 0 {
				t.Errorf("the copy lists the original's node as %+v", p)
			}
			if p, _ := copied.process("dead"); !p.Exited || !strings.HasPrefix(p.Dir, copied.config.Dir) {
				t.Errorf("the copy offers the files in %s, and those of the original are in %s", p.Dir, dead.Dir)
			}
			if err := copied.Kill(t.Context(), host.NodeOrder{Order: copied.order, Node: "living", Stacks: true}); err != nil {
				t.Error(err)
			}
			if _, err := tell(living, "env"); err != nil {
				t.Errorf("the original's node no longer answers: %v", err)
			}
		})
	}
}

func TestNodesEndWhenTheStoreHasMoved(t *testing.T) {
	h := newHost(t, Config{Store: "old"})
	started := h.start(h.startOrder("a"))
	h.restart(func() { h.config.Store = "old" })
	if _, err := tell(started, "env"); err != nil {
		t.Fatalf("a node of the same store no longer answers: %v", err)
	}
	h.restart(func() { h.config.Store = "new" })
	if p := h.awaitExit("a"); !p.Killed {
		t.Errorf("it is listed as %+v", p)
	}
}

func TestOnlyAnExitThatWasWatchedIsWitnessed(t *testing.T) {
	h := newHost(t, Config{})
	h.start(h.startOrder("watched"))
	path := home(filepath.Dir(h.start(h.startOrder("inferred")).Dir)).saved()
	record := testkit.Must(checked.ReadFile[saved](path))
	defer testkit.Must(proc.Find(record.ID)).Kill()
	h.restart(func() {
		record.ID.Boot = "that of a machine from which this one was cloned"
		if err := checked.WriteFile(path, record, false); err != nil {
			t.Fatal(err)
		}
	})
	if err := h.Kill(t.Context(), host.NodeOrder{Order: h.order, Node: "watched"}); err != nil {
		t.Fatal(err)
	}
	for name, want := range map[string]bool{"watched": true, "inferred": false} {
		if p, _ := h.process(name); !p.Exited || p.Witnessed != want {
			t.Errorf("%s is listed as %+v", name, p)
		}
	}
}
