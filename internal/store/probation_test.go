package store_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/bucket/wire"
	"sluice.dev/sluice/internal/store"
	"sluice.dev/sluice/internal/store/storetest"
	"sluice.dev/sluice/internal/testkit"
)

func TestARestartedStoreTakesNoFleetsWriteUntilAWitnessHasCalled(t *testing.T) {
	const worth = "data/"
	ctx, right := t.Context(), storetest.StartAt(t, t.TempDir(), "127.0.0.1:0", worth)
	root, file, copied := right.Config, filepath.Join(t.TempDir(), "witness"), t.TempDir()
	var clients wires
	root.Dial = clients.dial
	cutOff := storetest.Open(t, root)
	testkit.Must(cutOff.Put(ctx, "data/log/0", nil, create))
	testkit.Must(bucket.OpenWitness(ctx, root, bucket.WitnessConfig{Path: file}))
	clients.stop(right)
	testkit.Must(0, os.CopyFS(copied, os.DirFS(right.Dir)))
	right = storetest.StartAt(t, right.Dir, right.Addr, worth)
	testkit.Must(bucket.OpenWitness(ctx, root, bucket.WitnessConfig{Path: file}))
	clients.stop(right)

	older, gateway := storetest.StartAt(t, copied, right.Addr, worth), storetest.Open(t, root)
	wantError(t, "an append by a node that has seen nothing newer", errorOf(cutOff.Put(ctx, "data/log/1", nil, create)), bucket.ErrThrottled)
	testkit.Must(gateway.Put(ctx, "meta/gateways/g", nil, create))
	wantError(t, "the witness", errorOf(bucket.OpenWitness(ctx, root, bucket.WitnessConfig{Path: file})), bucket.ErrBehind)
	clients.stop(older)

	storetest.StartAt(t, right.Dir, right.Addr, worth)
	wantError(t, "a process that saw the older store", errorOf(gateway.Get(ctx, "data/log/0")), nil)
	wantError(t, "the witness, on the right data", errorOf(bucket.OpenWitness(ctx, root, bucket.WitnessConfig{Path: file})), nil)
	wantError(t, "an append after that", errorOf(cutOff.Put(ctx, "data/log/1", nil, create)), nil)
}

func TestAProcessThatIsBehindHaltsTheOthersWhileItRuns(t *testing.T) {
	const worth = "data/"
	ctx, sound, lost := t.Context(), storetest.StartAt(t, t.TempDir(), "127.0.0.1:0", worth), storetest.Start(t)
	var clients wires
	lost.Config.Dial = clients.dial
	ofSound, ofLost := storetest.Open(t, sound.Config), storetest.Open(t, lost.Config)
	testkit.Must(ofLost.Put(ctx, "data/log/0", nil, create))
	clients.stop(lost)
	empty := storetest.StartWith(t, t.TempDir(), lost.Addr, func(c *store.Config) {
		c.Halt = func(ctx context.Context) error {
			return errorOf(testkit.Must(bucket.OpenAdmin(sound.Config)).Call(ctx, http.MethodPost, wire.HaltPath, nil))
		}
	})
	wantError(t, "a read of the empty one", errorOf(ofLost.Get(ctx, "data/log/0")), bucket.ErrBehind)
	takesWrites := func() bool { return errorOf(ofSound.Put(ctx, "data/log/1", nil, bucket.Condition{})) == nil }
	testkit.Eventually(t, "the sound one refuses writes", func() bool { return !takesWrites() })
	empty.Stop()
	testkit.Eventually(t, "the sound one takes writes", takesWrites)
}

// watched is a store that has a fleet's key, and two controllers on its roll.
type watched struct {
	t       *testing.T
	server  storetest.Server
	root    bucket.Config
	clients wires
	dir     string
}

