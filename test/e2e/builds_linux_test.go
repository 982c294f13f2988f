package e2e

import (
	"os/exec"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/testkit"
)

func TestWhatIsLeftToUpgradeIsShown(t *testing.T) {
	testcluster.SkipIfShort(t)
	if exec.Command("git", "cat-file", "-e", lastRelease+"^{commit}").Run() != nil {
		t.Skip("needs a git history that has " + lastRelease)
	}
	t.Parallel()
	released := buildOfRevision(t, lastRelease)
	s := testcluster.NewSite(t, testcluster.SiteOptions{OneAddress: true})
	for _, role := range []string{"store", "controller", "gateway", "supervisor"} {
		if m := s.Add(role, role+"-1"); role == "supervisor" {
			m.Sluice = released.sluice
		}
	}
	s.Must(s.Init())
	s.Join(s.Machines...)
	s.Apply("name: notes\nnodes: 1\nrollout: {watch: 0s}")
	s.Run("deploy", fleet, released.notes, "--wait")
	for _, p := range testkit.Must(rig.JSON[[]struct{ Role, Build string }](s.Context(), s.Rig.CLI, "ps")) {
		if old := p.Role == "supervisor" || p.Role == "node"; old != (p.Build == lastRelease) {
			t.Errorf("the %s is shown as %q", p.Role, p.Build)
		}
	}
	for _, shown := range []string{s.Run("hosts"), s.Run("status", fleet)} {
		if !strings.Contains(shown, lastRelease) {
			t.Errorf("the last release is not named in\n%s", shown)
		}
	}
}
