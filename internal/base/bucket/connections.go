package bucket

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/base/bucket/wire"
	"sluice.dev/sluice/internal/base/rpc"
)

// class is a kind of request that has connections of its own, so that a log's next
// append never waits behind a restore.
type class int

const (
	reads class = iota
	writes
	bulkReads
	bulkWrites
	checks
	// urgentWrites are too large for writes, and must not wait for bulkWrites.
	urgentWrites
	classCount
)

// smallBytes is the most that a small request sends or asks for.
const smallBytes = 256 << 10

// upTo returns the class for a read or write of size bytes, which is negative if unknown.
func (c class) upTo(size int64) class {
	if size < 0 || size > smallBytes {
		return c + bulkReads
	}
	return c
}

// readsKey has the class that a context's small reads use.
type readsKey struct{}

// WarmingWrites returns a context under which small reads use the connections of small writes. It is for
// a caller that seldom writes and is about to, and whose write should not have to wait for a handshake.
func WarmingWrites(ctx context.Context) context.Context {
	return context.WithValue(ctx, readsKey{}, writes)
}

// Checking returns a context under which small reads have connections of their own. It is for those that an append waits for.
func Checking(ctx context.Context) context.Context { return context.WithValue(ctx, readsKey{}, checks) }

type urgentKey struct{}

// Urgent returns a context under which large writes do not wait for uploads. It is for logs and records, which all of a node's cells wait for.
func Urgent(ctx context.Context) context.Context { return context.WithValue(ctx, urgentKey{}, true) }

const (
	// A handoff sends about a hundred small requests at once. Requests past these limits wait.
	smallConnections = 128
	bulkConnections  = 32
	// An append has three checks.
	checkConnections = 3 * smallConnections
	// More small requests than this at once, in one class, are a burst.
	steadyRequests = 4
	// lateSpell is how long after one abandoned request more are expected.
	lateSpell = 10 * time.Second
	// This is below the time for which S3 and Sluice's store keep an idle
	// connection, so a request seldom meets one that is being closed.
	idleTimeout = 15 * time.Second
	dialTimeout = 5 * time.Second
)

// connections holds the connections to one endpoint. A burst of small requests goes over
// HTTP/2 if the server offers it: with a connection for each, a fleet that starts
// all at once has more than a store process can accept. So do all small requests while some
// are being abandoned. In HTTP/1.1 each of those takes its connection with it, and a store that
// is late would get a TLS handshake for every request. HTTP/1.1 is cheaper for the rest.
type connections struct {
	pooled      [classCount]*http.Transport
	multiplexed [bulkReads]*shared
	inFlight    [bulkReads]atomic.Int32
	offered     atomic.Bool
	// abandoned is when a small request was last given up before its answer, or nil.
	abandoned atomic.Pointer[time.Time]
}

func newConnections(c Config) *connections {
	pools := new(connections)
	for via := range bulkReads {
		pools.pooled[via], pools.pooled[via+bulkReads] = newTransport(c, smallConnections), newTransport(c, bulkConnections)
		pools.multiplexed[via] = newShared(c)
	}
	pools.pooled[checks] = newTransport(c, checkConnections)
	pools.pooled[urgentWrites] = newTransport(c, bulkConnections)
	return pools
}

func newTransport(c Config, limit int) *http.Transport {
	dial := c.Dial
	if dial == nil {
		dial = (&net.Dialer{Timeout: dialTimeout}).DialContext
	}
	var trust *tls.Config
	if c.Pin != "" {
		trust = rpc.PinnedTLS(func(pin string) bool { return slices.Contains(c.Access().Pins, pin) })
	} else if c.CA != "" {
		trust = &tls.Config{RootCAs: c.authorities()}
	}
	return &http.Transport{
		Proxy:               c.Proxies.forRequest,
		DialContext:         dial,
		TLSClientConfig:     trust,
		TLSHandshakeTimeout: dialTimeout,
		MaxConnsPerHost:     limit,
		MaxIdleConnsPerHost: limit,
		IdleConnTimeout:     idleTimeout,
		DisableCompression:  true,
	}
}

// authorities is empty if CA has no certificate.
func (c Config) authorities() *x509.CertPool {
	pool := x509.NewCertPool()
	pool.AppendCertsFromPEM([]byte(c.CA))
	return pool
}

func (pools *connections) roundTrip(request *http.Request, via class) (*http.Response, error) {
	if other, ok := request.Context().Value(readsKey{}).(class); ok && via == reads {
		via = other
	}
	if via == bulkWrites && request.Context().Value(urgentKey{}) != nil {
		via = urgentWrites
	}
	var transport http.RoundTripper = pools.pooled[via]
	if via < bulkReads && pools.offered.Load() {
		defer pools.inFlight[via].Add(-1)
		last := pools.abandoned.Load()
		if pools.inFlight[via].Add(1) > steadyRequests || last != nil && time.Since(*last) < lateSpell {
			transport = pools.multiplexed[via]
		}
	}
	response, err := transport.RoundTrip(request)
	switch {
	case err != nil && via < bulkReads && request.Context().Err() != nil:
		pools.abandoned.Store(new(time.Now()))
	// Upgrade is meant for one hop only, so a proxy in between drops the offer.
	case err == nil && response.ProtoMajor == 1:
		pools.offered.Store(response.Header.Get("Upgrade") == wire.Multiplexing)
	}
	return response, err
}
