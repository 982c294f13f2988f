package e2e

import (
	"bytes"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/supervisor/sandbox"
	"sluice.dev/sluice/internal/testkit/markers"
)

// wantInNoFile fails if a file under dir has some text, in itself or in its name.
func wantInNoFile(t *testing.T, dir, text string) {
	t.Helper()
	_ = filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error { // Files come and go.
		if err == nil && entry.Type().IsRegular() {
			if data, _ := os.ReadFile(path); strings.Contains(path, text) || bytes.Contains(data, []byte(text)) {
				t.Errorf("%s has %s", path, text)
			}
		}
		return nil
	})
}

func (p pinning) killLeader() {
	first := p.AwaitProcess(leader)
	p.Must(syscall.Kill(first.PID, syscall.SIGKILL))
	p.AwaitProcess(func(next rig.Process) bool { return next.Leader && next.PID != first.PID })
}

func TestOnlyAnAdminSeesASamplesCredentialsAndAPurgeEndsThatWhoeverLeads(t *testing.T) {
	p := startPinning(t, 2, "")
	cell, credential, backup := markers.New(), markers.New(), filepath.Join(t.TempDir(), "backup")
	p.send(http.MethodPost, "/"+cell+"/notes", "hello")
	p.send(http.MethodPost, "/"+cell+"/notes", "hello")
	p.Do(testcluster.Request{Fleet: fleet, Method: http.MethodDelete, Path: "/" + cell + "/notes/1", Header: http.Header{"Authorization": {credential}}})
	p.awaitStored(2)
	p.Run("backup", "create", fleet, backup)
	wantInNoFile(t, backup, "sample")
	if sandbox.Check() == nil {
		p.Run("preview", "create", fleet, "pr", p.program("v2"), "--wait")
		p.Do(postTo("pr."+fleet, "/bob/notes", "hello"))
	}
	p.Run("deploy", fleet, p.program("v2"), "--wait")
	if objects, _ := p.stored(); len(objects) != 2 {
		t.Errorf("the fleet and its preview have %d samples", len(objects))
	}
	p.wantHeld("wipes", "DELETE /notes/{id} rows.notes.removed length")

	if said := p.Run("rollout", "diff", fleet, "--json"); !strings.Contains(said, credential) {
		t.Errorf("an admin sees only:\n%s", said)
	}
	for _, role := range []string{"viewer", "deployer"} {
		context := filepath.Join(t.TempDir(), "context.json")
		p.Must(os.WriteFile(context, []byte(p.Run("token", "create", role, "--role", role)), 0o600))
		wantRefusal(t, p.Cluster, "admin", "--context", context, "rollout", "diff", fleet)
	}
	for _, command := range [][]string{{"status", fleet, "--json"}, {"events", fleet}, {"logs", fleet}, {"audit"}, {"rollout", "diff", fleet}} {
		if said := p.Run(command...); strings.Contains(said, credential) {
			t.Errorf("%q shows the credential:\n%s", command, said)
		}
	}
	wantInNoFile(t, filepath.Dir(p.Rig.Context), credential)

	p.Run("cell", "delete", fleet, cell, "--purge", "--yes")
	p.killLeader()
	p.Run("cell", "delete", fleet, cell, "--purge", "--yes", "--wait")
	if objects, _ := p.stored(); len(objects) != 0 {
		t.Errorf("the purge has left %d samples", len(objects))
	}
	if said := p.Run("rollout", "diff", fleet, "--json"); strings.Contains(said, credential) || strings.Contains(said, cell) {
		t.Errorf("after the purge, an admin sees:\n%s", said)
	}
}

func TestStoredSamplesOutlastARotationAndKillsInMidComparison(t *testing.T) {
	p := startPinning(t, 2, "")
	wipes := p.program("wipes")
	p.pin("ada", "hello")
	p.awaitStored(2)
	p.Run("cluster", "rotate")
	p.Restart()
	p.Await(fleet, rig.Status.Ready)
	p.Run("deploy", fleet, wipes)
	testcluster.Await(p.Cluster, func() (string, error) { return p.Run("status", fleet), nil }, func(said string) bool {
		return strings.Contains(said, "being compared") || strings.Contains(said, "differs")
	})
	for _, node := range p.AwaitProcesses(2, func(one rig.Process) bool { return one.Role == "node" && one.Release == 1 }) {
		p.Must(syscall.Kill(node.PID, syscall.SIGKILL))
	}
	p.killLeader()
	p.Await(fleet, func(s rig.Status) bool { return s.Phase == "Paused" || s.Ready() })
	testcluster.Await(p.Cluster, func() (string, error) { return p.Run("status", fleet), nil }, func(said string) bool {
		return strings.Contains(said, "rows.notes.removed")
	})
}