func newWatched(t *testing.T) *watched {
	w := &watched{t: t, server: storetest.StartAt(t, t.TempDir(), "127.0.0.1:0", "data/"), dir: t.TempDir()}
	w.root = w.server.Config
	w.root.Dial = w.clients.dial
	wantError(t, "the first write", w.write(storetest.Open(t, w.root)), nil)
	wantError(t, "the controllers", errors.Join(w.runController("a", "a"), w.runController("b", "b")), nil)
	return w
}

func (w *watched) write(b bucket.Bucket) error {
	return errorOf(b.Put(w.t.Context(), "data/log/0", nil, always))
}

// runController starts and stops a witness with some file. It gives up on one that the store keeps waiting.
func (w *watched) runController(name, file string) error {
	ctx, cancel := context.WithTimeout(w.t.Context(), 3*time.Second)
	defer cancel()
	witness, err := bucket.OpenWitness(ctx, w.root, bucket.WitnessConfig{Path: filepath.Join(w.dir, file), Controller: name})
	if err != nil {
		return err
	}
	cancel()
	return witness.Run(ctx)
}

// restart starts the store on a directory, and returns a copy of the one that it had.
func (w *watched) restart(dir string) (copied string) {
	w.clients.stop(w.server)
	copied = w.t.TempDir()
	testkit.Must(0, os.CopyFS(copied, os.DirFS(w.server.Dir)))
	w.server = storetest.StartAt(w.t, dir, w.server.Addr, "data/")
	return copied
}

func (w *watched) wantAwaited(controllers ...string) {
	w.t.Helper()
	standing := testkit.Must(w.root.Standings(w.t.Context()))[0]
	err := w.write(storetest.Open(w.t, w.root))
	if waits := len(controllers) > 0; !slices.Equal(standing.Awaited, controllers) || standing.Waiting != waits || (err != nil) != waits {
		w.t.Fatalf("the store stands at %+v, and a write got %v; it should await %v", standing, err, controllers)
	}
}

func TestNeitherANewDirectoryNorOneControllerVouchesForAnOlderStore(t *testing.T) {
	t.Parallel()
	w := newWatched(t)
	right := w.server.Dir
	older := w.restart(right)
	wantError(t, "a, while b is away", w.runController("a", "a"), context.DeadlineExceeded)
	w.wantAwaited("b")
	wantError(t, "b", w.runController("b", "b"), nil)
	w.wantAwaited()

	w.restart(older)
	wantError(t, "b, with a new directory", w.runController("b", "new"), context.DeadlineExceeded)
	wantError(t, "a, which knows of nothing newer", w.runController("a", "a"), context.DeadlineExceeded)
	w.wantAwaited("b")

	// Neither has learnt anything that would have the right data refused.
	w.restart(right)
	wantError(t, "a", w.runController("a", "a"), context.DeadlineExceeded)
	wantError(t, "both", errors.Join(w.runController("b", "b"), w.runController("b", "new")), nil)
	w.wantAwaited()
}

func TestANewDirectoryTakesItsControllersPlaceWhileTheStoreRuns(t *testing.T) {
	t.Parallel()
	w := newWatched(t)
	wantError(t, "b, with a new directory", w.runController("b", "new"), nil)
	w.restart(w.server.Dir)
	wantError(t, "a", w.runController("a", "a"), context.DeadlineExceeded)
	wantError(t, "b", w.runController("b", "new"), nil)
	w.wantAwaited()
}

func TestAPersonVouchesInPlaceOfAControllerThatIsGone(t *testing.T) {
	t.Parallel()
	w := newWatched(t)
	w.restart(w.server.Dir)
	wantError(t, "a", w.runController("a", "a"), context.DeadlineExceeded)
	wantError(t, "the person", w.root.Accept(t.Context(), wire.Acceptance{}), nil)
	w.wantAwaited()
	w.restart(w.server.Dir)
	w.wantAwaited("a")
}

