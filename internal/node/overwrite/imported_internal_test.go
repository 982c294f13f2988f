package overwrite

import (
	"errors"
	"io/fs"
	"net/http"
	"syscall"
	"testing"

	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/node/celldb"
)

func TestAFullDiskIsNoFaultOfAnImportedFile(t *testing.T) {
	for err, want := range map[error]int{
		&fs.PathError{Op: "write", Path: "spool", Err: syscall.ENOSPC}: http.StatusInsufficientStorage,
		celldb.ErrUnfit:               http.StatusBadRequest,
		errors.New("it is no SQLite"): http.StatusBadRequest,
	} {
		if refusal, ok := errors.AsType[*rpc.Error](ImportRefusal(err)); !ok || refusal.Status != want {
			t.Errorf("%v is refused as %+v, want status %d", err, refusal, want)
		}
	}
}
