package supervisor

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/proc"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/protocol/broker"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/host"
	"sluice.dev/sluice/internal/protocol/launch"
	"sluice.dev/sluice/internal/protocol/lease"
	"sluice.dev/sluice/internal/testkit"
)

var (
	credentials = rpc.Credentials{Token: "test"}
	client      = rpc.NewClient(credentials)
)

const notesID = "id-of-notes"

// The test program is also the node.
func TestMain(m *testing.M) {
	if os.Getenv(launch.EnvProtocol) == "" {
		os.Exit(m.Run())
	}
	var config launch.Config
	if err := json.NewDecoder(os.NewFile(launch.ConfigFD, "config")).Decode(&config); err != nil {
		panic(err)
	}
	if launch.Sealed() {
		panic(serveSealed(config))
	}
	dial := (&net.Dialer{}).DialContext
	if config.Confined {
		dial = broker.NewDialer(os.NewFile(launch.BrokerFD, "broker")).DialContext
	}
	mux := http.NewServeMux()
	rpc.Handle(mux, "/do", func(ctx context.Context, order string) (string, error) {
		switch verb, rest, _ := strings.Cut(order, " "); verb {
		case "env":
			return strings.Join(os.Environ(), " "), nil
		case "proxies":
			return fmt.Sprint(config.Store.Proxies), nil
		case "relays":
			return config.Relays.Token, nil
		case "print":
			fmt.Println(rest)
		case "spill":
			return "", os.WriteFile(filepath.Join(os.TempDir(), "upload"), []byte(rest), 0o600)
		case "flood":
			fmt.Print(strings.Repeat("line of sixteen\n", 3*keptLogBytes/16))
		case "note":
			return "", noteInBox(rest)
		case "exit":
			os.Exit(len(rest))
		case "dial", "ask":
			conn, err := dial(ctx, "tcp", rest)
			if err != nil {
				return "", err
			}
			if verb == "ask" {
				fmt.Fprint(conn, "?")
			}
			greeting, err := io.ReadAll(conn)
			return string(greeting), err
		default:
			return "", hog(verb)
		}
		return "", nil
	})
	panic(rpc.Serve(context.Background(), testkit.Must(net.FileListener(os.NewFile(launch.ListenerFD, "port"))), config.Credentials, mux))
}

// hog takes several times what a confined test node is allowed, and keeps it.
func hog(what string) error {
	var kept []any
	for i := range 700 {
		switch what {
		case "memory":
			kept = append(kept, strings.Repeat("x", 300<<10))
		case "threads":
			go func() {
				runtime.LockOSThread()
				time.Sleep(time.Hour)
			}()
		case "disk", "deleted-files":
			file := testkit.Must(os.Create(fmt.Sprint(i)))
			kept = append(kept, file, testkit.Must(file.Write(make([]byte, 200<<10))))
			if what == "deleted-files" {
				_ = os.Remove(file.Name())
			}
		}
	}
	time.Sleep(time.Minute)
	runtime.KeepAlive(kept) // Otherwise a collection closes the files, and frees the memory.
	return fmt.Errorf("still alive with %d things", len(kept))
}

type program struct {
	digest     string
	compressed []byte
}

func pack(content []byte) program {
	sum := sha256.Sum256(content)
	return program{hex.EncodeToString(sum[:]), testkit.Must(zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest))).EncodeAll(content, nil)}
}

var nodeProgram = sync.OnceValue(func() program { return pack(testkit.Must(os.ReadFile(testkit.Must(os.Executable())))) })

func storeWith(programs ...program) *bucket.Memory {
	store := bucket.NewMemory()
	for _, p := range programs {
		testkit.Must(store.Put(context.Background(), cluster.ProgramKey(p.digest), p.compressed, bucket.Condition{}))
	}
	return store
}

