package plan

import (
	"testing"
	"time"

	"sluice.dev/sluice/internal/controller/blame"
	"sluice.dev/sluice/internal/controller/diagnose"
)

// crashedTwice is a rollout in which two nodes of the old release have crashed, and have been replaced.
func crashedTwice() *scene {
	s := rolling()
	for _, line := range []string{"a2", "a3"} {
		s.Losses = s.Losses.With(blame.Loss{Cause: blame.Crashed, At: now - 5*time.Second, Age: time.Minute, Release: 1, Line: line})
	}
	return s
}

func TestCrashesExcuseOnlyTheNodesThatCannotServe(t *testing.T) {
	looping := func(age time.Duration) func(*scene) {
		return func(s *scene) {
			s.crash("a3", now-age, 4)
			s.spreadLosses()
			n := s.node("a3")
			n.Exited, n.Born, n.Report.Storage.Restoring = 0, now-age, 9
		}
	}
	check(t, crashedTwice, []row{
		{"one that restores is waited for", func(s *scene) { s.node("a3").Report.Storage.Restoring = 9 }, "", NoCellsRestoring},
		{"so is one that is silent", func(s *scene) { s.node("a3").SilentSince = now - 600*time.Millisecond }, "", FreshEvidence},
		{"and one that no gateway reaches", func(s *scene) { s.HeardGateways([]string{"a3"}, 0) }, "", GatewaysReach},
		{"the latest of a crash loop is not", looping(time.Second), next, ""},
		{"until it has lasted", looping(30 * time.Second), "", NoCellsRestoring},
	})
}

func TestAReleaseThatCrashesIsAStandardWhileItsNodesServe(t *testing.T) {
	s := crashedTwice()
	for _, name := range []string{"a1", "a2", "a3"} {
		if diagnose.Of(&s.Fleet, 0).Broken(1) {
			t.Errorf("it counts as broken while %s serves", name)
		}
		s.crash(name, now, 1)
	}
	if !diagnose.Of(&s.Fleet, 0).Broken(1) {
		t.Error("it does not count as broken with all its nodes dead")
	}
}

func TestAReleaseThatOneHostRefusesIsTriedOnAnother(t *testing.T) {
	s := steady(2, 4)
	s.node("a1").Exited = now
	for range 9 {
		s.Losses = s.Losses.With(blame.Loss{Cause: blame.Refused, At: now - 20*time.Second, Release: 1, Host: "h1"})
	}
	if diagnose.Of(&s.Fleet, 0).CannotStart(1) {
		t.Error("it counts as unable to start")
	}
	if got := s.outline(s.plan()); got != "start r1 on h0" {
		t.Errorf("the plan is %q", got)
	}
}
