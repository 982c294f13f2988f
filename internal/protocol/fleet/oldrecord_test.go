package fleet

import (
	"encoding/json"
	"slices"
	"testing"

	"sluice.dev/sluice/internal/testkit"
)

func TestAGatewayOfTheLastVersionReadsARecordWithAnyCheck(t *testing.T) {
	for _, checks := range [][]Check{{{URL: "http://a"}}, {{URL: "http://a"}, {Name: "b", URL: "http://b"}}} {
		var f, read Fleet
		f.Spec.Rollout.Checks = checks
		data := testkit.Must(json.Marshal(f))
		var old struct {
			Spec struct{ Rollout struct{ Checks []string } }
		}
		if err := json.Unmarshal(data, &old); err != nil {
			t.Error(err)
		}
		if err := json.Unmarshal(data, &read); err != nil || !slices.Equal(read.Spec.Rollout.Checks, checks) {
			t.Errorf("%v are read as %v: %v", checks, read.Spec.Rollout.Checks, err)
		}
	}
}
