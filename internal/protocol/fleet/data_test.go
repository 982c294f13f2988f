package fleet

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/store/storetest"
	"sluice.dev/sluice/internal/testkit"
)

func TestOnlyAPreviewsObjectsAreTooLargeForARole(t *testing.T) {
	access := storetest.Start(t).Config
	access.Cap = cluster.DataCap()
	root, random := record.Store{Bucket: storetest.Open(t, access), Clock: clock.System()}, rand.New(rand.NewPCG(1, 0))
	for i := range 24 {
		f := Fleet{ID: NewID(), Parent: []string{"", "notes"}[i%2]}
		size := access.Cap.Bytes + (random.Int64N(3)-1)*random.Int64N(1<<random.IntN(21))
		data, key := f.Data(root), fmt.Sprint("tails/n/", i)
		testkit.Must(data.Bucket.Put(t.Context(), key, make([]byte, size), bucket.Condition{}))

		object, getErr := data.Get(t.Context(), key)
		var streamed int64
		body, openErr := data.Bucket.Open(t.Context(), key, 0, -1)
		if openErr == nil {
			streamed, openErr = io.Copy(io.Discard, body)
			body.Close()
		}
		if f.Parent != "" && size > access.Cap.Bytes {
			if !errors.Is(getErr, bucket.ErrTooLarge) || !errors.Is(openErr, bucket.ErrTooLarge) {
				t.Errorf("a preview's %d bytes gave %v and %v", size, getErr, openErr)
			}
		} else if int64(len(object.Data)) != size || streamed != size {
			t.Errorf("%d bytes, with the parent %q, gave %v and %v", size, f.Parent, getErr, openErr)
		}
	}
}
