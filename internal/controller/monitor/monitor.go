// Package monitor asks one of rollout.checks, and says what its answer means for a release.
package monitor

import (
	"context"
	"fmt"
	"net/http"
	"slices"

	"sluice.dev/sluice/internal/protocol/fleet"
)

// Outcome is what one round of a check says of a release.
type Outcome int

// The outcomes.
const (
	Unasked Outcome = iota
	Passed
	Failed
	// Unknown means that the monitor has failed or has no data, which says nothing of the release.
	Unknown
)

// Answer is the result of one round. Its Text names the check and quotes the value. It may quote the monitor, so clean it before showing it.
type Answer struct {
	Outcome Outcome
	Text    string
}

// unavailable has the statuses by which a monitor, or a proxy before it, says that it has not looked.
var unavailable = []int{
	http.StatusRequestTimeout, http.StatusTooManyRequests, http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusGatewayTimeout,
}

func answer(outcome Outcome, c fleet.Check, format string, args ...any) Answer {
	return Answer{outcome, c.Label() + " " + fmt.Sprintf(format, args...)}
}

// Ask asks a check whose placeholders have been filled in. Secret is the value of its authorization, if the fleet has that.
//
// It follows no redirect: a sign-in form answers 200 whatever the release does, and a secret must not go elsewhere.
func Ask(ctx context.Context, via http.RoundTripper, c fleet.Check, secret string) Answer {
	if c.Authorization != "" && secret == "" {
		return answer(Unknown, c, "cannot be asked: the fleet has no secret %s", c.Authorization)
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, c.Address(), nil)
	if err != nil {
		return answer(Unknown, c, "cannot be asked: its URL is not valid")
	}
	if c.IsQuery() {
		request.URL = queryURL(request.URL, c.Prometheus.Query)
	}
	if secret != "" {
		request.Header.Set("Authorization", secret)
	}
	response, err := via.RoundTrip(request)
	if err != nil {
		return answer(Unknown, c, "does not answer: %v", err)
	}
	defer response.Body.Close()
	switch status := response.StatusCode; {
	case secret != "" && (status == http.StatusUnauthorized || status == http.StatusForbidden):
		return answer(Unknown, c, "refuses the secret %s with %d", c.Authorization, status)
	case c.IsQuery():
		return readQuery(c, response)
	case slices.Contains(unavailable, status):
		return answer(Unknown, c, "is unavailable: it answered %d", status)
	case status/100 != 2:
		return answer(Failed, c, "answered %d", status)
	default:
		return answer(Passed, c, "answered %d", status)
	}
}
