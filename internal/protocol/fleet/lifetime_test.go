package fleet

import (
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/testkit"
)

func TestOnlyAJumpSinceItsTTLBeganPutsOffAPreviewsEnd(t *testing.T) {
	jumps, parent := &clock.Jumps{Seconds: [][2]int64{{1010, 9000}}}, Fleet{ID: "p", Name: "notes", Spec: DefaultSpec()}
	parent.Config.Limits = DefaultLimits()
	deploy := func(f Fleet, at int64) Fleet {
		return testkit.Must(f.DeployPreview(parent, PreviewOrder{Name: "pr", Digest: "good", TTL: time.Minute}, "a", time.Unix(at, 0)))
	}
	made := deploy(Fleet{}, 1000)
	resetting := made
	resetting.Resetting = true
	for name, c := range map[string]struct {
		Fleet
		want int64
	}{
		"made before the jump": {made, 9050},
		"reset after it":       {resetting.AfterRemoval("b", Vault{}, time.Unix(9010, 0)), 9050},
		"renewed after it":     {deploy(made, 9010), 9070},
	} {
		if got := c.Expiry(jumps).Unix(); got != c.want {
			t.Errorf("%s, it ends at %d", name, got)
		}
	}
}
