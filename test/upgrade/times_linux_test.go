package upgrade

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
)

const clockwork = "test/e2e/testdata/clockwork"

// refusal returns the error of a command that must fail with a text.
func (s *site) refusal(want string, args ...string) string {
	s.t.Helper()
	_, err := s.Rig.Run(s.Context(), args...)
	if err == nil || !strings.Contains(err.Error(), want) {
		s.t.Fatalf("%s: got %v, want %q", args, err, want)
	}
	return err.Error()
}

func TestAFleetWithTheOlderFormOfTimesIsMovedAtItsNextProgram(t *testing.T) {
	const given, fixed, bothFixed = "123,120,100,500,0,1000", "0,100,120,123,500,1000", "0,0,100,100,120,120,123,123,500,500,1000,1000"
	source := testcluster.SourceOfVersion(t, "0.3.0")
	s, old := newSite(t, filepath.Join(source, "sluice")), filepath.Join(source, "old")
	s.Must(os.CopyFS(filepath.Join(source, "clockwork"), os.DirFS("../../"+clockwork)))
	s.Must(rig.BuildSluice(t.Context(), source, filepath.Join(source, "sluice")))
	s.Must(rig.Build(t.Context(), source, "./clockwork", old, ""))
	begin := func(fleet, program string) {
		s.Apply("name: " + fleet + "\nnodes: 1\nrollout: {watch: 0s, rehearse: 0s}")
		s.Run("deploy", fleet, program, "--wait")
	}
	want := func(fleet, cell, order string) {
		t.Helper()
		if got := s.ask(fleet, "POST /"+cell+"/", ""); got != order {
			t.Errorf("the order in %s of %s is %s, want %s", cell, fleet, got, order)
		}
	}
	s.Rig.Sluice = filepath.Join(source, "sluice")
	s.Must(s.Init())
	s.Join(s.Machines...)
	begin(steady, old)
	want(steady, "old", given)
	for _, m := range s.Machines {
		m.Stop()
	}
	s.startThisBuild()

	rebuilt := testcluster.Program(t, "./"+clockwork, "")
	refusal := s.refusal("PRAGMA sluice_times = fixed", "deploy", steady, rebuilt, "--wait")
	t.Log("a program that was forced goes on serving, and its fleet's backup keeps its form")
	s.Run("deploy", steady, rebuilt, "--force", "--wait")
	s.Run("env", "set", steady, "A=1", "--wait")
	want(steady, "forced", given)
	backup := t.TempDir()
	s.Run("backup", "create", steady, backup)
	begin("used", rebuilt)
	want("used", "first", fixed)
	s.refusal("times in another form", "backup", "restore", "used", backup, "--replace")
	begin("copy", rebuilt)
	s.Run("backup", "restore", "copy", backup)
	want("copy", "after-the-restore", given)
	s.Run("env", "set", "copy", "A=1", "--wait")
	want("copy", "on-a-new-node", given)
	s.refusal("PRAGMA sluice_times = fixed", "deploy", "copy", testcluster.Program(t, "./"+clockwork, "-X 'main.migration=CREATE TABLE more (x)'"), "--dry-run")

	t.Log("the printed migration moves old cells and new ones, and a rollback passes")
	printed := regexp.MustCompile("`(PRAGMA[^`]*)`").FindStringSubmatch(refusal)[1]
	unquoted := strings.NewReplacer(`'*T*'`, `char(42, 84, 42)`).Replace(printed) // The linker's flags have no room for both kinds of quote.
	s.Run("deploy", steady, testcluster.Program(t, "./"+clockwork, "-X 'main.migration="+unquoted+"\n-- migrate:down'"), "--urgent", "--wait")
	want(steady, "old", bothFixed)
	want(steady, "new", fixed)
	s.Run("rollback", steady, "--wait")
	want(steady, "new", bothFixed)
}
