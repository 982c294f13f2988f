package outflow

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"sync"
	"time"

	"sluice.dev/sluice/internal/protocol/feed"
)

// postTime is how long the consumer may take over one POST.
const postTime = 30 * time.Second

// defaultTransport is made at first use, by when the app may have changed http.DefaultTransport, as to trust its own authority.
var defaultTransport = sync.OnceValue(func() http.RoundTripper { return WithPings(http.DefaultTransport) })

// WithPings returns a transport that gives up a silent HTTP/2 connection within a POST's time. The POST's timeout ends
// only its stream, so each repeat would take the same dead connection. A transport of the app's own making is left as it is.
func WithPings(base http.RoundTripper) http.RoundTripper {
	standard, ok := base.(*http.Transport)
	if !ok {
		return base
	}
	pinging := standard.Clone()
	pinging.HTTP2 = cmp.Or(pinging.HTTP2, &http.HTTP2Config{})
	pinging.HTTP2.SendPingTimeout, pinging.HTTP2.PingTimeout = postTime/2, postTime/3
	return pinging
}

// Consumer is the server that a fleet's feed.url names.
type Consumer struct {
	Fleet string
	// Secret, unless empty, signs each POST.
	Secret string
	// OfPreview says that there will never be a URL, so entries are dropped at once.
	OfPreview bool
	// Transport is nil for http.DefaultTransport, with pings.
	Transport http.RoundTripper

	mu  sync.Mutex
	url string
	// told, unless nil, is closed at the next call of setURL.
	told chan struct{}
}

// setURL takes feed.url from an order of the leader's. It is empty if the fleet has none.
func (c *Consumer) setURL(url string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.url = url; c.told != nil {
		close(c.told)
		c.told = nil
	}
}

// awaitURL returns no URL only once the leader has said so in an order that it made after the call began. The next
// order may be on its way already, so that is the second. An entry that follows the setting of feed.url is therefore never dropped.
func (c *Consumer) awaitURL(ctx context.Context) (string, error) {
	if c.OfPreview {
		return "", nil
	}
	for orders := 0; ; orders++ {
		c.mu.Lock()
		if c.told == nil {
			c.told = make(chan struct{})
		}
		url, told := c.url, c.told
		c.mu.Unlock()
		// Safeguard: entries are dropped only on a later word of the leader's.
		if url != "" || orders == 2 {
			return url, nil
		}
		select {
		case <-told:
		case <-ctx.Done():
			return "", context.Cause(ctx)
		}
	}
}

// post returns nil once the entries may be removed. Its errors are for the fleet's status, and so have neither the URL's query nor the consumer's words.
func (c *Consumer) post(ctx context.Context, to string, entries []feed.Entry, now func() time.Time) error {
	body, err := feed.Encode(entries)
	if err != nil {
		return err
	}
	r, err := http.NewRequestWithContext(ctx, http.MethodPost, to, bytes.NewReader(body))
	if err != nil {
		return errors.New("feed.url is no URL")
	}
	r.Header = http.Header{"Content-Type": {"application/x-ndjson"}, feed.FleetHeader: {c.Fleet}}
	if c.Secret != "" {
		feed.Sign(r.Header, c.Secret, body, now())
	}
	// Safeguard: a redirect takes no entry.
	client := http.Client{Transport: cmp.Or(c.Transport, defaultTransport()), Timeout: postTime, CheckRedirect: stayPut}
	answer, err := client.Do(r)
	if failure, ok := errors.AsType[*url.Error](err); ok {
		return fmt.Errorf("the consumer does not answer: %w", failure.Err)
	} else if err != nil {
		return err
	}
	defer answer.Body.Close()
	_, _ = io.CopyN(io.Discard, answer.Body, 64<<10) // That keeps the connection for the next POST.
	// Safeguard: only a 2xx takes entries.
	if answer.StatusCode/100 != 2 {
		return fmt.Errorf("the consumer answers %d %s", answer.StatusCode, http.StatusText(answer.StatusCode))
	}
	return nil
}

// stayPut follows no redirect. Most would turn the POST into a GET, as of a page for signing in, which succeeds.
func stayPut(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
