package guest_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	. "sluice.dev/sluice/internal/node/nodetest"
)

func TestAGuestEmits(t *testing.T) {
	inRig(t, func(t *testing.T, r *rig) {
		var taken printed
		consumer := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, post *http.Request) { Must(io.Copy(&taken, post.Body)) }))
		defer consumer.Close()
		r.Outflow.SetURL(consumer.URL)
		read := r.call("a", "emit", "unwanted")
		read.Header.Set("Only-Reads", "1")
		r.Expect(read, "500")
		r.Expect(r.call("a", "emit", `{"n": 1}`), "200")
		Eventually(t, "the entry has come", func() bool { return taken.has(`"payload":{"n":1}`) })
		if taken.has("unwanted") {
			t.Error("a request that only reads has emitted")
		}
	})
}
