package static

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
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

func archiveOf(t *testing.T, text string) (digest string, stored []byte) {
	folder := testkit.Must(os.OpenRoot(t.TempDir()))
	defer folder.Close()
	testkit.Must(0, folder.WriteFile("file", []byte(text), 0o644))
	archive := testkit.Must(program.OfBundle(testkit.Must(assets.Pack(folder, "")), ""))
	var compressed bytes.Buffer
	testkit.Must(0, archive.Compress(&compressed))
	return archive.Digest, compressed.Bytes()
}

func TestACacheKeepsToItsRoomAndOutlastsAFaultOfTheStore(t *testing.T) {
	a, storedA := archiveOf(t, "a")
	b, storedB := archiveOf(t, "b")
	synctest.Test(t, func(t *testing.T) {
		store := record.Store{Bucket: bucket.NewMemory(), Clock: clock.System()}
		cache := NewCache(t.Context(), store, 1, slog.New(slog.DiscardHandler))
		put := func(digest string, stored []byte) {
			testkit.Must(store.Bucket.Put(t.Context(), cluster.ProgramKey(digest), stored, bucket.Condition{}))
		}
		read := func(digest string) (string, error) {
			site, done, err := cache.Open(t.Context(), digest)
			defer done()
			if err != nil {
				return "", err
			}
			return string(site.Files["file"].Data), nil
		}
		put(a, storedB)
		put(b, storedB)
		if got, err := read(a); err == nil {
			t.Errorf("a corrupt archive gave %q", got)
		}
		put(a, storedA)
		time.Sleep(2 * rest)
		_, done, err := cache.Open(t.Context(), a)
		if _, crowded := read(b); err != nil || !errors.Is(crowded, errNoRoom) {
			t.Errorf("the mended archive gave %v, and one beside it %v", err, crowded)
		}
		done()
		time.Sleep(2 * rest)
		if got, err := read(b); got != "b" || len(cache.entries) != 1 {
			t.Errorf("once there was room, got %q, %v, with %d archives kept", got, err, len(cache.entries))
		}
	})
}
