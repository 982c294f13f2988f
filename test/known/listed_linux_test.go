package known

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"sluice.dev/sluice/internal/testkit"
)

func TestTheManualListsEachIssueThatHasATest(t *testing.T) {
	ids := func(pattern string, paths ...string) (found []string) {
		for _, path := range paths {
			for _, match := range regexp.MustCompile(pattern).FindAllSubmatch(testkit.Must(os.ReadFile(path)), -1) {
				found = append(found, string(match[1]))
			}
		}
		return found
	}
	listed := ids(`(?m)^- \*\*([A-Z]+[\d.]+)\*\*`, "../../docs/known-issues.md")
	tested := ids(`(?m)^func Test([A-Z]\d+)`, append(testkit.Must(filepath.Glob("*_test.go")), "../../internal/node/sockets/silence_test.go")...)
	for _, s := range scripts() {
		tested = append(tested, s.id)
	}
	for _, id := range tested {
		if !slices.Contains(listed, id) {
			t.Errorf("%s has a test, and no line in docs/known-issues.md", id)
		}
	}
}
