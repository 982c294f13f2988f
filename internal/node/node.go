package node

import (
	"context"
	"time"

	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/node/admission"
	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/backup"
	"sluice.dev/sluice/internal/node/bulk"
	"sluice.dev/sluice/internal/node/comparison"
	"sluice.dev/sluice/internal/node/delivery"
	"sluice.dev/sluice/internal/node/detached"
	"sluice.dev/sluice/internal/node/features"
	"sluice.dev/sluice/internal/node/formfiles"
	"sluice.dev/sluice/internal/node/hold"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/mail"
	"sluice.dev/sluice/internal/node/migrator"
	"sluice.dev/sluice/internal/node/operator"
	"sluice.dev/sluice/internal/node/outflow"
	"sluice.dev/sluice/internal/node/overwrite"
	"sluice.dev/sluice/internal/node/purging"
	"sluice.dev/sluice/internal/node/question"
	"sluice.dev/sluice/internal/node/rehearsal"
	"sluice.dev/sluice/internal/node/repair"
	"sluice.dev/sluice/internal/node/restore"
	"sluice.dev/sluice/internal/node/runs"
	"sluice.dev/sluice/internal/node/settle"
	"sluice.dev/sluice/internal/node/snapshot"
	"sluice.dev/sluice/internal/node/sockets"
	"sluice.dev/sluice/internal/node/tasks"
	"sluice.dev/sluice/internal/node/timers"
	"sluice.dev/sluice/internal/node/upkeep"
	"sluice.dev/sluice/internal/protocol/cellmove"
	"sluice.dev/sluice/internal/protocol/launch"
	"sluice.dev/sluice/internal/protocol/link"
	"sluice.dev/sluice/internal/protocol/routes"
)

// Node serves an app. It is a link.Backend and a control.Node. Its fields are its parts, each before those that use it.
type Node struct {
	engine.Engine
	FormFiles *formfiles.Folder
	Kernel    *kernel.Live
	Holds     *hold.Holds
	Features  *features.Set
	Copier    *snapshot.Copier
	Purger    *purging.Purger

	Questions  *question.Service
	Rehearsal  *rehearsal.Service
	Comparison *comparison.Service
	Shrinker   *upkeep.Shrinker
	Surveyor   *upkeep.Surveyor
	Migrator   *migrator.Migrator

	Timers    *timers.Loop
	Arrivals  *timers.Arrivals
	Sender    *delivery.Sender
	Sockets   *sockets.Server
	Mail      *mail.Service
	Outflow   *outflow.Sender
	Inquirer  *mail.Inquirer
	Tasks     *tasks.Runner
	Runs      *runs.Service
	Detached  *detached.Server
	Admission *admission.Server

	Restorer *restore.Restorer
	Settler  *settle.Settler
	Backups  *backup.Server
	Repairs  *repair.Server
	Operator *operator.Commands
	Bulk     *bulk.Server

	// client calls other nodes.
	client *rpc.Client
	// routes is nil on a node that can reach no other.
	routes *routes.View
	// life outlasts the kernel and the engine, until Close. Started tasks run in it.
	life context.Context
	die  context.CancelFunc
	// outsideUsage is that of the app's own processes, if it has any.
	outsideUsage func() app.Usage
	// links is nil until the node is mounted.
	links *link.Server
}

