package disk

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sluice.dev/sluice/internal/testkit"
)

func TestATwinHasRoomWhereverItsLogHas(t *testing.T) {
	dir := t.TempDir()
	log := testkit.Must(twinning{vfs.Default}.Create(dir+"/000001.log", vfs.WriteCategoryUnspecified))
	defer log.Close()
	check(t, log.Preallocate(0, 1<<20))
	var twin syscall.Stat_t
	if check(t, syscall.Stat(dir+"/twin-000001-log", &twin)); twin.Blocks*512 < 2<<20 {
		t.Errorf("the twin has %d bytes of room", twin.Blocks*512)
	}
}
