package e2e

import (
	"testing"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
)

func TestAFleetTakesTheFormOfTimesOfAnOlderAppOrOfABackup(t *testing.T) {
	t.Parallel()
	const fixed, given = "0,100,120,123,500,1000", "123,120,100,500,0,1000"
	program := testcluster.Program(t, "./test/e2e/testdata/clockwork", "")
	c := testcluster.Start(t, rig.Options{Hosts: 1})
	begin := func(program string) {
		c.Apply("name: " + fleet + "\nnodes: 1\nrollout: {watch: 0s, rehearse: 0s}\n")
		c.Run("deploy", fleet, program, "--wait")
	}
	wantInNew := func(cell, want string) {
		t.Helper()
		if got := c.Do(post("/"+cell+"/", "", nil)).Body; got != want {
			t.Errorf("the order in %s is %s, want %s", cell, got, want)
		}
	}
	begin(buildOfVersion(t, "0.3.0").notes)
	c.Run("deploy", fleet, program, "--upgrade", "--force", "--wait")
	wantInNew("after-the-upgrade", given)
	backup := t.TempDir()
	c.Run("backup", "create", fleet, backup)

	c.Run("fleet", "delete", fleet, "--yes", "--wait")
	begin(program)
	wantInNew("first", fixed)
	wantRefusal(t, c, "times in another form", "backup", "restore", fleet, backup, "--replace")

	c.Run("fleet", "delete", fleet, "--yes", "--wait")
	begin(program)
	c.Run("backup", "restore", fleet, backup)
	wantInNew("after-the-restore", given)
	c.Run("env", "set", fleet, "A=1", "--wait")
	wantInNew("on-a-new-node", given)
}
