package supervisor

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestLastWords(t *testing.T) {
	path := filepath.Join(t.TempDir(), "log")
	for log, want := range map[string]string{
		"":                     "",
		"starting\nno key\n\n": "no key",
		"serving\npanic: runtime error: nil\n\ngoroutine 1:\n\tmain.go:3\n": "panic: runtime error: nil",
		strings.Repeat("x", 2*lastWordsWithin):                              tooLong,
	} {
		if err := os.WriteFile(path, []byte(log), 0o600); err != nil {
			t.Fatal(err)
		}
		if got := lastWords(path); got != want {
			t.Errorf("%.50q: got %.50q, want %.50q", log, got, want)
		}
	}
}
