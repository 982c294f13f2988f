package observe

import (
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/control"
)

func TestAnUnreadPackCountsAgainstANodeOnlyWhileNothingElseExplainsIt(t *testing.T) {
	for name, c := range map[string]struct {
		next   control.Storage
		counts bool
	}{
		"it still waits":       {control.Storage{UnreadPack: "a", RestoredBytes: 1000}, true},
		"it has had the pack":  {control.Storage{}, false},
		"it waits for another": {control.Storage{UnreadPack: "b"}, false},
		"its link is busy":     {control.Storage{UnreadPack: "a", Restoring: 9, RestoredBytes: 50 << 20}, false},
		"it reads other packs": {control.Storage{UnreadPack: "a", RestoredBytes: 50 << 20}, true},
	} {
		o, n := &Fleet{}, &Node{Report: &control.Report{Storage: control.Storage{UnreadPack: "a"}}}
		o.Now = time.Minute
		o.PackProbed(n, "a", true)
		if n.followUnreadPack(&control.Report{Uptime: time.Second, Storage: c.next}); (n.PackProbe.Readable != 0) != c.counts {
			t.Errorf("if %s, the probe is %+v", name, n.PackProbe)
		}
	}
}
