package nodelog

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/store/storetest"
	"sluice.dev/sluice/internal/testkit"
)

func TestALargeBatchDoesNotWaitForUploads(t *testing.T) {
	const connections = 32
	arrived, large := make(chan struct{}), make([]byte, 400<<10)
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		testkit.Must(io.Copy(io.Discard, r.Body))
		if strings.HasSuffix(r.URL.Path, "/pack") {
			arrived <- struct{}{}
			<-r.Context().Done()
		}
	}))
	t.Cleanup(server.Close)
	_, config := storetest.Config("", server.Listener.Addr().String())
	s := record.Store{Bucket: storetest.Open(t, config), Clock: clock.System()}
	for range connections {
		go func() { _, _ = s.Bucket.Put(t.Context(), "pack", large, bucket.Condition{}) }() // It ends with the test.
		<-arrived
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := createSlot(ctx, s, SlotKey("node", 1), large); err != nil {
		t.Error(err)
	}
}
