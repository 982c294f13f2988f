package store_test

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/store/storetest"
	"sluice.dev/sluice/internal/testkit"
)

// wires are the connections of clients that outlive their store. A client learns only some time later that a store has closed an idle
// connection. A PUT that it sends there meanwhile fails with EOF, and is not sent again, since it might have landed. In a cluster the
// caller deals with that. A test that makes one attempt closes the client's end too, so that the request goes over a new connection.
type wires struct {
	mu   sync.Mutex
	open []net.Conn
}

// slowToNotice makes that delay long enough for a test to meet it every time.
type slowToNotice struct{ net.Conn }

func (c slowToNotice) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if err != nil {
		time.Sleep(200 * time.Millisecond)
	}
	return n, err
}

func (w *wires) dial(ctx context.Context, network, addr string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, network, addr)
	if err != nil {
		return nil, err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.open = append(w.open, conn)
	return slowToNotice{conn}, nil
}

// stop stops a store, and closes its clients' connections.
func (w *wires) stop(server storetest.Server) {
	server.Stop()
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, conn := range w.open {
		_ = conn.Close() // The client may have been first.
	}
	w.open = nil
}

func TestTheRightStoreIsUsedAfterAStartWithoutItsDisk(t *testing.T) {
	const worth = "meta/fleets/"
	ctx, right := t.Context(), storetest.StartAt(t, t.TempDir(), "127.0.0.1:0", worth)
	root, oldFile, newFile := right.Config, filepath.Join(t.TempDir(), "old"), filepath.Join(t.TempDir(), "new")
	var clients wires
	root.Dial = clients.dial
	testkit.Must(storetest.Open(t, root).Put(ctx, worth+"notes", nil, create))
	testkit.Must(bucket.OpenWitness(ctx, root, bucket.WitnessConfig{Path: oldFile, Worth: []string{worth}}))
	clients.stop(right)

	empty, gateway := storetest.StartAt(t, t.TempDir(), right.Addr, worth), storetest.Open(t, root)
	testkit.Must(gateway.Put(ctx, "meta/gateways/g", nil, create))
	testkit.Must(bucket.OpenWitness(ctx, root, bucket.WitnessConfig{Path: newFile, Worth: []string{worth}}))
	wantError(t, "a witness of the right store", errorOf(bucket.OpenWitness(ctx, root, bucket.WitnessConfig{Path: oldFile, Worth: []string{worth}})), bucket.ErrBehind)
	clients.stop(empty)

	storetest.StartAt(t, right.Dir, right.Addr, worth)
	wantError(t, "a process that saw the empty store", errorOf(gateway.Get(ctx, worth+"notes")), nil)
	for _, file := range []string{newFile, oldFile} {
		wantError(t, file, errorOf(bucket.OpenWitness(ctx, root, bucket.WitnessConfig{Path: file, Worth: []string{worth}})), nil)
	}
}

func TestAClustersPrefixGivesAnEmptyStoreNoWorth(t *testing.T) {
	const prefix, worth = "sluice-data/", "data/"
	ctx, right := t.Context(), storetest.StartUnder(t, t.TempDir(), "127.0.0.1:0", prefix, worth)
	root := right.Config
	var clients wires
	root.Dial = clients.dial
	testkit.Must(storetest.Open(t, root).Put(ctx, worth+"log/0", nil, create))
	clients.stop(right)

	empty, gateway := storetest.StartUnder(t, t.TempDir(), right.Addr, prefix, worth), storetest.Open(t, root)
	unguarded, err := bucket.Unguarded(ctx, func(ctx context.Context) error { return errorOf(gateway.Put(ctx, "meta/gateways/g", nil, create)) })
	if unguarded || err != nil {
		t.Errorf("a store without worth passes for S3: %t, %v", unguarded, err)
	}
	clients.stop(empty)
	storetest.StartUnder(t, right.Dir, right.Addr, prefix, worth)
	wantError(t, "a process that saw the empty store", errorOf(gateway.Get(ctx, worth+"log/0")), nil)
}

func TestANewWitnessRefusesAStoreOfWhichOneProcessLacksItsDisk(t *testing.T) {
	ctx, servers := t.Context(), []storetest.Server{storetest.Start(t), storetest.Start(t), storetest.Start(t)}
	root := servers[0].Config
	root.Endpoints = []string{"http://" + servers[0].Addr, "http://" + servers[1].Addr, "http://" + servers[2].Addr}
	openNew := func() error {
		return errorOf(bucket.OpenWitness(ctx, root, bucket.WitnessConfig{Path: filepath.Join(t.TempDir(), "witness")}))
	}
	wantError(t, "the first witness", openNew(), nil)
	for _, right := range servers {
		right.Stop()
		empty := storetest.StartAt(t, t.TempDir(), right.Addr)
		wantError(t, "without a disk", openNew(), bucket.ErrBehind)
		empty.Stop()
		storetest.StartAt(t, right.Dir, right.Addr)
		wantError(t, "on the right data", openNew(), nil)
	}
}

func TestAnEmptiedStoreIsRefusedUnderAnyPrefix(t *testing.T) {
	const worth = "data/"
	ctx, right := t.Context(), storetest.StartAt(t, t.TempDir(), "127.0.0.1:0", worth)
	root := right.Config
	var clients wires
	root.Dial = clients.dial
	writer, reader := storetest.Open(t, root), storetest.Open(t, root)
	testkit.Must(writer.Put(ctx, "prod/data/log/0", nil, create))
	clients.stop(right)
	right = storetest.StartAt(t, right.Dir, right.Addr, worth)
	testkit.Must(reader.Get(ctx, "prod/data/log/0"))
	clients.stop(right)
	for _, client := range []bucket.Bucket{writer, reader} {
		empty := storetest.StartAt(t, t.TempDir(), right.Addr, worth)
		wantError(t, "an append", errorOf(client.Put(ctx, "prod/data/log/1", nil, create)), bucket.ErrBehind)
		clients.stop(empty)
	}
}

func TestAWitnessThatIsStoppedKnowsOfTheLastWrite(t *testing.T) {
	const worth = "data/"
	ctx, store := t.Context(), storetest.StartAt(t, t.TempDir(), "127.0.0.1:0", worth)
	root, file, older := store.Config, filepath.Join(t.TempDir(), "witness"), t.TempDir()
	var clients wires
	root.Dial = clients.dial
	witness := testkit.Must(bucket.OpenWitness(ctx, root, bucket.WitnessConfig{Path: file}))
	testkit.Must(storetest.Open(t, root).Put(ctx, worth+"log/0", nil, create))
	clients.stop(store)
	testkit.Must(0, os.CopyFS(older, os.DirFS(store.Dir)))

	store = storetest.StartAt(t, store.Dir, store.Addr, worth)
	testkit.Must(0, witness.Check(ctx))
	testkit.Must(storetest.Open(t, root).Put(ctx, worth+"log/1", nil, create))
	stopped, stop := context.WithCancel(ctx)
	stop()
	wantError(t, "the stop", witness.Run(stopped), nil)
	clients.stop(store)

	storetest.StartAt(t, older, store.Addr, worth)
	wantError(t, "the next start", errorOf(bucket.OpenWitness(ctx, root, bucket.WitnessConfig{Path: file})), bucket.ErrBehind)
}
