// Package static serves releases' assets from a gateway's memory.
package static

import (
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
	// patience is how long requests wait for a read of an archive, from when the first asked for it. The read goes on for up to readTime.
	patience, readTime = 10 * time.Second, 2 * time.Minute
	// rest is the time between two tries to read an archive.
	rest = time.Second
	// leastNameRoom has room for the longest lists of names of one fleet's archives.
	leastNameRoom = 32 << 20
)

var errSlow = errors.New("the store has not given them yet")

// Cache has the names in archives, and the files that were last used. The names have a room of their own, so whether a path is a file
// never depends on the room for files. It reads one archive at a time.
type Cache struct {
	life     context.Context
	store    record.Store
	log      *slog.Logger
	nameRoom int64
	reading  chan struct{}

	mu       sync.Mutex
	archives map[string]*archive
	files    *fileTable
}

// Site is the list of an archive's files. It is never changed.
type Site struct {
	// Fallback is one of its names, or empty.
	Fallback string
	digest   string
	files    map[string]fileID
	bytes    int64
}

// archive is under the Cache's mutex.
type archive struct {
	// site is nil until a read has succeeded.
	site    *Site
	read    *read
	lastUse time.Time
}

// read is the last read of an archive.
type read struct {
	// settled is closed once requests are to wait no longer.
	settled <-chan struct{}
	// These are under the Cache's mutex. Another read may begin once ended is set.
	err   error
	ended time.Time
}

// NewCache returns a cache of about so many bytes, and one file more. It reads nothing once life has ended.
func NewCache(life context.Context, store record.Store, room int64, log *slog.Logger) *Cache {
	return &Cache{
		life: life, store: store, log: log, nameRoom: max(room/4, leastNameRoom), reading: make(chan struct{}, 1),
		archives: map[string]*archive{}, files: newFileTable(room),
	}
}

// Site returns the list of an archive's files.
func (c *Cache) Site(ctx context.Context, digest string) (site *Site, _ error) {
	err := c.await(ctx, digest, func(a *archive) bool {
		site = a.site
		return site != nil
	})
	return site, err
}

// Send calls send with one of a site's files, which stays in memory until that returns.
func (c *Cache) Send(ctx context.Context, site *Site, name string, d Download, send func(assets.File)) error {
	c.mu.Lock()
	s, err := c.files.hold(site.files[name], d)
	c.mu.Unlock()
	if err != nil {
		return err
	}
	defer func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.files.release(s, d)
	}()
	if err := c.await(ctx, site.digest, func(*archive) bool { return s.file != nil }); err != nil {
		return err
	}
	send(*s.file)
	return nil
}

// await has an archive read until it is ready. One read may have passed the file already, but the next cannot.
func (c *Cache) await(ctx context.Context, digest string, ready func(*archive) bool) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	a := c.archives[digest]
	if a == nil {
		a = &archive{}
		c.archives[digest] = a
	}
	a.lastUse = time.Now()
	for range 2 {
		if ready(a) {
			return nil
		}
		r := c.readOf(a, digest)
		c.mu.Unlock()
		select {
		case <-r.settled:
		case <-ctx.Done():
		}
		if c.mu.Lock(); r.err != nil && !ready(a) {
			return r.err
		}
	}
	if !ready(a) {
		return errors.New("the archive lacks the file")
	}
	return nil
}

// readOf begins a read unless there is one. Nobody waits for a read that closely follows a failure. The caller has mu.
func (c *Cache) readOf(a *archive, digest string) *read {
	last := a.read
	if last != nil && last.ended.IsZero() {
		return last
	}
	waiting, settle := context.WithTimeout(c.life, patience)
	if last != nil && last.err != nil && time.Since(last.ended) < rest {
		settle()
	}
	a.read = &read{settled: waiting.Done(), err: errSlow}
	go c.fill(a, a.read, digest, settle)
	return a.read
}

func (c *Cache) fill(a *archive, r *read, digest string, settle func()) {
	defer settle()
	site, err := c.scan(digest)
	if err != nil {
		c.log.Error("cannot load a release's assets", "digest", digest, "error", err)
		c.mu.Lock()
		r.err = err
		c.mu.Unlock()
		settle()
		_ = clock.Sleep(c.life, c.store.Clock, rest) // A later read sees life end.
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if r.err, r.ended = err, time.Now(); err == nil {
		a.site = site
	}
	c.trimNames()
}

// trimNames forgets the archives that were least recently used. The caller has mu.
func (c *Cache) trimNames() {
	for {
		var used int64
		var oldest string
		for digest, a := range c.archives {
			if used += entryBytes; a.site != nil {
				used += a.site.bytes
			}
			if oldest == "" || a.lastUse.Before(c.archives[oldest].lastUse) {
				oldest = digest
			}
		}
		if used <= c.nameRoom {
			return
		}
		delete(c.archives, oldest)
	}
}

// scan offers each file as it comes. Files go by their own sums, so those of a corrupt archive are never served.
func (c *Cache) scan(digest string) (*Site, error) {
	c.reading <- struct{}{}
	defer func() { <-c.reading }()
	ctx, cancel := context.WithTimeout(c.life, readTime)
	defer cancel()
	stored, err := c.store.Bucket.Open(ctx, cluster.ProgramKey(digest), 0, -1)
	if err != nil {
		return nil, err
	}
	defer stored.Close()
	sum := sha256.New()
	plain, decompressed := io.Pipe()
	var decompressing sync.WaitGroup
	defer decompressing.Wait()
	defer plain.Close()
	decompressing.Go(func() {
		decompressed.CloseWithError(frames.Decompress(frames.Limit(io.MultiWriter(sum, decompressed), assets.MostArchiveBytes), stored))
	})
	site := &Site{digest: digest, files: map[string]fileID{}}
	site.Fallback, err = assets.Scan(plain, func(name string, file assets.File) {
		id := idOf(file)
		site.files[name], site.bytes = id, site.bytes+entryBytes+int64(len(name))
		c.mu.Lock()
		defer c.mu.Unlock()
		c.files.offer(id, file)
	})
	if err == nil {
		_, err = io.Copy(io.Discard, plain)
	}
	if err == nil && fmt.Sprintf("%x", sum.Sum(nil)) != digest {
		err = errors.New("the store's copy is corrupt")
	}
	if _, has := site.files[site.Fallback]; !has {
		site.Fallback = ""
	}
	return site, err
}
