package request

import (
	"slices"
	"strings"
)

// An Idempotency-Key is bound to every header of its request but these, which clients and proxies change from one try to the
// next, and which do not say who is calling. The names are in lower case.
//
// Recorded digests depend on the lists. Adding a name makes the repeats that have it get 422 across the rollout that does so.
var (
	varyingNames = setOf(
		// Tracing.
		"traceparent", "tracestate", "traceresponse", "baggage", "b3", "sentry-trace", "newrelic", "elastic-apm-traceparent", "sw8",
		"x-cloud-trace-context", "grpc-trace-bin", "x-ot-span-context", "x-dynatrace", "request-context", "correlation-context",
		// The ids that proxies give to a request.
		"cf-ray", "x-amz-cf-id", "x-azure-ref", "x-arr-log-id", "x-vercel-id", "x-varnish", "x-unique-id",
		// The way that it came.
		"forwarded", "via", "cdn-loop", "x-forwarded-for", "x-forwarded-port", "x-forwarded-proto", "x-forwarded-scheme", "x-forwarded-server",
		"x-forwarded-ssl", "x-original-forwarded-for", "x-vercel-forwarded-for", "x-real-ip", "cf-connecting-ip", "cf-connecting-ipv6",
		"cf-visitor", "fastly-ff", "fly-region", "fly-forwarded-port", "x-azure-clientip", "x-azure-socketip", "x-azure-requestchain",
		"x-envoy-external-address", "x-envoy-internal", "x-envoy-downstream-service-node", "early-data",
		// Times.
		"date", "x-date", "x-amz-date", "x-ms-date", "x-request-start", "x-queue-start", "x-request-time", "x-timer", "connect-time", "total-route-time",
		// Retries, and what libraries report of earlier requests.
		"amz-sdk-request", "amz-sdk-invocation-id", "x-goog-api-client", "x-stripe-client-telemetry", "x-cloudtasks-taskretrycount",
		"x-cloudtasks-taskexecutioncount", "x-cloudtasks-taskpreviousresponse", "x-cloudtasks-taskretryreason", "x-cloudtasks-tasketa",
		// The client's program, its page, and how the bytes travel.
		"user-agent", "referer", "priority", "cache-control", "pragma", "accept-encoding", "content-length",
		"rtt", "downlink", "ect", //nolint:misspell // It is the effective connection type.
	)
	varyingPrefixes = []string{
		"x-b3-", "x-datadog-", "x-newrelic-", "x-instana-", "ot-tracer-", "sw8-", // Tracing.
		"cf-ip", "cloudfront-viewer-", "x-vercel-ip-", // Where the client's address is.
		"sec-fetch-", "sec-ch-", "x-stainless-", // The client's program.
	}
	// varyingWords may stand anywhere in a name, between dashes or at its ends, as in X-Amzn-Trace-Id and X-Envoy-Attempt-Count.
	varyingWords = []string{
		"trace-id", "span-id", "request-id", "correlation-id", "client-ip", "timestamp", "timeout", "deadline",
		"retry", "retries", "retried", "attempt", "attempts",
	}
)

func setOf(names ...string) map[string]bool {
	set := make(map[string]bool, len(names))
	for _, name := range names {
		set[name] = true
	}
	return set
}

// variesBetweenTries reports whether a repeat of a request may differ from it in this header.
func variesBetweenTries(name string) bool {
	name = strings.ToLower(name)
	return varyingNames[name] ||
		slices.ContainsFunc(varyingPrefixes, func(prefix string) bool { return strings.HasPrefix(name, prefix) }) ||
		slices.ContainsFunc(varyingWords, func(word string) bool { return strings.Contains("-"+name+"-", "-"+word+"-") })
}
