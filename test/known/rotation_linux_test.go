package known

import (
	"path/filepath"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/protocol/cluster"
	fleets "sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/testkit"
)

func TestLEAK4TheOldFileStillOpensAFleetsSecrets(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, rig.Options{Hosts: 1})
	file := func() cluster.Config {
		return testkit.Must(cluster.ReadConfig(filepath.Join(filepath.Dir(c.Rig.Context), "cluster.json")))
	}
	c.Apply("name: notes")
	secret := c.Rig.Command(c.Context(), "secret", "set", "notes", "KEY")
	secret.Stdin = strings.NewReader("private")
	c.Must(secret.Run())
	old := file()
	c.Run("cluster", "rotate")
	store := record.Store{Bucket: testkit.Must(bucket.Open(file().Store)), Clock: clock.System()}
	f := testkit.Must(record.Read[fleets.Fleet](c.Context(), store, fleets.Key("notes"))).Value
	opened, err := fleets.NewVault(old).Environ(f.ID, f.Config)
	testkit.KnownIssue(t, opened["KEY"] == "private", "with the old file, the record gives %v and %v", opened, err)
}
