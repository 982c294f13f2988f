package build

import (
	"os"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/testkit"
)

func TestAProcessIsNamedByItsVersionsNumber(t *testing.T) {
	for stated, want := range map[string]string{Version: Version, "protocol-4": Previous, "v0.0.0-20270101000000-7275b4300000": Previous} {
		if got := Of(stated); got != want {
			t.Errorf("%q is shown as %q, want %q", stated, got, want)
		}
	}
}

func TestTheChangelogBeginsWithThisVersion(t *testing.T) {
	entries := strings.Split(string(testkit.Must(os.ReadFile("../../../CHANGELOG.md"))), "\n## ")
	if !strings.HasPrefix(entries[1], Version) {
		t.Errorf("its first entry is %.20q", entries[1])
	}
}
