package e2e

import (
	"strings"
	"testing"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/store/storetest"
)

func TestAPurgeInAVersionedBucketDoesNotClaimErasure(t *testing.T) {
	testcluster.SkipIfShort(t)
	t.Parallel()
	s3 := storetest.Versioned(t)
	c := testcluster.Start(t, rig.Options{
		Args: []string{"--s3-endpoint", s3.Endpoints[0], "--s3-bucket", s3.Bucket, "--s3-prefix", testcluster.BucketPrefix},
		Env:  []string{"SLUICE_S3_ACCESS_KEY=" + s3.AccessKey, "SLUICE_S3_SECRET_KEY=" + s3.SecretKey},
	})
	c.ServeNotes(nodes)
	said, err := c.Rig.Run(c.Context(), "cell", "delete", fleet, "alice", "--purge", "--yes", "--wait")
	if err == nil || !strings.Contains(err.Error(), "exit code 1") || !strings.Contains(err.Error(), "deleted, but not erased: the bucket has versioning") {
		t.Errorf("the purge said %q, and ended with %v", said, err)
	}
	for _, command := range []string{"status", "events"} {
		if said := c.Run(command, fleet); !strings.Contains(said, "the bucket has versioning") {
			t.Errorf("`sluice %s` says only %q", command, said)
		}
	}
}
