package e2e

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/testkit"
)

// A write to such a mapping stops the whole process while the disk hangs.
func TestANodeWritesToNoMappingOfADisk(t *testing.T) {
	node := startDiary(t, 1, "{}").AwaitProcess(servingNode)
	inMemory := 0
	for line := range strings.Lines(string(testkit.Must(os.ReadFile(fmt.Sprintf("/proc/%d/maps", node.PID))))) {
		switch {
		case strings.Fields(line)[1] != "rw-s":
		case strings.Contains(line, "/memfd:"):
			inMemory++
		default:
			t.Errorf("it maps %s", line)
		}
	}
	if inMemory == 0 {
		t.Error("it has no black box in memory")
	}
}
