package sockets_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/coder/websocket"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/gateway"
	"sluice.dev/sluice/internal/node/celldb/socketdb"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/launch"
	"sluice.dev/sluice/internal/protocol/lease"
	"sluice.dev/sluice/internal/protocol/link"
	"sluice.dev/sluice/internal/protocol/routes"
)

// front is a world behind a real gateway and real links, with default limits.
type front struct {
	*World
	cluster   cluster.Config
	publisher *routes.Publisher
	addr      string
	client    *http.Client
}

func newFront(t *testing.T, app App) *front {
	return newFrontWith(t, app, gateway.DefaultMemoryBytes)
}

func newFrontWith(t *testing.T, app App, gatewayBytes int64, changes ...func(*launch.Limits)) *front {
	if testing.Short() {
		t.Skip("moves gigabytes")
	}
	f := &front{cluster: cluster.Config{Secret: "secret"}, publisher: routes.NewPublisher()}
	f.World = NewWorld(t, app, append(changes, func(l *launch.Limits) { l.BodyBytes = 64 << 20 })...)
	f.publisher.SetFleet(routes.Fleet{Name: "app", ID: "app", Limits: f.Limits})
	f.publish()
	mux, store := http.NewServeMux(), record.Store{Bucket: bucket.NewMemory(), Clock: clock.System()}
	f.publisher.Mount(mux, nil)
	leader := cluster.Leader{Member: cluster.Member{Addr: f.listen(cluster.Peers, mux)}, Epoch: 1}
	Must(record.Swap(t.Context(), store, cluster.LeaderKey, record.Record[cluster.Leader]{}, leader))
	listener := Must(net.Listen("tcp", "127.0.0.1:0"))
	go func() { // It ends with the test.
		_ = gateway.Run(t.Context(), gateway.Config{Cluster: f.cluster, Bucket: store.Bucket, Listener: listener, MemoryBytes: gatewayBytes})
	}()
	// With a small buffer, a client that does not read soon stalls the gateway.
	dialer := net.Dialer{Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(fd uintptr) {
			Check(syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 128<<10))
		})
	}}
	f.addr, f.client = listener.Addr().String(), &http.Client{Transport: &http.Transport{DialContext: dialer.DialContext}}
	Eventually(t, "the gateway knows the fleet", func() bool { return f.send("/first/read", nil) == "200 4" })
	return f
}

func (f *front) listen(audience cluster.Audience, mux *http.ServeMux) string {
	listener := Must(net.Listen("tcp", "127.0.0.1:0"))
	go func() { _ = rpc.Serve(f.T.Context(), listener, f.cluster.Credentials(audience), mux) }() // It ends with the test.
	return listener.Addr().String()
}

func (f *front) publish() {
	mux := http.NewServeMux()
	f.Mount(mux)
	node := lease.Node{Name: f.Kernel.Name, Addr: f.listen(cluster.Nodes("app"), mux), Release: f.Release()}
	// This must outrank the routes that nodes give, whose addresses mean something only to the world.
	f.publisher.SetRoutes("app", []lease.Route{{Range: keyspace.Root, Epoch: uint64(100 + len(f.Nodes)), Node: node}})
}

func (f *front) deploy(app App) {
	f.App = app
	f.RollOut()
	f.publish()
}

// head sends a request, and leaves its answer's body unread.
func (f *front) head(path string, body []byte) (*http.Response, error) {
	r := Must(http.NewRequestWithContext(f.T.Context(), http.MethodPost, "http://"+f.addr+path, bytes.NewReader(body)))
	r.Host = "app.localhost"
	return f.client.Do(r)
}

// send returns an answer's status, and its length or Sluice's reason.
func (f *front) send(path string, body []byte) string {
	response, err := f.head(path, body)
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	n, err := io.Copy(io.Discard, response.Body)
	if reason := response.Header.Get("Sluice-Error"); reason != "" || err != nil {
		return fmt.Sprint(response.StatusCode, " ", reason, err)
	}
	return fmt.Sprint(response.StatusCode, " ", n)
}

