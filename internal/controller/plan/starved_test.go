package plan

import (
	"testing"
	"time"

	"sluice.dev/sluice/internal/controller/slowhost"
	"sluice.dev/sluice/internal/protocol/fleet"
)

func TestNoStartLeavesAHostThatOnlyLooksSlowForItsStarts(t *testing.T) {
	starting := func() *scene {
		s := steady(3, 4)
		s.node("a0").Exited = now
		spare := s.spare("a3", 1, "a0")
		spare.Report, spare.Born = nil, now-time.Second
		s.Hosts[0].Slow = slowhost.Verdict{Cause: fleet.SlowProcessor}
		return s
	}
	check(t, starting, []row{
		{"it has cores", func(*scene) {}, "start r1 on h1, condemn a3", "await recovery"},
		{"it lacks them", func(s *scene) { s.Hosts[0].Allowance.Short = true }, "", "await recovery"},
	})
}

func TestAReplacementStandsByWhileItsHoldersHostIsShortOfCores(t *testing.T) {
	recovered := func() *scene {
		s := steady(3, 4)
		s.spare("a3", 1, "a0")
		return s
	}
	check(t, recovered, []row{
		{"it has cores", func(*scene) {}, "retire a3", ""},
		{"it lacks them", func(s *scene) { s.Hosts[0].Allowance.Short = true }, "", ""},
	})
}
