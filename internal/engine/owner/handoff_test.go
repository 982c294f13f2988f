package owner

import (
	"bytes"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/engine/patch"
	"sluice.dev/sluice/internal/engine/shelf"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

// startOnTheWire starts an engine whose peers call it over HTTP.
func startOnTheWire(t testing.TB, store record.Store, name string, memory int64) *Engine {
	mux, client := http.NewServeMux(), rpc.NewClient(rpc.Credentials{})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	e := succeed(Start(t.Context(), Config{
		Node: lease.Node{Name: name, Addr: server.Listener.Addr().String(), Release: 1}, Store: store, Disk: shelf.Dir(t.TempDir()),
		Dial: func(n lease.Node) Peer { return remotePeer{client, n.Addr} }, Log: slog.Default(), Tuning: DefaultTuning(memory, 1<<30),
	}))
	mountPeer(mux, e)
	return e
}

func TestARangeMovesThoughItsHeirCannotTakeItsTail(t *testing.T) {
	for name, c := range map[string]struct{ commits, commitBytes, heirMemory int64 }{
		"a commit that no message can hold": {1, maxBulkBytes + 1, 2 << 30},
		"an heir with less memory":          {5, 6 << 20, 64 << 20},
	} {
		t.Run(name, func(t *testing.T) {
			ctx, whole := t.Context(), []keyspace.Range{keyspace.Root}
			store := record.Store{Bucket: bucket.NewMemory(), Clock: clock.System()}
			succeed(0, lease.Provision(ctx, store, 0))
			giver, heir := startOnTheWire(t, store, "giver", 2<<30), startOnTheWire(t, store, "heir", c.heirMemory)
			succeed(0, giver.Acquire(ctx, control.AcquireOrder{Order: control.Order{Target: "giver"}, Ranges: whole}))
			var file []byte
			for i := range c.commits {
				file = bytes.Repeat([]byte{byte(1 + i)}, int(c.commitBytes))
				change := &engine.Change{Patch: patch.Patch{Size: c.commitBytes, Extents: []patch.Extent{{Data: file}}}}
				succeed(0, succeed(succeed(giver.Begin(ctx, "a")).Commit(change)).Wait(ctx))
			}
			order := control.HandoffOrder{Order: control.Order{Target: "giver"}, Moves: []control.Move{{To: heir.Node, Ranges: whole}}}
			if err := giver.Handoff(ctx, order); err != nil {
				t.Fatal(err)
			}
			if !bytes.Equal(contentOf(succeed(heir.Begin(ctx, "a"))), file) {
				t.Error("the heir has another file")
			}
		})
	}
}
