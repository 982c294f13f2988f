package sluicetest

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"

	"sluice.dev/sluice/sluicefeed"
)

// FeedSecret is a [Fleet]'s FEED_SECRET.
const FeedSecret = "sluicetest"

// consumer keeps each entry once.
type consumer struct {
	*httptest.Server

	mu      sync.Mutex
	entries []sluicefeed.Entry
	last    map[string]sluicefeed.Position
}

func startConsumer() *consumer {
	c := &consumer{last: map[string]sluicefeed.Position{}}
	c.Server = httptest.NewServer(c)
	return c
}

func (c *consumer) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	entries, err := sluicefeed.Read(r, FeedSecret)
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, e := range entries {
		if e.After(c.last[e.Cell]) {
			c.entries, c.last[e.Cell] = append(c.entries, e), e.Position
		}
	}
}

// Entries returns what the feed has sent so far, without repeats. An entry comes a moment after its request's answer, so poll for it.
//
// To test a consumer of your own, give [Start] a fleet file whose feed.url is on this machine. Entries then go there
// instead, signed with [FeedSecret]. Any other feed.url is ignored, so that no test reaches production's consumer.
func (f *Fleet) Entries() []sluicefeed.Entry {
	f.consumer.mu.Lock()
	defer f.consumer.mu.Unlock()
	return slices.Clone(f.consumer.entries)
}
