package bucket_test

import (
	"testing"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/store/storetest"
	"sluice.dev/sluice/internal/testkit"
)

func TestABucketThatKeepsVersionsIsKnownByItsDeleteMarkers(t *testing.T) {
	for want, config := range map[bool]bucket.Config{false: storetest.Start(t).Config, true: storetest.Versioned(t)} {
		config.Prefix = "prod/"
		got, err := testkit.Must(bucket.NewVersionProbe(config)).KeepsVersions(t.Context())
		if left := testkit.Must(storetest.Open(t, config).List(t.Context(), "", "")); got != want || err != nil || len(left) > 0 {
			t.Errorf("with versioning %t, the probe says %t (%v), and leaves %v", want, got, err, left)
		}
	}
}
