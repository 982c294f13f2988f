package history

import (
	"bytes"
	"testing"

	"sluice.dev/sluice/internal/engine/pack"
	"sluice.dev/sluice/internal/engine/patch"
	"sluice.dev/sluice/internal/protocol/cellops"
)

func TestACutKeepsThePastOfSlicesThatNoCommitWrote(t *testing.T) {
	s, file := newShop(1<<30), bytes.Repeat([]byte("full"), pack.BlockSize/4)
	for i, p := range []patch.Patch{{Size: pack.BlockSize, Extents: []patch.Extent{{Data: file}}}, {Keep: 100, Size: 100}} {
		s.Tail = []patch.Delta{{Cell: "a", From: uint64(i), To: uint64(i + 1), Stamp: cellops.Stamp{At: 100, Release: i + 1}, Patch: p}}
		s.checkpoint()
		s.compact(0)
	}
	if got, err := s.past("a", cellops.Point{BeforeRelease: 2}); err != nil || !bytes.Equal(got, file) {
		t.Errorf("the past is wrong (%v)", err)
	}
}
