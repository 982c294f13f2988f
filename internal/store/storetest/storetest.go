// Package storetest runs a real store inside a test.
package storetest

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"testing"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/store"
)

// Config returns the settings of a store in dir, and of its root client at addr.
func Config(dir, addr string) (store.Config, bucket.Config) {
	server := store.Config{Dir: dir, Bucket: "sluice", AccessKey: "root", SecretKey: "a test's secret", Log: slog.New(slog.DiscardHandler)}
	return server, bucket.Config{Endpoints: []string{"http://" + addr}, Bucket: server.Bucket, AccessKey: server.AccessKey, SecretKey: server.SecretKey}
}

// Server is a running store.
type Server struct {
	Dir, Addr string
	// Config has the root key.
	Config bucket.Config
	// Stop may be called before the test ends.
	Stop func()
}

// Start runs an empty store until the test ends.
func Start(t testing.TB) Server { return StartAt(t, t.TempDir(), "127.0.0.1:0") }

// StartAt runs the store in dir, on addr. Worth is as in store.Config.
func StartAt(t testing.TB, dir, addr string, worth ...string) Server {
	t.Helper()
	return StartUnder(t, dir, addr, "", worth...)
}

// StartUnder is StartAt for a cluster that has a prefix.
func StartUnder(t testing.TB, dir, addr, prefix string, worth ...string) Server {
	t.Helper()
	return StartWith(t, dir, addr, func(c *store.Config) { c.Worth, c.Prefix = worth, prefix })
}

// StartWith runs the store in dir, on addr, as adjust has set it up.
func StartWith(t testing.TB, dir, addr string, adjust func(*store.Config)) Server {
	t.Helper()
	listener, err := net.Listen("tcp", addr)
	if err != nil {
		t.Fatal(err)
	}
	addr = listener.Addr().String()
	server, client := Config(dir, addr)
	adjust(&server)
	client.Prefix = server.Prefix
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error)
	go func() { done <- store.Serve(ctx, listener, server) }()
	stop := sync.OnceFunc(func() {
		cancel()
		if err := <-done; err != nil {
			t.Errorf("the store failed: %v", err)
		}
	})
	t.Cleanup(stop)
	return Server{dir, addr, client, stop}
}

// Open is bucket.Open for a Config that must be good.
func Open(t testing.TB, c bucket.Config) bucket.Bucket {
	t.Helper()
	b, err := bucket.Open(c)
	if err != nil {
		t.Fatal(err)
	}
	return b
}
