package e2e

import (
	"errors"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
)

func TestAnotherAppsFileIsImportedOnlyByForce(t *testing.T) {
	b, file := startBackedUpBank(t), filepath.Join(t.TempDir(), "a.db")
	b.serve("bank")
	b.ServeNotes(1)
	b.Do(testcluster.Request{Fleet: "bank", Method: http.MethodPost, Path: "/a/pay?to=b&id=1"})
	b.Run("cell", "export", "bank", "a", file)
	_, err := b.Rig.Run(b.Context(), "cell", "import", fleet, "a", file)
	if exit, ok := errors.AsType[*rig.ExitError](err); !ok || exit.Code != 2 || !strings.Contains(exit.Stderr, "another app's") {
		t.Errorf("the import ended with %v", err)
	}
	if cells := b.Run("cell", "list", fleet, "--json"); strings.TrimSpace(cells) != "[]" {
		t.Errorf("the refused import left %s", cells)
	}
	b.Run("cell", "import", fleet, "a", file, "--force")
}
