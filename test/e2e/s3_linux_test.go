package e2e

import (
	"net/http"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/bench/traffic"
	"sluice.dev/sluice/internal/store/storetest"
	"sluice.dev/sluice/internal/supervisor/sandbox"
)

const s3Prefix = "cluster/"

// s3Flags gives the commands of this test a server's key, and returns the flags that name its bucket.
func s3Flags(t *testing.T, server *storetest.Foreign) []string {
	s3 := server.Config
	t.Setenv("SLUICE_S3_ACCESS_KEY", s3.AccessKey)
	t.Setenv("SLUICE_S3_SECRET_KEY", s3.SecretKey)
	flags := []string{"--s3-endpoint", s3.Endpoints[0], "--s3-ca", server.CAFile, "--s3-bucket", s3.Bucket, "--s3-prefix", s3Prefix}
	if s3.STS != (bucket.STS{}) {
		flags = append(flags, "--sts-endpoint", s3.STS.Endpoint, "--sts-role", s3.STS.RoleARN)
	}
	return flags
}

// rollOutOn starts a cluster on a server's bucket, and rolls a release out under traffic that goes on.
func rollOutOn(t *testing.T, server *storetest.Foreign) (*testcluster.Cluster, *testcluster.Load) {
	c := testcluster.Start(t, rig.Options{Args: s3Flags(t, server)})
	c.ServeNotes(nodes)
	load := c.StartLoad(fleet, cells, traffic.Load{Rate: rate, Writes: 0.5, Keyed: 0.5, Seed: 1})
	load.AwaitAnswers(rate / 2)
	c.Run("deploy", fleet, testcluster.Notes(t, "v2"), "--wait")
	wantRelease(t, c, load, 2, "v2")
	return c, load
}

func TestRolloutOnSeaweedFS(t *testing.T) {
	testcluster.SkipIfShort(t)
	_, load := rollOutOn(t, storetest.SeaweedFS(t).Foreign)
	load.Verify()
}

func TestRolloutAndPreviewOnMinIO(t *testing.T) {
	testcluster.SkipIfShort(t)
	server := storetest.MendedMinIO(t)
	c, load := rollOutOn(t, server)
	load.Verify()
	if err := sandbox.Check(); err != nil {
		t.Skipf("the rollout passed, and this machine cannot run previews: %v", err)
	}

	const preview = "pr-1." + fleet
	objects := bucket.Within(storetest.Open(t, server.Config), s3Prefix)
	fleets := func() int {
		listed, err := objects.List(c.Context(), "data/", "")
		c.Must(err)
		ids := map[string]bool{}
		for _, object := range listed {
			ids[strings.Split(object.Key, "/")[1]] = true
		}
		return len(ids)
	}
	c.Run("preview", "create", fleet, "pr-1", testcluster.Notes(t, "v1"), "--wait")
	previewLoad := c.StartLoad(preview, cells, traffic.Load{Rate: rate, Writes: 0.5, Keyed: 0.5, Seed: 2})
	c.Run("preview", "create", fleet, "pr-1", testcluster.Notes(t, "v2"), "--wait")
	previewLoad.AwaitAnswers(rate / 2)
	previewLoad.Verify()
	if got := fleets(); got != 2 {
		t.Errorf("the bucket has objects of %d fleets, want the parent and its preview", got)
	}
	c.Run("preview", "delete", fleet, "pr-1", "--wait")
	if got := fleets(); got != 1 {
		t.Errorf("the bucket has objects of %d fleets, want only the parent", got)
	}
	if answer := c.Do(post("/shop/notes", "still here", nil)); answer.Status != http.StatusCreated {
		t.Errorf("the parent answered %+v", answer)
	}
}