// testHost is a supervisor on a real port.
type testHost struct {
	host.Host
	t      *testing.T
	config Config
	order  host.Order
	addr   string
	stop   func()
	// running is the supervisor itself.
	running *Supervisor
}

func newHost(t *testing.T, config Config) *testHost {
	config.Name, config.Dir, config.Peers = "host", t.TempDir(), client
	config.Ports.Bind, config.Ports.Advertise = "127.0.0.1", "localhost"
	if config.Bucket == nil {
		config.Bucket = storeWith(nodeProgram())
	}
	config.Uncapped = config.Bucket
	h := &testHost{t: t, config: config, order: host.Order{LeaderEpoch: 5, Target: "host"}}
	h.open()
	t.Cleanup(func() { h.stop() })
	return h
}

func (h *testHost) open() {
	s, listener, mux := testkit.Must(Open(h.config)), testkit.Must(net.Listen("tcp", "127.0.0.1:0")), http.NewServeMux()
	s.Mount(mux)
	ctx, cancel := context.WithCancel(context.Background())
	go func() { _ = rpc.Serve(ctx, listener, credentials, mux) }()
	h.addr, h.running = listener.Addr().String(), s
	h.Host, h.stop = host.Dial(client, h.addr), func() { cancel(); s.Close() }
}

// restart runs meanwhile between two lives of the supervisor.
func (h *testHost) restart(meanwhile func()) {
	h.stop()
	meanwhile()
	h.open()
}

func (h *testHost) startOrder(name string) host.StartOrder {
	return host.StartOrder{
		FetchOrder: host.FetchOrder{Order: h.order, Digest: nodeProgram().digest},
		Config: launch.Config{
			FleetID: notesID, Fleet: "notes", Node: lease.Node{Name: name, Release: 1}, Credentials: credentials,
			Limits: launch.Limits{MemoryBytes: 32 << 20, DiskBytes: 1 << 20},
		},
	}
}

func (h *testHost) start(o host.StartOrder) host.Process {
	h.t.Helper()
	p, err := h.Start(h.t.Context(), o)
	if err != nil {
		h.t.Fatal(err)
	}
	if id, err := proc.Identify(p.PID); err == nil {
		h.t.Cleanup(func() { end(id) })
	}
	return p
}

func end(id proc.ID) {
	if handle, err := proc.Find(id); err == nil {
		handle.Kill()
		_ = handle.Wait()
		handle.Close()
	}
}

func (h *testHost) process(name string) (host.Process, uint64) {
	state := testkit.Must(h.Watch(h.t.Context(), host.WatchOrder{Order: h.order}))
	for _, p := range state.Processes {
		if p.Node.Name == name {
			return p, state.Version
		}
	}
	return host.Process{}, state.Version
}

// awaitExit fails if an exit does not wake a watcher.
func (h *testHost) awaitExit(name string) host.Process {
	h.t.Helper()
	ctx, cancel := context.WithTimeout(h.t.Context(), 30*time.Second)
	defer cancel()
	for {
		p, version := h.process(name)
		if p.Exited {
			return p
		}
		if _, err := h.Watch(ctx, host.WatchOrder{Order: h.order, Known: version, Wait: time.Hour}); err != nil {
			h.t.Fatalf("%s has not exited: %v", name, err)
		}
	}
}

func (h *testHost) log(q host.LogQuery) string {
	body := testkit.Must(host.Logs(h.t.Context(), client, h.addr, notesID, q))
	defer body.Close()
	return string(testkit.Must(io.ReadAll(body)))
}

func tell(p host.Process, order string) (string, error) {
	return rpc.Call[string](context.Background(), client, p.Node.Addr, "/do", order)
}

func wantStatus(t *testing.T, what string, err error, status int) {
	t.Helper()
	if refusal, ok := errors.AsType[*rpc.Error](err); !ok || refusal.Status != status {
		t.Errorf("%s: got %v, want status %d", what, err, status)
	}
}

func failure[T any](_ T, err error) error { return err }
