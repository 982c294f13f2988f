package fleet

import (
	"net"
	"net/url"
	"time"
)

// Feed says where a fleet's entries go.
type Feed struct {
	// URL is the consumer's. Without one, entries are dropped.
	URL string `json:"url,omitempty" yaml:"url"`
}

// FeedURL returns the URL that the fleet's nodes send entries to, if any.
func (f Fleet) FeedURL() string {
	// Safeguard: a preview has no consumer.
	if f.Parent != "" {
		return ""
	}
	return f.Spec.Feed.URL
}

// IfLocal returns no feed, unless the consumer is on this machine. A test or a developer's cluster
// reads the same fleet file as production does, and must not reach production's consumer.
func (f Feed) IfLocal() Feed {
	if u, err := url.Parse(f.URL); err == nil && (u.Hostname() == "localhost" || net.ParseIP(u.Hostname()).IsLoopback()) {
		return f
	}
	return Feed{}
}

// FeedStatus says what the consumer has yet to take.
type FeedStatus struct {
	// Cells counts those that have entries, and Lag is the age of the oldest entry.
	Cells int           `json:"cells"`
	Lag   time.Duration `json:"lag"`
	// Failure says why the last try to send that entry has failed, if it has.
	Failure string `json:"failure,omitempty"`
}
