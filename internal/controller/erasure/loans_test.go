package erasure

import (
	"slices"
	"testing"
	"time"

	"sluice.dev/sluice/internal/engine/nodelog"
)

func TestAPurgePassesTailObjectsThatWereReadWithADamagedLog(t *testing.T) {
	r := newRig(t, 1)
	id := r.file(1)
	r.strand(0)
	r.logs["n0"] = nodelog.Contents{Authors: []string{"giver"}}
	r.fails = func(o Order) bool { return o.Kind == DeleteStrays && !slices.Contains(o.Nodes, "giver") }
	r.run(time.Minute)
	r.expectEnded(id)
}
