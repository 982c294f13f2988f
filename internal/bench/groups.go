package bench

import (
	"context"
	"fmt"
	"strings"
	"time"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// groupLines returns the fleet file's stage for the first cells, as a key of rollout, and their group. The stage has no watch, so that only its work is measured.
func (s *session) groupLines() (stage, group string) {
	names := make([]string, s.Grouped)
	for i := range names {
		names[i] = fmt.Sprintf(`"%s%d"`, s.target(s.Fleet, s.Cells).Prefix, i)
	}
	return "  stages: [{group: first, watch: 0s}]", "groups: {first: [" + strings.Join(names, ", ") + "]}"
}

// setGroupApart returns once the group has a node of its own, which a fleet does long before its next deploy.
func (s *session) setGroupApart(ctx context.Context, watch time.Duration) error {
	if s.Grouped == 0 || s.hasGroup {
		return nil
	}
	began := time.Now()
	s.hasGroup = true
	if err := s.apply(ctx, watch); err != nil {
		return err
	}
	look := func() (fleet.Status, error) { return rig.JSON[fleet.Status](ctx, s.cli, "status", s.Fleet) }
	_, err := rig.Poll(ctx, look, func(f fleet.Status) bool {
		return len(f.Groups) == 1 && f.Groups[0].Reason == "" && f.Reason == "" && f.Step == nil
	})
	s.sayf("Setting %d cells apart took %.1f s", s.Grouped, time.Since(began).Seconds())
	return err
}