func TestAControllerThatIsLongSilentBesideAnotherIsNotAwaited(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	w := newWatched(t)
	for began := time.Now(); time.Since(began) < 32*time.Second; time.Sleep(time.Second) {
		wantError(t, "a", w.runController("a", "a"), nil)
	}
	w.restart(w.server.Dir)
	w.wantAwaited("a")
}

func TestAnAcceptedStoreRefusesItsEarlierClientsAndNobodyElse(t *testing.T) {
	t.Parallel()
	w := newWatched(t)
	cutOff, knowing := storetest.Open(t, w.root), storetest.Open(t, w.root)
	wantError(t, "a write", w.write(cutOff), nil)
	older := w.restart(w.server.Dir)
	wantError(t, "the person", w.root.Accept(t.Context(), wire.Acceptance{}), nil)
	wantError(t, "a write", w.write(knowing), nil)
	w.restart(older)
	wantError(t, "a write to the older store", w.write(knowing), bucket.ErrBehind)
	wantError(t, "a mere vouching", w.root.Accept(t.Context(), wire.Acceptance{}), bucket.ErrBehind)

	_ = w.root.Accept(t.Context(), wire.Acceptance{Loss: 7}) // The reply may be cut off.
	testkit.Eventually(t, "the loss is accepted", func() bool {
		standings, err := w.root.Standings(t.Context())
		return err == nil && standings[0].Accepted == 7
	})
	for _, earlier := range []bucket.Bucket{cutOff, knowing} {
		testkit.Eventually(t, "an earlier client is refused", func() bool { return errors.Is(w.write(earlier), bucket.ErrBehind) })
	}
	w.wantAwaited()

	// A later loss is noticed as before.
	accepted, later := w.restart(w.server.Dir), storetest.Open(t, w.root)
	wantError(t, "the person", w.root.Accept(t.Context(), wire.Acceptance{}), nil)
	wantError(t, "a write", w.write(later), nil)
	w.restart(accepted)
	wantError(t, "a write", w.write(later), bucket.ErrBehind)
	wantError(t, "a new client", w.write(storetest.Open(t, w.root)), bucket.ErrBehind)
}

// The reader has the root key, and in some runs a position that the older copy has reached.
func TestNoReaderOfTheBucketVouchesForAnOlderStore(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w, random := newWatched(t), rand.New(rand.NewPCG(seed, 0))
			reader := storetest.Open(t, w.root)
			if seed%2 == 0 {
				wantError(t, "a write", w.write(reader), nil)
			}
			w.restart(w.restart(w.server.Dir))
			listed := testkit.Must(reader.List(t.Context(), "", ""))
			for range 30 * len(listed) {
				switch key := listed[random.IntN(len(listed))].Key; random.IntN(3) {
				case 0:
					testkit.Must(reader.Get(t.Context(), key))
				case 1:
					testkit.Must(reader.Open(t.Context(), key, 0, -1)).Close()
				default:
					testkit.Must(reader.List(t.Context(), key, ""))
				}
			}
			w.wantAwaited("a", "b")
		})
	}
}

// A witness of version 0.6.0 marks no request before its first swap has passed.
func TestAnUnmarkedWitnessVouchesByItsSwapAndNobodyByPuttingItsObjectBack(t *testing.T) {
	t.Parallel()
	w := newWatched(t)
	w.restart(w.server.Dir)
	ctx, unmarked := t.Context(), storetest.Open(t, w.root)
	putEach := func(condition func(etag string) bucket.Condition) {
		for _, info := range testkit.Must(unmarked.List(ctx, wire.WitnessPrefix, "")) {
			object := testkit.Must(unmarked.Get(ctx, info.Key))
			_, _ = unmarked.Put(ctx, info.Key, object.Data, condition(object.ETag)) // It is refused while the store waits for another.
		}
	}
	putEach(func(string) bucket.Condition { return always })
	w.wantAwaited("a", "b")
	putEach(func(etag string) bucket.Condition { return bucket.Condition{IfMatch: etag} })
	wantError(t, "a write", w.write(unmarked), nil)
}
