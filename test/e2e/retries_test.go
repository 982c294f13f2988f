package e2e

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
)

// script runs commands as a script does, which sees only their exit codes and output.
type script struct {
	*testcluster.Cluster
	t *testing.T
}

func (s script) withInput(input string, code int, args ...string) string {
	s.t.Helper()
	command := s.Rig.Command(s.Context(), args...)
	command.Stdin = strings.NewReader(input)
	out, _ := command.CombinedOutput()
	if got := command.ProcessState.ExitCode(); got != code {
		s.t.Errorf("%s: exit code %d, want %d: %s", strings.Join(args, " "), got, code, out)
	}
	return string(out)
}

func (s script) exits(code int, args ...string) string {
	s.t.Helper()
	return s.withInput("", code, args...)
}

func (s script) newest(name string) int {
	status, err := s.Rig.Status(s.Context(), name)
	s.Must(err)
	return status.Release
}

func (s script) wantNewest(name string, release int, after string) {
	s.t.Helper()
	if got := s.newest(name); got != release {
		s.t.Errorf("after %s, the newest release is %d, want %d", after, got, release)
	}
}

func (s script) awaitReason(reason string) {
	s.Await(fleet, func(status rig.Status) bool { return strings.Contains(status.Reason, reason) })
}

// Under traffic, each command that changes a fleet is run again, as by a script that has timed out or has lost the answer.
func TestARetriedCommandDoesNothingMore(t *testing.T) {
	c, load := loadedFleet(t)
	s, v2 := script{c, t}, testcluster.Notes(t, "v2")

	c.Apply("name: notes\nnodes: 3\nrollout: {watch: 0s, stages: [{percent: 20, manual: true}, {percent: 50, manual: true}]}")
	s.exits(1, "deploy", fleet, v2, "--timeout", "100ms")
	s.awaitReason("at 20% waits")
	c.Run("rollout", "pause", fleet)
	s.exits(1, "deploy", fleet, v2, "--timeout", "100ms")
	s.wantNewest(fleet, 2, "a retried deploy")
	if out := s.exits(0, "rollout", "resume", fleet); !strings.Contains(out, "resumed") {
		t.Errorf("the retried deploy has ended the pause: %s", out)
	}
	s.awaitReason("at 20% waits")
	c.Run("rollout", "promote", fleet)
	s.awaitReason("at 50% waits")
	if out := s.exits(1, "rollout", "promote", fleet); !strings.Contains(out, "--stage 50") {
		t.Errorf("a retried promotion says: %s", out)
	}
	c.Run("rollout", "promote", fleet, "--stage", "50")
	c.Run("rollout", "status", fleet, "--watch")

	c.Apply("name: notes\nnodes: 3\nrollout: {watch: 0s}")
	for _, change := range [][]string{
		{"env", "set", fleet, "A=b"}, {"env", "unset", fleet, "A"}, {"secret", "set", fleet, "KEY"}, {"secret", "unset", fleet, "KEY"},
		{"apply", "-f", "-"},
	} {
		const input = "name: notes\nnodes: 3\nrollout: {watch: 0s}\nenv: {B: c}"
		next := s.newest(fleet) + 1
		c.Run("rollout", "pause", fleet)
		for range 2 {
			s.withInput(input, 1, append(change, "--timeout", "100ms")...)
		}
		c.Run("rollout", "resume", fleet)
		for range 2 {
			s.withInput(input, 0, append(change, "--wait")...)
		}
		s.wantNewest(fleet, next, fmt.Sprint(change))
		c.Run("rollout", "status", fleet, "--watch")
	}
	s.exits(2, "env", "unset", fleet, "NEVER_SET")

	next := s.newest(fleet) + 1
	for range 2 {
		s.exits(0, "deploy", fleet, v2, "--key", "job 7", "--wait")
	}
	s.wantNewest(fleet, next, "a finished deploy with a key")
	s.exits(1, "deploy", fleet, testcluster.Notes(t, "v1"), "--key", "job 7", "--wait")
	s.wantNewest(fleet, next, "another program under the same key")
	s.exits(0, "deploy", fleet, testcluster.Notes(t, "v1"), "--key", "job 8", "--wait")
	s.wantNewest(fleet, next+1, "another program under another key")
	if out := s.exits(1, "deploy", fleet, v2, "--key", "job 7", "--message", "second try", "--wait"); !strings.Contains(out, "was superseded") {
		t.Errorf("a late retry printed %s", out)
	}
	s.wantNewest(fleet, next+1, "a late retry with another message")
	c.Run("rollout", "pause", fleet)
	c.Run("deploy", fleet, v2)
	s.exits(1, "deploy", fleet, v2, "--key", "job 7", "--wait") // Its program is the newest again, but has no cell.
	c.Run("rollout", "resume", fleet)
	if tally := load.Verify(); tally.Failed() > 0 {
		t.Errorf("requests failed: %+v", tally)
	}
}

func TestARetriedResumeDoesNotOverruleTheNextVerdict(t *testing.T) {
	c, _ := loadedFleet(t)
	s := script{c, t}
	awaitVerdict := func(number int) {
		type status struct {
			Verdict string
			Seen    struct{ Verdicts int }
		}
		testcluster.Await(c, func() (status, error) { return rig.JSON[status](c.Context(), c.Rig.CLI, "status", fleet) },
			func(s status) bool { return s.Verdict != "" && s.Seen.Verdicts >= number })
	}
	c.Apply("name: notes\nnodes: 3\nrollout: {watch: 1m, compare: report}")
	c.Run("deploy", fleet, testcluster.Program(t, "sluice.dev/sluice/examples/notes", "-X main.fault=errors"))
	awaitVerdict(1)
	c.Run("rollout", "resume", fleet, "--force")
	awaitVerdict(2)
	if out := s.exits(1, "rollout", "resume", fleet, "--force"); !strings.Contains(out, "--verdict 2") {
		t.Fatalf("a retried resume says: %s", out)
	}
	s.exits(1, "rollout", "resume", fleet, "--force", "--verdict", "1")
	s.exits(0, "rollout", "resume", fleet, "--force", "--verdict", "2")
}

func TestARetriedCellCommandSparesLaterWrites(t *testing.T) {
	c, _ := loadedFleet(t)
	s, file := script{c, t}, filepath.Join(t.TempDir(), "seed.db")
	c.Do(post("/seed/notes", "seeded", nil))
	c.Run("cell", "export", fleet, "seed", file)
	for cell, command := range map[string][]string{
		"deleted": {"delete", "--yes"}, "purged": {"delete", "--yes", "--purge", "--wait"}, "replaced": {"import", file, "--replace"},
	} {
		c.Do(post("/"+cell+"/notes", "earlier", nil))
		// The cells share a key, as those of one job do.
		args := append([]string{"cell", command[0], fleet, cell, "--key", "job 7"}, command[1:]...)
		s.exits(0, args...)
		c.Do(post("/"+cell+"/notes", "later", nil))
		c.Run("deploy", fleet, testcluster.Notes(t, "v2"), "--wait")
		s.exits(0, args...)
		if notes := c.Do(get("/" + cell + "/notes")).Body; strings.Contains(notes, "earlier") || !strings.Contains(notes, "later") {
			t.Errorf("the %s cell has %s", cell, notes)
		}
	}
}
