package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/bench/traffic"
	"sluice.dev/sluice/internal/store/storetest"
	"sluice.dev/sluice/internal/supervisor/sandbox"
	"sluice.dev/sluice/internal/testkit"
)

func TestRolloutFailoverAndBackupOnAzurite(t *testing.T) { testOnEmulator(t, storetest.Azurite) }

func TestRolloutFailoverAndBackupOnFakeGCS(t *testing.T) { testOnEmulator(t, storetest.FakeGCS) }

// notesFor builds the example app with one more import.
func notesFor(t *testing.T, service bucket.Service) string {
	dir := t.TempDir()
	file, overlay := filepath.Join(dir, "store.go"), filepath.Join(dir, "overlay.json")
	replaced := testkit.Must(json.Marshal(map[string]map[string]string{"Replace": {"examples/notes/store.go": file}}))
	for path, content := range map[string][]byte{file: fmt.Appendf(nil, "package main\n\nimport _ %q\n", service.Package()), overlay: replaced} {
		if err := os.WriteFile(path, content, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return testcluster.Program(t, "./examples/notes", rig.Notes{Version: "v1"}.LinkerFlags(), "-overlay", overlay)
}

func testOnEmulator(t *testing.T, start func(testing.TB) storetest.Emulator) {
	testcluster.SkipIfShort(t)
	t.Parallel()
	server := start(t)
	service := server.Config.Service
	app := notesFor(t, service)
	c := testcluster.Start(t, rig.Options{Args: server.ClusterFlags, Env: server.Env})
	c.Apply(fmt.Sprintf("name: notes\nnodes: {min: %d, max: %[1]d}\nrollout: {watch: 0s}\n", nodes))
	wantRefusal(t, c, service.Package(), "deploy", fleet, testcluster.Notes(t, "v1"))
	c.Run("deploy", fleet, app, "--wait")
	if sandbox.Check() == nil {
		wantRefusal(t, c, "previews need S3", "preview", "create", fleet, "pr-1", app)
	}

	// An emulator takes a few hundred calls a second.
	const slowRate = 40
	load := c.StartLoad(fleet, cells, traffic.Load{Rate: slowRate, Writes: 0.5, Keyed: 0.5, Seed: 1})
	load.AwaitAnswers(slowRate)
	c.Run("deploy", fleet, app, "--wait")
	wantRelease(t, c, load, 2, "v1")

	c.Must(c.AwaitProcess(servingNode).Kill(c.Context()))
	load.AwaitEveryCell()
	load.AwaitAnswers(slowRate)
	c.Await(fleet, rig.Status.Ready)
	t.Logf("requests: %+v", load.Verify())

	for _, verb := range [][]string{{"backup", "create", fleet}, {"backup", "verify"}} {
		command := c.Rig.Command(c.Context(), slices.Concat(verb, server.BackupArgs)...)
		command.Env = append(command.Environ(), server.Env...)
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("%s: %v\n%s", verb, err, output)
		}
	}
}
