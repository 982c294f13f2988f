package supervisor

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"
)

func TestAProgramIsReadAgainOnceItIsTouchedOrTimeHasPassed(t *testing.T) {
	for name, then := range map[string]func(path string) error{
		"written":  func(path string) error { return os.WriteFile(path, []byte("fake"), 0o600) },
		"removed":  os.Remove,
		"too long": func(string) error { time.Sleep(verifiedFor); return nil },
	} {
		synctest.Test(t, func(t *testing.T) {
			var v verified
			path := filepath.Join(t.TempDir(), "program")
			if err := os.WriteFile(path, []byte("real"), 0o600); err != nil || v.has(path) || v.note(path) != nil || !v.has(path) {
				t.Fatalf("it is not trusted just after it was noted, and only then: %v", err)
			}
			if err := then(path); err != nil || v.has(path) {
				t.Errorf("%s: it is still trusted: %v", name, err)
			}
		})
	}
}