func (f *front) dial(path string) *websocket.Conn {
	conn, _, err := websocket.Dial(f.T.Context(), "ws://"+f.addr+path, &websocket.DialOptions{Host: "app.localhost", HTTPClient: f.client})
	Check(err)
	conn.SetReadLimit(-1)
	f.T.Cleanup(func() { _ = conn.CloseNow() })
	return conn
}

// numbered is a megabyte in which no part equals another of this or any other message.
func numbered(i int) []byte {
	data := make([]byte, 0, 1e6)
	for len(data) < cap(data) {
		data = binary.BigEndian.AppendUint64(data, uint64(i)<<32|uint64(len(data)))
	}
	return data
}

// readNumbered reads messages from up to before to. None may take as long as it takes to drop a stalled client.
func readNumbered(ctx context.Context, conn *websocket.Conn, from, to int) error {
	for i := from; i < to; i++ {
		ctx, cancel := context.WithTimeout(ctx, 15*time.Second)
		_, data, err := conn.Read(ctx)
		cancel()
		if err != nil || !bytes.Equal(data, numbered(i)) {
			return errors.Join(fmt.Errorf("message %d came with %d bytes", i, len(data)), err)
		}
	}
	return nil
}

// bulky is chat with answers as long as the query says, and binary broadcasts.
func bulky() App {
	app := Chat()
	app.Handler = Counter(map[string]http.HandlerFunc{
		"/accept": Accept,
		"/join":   func(_ http.ResponseWriter, r *http.Request) { Must(From(r.Context()).Accept()) },
		"/long": func(w http.ResponseWriter, r *http.Request) {
			w.Write(make([]byte, Must(strconv.Atoi(r.URL.RawQuery))))
		},
		"/say": func(_ http.ResponseWriter, r *http.Request) {
			Check(socketdb.OutboxOf(From(r.Context()).DB).Send(socketdb.Message{Binary: true, Data: Must(io.ReadAll(r.Body))}))
		},
	}).Handler
	return app
}

func (f *front) broadcast(i int) {
	f.T.Helper()
	if got := f.send("/a/say", numbered(i)); got[:3] != "200" {
		f.T.Fatalf("broadcast %d got %s", i, got)
	}
}

func TestClientsThatDoNotReadHarmNoOtherCell(t *testing.T) {
	f := newFront(t, bulky())
	const clients = 150
	var served atomic.Int64
	var group sync.WaitGroup
	reading := make(chan struct{})
	for range clients {
		group.Go(func() {
			switch response, err := f.head("/a/long?8000000", nil); {
			case err != nil:
				t.Error(err)
			case response.StatusCode == http.StatusServiceUnavailable:
				response.Body.Close()
			case response.StatusCode == http.StatusOK:
				served.Add(1)
				<-reading
				response.Body.Close()
			default:
				t.Errorf("a client got %d %s", response.StatusCode, response.Header.Get("Sluice-Error"))
			}
		})
	}
	Eventually(t, "the node has answered or refused all", func() bool {
		return f.Admission.Counts.Outcomes[link.Answered].Load()+f.Admission.Counts.Outcomes[link.Refused].Load() > clients
	})
	for range 9 {
		if got := f.send("/b/long?4000000", nil); got != "200 4000004" {
			t.Errorf("another cell got %s", got)
		}
	}
	close(reading)
	group.Wait()
	f.Expect(f.Request("a", "/read"), fmt.Sprintf("200 n=%d.", served.Load())) // Those that were refused had no effect.
}

func TestClientsOfManyCellsThatDoNotReadMakeWay(t *testing.T) {
	f := newFront(t, bulky())
	const clients = 80 // More than fit in the gateway.
	var served atomic.Int64
	for i := range clients {
		go func() {
			if response, err := f.head(fmt.Sprintf("/%d/long?8000000", i), nil); err == nil && response.StatusCode == http.StatusOK {
				served.Add(1)
			}
		}()
		Eventually(t, "the request has run", func() bool { return f.Traffic().Requests > uint64(i+1) })
	}
	began := time.Now()
	if got := f.send("/b/long?8000000", nil); got != "200 8000004" || time.Since(began) > 20*time.Second {
		t.Errorf("another cell got %s after %v, behind %d stalled answers", got, time.Since(began), served.Load())
	}
}

