package e2e

import (
	"strings"
	"testing"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/testkit"
)

func TestADamagedRecordOfRestoresIsNamed(t *testing.T) {
	t.Parallel()
	l := testcluster.StartLab(t, testcluster.LabOptions{})
	c := l.Cluster
	c.ServeNotes(1)
	type status struct {
		Health   string
		Problems []string
		Seen     struct{ ID string }
	}
	look := func() (status, error) { return rig.JSON[status](c.Context(), c.Rig.CLI, "status", fleet) }
	folder := "meta/restores/" + testkit.Must(look()).Seen.ID + "/"
	testkit.Must(l.Bucket.Put(t.Context(), folder+"restores", []byte("garbage"), bucket.Condition{}))
	first, _ := l.Leader()
	first.Kill()
	l.AwaitHosts()
	if last, err := rig.Poll(c.Context(), look, func(s status) bool {
		return s.Health == "Degraded" && strings.Contains(strings.Join(s.Problems, " "), folder)
	}); err != nil {
		t.Fatalf("the status is %+v: %v", last, err)
	}
	s, backups := script{c, t}, t.TempDir()
	if out := s.exits(1, "backup", "create", fleet, backups); !strings.Contains(out, "part of a restore") {
		t.Errorf("the backup printed %s", out)
	}
	s.exits(0, "backup", "verify", backups)
}
