package dev

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/proc"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/controller/admin"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/testclock"
	"sluice.dev/sluice/internal/supervisor"
)

// statusPatience bounds a wait for a recovery or a rollout.
const statusPatience = 2 * time.Minute

// order is a line from startFleet, of the npm package.
type order struct {
	Do, Dir string
	Ms      int64
}

// readOrders returns a context that ends with the input. It skips any line that is no order.
func readOrders(ctx context.Context, input io.Reader) (context.Context, <-chan order) {
	ctx, cancel := context.WithCancel(ctx)
	orders := make(chan order, 1)
	go func() {
		defer cancel()
		for lines := bufio.NewScanner(input); lines.Scan(); {
			if o := new(order); json.Unmarshal(lines.Bytes(), o) == nil {
				orders <- *o
			}
		}
	}()
	return ctx, orders
}

func (r *run) clockFile() string { return filepath.Join(r.Dir, "clock") }

// serveKit deploys the app, and then answers each order with a line.
func (r *run) serveKit(ctx context.Context, orders <-chan order) error {
	r.admin = admin.NewClient(r.Cluster)
	if err := testclock.Write(r.clockFile(), 0); err != nil {
		return err
	}
	if err := r.deploy(ctx, r.App, "--wait"); err != nil {
		return err
	}
	for err := r.announce(ctx); ; {
		if err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return errClusterEnded
		case o := <-orders:
			answer := map[string]string{}
			if failure := r.obey(ctx, o); failure != nil {
				answer["error"] = failure.Error()
			}
			err = json.NewEncoder(r.Answers).Encode(answer)
		}
	}
}

func (r *run) obey(ctx context.Context, o order) error {
	switch o.Do {
	case "advance":
		return r.advance(ctx, o.Ms)
	case "crash":
		return r.crash(ctx)
	case "deploy":
		return r.redeploy(ctx, o.Dir)
	}
	return fmt.Errorf("this sluice command cannot %q: install the package of its version", o.Do)
}

func (r *run) advance(ctx context.Context, millis int64) error {
	status, holder, err := r.awaitHolder(ctx, anyHolder)
	if err != nil {
		return err
	}
	config, err := cluster.ReadConfig(filepath.Join(r.Dir, "cluster.json"))
	if err != nil {
		return err
	}
	client := rpc.NewClient(config.Credentials(cluster.Nodes(status.Seen.ID)))
	defer client.Close()
	return testclock.Advance(ctx, client, holder.Addr, millis, func() bool {
		return !slices.ContainsFunc(r.former, func(name string) bool { return name != holder.Name && len(r.processesOf(name)) > 0 })
	})
}

func (r *run) crash(ctx context.Context) error {
	_, lost, err := r.awaitHolder(ctx, anyHolder)
	if err != nil {
		return err
	}
	for _, id := range r.processesOf(lost.Name) {
		if handle, err := proc.Find(id); err == nil { // Otherwise it has ended already.
			handle.Kill()
			handle.Close()
		}
	}
	_, _, err = r.awaitHolder(ctx, func(_ fleet.Status, holder fleet.NodeStatus) bool { return holder.Name != lost.Name })
	return err
}

// redeploy does not wait for the old node to end, since a test may be holding up its tasks.
func (r *run) redeploy(ctx context.Context, app string) error {
	before, old, err := r.awaitHolder(ctx, anyHolder)
	if err != nil {
		return err
	}
	r.former = append(r.former, old.Name)
	if err := r.deploy(ctx, app); err != nil {
		return err
	}
	status, _, err := r.awaitHolder(ctx, func(s fleet.Status, holder fleet.NodeStatus) bool {
		return s.Release > before.Release && (holder.Release == s.Release || s.Verdict != "")
	})
	if err == nil && status.Verdict != "" {
		return errors.New("the release was judged bad: " + status.Verdict)
	}
	return err
}

func anyHolder(fleet.Status, fleet.NodeStatus) bool { return true }

// awaitHolder returns once one node serves every cell, and is as wanted.
func (r *run) awaitHolder(ctx context.Context, wanted func(fleet.Status, fleet.NodeStatus) bool) (fleet.Status, fleet.NodeStatus, error) {

	for began := time.Now(); ; {
		status, err := admin.Status.Call(ctx, r.admin, admin.StatusQuery{Ref: admin.Ref{Fleet: r.Name}})
		holders := slices.DeleteFunc(slices.Clone(status.NodeList), func(n fleet.NodeStatus) bool { return n.Ranges == 0 })
		if err == nil && len(holders) == 1 && holders[0].State == fleet.NodeServing && wanted(status, holders[0]) {
			return status, holders[0], nil
		}
		if err == nil && time.Since(began) > statusPatience {
			err = fmt.Errorf("after %s, the fleet is still %s: %s", statusPatience, status.Phase, status.Reason)
		}
		if err == nil {
			err = clock.Sleep(ctx, clock.System(), 20*time.Millisecond)
		}
		if err != nil {
			return status, fleet.NodeStatus{}, err
		}
	}
}

// processesOf returns a node's process, unless that has ended.
func (r *run) processesOf(node string) (ids []proc.ID) {
	for _, p := range proc.Residents(r.Dir) {
		if p.Command == supervisor.CommandOf(node) {
			ids = append(ids, p.ID)
		}
	}
	return ids
}
