package static

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/assets"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/program"
	"sluice.dev/sluice/internal/testkit"
)

// archiveOf returns that of some files, by their names.
func archiveOf(t *testing.T, files map[string]string) (digest string, stored []byte) {
	folder := testkit.Must(os.OpenRoot(t.TempDir()))
	defer folder.Close()
	for name, text := range files {
		testkit.Must(0, folder.WriteFile(name, []byte(text), 0o644))
	}
	archive := testkit.Must(program.OfBundle(testkit.Must(assets.Pack(folder, "")), ""))
	var compressed bytes.Buffer
	testkit.Must(0, archive.Compress(&compressed))
	return archive.Digest, compressed.Bytes()
}

// countingStore counts the reads of archives.
type countingStore struct {
	bucket.Bucket
	reads atomic.Int64
}

func (b *countingStore) Open(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	b.reads.Add(1)
	return b.Bucket.Open(ctx, key, offset, length)
}

type testCache struct {
	*Cache
	t     *testing.T
	store *countingStore
}

func newTestCache(t *testing.T, room int64) testCache {
	store := &countingStore{Bucket: bucket.NewMemory()}
	return testCache{NewCache(t.Context(), record.Store{Bucket: store, Clock: clock.System()}, room, slog.New(slog.DiscardHandler)), t, store}
}

func (c testCache) put(digest string, stored []byte) {
	testkit.Must(c.store.Put(c.t.Context(), cluster.ProgramKey(digest), stored, bucket.Condition{}))
}

// client reads nothing until it is cut, if it stalls.
type client struct {
	stalls bool
	cut    chan struct{}
}

func (c *client) CutIfStalled() bool {
	if c.stalls {
		close(c.cut)
	}
	return c.stalls
}

func (c testCache) get(digest, name string, stalls bool) (text string, _ error) {
	site, err := c.Site(c.t.Context(), digest)
	if err != nil {
		return "", err
	}
	reader := &client{stalls, make(chan struct{})}
	err = c.Send(c.t.Context(), site, name, reader, func(file assets.File) {
		if text = string(file.Data); stalls {
			select {
			case <-reader.cut:
			case <-c.t.Context().Done():
			}
		}
	})
	return text, err
}

func TestACacheOutlastsAFaultOfTheStore(t *testing.T) {
	a, storedA := archiveOf(t, map[string]string{"file": "a"})
	_, storedB := archiveOf(t, map[string]string{"file": "b"})
	synctest.Test(t, func(t *testing.T) {
		c := newTestCache(t, 1)
		c.put(a, storedB)
		for range 3 {
			if got, err := c.get(a, "file", false); err == nil || c.store.reads.Load() != 1 {
				t.Errorf("a corrupt archive gave %q, in %d reads", got, c.store.reads.Load())
			}
		}
		c.put(a, storedA)
		time.Sleep(3 * rest)
		if got, err := c.get(a, "file", false); got != "a" {
			t.Errorf("the mended archive gave %q, %v", got, err)
		}
	})
}

func TestNoDeployOrStalledDownloadFailsARequestOrOverfillsTheCache(t *testing.T) {
	const longest = 9000
	type deploy struct {
		digest string
		stored []byte
		files  map[string]string
	}
	var deploys []deploy
	for i := range 5 {
		d := deploy{files: map[string]string{"page": fmt.Sprint("page ", i), "script": strings.Repeat(fmt.Sprint(i), 2000), "video": strings.Repeat(fmt.Sprint(i/2), 8000)}}
		d.digest, d.stored = archiveOf(t, d.files)
		deploys = append(deploys, d)
	}
	for seed := range uint64(20) {
		synctest.Test(t, func(t *testing.T) {
			draw := rand.New(rand.NewPCG(seed, 0))
			c := newTestCache(t, draw.Int64N(3*longest))
			for _, d := range deploys {
				c.put(d.digest, d.stored)
				testkit.Must(c.Site(t.Context(), d.digest))
			}
			for range 30 {
				d, name, stalls := deploys[draw.IntN(len(deploys))], []string{"page", "script", "video"}[draw.IntN(3)], draw.IntN(3) == 0
				go func() {
					if got, err := c.get(d.digest, name, stalls); got != d.files[name] || err != nil {
						t.Errorf("seed %d: %s is %.20q, %v", seed, name, got, err)
					}
				}()
				synctest.Wait()
				reads := c.store.reads.Load()
				if _, err := c.Site(t.Context(), deploys[draw.IntN(len(deploys))].digest); err != nil || c.store.reads.Load() != reads {
					t.Fatalf("seed %d: an archive's names had to be read again: %v", seed, err)
				}
				if c.files.used > c.files.room+longest {
					t.Fatalf("seed %d: it has %d bytes, in a room of %d", seed, c.files.used, c.files.room)
				}
				time.Sleep(time.Duration(draw.IntN(2)) * spareAfter)
			}
		})
	}
}