// New starts a node, which runs until the engine stops or Close is called. It
// reads only Node, Dir, TempDir, Credentials, Limits, FixedTimes, Traced and Confined of config.
func New(runtime app.Runtime, e engine.Engine, config launch.Config) (*Node, error) {
	feed := &snapshot.Feed{Engine: e}
	forms := formfiles.NewFolder(config.TempDir, formfiles.Limits{
		Age: time.Duration(config.Limits.HandlerMillis) * time.Millisecond, StaleBytes: config.Limits.DiskBytes / 8,
	})
	k, err := kernel.NewLive(forms.Watch(runtime), feed, config)
	if err != nil {
		return nil, err
	}
	n := &Node{Engine: feed, FormFiles: forms, Kernel: k, Holds: hold.New(k.Clock), client: rpc.NewClient(config.Credentials)}
	n.life, n.die = context.WithCancel(context.Background())
	n.Holds.Restores.OnTimes = k.Pool.SetFixedTimes
	n.Features = features.New(e, n.Holds.Restores.IsOver)
	n.Copier = snapshot.NewCopier(k, feed, config.Dir)
	overwriter := n.Features.Overwriter
	overwriter.Load, overwriter.Shapes = n.Holds.Restores.Load, overwrite.NewShapes(k, n.client)
	overwriter.HasBeenInMove = func(ctx context.Context, cell string) (bool, error) {
		return cellmove.HasSign(ctx, k.Engine.FleetStore(), cell)
	}
	n.Purger = purging.NewPurger(k, overwriter, n.forget) // It adds to the kernel's Program, which a rehearsal copies.
	n.Purger.EraseFiles = forms.Erase

	n.Questions = &question.Service{Kernel: k}
	// Safeguard: a real question is put each time.
	n.Features.Answers = n.Questions.Put
	n.Rehearsal = rehearsal.Start(k, n.client, n.Questions.Put)
	n.Shrinker = upkeep.NewShrinker(k, n.Copier)
	n.Surveyor = upkeep.NewSurveyor(k)
	n.Migrator = migrator.New(k, n.Holds)

	toSealed := n.client
	if config.Confined {
		toSealed = rpc.NewClientThrough(config.Credentials, Dial)
	}
	n.Comparison = comparison.New(k, toSealed)
	var sampler kernel.Sampler = n.Rehearsal
	var onRejected func(*link.Request, int)
	if config.Limits.SampleBytes > 0 {
		sampler, onRejected = samplers{n.Rehearsal, n.Comparison}, n.Comparison.Rejected
	}

	n.Comparison.Ask, n.Questions.Sampler = n.Questions.Put, sampler
	n.Timers = timers.NewLoop(k, n.Features.Timers, n.Holds, sampler)
	n.Arrivals = &timers.Arrivals{Loop: n.Timers}
	n.Sender = delivery.NewSender(k, n.serveOwn)
	n.Sockets = sockets.NewServer(k, n.Features.Hubs, sampler)
	n.Mail = mail.NewService(k, n.Features.Post, n.Sender, n.Holds, sampler)
	n.Outflow = outflow.Start(k)
	n.Inquirer = mail.NewInquirer(k)
	n.Tasks = tasks.NewRunner(n.life, k, n.Features.Roster, n.Sender, sampler, n.Timers.FireOne)
	n.Detached = detached.NewServer(k, n.Tasks)
	n.Runs = &runs.Service{Kernel: k, FireTimer: n.Timers.FireOne}
	n.Admission = &admission.Server{Kernel: k, Detached: n.Detached, Hubs: n.Features.Hubs, Sockets: n.Sockets, Mail: n.Mail, Questions: n.Questions, Tasks: n.Tasks, Sampler: sampler, OnRejected: onRejected}

	n.Restorer = restore.NewRestorer(k, n.Copier, overwriter, n.Holds, n.Purger)
	n.Settler = settle.NewSettler(k, n.Mail, n.Holds, n.Purger, n.Restorer.Pace)
	n.Repairs = repair.NewServer(k, n.Copier, overwriter, n.Holds, n.Settler)
	n.Backups = backup.NewServer(k, n.Copier, overwriter, n.Holds)
	n.Bulk = bulk.NewServer(k, n.Copier, overwriter, n.Holds, n.Restorer.Pace)
	n.Operator = operator.NewCommands(k, n.Copier, overwriter, n.Restorer)

	n.countOutside(runtime)
	k.SetHooks(n.Features, liveHooks{n})
	go n.Timers.Run()
	go n.Timers.WatchClock()
	go forms.Run(n.life)
	return n, nil
}

// Close stops the node's own work. It leaves the engine running.
func (n *Node) Close() {
	n.Kernel.Close()
	n.die()
	n.client.Close()
}

// Do runs one attempt of a request.
func (n *Node) Do(ctx context.Context, r *link.Request) *link.Response { return n.Admission.Do(ctx, r) }

// serveOwn takes in a parcel from one of the node's own cells or tasks.
func (n *Node) serveOwn(ctx context.Context, r *link.Request) (*link.Response, error) {
	return n.Admission.Serve(ctx, r)
}

// forget takes the names of purged cells out of all that the node reports.
func (n *Node) forget(purged func(cell string) bool) {
	n.Kernel.Evidence.Forget(purged)
	n.Rehearsal.Forget(purged)
	n.Comparison.Forget(purged)
	n.Kernel.Running.Forget(purged)
	n.Kernel.Spans.Forget(purged)
	n.Kernel.Memos.Forget(purged)
	n.Migrator.Forget(purged)
}
