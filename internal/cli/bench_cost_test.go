package cli

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"sluice.dev/sluice/internal/bench"
	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/protocol/cluster"
)

func TestTheBenchmarkSpeaksHTTPSToAnExistingCluster(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, rig.Options{Hosts: 1})
	ctx, cancel := context.WithTimeout(t.Context(), 3*testcluster.Patience) // It builds the app.
	defer cancel()
	gateway, err := c.Rig.StartSecureGateway(ctx, "*.localhost")
	c.Must(err)
	defer func() { c.Must(gateway.Stop()) }()
	found, err := cluster.ReadContext(c.Rig.Context)
	c.Must(err)
	found.Gateways = []string{"https://" + gateway.Addr}
	secure, roots := rig.CLI{Sluice: c.Rig.Sluice, Context: filepath.Join(c.Rig.Dir, "https.json")}, filepath.Join(t.TempDir(), "roots.pem")
	c.Must(cluster.WriteFile(secure.Context, found))
	c.Must(os.WriteFile(roots, []byte(gateway.Certificate), 0o600))

	// The one cell has a subscriber, which must open for the step to end.
	report, err := rig.JSON[bench.Report](ctx, secure, "bench", "one-machine", "--existing", "--gateway-ca", roots, "--programs", t.TempDir(),
		"--nodes", "1", "--cells", "1", "--rate", "50", "--settle", "100ms", "--steps", "seed")
	c.Must(err)
	if !report.Workload.HTTPS || report.Verdict.Requests == 0 {
		t.Errorf("got %+v", report)
	}
	process := rig.Process{Role: "gateway", Name: "gateway-https"}
	_, err = rig.Poll(ctx, func() (rig.Usage, error) { return secure.Usage(ctx, process) }, func(u rig.Usage) bool { return u.CPU > 0 && u.Memory > 0 })
	c.Must(err)
}
