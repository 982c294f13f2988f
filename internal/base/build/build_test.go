package build

import (
	"os"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/testkit"
)

func TestTheChangelogBeginsWithThisVersion(t *testing.T) {
	entries := strings.Split(string(testkit.Must(os.ReadFile("../../../CHANGELOG.md"))), "\n## ")
	if !strings.HasPrefix(entries[1], Version) {
		t.Errorf("its first entry is %.20q", entries[1])
	}
}