func TestStalledSubscribersDelayNoOther(t *testing.T) {
	f := newFront(t, bulky())
	var stalled []*websocket.Conn
	for range 300 {
		stalled = append(stalled, f.dial("/a/accept"))
	}
	healthy := f.dial("/a/accept")
	const count = 12
	var longest time.Duration
	for i := range count {
		began := time.Now()
		f.broadcast(i)
		if err := readNumbered(t.Context(), healthy, i, i+1); err != nil {
			t.Fatal(err)
		}
		longest = max(longest, time.Since(began))
	}
	t.Log("the longest wait was", longest)
	var group sync.WaitGroup
	for _, conn := range stalled[:40] { // Those that gave their memory back go on from the same byte.
		group.Go(func() {
			if err := readNumbered(t.Context(), conn, 0, count); err != nil {
				t.Error(err)
			}
		})
	}
	group.Wait()
}

func TestADeployClosesNoSocketThatIsOnlyALittleBehind(t *testing.T) {
	f := newFront(t, bulky())
	f.Open("a", "subscribed")
	f.Expect(f.Handshake("a", "/join", "unsubscribed"), "101 ") // Neither has a gateway.
	var conns []*websocket.Conn
	for range 20 {
		conns = append(conns, f.dial("/a/accept"))
	}
	readAll := func(from, to int) {
		var group sync.WaitGroup
		for _, conn := range conns {
			group.Go(func() {
				if err := readNumbered(t.Context(), conn, from, to); err != nil {
					t.Error(err)
				}
			})
		}
		if group.Wait(); t.Failed() {
			t.FailNow()
		}
	}
	for i := range 80 {
		if f.broadcast(i); i < 70 {
			readAll(i, i+1)
		}
	}
	f.deploy(bulky())
	f.broadcast(80)
	readAll(70, 81)
	f.Expect(f.Poll("a", "subscribed", 0), "410 ")
}

func TestAReleaseWithoutACallbackClosesItsSocketsWithAReason(t *testing.T) {
	app := Chat()
	app.OnMessage = func(ctx context.Context, socket string, _ Message) error {
		return errors.Join(socketdb.Of(From(ctx).DB).SetDrain(socket, true), socketdb.OutboxOf(From(ctx).DB).Send(socketdb.Message{Socket: socket, Data: []byte("part")}))
	}
	f := newFront(t, app)
	draining, sending := f.dial("/a/accept"), f.dial("/a/accept")
	closedWith := func(conn *websocket.Conn, code websocket.StatusCode, callback string) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		err := conn.Write(ctx, websocket.MessageText, []byte("hello"))
		for err == nil {
			_, _, err = conn.Read(ctx)
		}
		if want := (websocket.CloseError{Code: code, Reason: "this release of the app has no " + callback}); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
	closedWith(draining, websocket.StatusInternalError, "OnDrain")
	app.OnMessage = nil
	f.deploy(app)
	closedWith(sending, websocket.StatusUnsupportedData, "OnMessage")
}

func TestPingsAreAnsweredWhileAHandlerRuns(t *testing.T) {
	app, slow := Chat(), NewHoldUp(t)
	echo := app.OnMessage
	app.OnMessage = func(ctx context.Context, socket string, m Message) error {
		slow.Serve(nil, nil)
		return echo(ctx, socket, m)
	}
	f := newFront(t, app)
	conn := f.dial("/a/accept")
	conn.CloseRead(t.Context())
	for range 100 {
		Check(conn.Write(t.Context(), websocket.MessageText, []byte("hello")))
	}
	slow.Await(t, 1)
	ctx, cancel := context.WithTimeout(t.Context(), 6*time.Second)
	defer cancel()
	if err := conn.Ping(ctx); err != nil {
		t.Fatal(err)
	}
	// What a client sent before it closed is still applied, and before OnClose. So the closing handshake waits for the handler.
	time.AfterFunc(200*time.Millisecond, slow.Release)
	Check(conn.Close(websocket.StatusNormalClosure, ""))
	Eventually(t, "all is applied", func() bool { return Describe(<-f.Attempt(f.Request("a", "/read"))) == "200 n=102." })
}

