package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/hugepages"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/base/telemetry"
	"sluice.dev/sluice/internal/base/threads"
	"sluice.dev/sluice/internal/base/workers"
	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/engine/owner"
	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/blackbox"
	"sluice.dev/sluice/internal/node/delivery"
	"sluice.dev/sluice/internal/node/formfiles"
	"sluice.dev/sluice/internal/node/mail"
	"sluice.dev/sluice/internal/node/sched"
	"sluice.dev/sluice/internal/node/sealed"
	"sluice.dev/sluice/internal/protocol/broker"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/feed"
	"sluice.dev/sluice/internal/protocol/launch"
	"sluice.dev/sluice/internal/protocol/link"
	"sluice.dev/sluice/internal/protocol/routes"
	"sluice.dev/sluice/internal/protocol/testclock"
)

// drainTime is how long a node that has stopped waits for its last answers to leave.
const drainTime = 2 * time.Second

// RunLoaded is the life of a process that a supervisor started. It returns nil if the node was retired.
// It loads the app once the node has its settings and its log.
func RunLoaded(load func(launch.Config) (app.Runtime, error)) error {
	config, listener, err := inherit()
	if err != nil {
		return err
	}
	if err := telemetry.SetUpLogs(); err != nil {
		return err
	}
	workers.Yielding.Store(true)
	sched.OwnsProcess.Store(true)
	threads.Follow(context.Background(), config.Limits.Cores)
	go budgetMemory(config.Limits.MemoryBytes) // A collection of a large heap must not delay the start.
	runtime, err := load(config)
	if err != nil {
		return err
	}

	if launch.Sealed() {
		return sealed.Serve(context.Background(), runtime, config, listener)
	}
	go hugepages.Merge(context.Background())
	config.FeedSecret = os.Getenv(feed.SecretName)
	config.TestClock = os.Getenv(testclock.Env)
	blackbox.TraceCrashes(config.Dir)
	var removeTempDir func()
	config.TempDir, removeTempDir = formfiles.OwnTempDir(config.Dir)
	defer removeTempDir()

	if config.Confined {
		config.Store.Dial = Dial
	}
	if config.KeySocket != "" {
		config.Store.Keys = bucket.NewKeys(broker.AskKeys(config.KeySocket))
	}
	config = config.Following()
	store, err := bucket.Open(config.Store)
	if err != nil {
		return err
	}
	slog.Info("node starting", "fleet", config.Fleet, "node", config.Node.Name, "release", config.Node.Release)
	ended := make(chan error, 2)
	go func() { ended <- Serve(context.Background(), runtime, config, store, listener) }()
	go func() { ended <- awaitLackOfFiles() }()
	return <-ended
}

// Serve runs a node until it is retired, when it returns nil, or fenced. If ctx
// ends first, it stops as if it had crashed.
func Serve(ctx context.Context, runtime app.Runtime, config launch.Config, store bucket.Bucket, listener net.Listener) error {
	err := serve(ctx, runtime, config, store, listener)
	if ctx.Err() == nil {
		runtime.ShutDown(ctx)
	}
	return err
}

