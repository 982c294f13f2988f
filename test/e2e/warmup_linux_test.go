package e2e

import (
	"context"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
)

func TestAnAppThatFailsWhileItWarmsUpPassesADryRunUnlessItGoesOnFailing(t *testing.T) {
	t.Parallel()
	testcluster.SkipIfShort(t)
	program := func(version string) string {
		return testcluster.Program(t, "./test/e2e/testdata/chilly", "-X main.version="+version)
	}
	first, second, broken := program("v1"), program("v2"), program("broken")
	p := pinning{Cluster: testcluster.Start(t, rig.Options{}), t: t}
	p.apply(1, "")
	p.Run("deploy", fleet, first, "--wait")
	read := func() int {
		return p.Do(testcluster.Request{Fleet: fleet, Method: http.MethodGet, Path: "/ada/"}).Status
	}
	testcluster.Await(p.Cluster, func() (int, error) { return read(), nil }, func(status int) bool { return status == http.StatusOK })
	var reading sync.WaitGroup
	defer reading.Wait()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	reading.Go(func() {
		for clock.Sleep(ctx, clock.System(), 50*time.Millisecond) == nil {
			read()
		}
	})
	p.Run("deploy", fleet, second, "--dry-run")
	if out, err := p.Rig.Run(p.Context(), "deploy", fleet, broken, "--dry-run"); err == nil || !strings.Contains(string(out)+err.Error(), "errors: rehearsal") {
		t.Errorf("a program that always fails got %v:\n%s", err, out)
	}
}
