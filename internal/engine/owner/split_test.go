package owner

import (
	"bytes"
	"testing"

	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/engine/patch"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

// Nobody tells the transaction of the splits, as nobody can while its handler is in the middle of a read.
func TestATransactionReadsAndCommitsThroughSplits(t *testing.T) {
	for name, size := range map[string]int{"a small commit": 100, "a large commit": 100_000} {
		t.Run(name, func(t *testing.T) {
			withEngine(t, 0, func(t *testing.T, e *Engine) {
				ctx, before, after := t.Context(), bytes.Repeat([]byte{1}, size), bytes.Repeat([]byte{2}, size)
				fileOf := func(data []byte) engine.Change {
					return engine.Change{Patch: patch.Patch{Size: int64(size), Extents: []patch.Extent{{Data: bytes.Clone(data)}}}}
				}
				split := func() { succeed(0, e.splitter.split(ctx, e.table.find(keyspace.HashOf("a")))) }
				commitTo(ctx, e, fileOf(before))
				txn := succeed(e.Begin(ctx, "a"))
				split()
				split()
				if !bytes.Equal(contentOf(txn), before) {
					t.Error("the transaction read other bytes")
				}
				split()
				succeed(0, succeed(txn.Commit(new(fileOf(after)))).Wait(ctx))
				if !bytes.Equal(contentOf(succeed(e.Begin(ctx, "a"))), after) {
					t.Error("the commit is not in the cell")
				}
			})
		})
	}
}
