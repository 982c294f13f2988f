package admin

import (
	"fmt"
	"net/http"
	"time"

	"sluice.dev/sluice/internal/base/rpc"
)

// checkExpiry fails once the token has expired, by the cluster's clock.
func (t Token) checkExpiry(now time.Time) error {
	if t.Expires.IsZero() || now.Before(t.Expires) {
		return nil
	}
	return &rpc.Error{Status: http.StatusUnauthorized, Message: fmt.Sprintf("the token %s expired at %s", t.Name, t.Expires.Format(time.RFC3339))}
}

// grantUntil returns the expiry of a token that the caller makes. That is never after the caller's own, or its expiry would bind nobody.
func (c caller) grantUntil(asked time.Time) (time.Time, error) {
	switch {
	case asked.IsZero():
		return c.Expires, nil
	case !c.Expires.IsZero() && asked.After(c.Expires):
		return asked, &rpc.Error{Status: http.StatusForbidden, Message: fmt.Sprintf("the token %s expires at %s, and cannot make one that lasts longer", c.Name, c.Expires.Format(time.RFC3339))}
	}
	return asked.UTC(), nil
}
