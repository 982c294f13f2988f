package plan

import (
	"fmt"
	"testing"
	"time"

	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// flooded has four nodes of release 2 that are behind with saving, and is being rolled back. Each has a successor.
func flooded() *scene {
	s := steady(4, 4)
	s.deploy(fleet.Release{})
	s.Record.Progress, s.Lagged = s.Record.Progress.After(2, fleet.Completed{}).EndTrial(), map[int]time.Duration{2: now}
	s.Flooded = s.Lagged
	s.deploy(fleet.Release{RollbackTo: 1})
	for i := range 4 {
		n := s.node(fmt.Sprint("a", i))
		n.Release, n.Report.Storage.LogLag = 2, 5*time.Second
		s.spare(fmt.Sprint("c", i), 3, n.Name)
	}
	s.Deployed = now
	return s
}

func TestARollbackLeavesAFloodInOneStep(t *testing.T) {
	const three = "claim rollout a0 to c0, claim rollout a1 to c1, claim rollout a2 to c2"
	const all = three + ", claim rollout a3 to c3"
	starting := func(s *scene) { s.node("c3").Report, s.node("c3").Born = nil, now }
	check(t, flooded, []row{
		{"every node moves", func(*scene) {}, all, ""},
		{"even one that has caught up for the moment", func(s *scene) { s.node("a3").Report.Storage.LogLag = 0 }, all, ""},
		{"lag that no writes explain moves no more than usual", func(s *scene) { s.Flooded = nil }, "claim rollout a0 to c0", ""},
		{"they wait for a successor that is starting", starting, "", "c3 is starting"},
		{"but not for long", func(s *scene) { starting(s); s.Deployed = now - timing.Replacement }, three, ""},
		{"no cell goes to a node that cannot save", func(s *scene) {
			for i := range 4 {
				s.node(fmt.Sprint("c", i)).Report.Storage.LogLag = timing.Lag
			}
		}, "", "c0 is not healthy"},
		{"health must still be known", func(s *scene) { s.node("a3").Asked = now - timing.Evidence }, "", FreshEvidence},
		{"a deploy waits for the lag", func(s *scene) {
			s.Record.Releases[2].RollbackTo, s.Record.Progress.Rollout.Steps = 0, 1
		}, "", LogsKeepingUp},
		{"and so does a rollback, if the lag is not its old release's", func(s *scene) {
			s.Lagged[2] = now - timing.Lately
			for i := range 4 {
				s.node(fmt.Sprint("a", i)).Report.Storage.LogLag = 0
			}
			s.node("a0").Release, s.node("a0").Report.Storage.LogLag = 3, timing.Lag
		}, "retire c0", LogsKeepingUp},
	})
}
