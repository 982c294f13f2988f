package store_test

import (
	"context"
	"net/http"
	"os"
	"path/filepath"
	"testing"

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
	testkit.Must(bucket.OpenWitness(ctx, root, file))
	clients.stop(right)
	testkit.Must(0, os.CopyFS(copied, os.DirFS(right.Dir)))
	right = storetest.StartAt(t, right.Dir, right.Addr, worth)
	testkit.Must(bucket.OpenWitness(ctx, root, file))
	clients.stop(right)

	older, gateway := storetest.StartAt(t, copied, right.Addr, worth), storetest.Open(t, root)
	wantError(t, "an append by a node that has seen nothing newer", errorOf(cutOff.Put(ctx, "data/log/1", nil, create)), bucket.ErrThrottled)
	testkit.Must(gateway.Put(ctx, "meta/gateways/g", nil, create))
	wantError(t, "the witness", errorOf(bucket.OpenWitness(ctx, root, file)), bucket.ErrBehind)
	clients.stop(older)

	storetest.StartAt(t, right.Dir, right.Addr, worth)
	wantError(t, "a process that saw the older store", errorOf(gateway.Get(ctx, "data/log/0")), nil)
	wantError(t, "the witness, on the right data", errorOf(bucket.OpenWitness(ctx, root, file)), nil)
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
