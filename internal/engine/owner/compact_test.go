package owner

import (
	"context"
	"errors"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/engine/pack"
	"sluice.dev/sluice/internal/engine/shelf"
	"sluice.dev/sluice/internal/protocol/lease"
)

func TestAnUploadEndsWhenItsFileHasBeenCutShort(t *testing.T) {
	l := &library{life: &life{clock: clock.System()}}
	l.Store = record.Store{Bucket: bucket.NewMemory(), Clock: l.clock}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	ctx, giveUp := context.WithCancelCause(ctx)
	if err := l.uploadUnlessRefused(ctx, lease.Pack{Size: 100}, localBody{strings.NewReader("short"), giveUp}, &storeWaits{clock: l.clock}); !errors.Is(context.Cause(ctx), io.EOF) || err == nil {
		t.Errorf("got %v", err)
	}
}

// slowDisk takes an hour to open a file, or else to read it.
type slowDisk struct {
	shelf.Disk
	toOpen bool
}

func (d slowDisk) Open(name string) (shelf.File, error) {
	if d.toOpen {
		time.Sleep(time.Hour)
	}
	file, err := d.Disk.Open(name)
	return slowFile{file}, err
}

type slowFile struct{ shelf.File }

func (f slowFile) ReadAt(p []byte, offset int64) (int, error) {
	time.Sleep(time.Hour)
	return f.File.ReadAt(p, offset)
}

func TestAMergesUploadDoesNotWaitForADiskThatHangs(t *testing.T) {
	for _, toOpen := range []bool{true, false} {
		dir := shelf.Dir(t.TempDir())
		synctest.Test(t, func(t *testing.T) {
			merged, local := pack.Layer{Pack: lease.Pack{Size: 4}}, shelf.New(slowDisk{dir, toOpen}, clock.System(), 1<<20)
			local.Put(merged.Pack, []byte("pack"))
			c := &compactor{library: &library{shelf: local}}
			if err := c.uploadCopy(t.Context(), merged, nil); !errors.Is(err, shelf.ErrHung) {
				t.Errorf("got %v", err)
			}
			time.Sleep(2 * time.Hour)
		})
	}
}
