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

func TestAnExitThatNobodySawIsACrashIfTheLogEndsInAPanic(t *testing.T) {
	const stack = "panic: boom\n\ngoroutine 7 [running]:\nmain.f()\n\t/app/main.go:3 +0x1d\n"
	path := filepath.Join(t.TempDir(), "log")
	for log, want := range map[string]exitCause{
		"serving\n":            killed,
		"serving\n" + stack:    crashed,
		stack + "it goes on\n": killed,
	} {
		if err := os.WriteFile(path, []byte(log), 0o600); err != nil {
			t.Fatal(err)
		}
		if got := unseenExit(path).cause; got != want {
			t.Errorf("%q: got %s, want %s", log, got, want)
		}
	}
}
