package controller

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"

	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/evidence"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// checker follows no redirect: the page that one leads to, such as a sign-in form, answers 200 whatever the release does.
var checker = &http.Client{CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}

// AskURL is a Config.AskURL that sends a GET.
func AskURL(ctx context.Context, address string) (status int, _ error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return 0, err
	}
	response, err := checker.Do(request)
	if err != nil {
		return 0, err
	}
	_ = response.Body.Close() // Only the status counts.
	return response.StatusCode, nil
}

// check asks each of rollout.checks once. The caller has the lock.
func (r *runner) check() {
	t, o := r.term, r.known
	checks, asked, mask := o.Record.Spec.Rollout.Checks, o.Now, o.Mask
	o.Checking(len(checks))
	for _, check := range checks {
		address := fleet.CheckURL(check, o.Record.Newest().Number, o.Predecessor())
		t.spawn(func() {
			ctx, cancel := t.timeout(r.ctx, timing.CheckPatience)
			defer cancel()
			status, err := t.config.AskURL(ctx, address)
			failure, silence := describeCheck(address, status, err, mask)
			r.learn(func() { o.Checked(asked, failure, silence) })
		})
	}
}

// describeCheck leaves out a URL's credentials and query, which may hold a token.
func describeCheck(address string, status int, err error, mask func(string) string) (failure, silence string) {
	shown := "a check"
	if u, err := url.Parse(address); err == nil {
		shown = (&url.URL{Scheme: u.Scheme, Host: u.Host, Path: u.Path}).String()
	}
	if inner, ok := errors.AsType[*url.Error](err); ok {
		err = inner.Err
	}
	const longest = 300
	if err != nil {
		silence = evidence.Printable(mask(fmt.Sprintf("%s does not answer: %v", shown, err)), longest)
	} else if status/100 != 2 {
		failure = evidence.Printable(mask(fmt.Sprintf("%s answered %d", shown, status)), longest)
	}
	return failure, silence
}
