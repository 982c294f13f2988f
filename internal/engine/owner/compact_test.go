package owner

import (
	"context"
	"errors"
	"io"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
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
