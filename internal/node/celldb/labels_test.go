package celldb

import (
	"context"
	"runtime/pprof"
	"strings"
	"testing"
)

func TestAConnectionLeavesNoGoroutineWithItsOpenersLabel(t *testing.T) {
	pprof.Do(t.Context(), pprof.Labels("trial", "that-opens"), func(context.Context) {
		db := openAppDB()
		t.Cleanup(func() { _ = db.Close() })
	})
	var goroutines strings.Builder
	if err := pprof.Lookup("goroutine").WriteTo(&goroutines, 1); err != nil || strings.Contains(goroutines.String(), "that-opens") {
		t.Errorf("got %v, and these goroutines:\n%s", err, &goroutines)
	}
}