func serve(ctx context.Context, runtime app.Runtime, config launch.Config, store bucket.Bucket, listener net.Listener) error {
	defer listener.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	config.Credentials = config.Credentials.On(bucket.Slate(store))
	mux := http.NewServeMux()
	e, err := startEngine(ctx, config, store, mux)
	if err != nil {
		return err
	}
	advancer, err := newAdvancer(config.TestClock, e.Time(), runtime)
	if err != nil {
		return err
	}
	n, err := New(runtime, e, config)
	if err != nil {
		return err
	}
	defer n.Close()
	n.Admission.StoreAway = e.StoreStaysAway
	data := record.Store{Bucket: store, Clock: n.Kernel.Clock}
	n.Purger.Store, n.Features.Roster.Beacon.Store, n.Comparison.Store = data, data, data
	n.Outflow.Consumer.Fleet, n.Outflow.Consumer.Secret = config.Fleet, config.FeedSecret
	n.Outflow.Consumer.OfPreview = config.Confined
	if !config.Confined {
		view := routes.OfOwnFleet(n.life, data, config.Depth)
		n.routes = view
		n.Sender.Relay = delivery.NewRelay(view, config)
		n.Questions.Connect(view, config.Credentials)
		n.Inquirer.Others = mail.AskHolders(view, n.client)
	}
	n.Mount(mux)
	config.MountKeys(mux)
	advancer.mount(mux, n)
	n.Kernel.Spans.Mount(ctx, mux, config.Node.Name)
	if config.RollSocket != "" {
		go n.answerRollCalls(ctx, config.RollSocket)
	}
	served := make(chan error, 1)
	go func() { served <- rpc.Serve(ctx, listener, config.Credentials, mux) }()

	select {
	case err := <-served:
		return err
	case <-n.Kernel.Context().Done():
	}
	drain, stop := context.WithTimeout(ctx, drainTime)
	defer stop()
	n.links.Drain(drain)
	if n.retired() {
		n.Tasks.Await(ctx)
	}
	cancel()
	err = <-served // It has let the answer to a retire order leave.
	if cause := context.Cause(n.Kernel.Context()); !errors.Is(cause, engine.ErrRetired) {
		return cause
	}
	return err
}

// Mount serves all that gateways, controllers and operators ask of the node. mux must check credentials.
func (n *Node) Mount(mux *http.ServeMux) {
	control.Mount(mux, n)
	operations := http.NewServeMux()
	n.Operator.Mount(operations)
	n.Purger.Mount(operations)
	n.Restorer.Mount(operations)
	n.Settler.Mount(operations)
	n.Bulk.Mount(operations)
	n.Backups.Mount(operations)
	n.Repairs.Mount(operations)
	n.Inquirer.Mount(operations)
	// Safeguard: checking the epoch of any call.
	mux.Handle("/", rpc.CheckLeader(n.checkEpoch, operations))
	n.Rehearsal.Mount(mux)
	n.Detached.Mount(mux)
	n.Features.Overwriter.Shapes.Mount(mux)
	n.mountHistory(mux)
	registry := telemetry.NewRegistry()
	registry.MustRegister(collector{n})
	telemetry.Mount(mux, withApp{registry, n.Kernel.Runtime, func() string { return n.Kernel.Stamp().Release }})
	n.links = link.Mount(mux, n, link.Limits{BodyBytes: max(n.Kernel.Limits.BodyBytes, delivery.MaxParcelBytes), MemoryBytes: n.Kernel.Limits.SharedBytes() / 4})
	n.links.OnPause, n.links.Renew, n.links.TooLarge = n.doubt, n.Renew, n.Admission.TooLarge
}

// doubt is for a machine whose clocks may have stood still.
func (n *Node) doubt(lost time.Duration) {
	n.Kernel.Calendar.Lost(lost)
	n.Doubt()
}

// checkEpoch refuses a deposed leader.
func (n *Node) checkEpoch(epoch uint64) error {
	return n.CheckOrder(control.Order{LeaderEpoch: epoch, Target: n.Kernel.Name})
}

// inherit takes what the supervisor left for the process.
func inherit() (config launch.Config, _ net.Listener, _ error) {
	if err := launch.CheckEnvironment(); err != nil {
		return config, nil, err
	}
	pipe, socket := os.NewFile(launch.ConfigFD, "config"), os.NewFile(launch.ListenerFD, "listener")
	defer pipe.Close()
	defer socket.Close()
	if err := json.NewDecoder(pipe).Decode(&config); err != nil {
		return config, nil, fmt.Errorf("reading the node's settings: %w", err)
	}
	listener, err := net.FileListener(socket)
	return config, listener, err
}

// startEngine returns once the log is open and the store has shown that its conditional writes are sound.
func startEngine(ctx context.Context, config launch.Config, store bucket.Bucket, mux *http.ServeMux) (*owner.Engine, error) {
	probed := make(chan error, 1)
	go func() { probed <- bucket.Recheck(ctx, store) }()
	e, err := owner.StartNode(ctx, config, store, mux)
	if err != nil {
		return nil, err
	}
	return e, <-probed
}
