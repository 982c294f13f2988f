package reply_test

import (
	"math/rand/v2"
	"net/http"
	"testing"

	"sluice.dev/sluice/internal/node/reply"
	"sluice.dev/sluice/internal/protocol/link"
	"sluice.dev/sluice/internal/testkit"
)

func TestOnlyAClientThatRepeatsItsKeyGetsAShortenedSuccess(t *testing.T) {
	for status, retryGets := range map[int]int{200: 504, 204: 504, 303: 504, 402: 402} {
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

// However often a record is cut down, and in whatever order.
func TestSluicesOwn409IsOnlyEverForASuccess(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for status := http.StatusOK; status < 600; status++ {
		for range 20 {
			a := reply.Answer{Stamp: reply.Stamp{Node: "n", Release: "1"}, Status: status, RequestID: "first", Digest: "digest", Body: []byte("body")}
			for range 1 + random.IntN(3) {
				record := a.Stub([]string{"", "digest"}[random.IntN(2)])
				if !a.IsStub() && random.IntN(2) == 0 {
					record = reply.Shortened(a.Stamp, a).Encode()
				}
				a = testkit.Must(reply.DecodeKeyed(record))
			}
			if a.IsStub() {
				a = reply.FromStub(reply.Stamp{}, a, false)
			}
			saysSuccess, saysFailure := a.Status < 400 || a.Status == 409, a.Status >= 400 && a.Status != 409 && a.Status != 504
			if status < 400 && !saysSuccess || status >= 400 && saysSuccess || status >= 400 && status != 409 && status != 504 && !saysFailure {
				t.Fatalf("the repeat of a %d gets %d", status, a.Status)
			}
		}
	}
}
