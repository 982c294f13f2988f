package reply_test

import (
	"net/http"
	"testing"

	"sluice.dev/sluice/internal/node/reply"
	"sluice.dev/sluice/internal/protocol/link"
	"sluice.dev/sluice/internal/testkit"
)

func TestOnlyAClientThatRepeatsItsKeyGetsAShortenedSuccess(t *testing.T) {
	for status, retryGets := range map[int]int{200: 504, 204: 504, 303: 504, 409: 409} {
		record := reply.Shortened(reply.Stamp{}, reply.Answer{Status: status, RequestID: "first", Digest: "digest"}).Encode()
		to := func(id string) *link.Response {
			return testkit.Must(reply.Decode(record)).Response(&link.Request{ID: id, Method: http.MethodPost})
		}
		if got := to("first"); got.Status != retryGets {
			t.Errorf("the gateway's retry of a %d gets %d", status, got.Status)
		}
		if got := to("second"); got.Status != status || got.Header.Get("Sluice-Replayed") == "" {
			t.Errorf("a client's repeat of a %d gets %d, with %v", status, got.Status, got.Header)
		}
	}
}
