package testcluster

import (
	"context"
	"errors"
	"sync"

	"sluice.dev/sluice/internal/bench/check"
	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/traffic"
)

const cellsAtOnce = 32

// Load is recorded traffic to a fleet that runs the notes app.
type Load struct {
	*traffic.Client
	// Stop ends the traffic, and returns once every request has ended.
	Stop func()

	cluster *Cluster
	fleet   string
}

// StartLoad seeds a fleet's cells and sends them traffic in the background.
func (c *Cluster) StartLoad(fleet string, cells int, load traffic.Load) *Load {
	c.t.Helper()
	client := traffic.NewClient(traffic.Target{
		Gateways: []string{c.Rig.Gateway}, Host: rig.Host(fleet), Prefix: "load-", Cells: cells,
	})
	c.t.Cleanup(client.Close)
	c.Must(client.Seed(c.Context(), nil, cellsAtOnce))
	stop, err := client.Start(c.t.Context(), load)
	c.Must(err)
	l := &Load{client, sync.OnceFunc(stop), c, fleet}
	c.t.Cleanup(l.Stop)
	return l
}

// AwaitAnswers returns once n more requests have succeeded.
func (l *Load) AwaitAnswers(n int) {
	l.cluster.t.Helper()
	want := l.Tally().OK + n
	tally := func() (check.Tally, error) { return l.Tally(), nil }
	_, err := rig.Poll(l.cluster.Context(), tally, func(t check.Tally) bool { return t.OK >= want })
	l.cluster.Must(err)
}

// AwaitEveryCell returns once each cell has answered a read begun from now on.
func (l *Load) AwaitEveryCell() {
	l.cluster.t.Helper()
	l.cluster.Must(l.Touch(l.cluster.Context(), cellsAtOnce))
}

// Verify stops the traffic, kills the fleet's nodes and wipes their disks, reads
// every cell back from the store, and checks the whole record against the
// promises. It returns the tally of the traffic alone.
func (l *Load) Verify(excused ...check.Rule) check.Tally {
	c := l.cluster
	c.t.Helper()
	l.Stop()
	tally := l.Tally()
	c.Await(l.fleet, rig.Status.Ready)
	c.Must(l.readBackCold(c.Context()))
	verdict := check.Verify(l.Record())
	c.t.Logf("checked %d requests to %d cells; the traffic had %+v; failures: %v", verdict.Requests, verdict.Cells, tally, l.Record().Failures())
	c.Must(verdict.Err(excused...))
	return tally
}

func (l *Load) readBackCold(ctx context.Context) error {
	nodes, err := l.cluster.Rig.Nodes(ctx, l.fleet)
	if err == nil {
		err = errors.Join(l.cluster.Rig.WipeWarmCopies(ctx), rig.KillAndWipe(ctx, nodes...))
	}
	if err == nil {
		err = l.ReadBack(ctx, nil, cellsAtOnce)
	}
	return err
}
