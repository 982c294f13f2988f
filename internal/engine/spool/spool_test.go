package spool_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"syscall"
	"testing"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/engine/nodelog"
	"sluice.dev/sluice/internal/engine/patch"
	"sluice.dev/sluice/internal/engine/spool"
	"sluice.dev/sluice/internal/testkit"
)

// fickle is a disk that is full for some writes, of which it takes the first half.
type fickle struct {
	spool.Local
	random *rand.Rand
}

func (f fickle) WriteAt(p []byte, offset int64) (int, error) {
	if f.random.IntN(4) > 0 {
		return f.Local.WriteAt(p, offset)
	}
	return testkit.Must(f.Local.WriteAt(p[:len(p)/2], offset)), &fs.PathError{Err: syscall.ENOSPC}
}

func noFile() (spool.Local, error) { return nil, syscall.ENOSPC }

func newStore() record.Store { return record.Store{Bucket: bucket.NewMemory(), Clock: clock.System()} }

func stored(t *testing.T, s record.Store, prefix string) []bucket.Info {
	return testkit.Must(s.List(t.Context(), prefix, ""))
}

func TestASpoolIsAFileWhateverItsDiskTakes(t *testing.T) {
	const most = 7 << 20
	for seed := range uint64(4) {
		random, source := rand.New(rand.NewPCG(seed, 0)), rand.NewChaCha8([32]byte{byte(seed)})
		create := func() (spool.Local, error) { return fickle{testkit.Must(spool.CreateIn(t.TempDir())), random}, nil }
		if seed == 0 {
			create = noFile
		}
		file := testkit.Must(spool.New(t.Context(), create, spool.Overflow{Store: newStore(), Node: "a"}))
		var want []byte
		for step := range 200 {
			at, data := random.IntN(most), make([]byte, 1+random.IntN(1<<random.IntN(22)))
			switch random.IntN(9) {
			case 0:
				want = patch.Resize(want, at)
				testkit.Must(0, file.Truncate(int64(at)))
			case 1, 2, 3, 4:
				testkit.Must(source.Read(data))
				want = patch.Resize(want, max(len(want), at+len(data)))
				copy(want[at:], data)
				testkit.Must(file.WriteAt(data, int64(at)))
			default:
				n, err := file.ReadAt(data, int64(at))
				if !bytes.Equal(data[:n], want[min(at, len(want)):min(at+len(data), len(want))]) || errors.Is(err, io.EOF) != (n < len(data)) {
					t.Fatalf("seed %d, step %d: a read of %d bytes at %d is wrong: %d, %v", seed, step, len(data), at, n, err)
				}
			}
		}
		if !bytes.Equal(testkit.Must(io.ReadAll(io.NewSectionReader(file, 0, 2*most))), want) {
			t.Errorf("seed %d: the spool ends wrong", seed)
		}
	}
}

func spilled(ctx context.Context, s record.Store, node string) *spool.File {
	file := testkit.Must(spool.New(ctx, noFile, spool.Overflow{Store: s, Node: node}))
	testkit.Must(file.Write(bytes.Repeat([]byte("a secret"), 1<<19)))
	return file
}

func TestTheStoreCannotReadASpoolAndKeepsNoneThatHasEnded(t *testing.T) {
	ctx, end := context.WithCancel(t.Context())
	s := newStore()
	file := spilled(ctx, s, "a")
	objects := stored(t, s, "spools/")
	if len(objects) != 2 {
		t.Errorf("the store has %d pieces of four, want the two that memory does not keep", len(objects))
	}
	for _, object := range objects {
		if bytes.Contains(testkit.Must(s.Get(ctx, object.Key)).Data, []byte("secret")) {
			t.Errorf("%s can be read", object.Key)
		}
	}
	end()
	testkit.Eventually(t, "the pieces are deleted", func() bool { return len(stored(t, s, "spools/")) == 0 })
	if _, err := file.ReadAt(make([]byte, 1), 0); err == nil {
		t.Error("a spool that has ended can be read")
	}
}

func TestADamagedPieceIsAnError(t *testing.T) {
	s := newStore()
	file := spilled(t.Context(), s, "a")
	objects := stored(t, s, "spools/")
	testkit.Must(s.Bucket.Put(t.Context(), objects[0].Key, testkit.Must(s.Get(t.Context(), objects[1].Key)).Data, bucket.Condition{}))
	if _, err := file.ReadAt(make([]byte, 1), 0); err == nil {
		t.Error("one piece was taken for another")
	}
}

func TestASweepDeletesOnlyTheSpoolsOfNodesThatHaveEnded(t *testing.T) {
	s := newStore()
	for node, phase := range map[string]nodelog.Phase{"a": nodelog.Sealed, "ab": nodelog.Open} {
		testkit.Must(record.Swap(t.Context(), s, nodelog.StateKey(node), record.Record[nodelog.State]{}, nodelog.State{Phase: phase}))
		spilled(t.Context(), s, node)
	}
	testkit.Must(0, spool.Sweep(t.Context(), s))
	if ended, live := stored(t, s, "spools/a/"), stored(t, s, "spools/ab/"); len(ended) != 0 || len(live) != 2 {
		t.Errorf("a node that has ended has %d pieces, and a live one %d", len(ended), len(live))
	}
}
