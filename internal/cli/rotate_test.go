package cli

import (
	"io"
	"path/filepath"
	"testing"

	"github.com/spf13/cobra"

	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/testkit"
)

func TestAForksRotationLeavesTheOriginalsContextAlone(t *testing.T) {
	dir, file := t.TempDir(), cluster.Config{Secret: cluster.NewSecret()}
	originals, forks := filepath.Join(dir, "context.json"), filepath.Join(dir, "fork-context.json")
	original, fork := file.Context([]string{"localhost:1"}, nil), file.Context([]string{"localhost:2"}, nil)
	testkit.Must(0, cluster.WriteFile(originals, original))
	testkit.Must(0, cluster.WriteFile(forks, fork))
	next, cmd := file.Key(), new(cobra.Command)
	next.Secret = cluster.NewSecret()
	cmd.SetErr(io.Discard)
	r := rotation{session: session{globals: &globals{context: forks}, cmd: cmd, cluster: fork}, path: filepath.Join(dir, "fork.json"), file: file.Offer(next).Advance()}
	testkit.Must(0, r.rewriteContexts())
	for path, changes := range map[string]bool{originals: false, forks: true} {
		if token := testkit.Must(cluster.ReadContext(path)).Credentials.Token; (token != original.Credentials.Token) != changes {
			t.Errorf("%s has a new token: %t", path, !changes)
		}
	}
}
