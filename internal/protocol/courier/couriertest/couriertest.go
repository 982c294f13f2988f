// Package couriertest gives tests a leader, a store and scripted nodes, behind real links on loopback.
package couriertest

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
	"sluice.dev/sluice/internal/protocol/link"
	"sluice.dev/sluice/internal/protocol/routes"
)

// Fleets is a cluster as a courier sees it.
type Fleets struct {
	Cluster   cluster.Config
	Store     record.Store
	Publisher *routes.Publisher
	// Woken has the names of the fleets that the leader was asked to wake.
	Woken chan string
	t     testing.TB
}

// New returns a cluster with no leader and no fleet.
func New(t testing.TB) *Fleets {
	return &Fleets{
		t: t, Cluster: cluster.Config{Secret: "secret", Domain: "example.test", TLS: true},
		Store:     record.Store{Bucket: bucket.NewMemory(), Clock: clock.System()},
		Publisher: routes.NewPublisher(), Woken: make(chan string, 100),
	}
}

// Serve serves mux to an audience until the test ends.
func (w *Fleets) Serve(audience cluster.Audience, mux *http.ServeMux) *Listener {
	listener := &Listener{Listener: listenAtNewAddress(), callers: map[string]bool{}}
	handler := http.HandlerFunc(func(answer http.ResponseWriter, r *http.Request) {
		listener.mu.Lock()
		listener.callers[r.RemoteAddr] = true
		listener.mu.Unlock()
		mux.ServeHTTP(answer, r)
	})
	go func() { _ = rpc.Serve(w.t.Context(), listener, w.Cluster.Credentials(audience), handler) }()
	w.t.Cleanup(listener.Cut)
	return listener
}

// usedAddresses has every address at which a test of this process has served.
var usedAddresses sync.Map

// listenAtNewAddress never reuses an address. A test may go on calling one that it has cut, and must not reach another test's node.
func listenAtNewAddress() net.Listener {
	tcp, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		panic(err) // Unlike t.Fatal, this works on any goroutine.
	}
	if _, used := usedAddresses.LoadOrStore(tcp.Addr().String(), true); !used {
		return tcp
	}
	_ = tcp.Close()
	return listenAtNewAddress()
}

// Lead starts a leader that publishes the present Publisher.
func (w *Fleets) Lead() *Listener {
	mux := http.NewServeMux()
	w.Publisher.Mount(mux, func(_ context.Context, fleet string) error {
		w.Woken <- fleet
		return nil
	})
	routes.MountRecords(mux, w.Store)
	listener := w.Serve(cluster.Peers, mux)
	Put(w, cluster.LeaderKey, cluster.Leader{Member: cluster.Member{Addr: listener.Addr().String()}, Epoch: 1})
	return listener
}

// Put writes a record.
func Put[T any](w *Fleets, key string, value T) {
	old, _ := record.Read[T](w.t.Context(), w.Store, key)
	if _, err := record.Swap(w.t.Context(), w.Store, key, old, value); err != nil {
		w.t.Error(err)
	}
}

// BodyLimit is that of every fleet and node.
const BodyLimit = 65 << 20

// AddFleet stores and publishes a fleet of one range, whose ID is its name.
func (w *Fleets) AddFleet(name string) routes.Fleet {
	limits := fleet.DefaultLimits()
	limits.Body = BodyLimit
	_, parent, _ := strings.Cut(name, ".")
	f := fleet.Fleet{ID: name, Name: name, Parent: parent, Releases: []fleet.Release{{Number: 1, Config: fleet.Config{Limits: limits}}}}
	Put(w, fleet.Key(name), f)
	w.Publisher.SetFleet(routes.Describe(f))
	return routes.Describe(f)
}

// Route gives a node all of its fleet.
func Route(epoch uint64, n *Node) []lease.Route {
	return []lease.Route{{Range: keyspace.Root, Epoch: epoch, Node: n.Node}}
}

// Grant stores the lease of a fleet's one range.
func (w *Fleets) Grant(fleet string, epoch uint64, holder lease.Node) {
	Put(w, cluster.DataPrefix(fleet)+lease.Key(keyspace.Root), lease.Lease{Range: keyspace.Root, Epoch: epoch, Holder: holder})
}

// Script is what a node does with each attempt.
type Script func(context.Context, *link.Request) *link.Response

// began is when every range's age was zero.
var began = time.Now()

// Do implements link.Backend. As a node does, it turns away a misdated attempt.
func (s Script) Do(ctx context.Context, r *link.Request) *link.Response {
	if age := time.Since(began); r.IsMisdated(age) {
		return link.TellAge(age)
	}
	return s(ctx, r)
}

// Node is a scripted node.
type Node struct {
	lease.Node
	*Listener
	Server *link.Server
	// Mux takes the node's other calls.
	Mux *http.ServeMux
}

// Node starts a node that no route names yet.
func (w *Fleets) Node(fleet, name string, s Script) *Node {
	mux := http.NewServeMux()
	server := link.Mount(mux, s, link.Limits{BodyBytes: BodyLimit, MemoryBytes: 256 << 20})
	listener := w.Serve(cluster.Nodes(fleet), mux)
	return &Node{lease.Node{Name: name, Addr: listener.Addr().String(), Release: 1}, listener, server, mux}
}

// Holder publishes a new node as the holder of all of "notes".
func (w *Fleets) Holder(epoch uint64, s Script) *Node {
	n := w.Node("notes", fmt.Sprint("node-", epoch), s)
	w.Publisher.SetRoutes("notes", Route(epoch, n))
	return n
}

// Answer is a 200.
func Answer(body string) *link.Response {
	return &link.Response{Outcome: link.Answered, Status: http.StatusOK, Body: []byte(body)}
}

// Says answers everything with body.
func Says(body string) Script {
	return func(context.Context, *link.Request) *link.Response { return Answer(body) }
}

// Describes answers with what matters about a retry.
func Describes(_ context.Context, r *link.Request) *link.Response {
	return Answer(fmt.Sprintf("%s %s retried=%t %s", r.Node, r.ID, r.Retried, r.Body))
}

// Hangs reports each request, and answers none.
func Hangs(arrived chan<- *link.Request) Script {
	return func(ctx context.Context, r *link.Request) *link.Response {
		arrived <- r
		<-ctx.Done()
		return &link.Response{Outcome: link.Unknown}
	}
}

// Listener is a listener whose process can be made to seem dead.
type Listener struct {
	net.Listener
	mu      sync.Mutex
	conns   []net.Conn
	callers map[string]bool
}

func (l *Listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err == nil {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.conns = append(l.conns, conn)
	}
	return conn, err
}

// Accepted counts connections.
func (l *Listener) Accepted() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.conns)
}

// Used counts the connections that have brought a request. A dial that is held up makes others, and closes them unused.
func (l *Listener) Used() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.callers)
}

// HangUp closes the connections, and takes new ones.
func (l *Listener) HangUp() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, conn := range l.conns {
		_ = conn.Close()
	}
}

// Cut closes the connections, and takes no more.
func (l *Listener) Cut() {
	_ = l.Close()
	l.HangUp()
}

// Receive ends the test if nothing comes.
func Receive[T any](t testing.TB, from <-chan T) T {
	t.Helper()
	select {
	case value := <-from:
		return value
	case <-time.After(30 * time.Second):
		t.Fatal("nothing came")
		panic("unreachable")
	}
}
