package admin

import (
	"cmp"
	"context"
	"net/http"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/controller/audit"
	"sluice.dev/sluice/internal/controller/chart"
	"sluice.dev/sluice/internal/controller/dashboard"
	"sluice.dev/sluice/internal/controller/restorer"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
	"sluice.dev/sluice/internal/protocol/purge"
)

// Controller is what the API needs of a controller. Its methods fail with
// fleet.ErrNotLeader on a standby, and with fleet.ErrUnknown for a wrong name.
type Controller interface {
	Leader() (leader cluster.Leader, leading bool)
	// Confirmed reports whether this controller leads, and the store shows that no other can have taken over.
	Confirmed() bool
	// Update swaps a fleet's record for what change makes of it. Change may run
	// more than once, and gets a fleet that does not exist if there is none. A
	// deletion under way is waited out first.
	Update(ctx context.Context, name string, change func(fleet.Fleet) (fleet.Fleet, error)) (fleet.Fleet, error)
	Fleet(name string) (fleet.Fleet, error)
	Fleets() ([]fleet.Fleet, error)
	// Status waits while the status has the known version, until ctx ends. It is
	// never older than an Update that has returned.
	Status(ctx context.Context, name string, known uint64) (fleet.Status, error)
	// DryRun says how far a release has been rehearsed. That goes on only while the request is repeated.
	DryRun(name, request string, release fleet.Release) (fleet.DryRun, error)
	// TryRollback tries the target of a plan on the schema and data that cells have now. It takes a few seconds at most.
	TryRollback(ctx context.Context, name string, plan fleet.RollbackPlan) (fleet.RollbackTrial, error)
	// Events and Record take an empty name for the cluster's own events.
	Events(ctx context.Context, name string, after uint64) ([]fleet.Event, error)
	// Record returns once the event is in the store. One that repeats an earlier event's Call is not added again.
	Record(ctx context.Context, name string, e fleet.Event) error
	Processes(ctx context.Context) ([]fleet.Process, error)
	Traffic(name string) (chart.Traffic, error)
	// Time is the cluster's.
	Time() clock.Reading
	// AwaitTime returns once a time has come, or a fresh reading of the store's clock has shown that it is in the future.
	AwaitTime(ctx context.Context, at time.Time) error
	// UnknownTime says why the controller takes no seat although one is free, or is empty.
	UnknownTime() string
	Hosts() ([]fleet.HostStatus, error)
	Drain(ctx context.Context, host string, drained bool) error
	// Holders wakes the fleet if it sleeps. If some ranges are named, it may leave out the rest.
	// With a cellops.Damaged it still returns the other ranges.
	Holders(ctx context.Context, name string, only ...keyspace.Range) (map[keyspace.Range]lease.Node, error)
	// Outdated reports whether some of the holders run a program of an earlier version.
	Outdated(name string) (bool, error)
	// Reporting returns the nodes that have not been given up, and have said which ranges they hold.
	Reporting(name string) ([]string, error)
	// NotePurge tells of an intent that a node has stored.
	NotePurge(ctx context.Context, name string, id purge.ID) error
	// Guide returns the address of a node with the most of the migrations that cells may have, or none.
	Guide(name string) (string, error)
	// Rekey seals all that fleets keep under the cluster's earlier secrets anew.
	Rekey(ctx context.Context) error
	// Restorer returns what runs a fleet's restores.
	Restorer(name string) (*restorer.Restorer, error)
}

// Config is what a server is made of.
type Config struct {
	Controller Controller
	Cluster    cluster.Config
	// Bucket is the whole of the cluster's store.
	Bucket bucket.Bucket
	// Issuer, unless nil, is asked whether a preview could get credentials before one is created.
	Issuer bucket.Issuer
	// Refusals, unless nil, takes the place of the server's own, so that its owner can save them as the process ends.
	Refusals *audit.Refusals
	// Development is nil unless the cluster is that of `sluice dev`.
	Development *fleet.Development
	// CheckRivals, unless nil, fails if another controller may lead. It is asked when the store cannot tell.
	CheckRivals func(context.Context) error
}

type server struct {
	Config
	routes      routes
	tokens      *tokenBook
	refusals    *audit.Refusals
	store       record.Store
	peers       *rpc.Client
	transfers   sharedClients
	vault       fleet.Vault
	credentials rpc.Credentials
	// Preview tokens queue apart, so that their slow uploads cannot hold up an operator's.
	uploads, previewUploads chan struct{}
	sweeper                 *sweeper
	domainsTurn             chan struct{}
	// charging is held while an upload is counted toward a quota.
	charging sync.Mutex

	mu sync.Mutex
	// creating counts the requests under way for each preview. They count toward its parent's quota.
	creating map[string]int
}

// NewServer returns the API, which checks its callers' credentials itself. A standby serves it through the leader.
func NewServer(c Config) http.Handler {
	s := newServer(c)
	front := http.NewServeMux()
	front.Handle("GET "+dashboard.Path, dashboard.Handler())
	front.Handle("/", forwarder{c.Controller, rpc.NewClient(s.credentials), s.authenticate(refuseOtherVersions(s.routes.handler()))})
	return front
}

func newServer(c Config) *server {
	s := &server{
		Config:         c,
		routes:         routes{},
		tokens:         newTokenBook(),
		store:          record.Store{Bucket: c.Bucket, Clock: clock.System()},
		peers:          rpc.NewClient(c.Cluster.Credentials(cluster.Peers)),
		vault:          fleet.NewVault(c.Cluster),
		credentials:    c.Cluster.Credentials(cluster.Admin),
		uploads:        make(chan struct{}, parallelUploads),
		previewUploads: make(chan struct{}, parallelUploads),
		domainsTurn:    make(chan struct{}, 1),
		creating:       map[string]int{},
	}
	s.sweeper = &sweeper{store: s.store, pace: rate.Sometimes{Interval: sweepEvery}}
	s.refusals = cmp.Or(c.Refusals, audit.NewRefusals(audit.Trail{Store: s.store}))
	s.mountLeader()
	s.mountChanges()
	s.mountPolicy()
	s.mountQueries()
	s.mountPrograms()
	s.mountCells()
	s.mountSeeds()
	s.mountHistory()
	s.mountExamples()
	s.mountPurge()
	s.mountMigration()
	s.mountBackup()
	s.mountRepair()
	s.mountLogs()
	s.mountLookups()
	s.mountTokens()
	s.mountAudit()
	s.mountRotation()
	s.mountSessions()
	return s
}
