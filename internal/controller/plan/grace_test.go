package plan

import (
	"testing"
	"time"

	"sluice.dev/sluice/internal/controller/action"
	"sluice.dev/sluice/internal/controller/observe"
	"sluice.dev/sluice/internal/controller/timing"
)

func TestASilentNodesTasksGetTheirGrace(t *testing.T) {
	const grace = 2 * time.Minute
	emptied := func(s *scene, silent time.Duration) *observe.Node {
		s.Record.Releases[0].Config.Limits.Grace = grace
		n := s.add("a0", 1, 0)
		n.Changed, n.Report.Traffic.OldestTask = 10, time.Second
		silence(n, silent, false)
		return n
	}
	finishing := func(s *scene, silent time.Duration) {
		n := emptied(s, silent)
		n.Finishing, n.Retiring = now-silent, now-silent
	}
	check(t, rolling, []row{
		{"within the grace", func(s *scene) { finishing(s, grace) }, next, ""},
		{"and no longer", func(s *scene) { finishing(s, grace+timing.Exit) }, "condemn a0, " + next, ""},
		{"nor once their cells have given them up", func(s *scene) {
			finishing(s, timing.Exit)
			s.node("a0").TasksLost = true
		}, "condemn a0, " + next, ""},
		{"one that has not answered the order to retire holds no step up", func(s *scene) {
			s.Record.Spec.Rollout.Surge = 2
			n := emptied(s, time.Minute)
			n.Retiring, n.Orders[action.Retire].UnderWay = now-time.Minute, true
		}, "start r2 on h2, " + next, ""},
		{"one that stayed for its successor is retired", func(s *scene) {
			emptied(s, timing.Dead)
			s.node("b0").Report.Storage.Restoring = 1
		}, "retire a0", ""},
		{"or given up, if it has no tasks", func(s *scene) {
			emptied(s, timing.Dead).Report.Traffic.OldestTask = 0
			s.node("b0").Report.Storage.Restoring = 1
		}, "condemn a0", ""},
	})
}

func TestANewLeaderGivesGraceToASilentNodeThatAHolderNamesForItsTasks(t *testing.T) {
	const grace = 2 * time.Minute
	unheard := func() *scene {
		s := rolling()
		s.Record.Releases[0].Config.Limits.Grace = grace
		n := s.add("a0", 1, 0)
		silence(n, timing.Dead, false)
		n.Report, n.Born, s.node("b0").Report.TaskNodes = nil, now-timing.Dead, []string{"a0"}
		return s
	}
	retired := func(s *scene, since time.Duration) {
		n := s.node("a0")
		n.Retiring, n.Orders[action.Retire].UnderWay = now-since, true
	}
	check(t, unheard, []row{
		{"it is retired", func(*scene) {}, "retire a0, " + next, ""},
		{"and left alone within the grace", func(s *scene) { retired(s, grace) }, next, ""},
		{"but no longer", func(s *scene) { retired(s, grace+timing.Exit) }, "condemn a0, " + next, ""},
		{"one that no holder names is given up", func(s *scene) { s.node("b0").Report.TaskNodes = nil }, "condemn a0, " + next, ""},
	})
}
