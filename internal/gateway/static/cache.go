// Package static serves releases' assets from a gateway's memory.
package static

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/frames"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/assets"
	"sluice.dev/sluice/internal/protocol/cluster"
)

const (
	// patience is how long requests wait for an archive, from when the first asked for it. The read goes on for up to readTime.
	patience, readTime = 10 * time.Second, 2 * time.Minute
	// rest is the time between two tries to read an archive.
	rest = time.Second
)

var (
	errSlow   = errors.New("the store has not given them yet")
	errNoRoom = errors.New("the gateway's memory for assets is in use")
)

// Cache has the archives that were last used. It reads one at a time.
type Cache struct {
	life    context.Context
	store   record.Store
	log     *slog.Logger
	room    int64
	reading chan struct{}

	mu      sync.Mutex
	entries map[string]*entry
	// uses counts the calls of Open.
	uses uint64
}

type entry struct {
	// settled is closed once requests are to wait no longer.
	settled <-chan struct{}
	// These are under the Cache's mutex. Either site or err is set.
	site    *assets.Site
	err     error
	users   int
	lastUse uint64
}

// NewCache returns a cache of about so many bytes, or of one archive if that is larger. It reads nothing once life has ended.
func NewCache(life context.Context, store record.Store, room int64, log *slog.Logger) *Cache {
	return &Cache{life: life, store: store, log: log, room: room, reading: make(chan struct{}, 1), entries: map[string]*entry{}}
}

// Open returns an archive, which stays in memory until done is called. The caller calls that after a failure too.
func (c *Cache) Open(ctx context.Context, digest string) (site *assets.Site, done func(), err error) {
	c.mu.Lock()
	e := c.entries[digest]
	if e == nil {
		waiting, settle := context.WithTimeout(c.life, patience)
		e = &entry{settled: waiting.Done(), err: errSlow}
		c.entries[digest] = e
		go c.fill(e, digest, settle)
	}
	c.uses++
	e.users, e.lastUse = e.users+1, c.uses
	c.mu.Unlock()
	select {
	case <-e.settled:
	case <-ctx.Done():
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return e.site, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		e.users--
	}, e.err
}

// fill tries again for as long as requests keep coming. Those are refused at once meanwhile.
func (c *Cache) fill(e *entry, digest string, settle func()) {
	for {
		site, err := c.read(digest)
		c.mu.Lock()
		if err == nil && !c.makeRoom(site.Bytes) {
			site, err = nil, errNoRoom
		}
		e.site, e.err = site, err
		tried := e.lastUse
		c.mu.Unlock()
		if settle(); err == nil {
			return
		}
		c.log.Error("cannot load a release's assets", "digest", digest, "error", err)
		if clock.Sleep(c.life, c.store.Clock, rest) != nil || c.dropUnwanted(digest, tried) {
			return
		}
	}
}

func (c *Cache) dropUnwanted(digest string, lastUse uint64) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	unwanted := c.entries[digest].lastUse == lastUse
	if unwanted {
		delete(c.entries, digest)
	}
	return unwanted
}

// makeRoom drops archives that nobody is reading, the least recently used first. The caller has mu.
func (c *Cache) makeRoom(needed int64) bool {
	for {
		var used int64
		var oldest string
		for digest, e := range c.entries {
			if e.site == nil {
				continue
			}
			if used += e.site.Bytes; e.users == 0 && (oldest == "" || e.lastUse < c.entries[oldest].lastUse) {
				oldest = digest
			}
		}
		if fits := used == 0 || used+needed <= c.room; fits || oldest == "" {
			return fits
		}
		delete(c.entries, oldest)
	}
}

func (c *Cache) read(digest string) (*assets.Site, error) {
	c.reading <- struct{}{}
	defer func() { <-c.reading }()
	ctx, cancel := context.WithTimeout(c.life, readTime)
	defer cancel()
	stored, err := c.store.Bucket.Open(ctx, cluster.ProgramKey(digest), 0, -1)
	if err != nil {
		return nil, err
	}
	defer stored.Close()
	var archive bytes.Buffer
	sum := sha256.New()
	if err := frames.Decompress(frames.Limit(io.MultiWriter(&archive, sum), assets.MostArchiveBytes), stored); err != nil {
		return nil, err
	} else if fmt.Sprintf("%x", sum.Sum(nil)) != digest {
		return nil, errors.New("the store's copy is corrupt")
	}
	return assets.Read(&archive)
}
