package corpus

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/bench/corpus/sets"
	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/fleet"
)

const (
	// userPause is how long a set's user waits before each request.
	userPause = 100 * time.Millisecond
	// rareVisits is how many visits call the rare routes.
	rareVisits = 200
)

// setFleet is a cluster whose one fleet runs a set's app. It knows that app only through package sets.
type setFleet struct {
	Setup
	set     sets.Set
	env     map[string]string
	dir     string
	local   *rig.Cluster
	traffic sets.Traffic
}

// withFleet starts the set's services and a cluster, seeds a fleet of the base release, and hands that to use.
func (s Setup) withFleet(ctx context.Context, what SetTrial, use func(*setFleet) error) (err error) {
	env, stopServices, err := what.Set.Services()
	if err != nil {
		return err
	}
	defer stopServices()
	f := &setFleet{Setup: s, set: what.Set, env: env, dir: what.Dir, traffic: sets.Traffic{
		BaseURL: "http://" + fleetName + ".localhost", Users: int(s.Rate*userPause.Seconds()) + 1, Pause: userPause, Seed: what.Seed,
	}}
	for i := range s.Cells {
		f.traffic.Cells = append(f.traffic.Cells, fmt.Sprint("user-", i))
	}
	defer func() { err = errors.Join(err, f.stop()) }()
	if err := f.start(ctx); err != nil {
		return err
	}
	if err := f.seed(ctx, what.Base); err != nil {
		return fmt.Errorf("seeding: %w", err)
	}
	return use(f)
}

func (f *setFleet) start(ctx context.Context) (err error) {
	f.local, err = rig.Up(ctx, rig.Options{Sluice: f.Sluice, Dir: f.dir, Hosts: f.Hosts, StoreLatency: f.StoreLatency, Listen: "127.0.0.1:0"})
	if err != nil {
		return err
	}
	found, err := cluster.ReadContext(f.local.Context)
	if err != nil {
		return err
	}
	f.traffic.Client = newClient(strings.TrimPrefix(found.Gateways[0], "http://"), nil).http
	return nil
}

func (f *setFleet) stop() error {
	if f.traffic.Client != nil {
		f.traffic.Client.CloseIdleConnections()
	}
	if f.local == nil {
		return nil
	}
	return f.local.Stop()
}

// restart replaces every process of the cluster, and returns as soon as the fleet serves again.
func (f *setFleet) restart(ctx context.Context) error {
	if err := f.stop(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, f.Patience)
	defer cancel()
	if err := f.start(ctx); err != nil {
		return err
	}
	_, err := rig.Poll(ctx, func() (fleet.Status, error) { return f.status(ctx) }, func(now fleet.Status) bool { return now.Done && now.Health == fleet.Healthy })
	return err
}

func (f *setFleet) status(ctx context.Context) (fleet.Status, error) {
	return rig.JSON[fleet.Status](ctx, f.local.CLI, "status", fleetName)
}

func (f *setFleet) apply(ctx context.Context, last string) error {
	own, _ := json.Marshal(map[string]any{"name": fleetName, "nodes": f.Nodes, "env": f.env}) // JSON is YAML too.
	file, err := Merge(string(own), f.Settings, last)
	if err != nil {
		return err
	}
	return f.local.Apply(ctx, file)
}

func (f *setFleet) deploy(ctx context.Context, program string) error {
	return f.local.Deploy(ctx, fleetName, program, "--wait", "--timeout", f.Patience.String())
}

func (f *setFleet) seed(ctx context.Context, base string) error {
	if err := f.apply(ctx, ""); err != nil {
		return err
	}
	if err := f.deploy(ctx, base); err != nil {
		return err
	}
	const seeders = 16
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(seeders)
	random := rand.New(rand.NewPCG(f.traffic.Seed, 0))
	for _, cell := range f.traffic.Cells {
		size := drawSize(random)
		group.Go(func() error { return f.set.Seed(ctx, f.traffic.Client, f.traffic.BaseURL, cell, size) })
	}
	return group.Wait()
}

// drawSize makes one cell in ten a newcomer's, and one in a hundred large.
func drawSize(random *rand.Rand) int {
	switch n := random.IntN(100); {
	case n < 10:
		return 0
	case n < 99:
		return 1 + random.IntN(80)
	}
	return 1000 + random.IntN(2000)
}

// under plays the set's usual traffic while it does something. Each call has other visits.
func (f *setFleet) under(ctx context.Context, traffic sets.Traffic, do func() error) (sets.Report, error) {
	f.traffic.Seed++
	playing, stop := context.WithCancel(ctx)
	played := make(chan sets.Report, 1)
	go func() { played <- f.set.Play(playing, traffic) }()
	err := do()
	stop()
	return <-played, err
}

// callRareRoutes does nothing if the set has none.
func (f *setFleet) callRareRoutes(ctx context.Context) error {
	if f.set.PlayRare == nil {
		return nil
	}
	traffic := f.traffic
	traffic.Visits = rareVisits
	if report := f.set.PlayRare(ctx, traffic); report.Unexpected > 0 {
		return fmt.Errorf("the base release failed on the rare routes: %q", report.Examples)
	}
	return context.Cause(ctx)
}

// deployUnwatched rolls out each program in turn, under traffic.
func (f *setFleet) deployUnwatched(ctx context.Context, programs []string) error {
	if err := f.apply(ctx, unwatched); err != nil {
		return err
	}
	_, err := f.under(ctx, f.traffic, func() error {
		for _, program := range programs {
			if err := f.deploy(ctx, program); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return f.apply(ctx, "")
}
