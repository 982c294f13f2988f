package admin

import (
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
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
