package role_test

import (
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"

	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/testkit"
)

func TestARestartOfTheControllerLosesNoRefusal(t *testing.T) {
	const refusals = 40 // Half of them are past those that are saved at once.
	s := testcluster.NewSite(t, testcluster.SiteOptions{OneAddress: true})
	ctx, cli := s.Context(), s.Rig.CLI
	controller := s.Add("controller", "c1", "--listen", "127.0.0.1:0")
	store := s.Add("store", "s1")
	s.Add("gateway", "g1")
	s.Must(s.Init())
	store.Start()
	controller.Start()
	eve := filepath.Join(t.TempDir(), "eve.json")
	s.Must(os.WriteFile(eve, testkit.Must(cli.Run(ctx, "token", "create", "eve", "--role", "viewer")), 0o600))
	for range refusals {
		if _, err := cli.Run(ctx, "--context", eve, "token", "create", "other", "--role", "viewer"); err == nil {
			t.Fatal("a viewer has made a token")
		}
	}
	controller.Stop()
	controller.Start()
	trail, counted := testkit.Must(cli.Run(ctx, "--json", "audit", "--refused", "--by", "eve")), 0
	for _, count := range regexp.MustCompile(`"count": ?(\d+)`).FindAllStringSubmatch(string(trail), -1) {
		counted += testkit.Must(strconv.Atoi(count[1]))
	}
	if counted < refusals {
		t.Errorf("the trail counts %d of %d refusals", counted, refusals)
	}
}
