package admin

import (
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"sluice.dev/sluice/internal/protocol/purge"
)

func TestAnImportDoesNotReachAFleetThatWasMadeAgain(t *testing.T) {
	w := newWorld(t)
	cell := alice
	cell.ID = w.fleet("notes").ID
	w.remake()
	var reached atomic.Bool
	w.holdEverythingAt(func(http.ResponseWriter, *http.Request) { reached.Store(true) })
	err := w.client.Import(t.Context(), cell, io.NewSectionReader(strings.NewReader("database"), 0, 8), ImportOptions{Replace: true})
	if err == nil || !strings.Contains(err.Error(), "was deleted") || reached.Load() {
		t.Errorf("the import reached the new fleet (%v), and ended with %v", reached.Load(), err)
	}
}

func TestAWaitForARestoreOrAPurgeIsSupersededByItsFleetsDeletion(t *testing.T) {
	w := newWorld(t)
	ref, pin := Ref{"notes"}, Pin{w.fleet("notes").ID}
	w.remake()
	_, restoring := w.client.AwaitRestore(t.Context(), RestoreRef{Ref: ref, Pin: pin, Restore: 1}, nil)
	_, purging := w.client.AwaitPurge(t.Context(), PurgeRef{Ref: ref, Pin: pin, Purge: purge.NewID()}, nil)
	for _, err := range []error{restoring, purging} {
		if EndingOf(err) != EndingSuperseded {
			t.Errorf("the ending is %q: %v", EndingOf(err), err)
		}
	}
}
