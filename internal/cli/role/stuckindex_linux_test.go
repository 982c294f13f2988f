package role_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/testkit"
)

func TestAnIndexThatCannotBeMendedFillsNoDiskAndTakesNoCore(t *testing.T) {
	t.Parallel()
	s := testcluster.NewSite(t, testcluster.SiteOptions{StoreOnDisk: true})
	store := s.Add("store", "store")
	s.Add("controller", "controller")
	s.Must(s.Init("--tls=false"))
	put := func(key string, size int) (string, error) {
		body := make([]byte, size)
		rand.Read(body)
		return bucket.Insist(s.Context(), func(ctx context.Context) (string, error) { return s.Bucket.Put(ctx, key, body, bucket.Condition{}) })
	}
	each := func(n int, do func(i int) error) {
		var group errgroup.Group
		group.SetLimit(4)
		for i := range n {
			group.Go(func() error { return do(i) })
		}
		s.Must(group.Wait())
	}
	// churn writes objects of 60 KB and deletes most, as logs do.
	churn := func(key func(int) string, written, deleted int) {
		each(written, func(i int) error { _, err := put(key(i), 60_000); return err })
		each(deleted, func(i int) error {
			_, err := bucket.Insist(s.Context(), func(ctx context.Context) (bool, error) { return true, s.Bucket.Delete(ctx, key(i)) })
			return err
		})
	}
	tables := func() []string { return testkit.Must(filepath.Glob(filepath.Join(store.Dir, "index", "*.sst"))) }

	// These leave an older table of entries beneath the one that is damaged.
	store.Start()
	churn(func(i int) string { return fmt.Sprintf("%c/%d", "az"[i%2], i) }, 1500, 1400)
	time.Sleep(8 * time.Second)
	each(300, func(i int) error { _, err := put(fmt.Sprint("k", i), 20_000); return err })
	var etags [][]byte
	for i := 250; i < 300; i++ {
		etags = append(etags, []byte(strings.Trim(testkit.Must(s.Bucket.Get(s.Context(), fmt.Sprint("k", i))).ETag, `"`)))
	}
	// A start writes the entries into a table.
	store.Stop()
	store.Start()
	testkit.Must(put("started", 1))
	store.Stop()
	// Compression can hide an entry's ETag, so the damage goes to the entry that shows most often.
	having := func(etag []byte) []string {
		return slices.DeleteFunc(tables(), func(path string) bool { return !bytes.Contains(testkit.Must(os.ReadFile(path)), etag) })
	}
	etag := slices.MaxFunc(etags, func(a, b []byte) int { return len(having(a)) - len(having(b)) })
	if len(having(etag)) == 0 {
		t.Fatal("no table has an entry")
	}
	for _, path := range having(etag) {
		data := testkit.Must(os.ReadFile(path))
		data[bytes.Index(data, etag)] ^= 1
		s.Must(os.WriteFile(path, data, 0o600))
	}

	store.Start()
	each(300, func(i int) error { _, err := put(fmt.Sprint("k", i), 20_000); return err })
	for turn := range 2 {
		churn(func(i int) string { return fmt.Sprintf("log/%d/%d", turn, i) }, 4000, 4000)
	}
	time.Sleep(15 * time.Second)
	process := testkit.Must(procfs.NewProc(store.Process().PID))
	before := testkit.Must(process.Stat()).CPUTime()
	time.Sleep(10 * time.Second)
	used, size := testkit.Must(process.Stat()).CPUTime()-before, int64(0)
	for _, path := range tables() {
		if info, err := os.Stat(path); err == nil {
			size += info.Size()
		}
	}
	if size >= 150<<20 || used >= 3 {
		t.Errorf("for 12 MB of objects the index has %d MiB of tables, and the idle store used %.1f s of a core in 10 s", size>>20, used)
	}
}
