package request_test

import (
	"net/http"
	"strings"
	"testing"

	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/link"
)

func TestAKeyIsNotReplayedToACallerWhoDiffersInAnyHeader(t *testing.T) {
	w := NewWorld(t, Counter(nil))
	for _, name := range []string{
		"X-Uid", "X-Shop-Domain", "X-Workspace", "X-Team-Id", "X-Forwarded-Host", "X-Forwarded-Groups", "X-Device-Id", "Origin", "Dpop",
		"X-Ssl-Client-S-Dn", "X-Envoy-Peer-Metadata", "Sec-Signed-In-As", "X-Retry-Token", "If-Match", "Content-Type", http.TrailerPrefix + "X-Uid",
	} {
		send := func(value string) *link.Request {
			r := Keyed(w.Request(name, "/"), "k")
			r.Header[name] = []string{value}
			return r
		}
		w.Expect(send("alice"), "200 n=1.")
		w.Expect(send("bob"), "422 ")
		w.Expect(Keyed(w.Request(name, "/"), "k"), "422 ")
		w.Expect(send("alice"), "200 n=1.")
	}
}

func TestARepeatMayDifferInWhatClientsAndProxiesVary(t *testing.T) {
	w := NewWorld(t, Counter(nil))
	w.Expect(with(Keyed(w.Request("a", "/"), "k"), "X-Uid", "alice"), "200 n=1.")
	for name := range strings.FieldsSeq(`traceparent tracestate baggage b3 x-b3-spanid uber-trace-id x-amzn-trace-id x-cloud-trace-context
		x-datadog-parent-id sentry-trace newrelic x-request-id request-id x-correlation-id x-ms-client-request-id fly-request-id
		cf-ray cf-connecting-ip cf-ipcountry x-amz-cf-id cloudfront-viewer-country x-azure-ref x-vercel-id forwarded via x-forwarded-for x-forwarded-port
		x-real-ip x-envoy-attempt-count x-envoy-expected-rq-timeout-ms date x-amz-date x-request-start x-timestamp amz-sdk-request
		x-stainless-retry-count x-goog-api-client x-stripe-client-telemetry x-retry-count x-attempt retry-attempt x-cloudtasks-taskretrycount
		x-slack-retry-num grpc-timeout connect-timeout-ms user-agent referer sec-fetch-site sec-ch-ua priority content-length accept-encoding`) {
		again := with(with(Keyed(w.Request("a", "/"), "k"), "X-Uid", "alice"), name, "new")
		if got := Describe(<-w.Attempt(again)); got != "200 n=1." {
			t.Errorf("a repeat with %s got %s", name, got)
		}
	}
}