func TestClientsThatStallInAMessageMakeWay(t *testing.T) {
	f := newFront(t, Chat())
	for range 300 {
		Must(Must(f.dial("/a/accept").Writer(t.Context(), websocket.MessageBinary)).Write(make([]byte, 100_000)))
	}
	healthy := f.dial("/a/accept")
	Check(healthy.Write(t.Context(), websocket.MessageText, bytes.Repeat([]byte("x"), 100_000)))
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	if _, _, err := healthy.Read(ctx); err != nil {
		t.Error(err)
	}
}

// Each client sends without waiting, and reads every client's messages in fits and starts, while nodes are replaced and killed.
func TestSocketsUnderPressureLoseAndRepeatNothing(t *testing.T) {
	const writers, each, readers = 4, 10, 300
	app := bulky()
	app.OnMessage = func(ctx context.Context, _ string, m Message) error {
		return socketdb.OutboxOf(From(ctx).DB).Send(socketdb.Message{Binary: true, Data: m.Data})
	}
	f := newFrontWith(t, app, 128<<20) // So little that readers must give batches back.
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	var messages [writers * each][]byte
	for i := range messages {
		messages[i] = numbered(i)[:[]int{8, 70_000, 1e6}[i%3]]
	}
	var group sync.WaitGroup
	var read atomic.Int64
	for r := range readers {
		conn := f.dial("/a/accept")
		group.Go(func() {
			var next [writers]int
			for n := range messages {
				if (n+r)%16 == 0 {
					time.Sleep(time.Second)
				}
				_, data, err := conn.Read(ctx)
				if err != nil {
					t.Errorf("reader %d, after %d messages: %v", r, n, err)
					return
				}
				i := int(binary.BigEndian.Uint32(data))
				if i%each != next[i/each] || !bytes.Equal(data, messages[i]) {
					t.Errorf("reader %d got %d bytes as message %d, after %v", r, len(data), i, next)
					return
				}
				next[i/each]++
				read.Add(1)
			}
		})
	}
	for w := range writers {
		conn := f.dial("/a/join")
		group.Go(func() {
			for _, message := range messages[w*each:][:each] {
				Check(conn.Write(ctx, websocket.MessageBinary, message))
			}
			_ = conn.Close(websocket.StatusNormalClosure, "") // The readers check that all arrived.
		})
	}
	for step := range int64(6) {
		for read.Load() < step*readers*int64(len(messages))/8 && !t.Failed() {
			time.Sleep(time.Millisecond)
		}
		if step%2 == 0 {
			f.Crash()
		} else {
			f.RollOut()
		}
		f.publish()
	}
	group.Wait()
}

func TestOneCellsUnsavedAnswersLeaveRoomForAnothers(t *testing.T) {
	app := bulky()
	handler := app.Handler
	app.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/download" { // It writes nothing, so it needs no append.
			w.Write(make([]byte, 8e6))
		} else {
			handler.ServeHTTP(w, r)
		}
	})
	f := newFront(t, app)
	f.Store.Stalled.Store(true)
	for i := range uint64(36) {
		go f.send("/a/long?8000000", nil)
		Eventually(t, "the request has run or is refused", func() bool { return f.Traffic().Requests > i+1 })
	}
	refused := f.Admission.Counts.Outcomes[link.Refused].Load()
	done, ran := make(chan string, 1), f.Traffic().Requests
	go func() { done <- f.send("/first/download", nil) }()
	Eventually(t, "the other cell's request has run", func() bool { return f.Traffic().Requests > ran })
	f.Store.Stalled.Store(false)
	if got := <-done; got != "200 8000000" {
		t.Errorf("another cell got %s, after %d refusals", got, refused)
	}
}
