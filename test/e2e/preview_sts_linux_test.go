package e2e

import (
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/store/storetest"
)

func TestWithoutSTSAPreviewIsRefused(t *testing.T) {
	testcluster.SkipIfShort(t)
	t.Parallel()
	mock := storetest.NewCloud(t, time.Hour)
	s3 := mock.Config
	c := testcluster.Start(t, rig.Options{Hosts: 1, Env: append(mock.Env(), "SLUICE_S3_ACCESS_KEY=", "SLUICE_S3_SECRET_KEY="), Args: []string{
		"--s3-endpoint", s3.Endpoints[0], "--s3-bucket", s3.Bucket, "--s3-prefix", s3.Prefix, "--s3-credentials", "aws",
	}})
	c.Apply("name: notes")
	wantRefusal(t, c, "store.sts", "preview", "create", fleet, "pr", testcluster.Notes(t, "v1"))
	if listed := c.Run("preview", "list", fleet); strings.Contains(listed, "pr.notes") {
		t.Errorf("the preview was created:\n%s", listed)
	}
}
