package restorer

import (
	"context"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/cellmove"
	"sluice.dev/sluice/internal/protocol/fleet"
)

func (s *stage) Signs(ctx context.Context) (cellmove.Signs, error) {
	data, cell := record.Store{Bucket: bucket.NewMemory(), Clock: clock.System()}, "another cell"
	if s.moved {
		cell = secretName
	}
	if err := cellmove.PutSign(ctx, data, cell); err != nil {
		return nil, err
	}
	return cellmove.ReadSigns(ctx, data)
}

func TestANodeOfProtocol6RestoresNoCellThatHasBeenInAMove(t *testing.T) {
	for _, c := range []struct {
		moved, knowsMoves bool
		failed            int
	}{{true, false, 1}, {true, true, 0}, {false, false, 0}} {
		s := newStage(t)
		s.moved, s.knowsMoves, s.stalled = c.moved, c.knowsMoves, false
		r := s.lead(1)
		status, err := r.Await(t.Context(), s.begin(r), func(r fleet.Restore) bool { return !r.Running() })
		if err != nil || status.Failed != c.failed || status.Restored != 1-c.failed || strings.Contains(status.String(), "0.6.0") != (c.failed > 0) {
			t.Errorf("with %+v it has ended as %v, and %v", c, status, err)
		}
	}
}
