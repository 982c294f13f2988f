// Package dev runs an app on a cluster of its own, and deploys it again whenever its source changes.
//
// The cluster, each deploy and the log are commands of this very program, so they do and say just what they do when a person runs them.
package dev

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"

	"sluice.dev/sluice/internal/base/proc"
	"sluice.dev/sluice/internal/controller/admin"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/testclock"
)

// Options describe a run.
type Options struct {
	// App is the folder that is deployed, and Dir that of the cluster's data.
	App, Dir string
	Listen   string
	// FeedURL, if set, takes the feed in the place of the fleet file's consumer.
	FeedURL string
	// ReadFleetFile is called before each deploy.
	ReadFleetFile func(app string) (fleet.File, error)
	// Once deploys only the source as it is now, and fails if that does.
	Once bool
	// Orders and Answers, if Once is set, are a test kit's lines of JSON. The run ends with the orders.
	Orders  io.Reader
	Answers io.Writer
	// Log takes what deploys and the app print.
	Log *os.File
	// Live is called when the first release serves.
	Live func(Fleet) error
}

// Fleet says where the app runs.
type Fleet struct {
	Name, ContextFile string
	Cluster           cluster.Context
	// Routed says that its file had routes at the start.
	Routed bool
}

// run is Options, and the fleet once its cluster is ready.
type run struct {
	Options
	Fleet
	// children has the commands that run until the context ends.
	children sync.WaitGroup
	// former has the nodes that a test kit has deployed over.
	former []string
	admin  *admin.Client
}

var errClusterEnded = errors.New("the cluster has stopped")

// Run returns once ctx has ended, and leaves no process behind.
func Run(ctx context.Context, o Options) error {
	file, err := o.ReadFleetFile(o.App)
	if err != nil {
		return err
	}
	var orders <-chan order
	if o.Once {
		ctx, orders = readOrders(ctx, o.Orders)
	}
	r := &run{Options: o, Fleet: Fleet{Name: file.Name, Routed: len(file.Routes) > 0, ContextFile: filepath.Join(o.Dir, "context.json")}}
	running, stop := context.WithCancel(ctx)
	defer r.children.Wait()
	defer stop()
	if err = r.startCluster(running, stop); err == nil {
		defer os.Remove(r.ContextFile) // Otherwise it would hide that of another cluster in the folder.
		if r.Once {
			err = r.serveKit(running, orders)
		} else {
			err = r.deployEachChange(running)
		}
	}
	if ctx.Err() != nil {
		return nil
	}
	return err
}

func (r *run) command(ctx context.Context, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, "/proc/self/exe", append(args, "--context", r.ContextFile)...)
	cmd.Args[0], cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = os.Args[0], r.Log, r.Log, proc.Tied(syscall.SIGTERM)
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	return cmd
}

// startCluster returns once the cluster is ready. It calls ended when that has stopped.
func (r *run) startCluster(ctx context.Context, ended func()) error {
	cmd := r.command(ctx, "up", "--dir", r.Dir, "--listen", r.Listen, "--json")
	cmd.Env = append(os.Environ(), fleet.EnvDevelopment+"="+r.FeedURL)
	if r.Once {
		cmd.Args = append(cmd.Args, "--hosts", "1")
		cmd.Env = append(cmd.Env, testclock.Env+"="+r.clockFile())
	}
	said, stdout := io.Pipe()
	cmd.Stdout = stdout
	r.children.Go(func() {
		defer ended()
		_ = cmd.Run() // It has said why it failed.
		_ = stdout.CloseWithError(errClusterEnded)
	})
	defer said.Close()
	_, err := bufio.NewReader(said).ReadString('\n')
	if err == nil {
		r.Cluster, err = cluster.ReadContext(r.ContextFile)
	}
	return err
}

func (r *run) deployEachChange(ctx context.Context) error {
	for live := false; ctx.Err() == nil; {
		current := r.untilChange(ctx)
		switch err := r.deploy(current, r.App, "--wait"); {
		case err != nil && current.Err() == nil:
			fmt.Fprintf(r.Log, "sluice: %v. It is tried again at the next change.\n", err)
		case err == nil && !live:
			live = true
			if err := r.announce(ctx); err != nil {
				return err
			}
		}
		<-current.Done()
	}
	return errClusterEnded
}

func (r *run) announce(ctx context.Context) error {
	r.children.Go(func() { _ = r.command(ctx, "logs", r.Name, "--follow").Run() }) // The app runs without it.
	return r.Live(r.Fleet)
}

// untilChange returns a context that ends at the next save. So a save does not wait for the verdict on the one before.
func (r *run) untilChange(ctx context.Context) context.Context {
	current, outdate := context.WithCancel(ctx)
	inputs := inputsOf(ctx, r.App)
	deployed := fingerprint(r.App, inputs)
	r.children.Go(func() {
		defer outdate()
		awaitChange(ctx, deployed, func() uint64 { return fingerprint(r.App, inputs) })
	})
	return current
}

// deploy applies the fleet file, but with one node and a rollout that does not wait, and then releases the app.
// The settings go to the live program, since one that has failed would refuse them, and so keep its own fix out.
func (r *run) deploy(ctx context.Context, app string, flags ...string) error {
	file, err := r.ReadFleetFile(app)
	if err != nil {
		return err
	}
	defaults := fleet.DefaultSpec()
	file.Name, file.Nodes, file.Rollout = r.Name, defaults.Nodes, defaults.Rollout
	file.Rollout.Watch, file.Rollout.Rehearse, file.Rollout.Compare = 0, 0, fleet.ReportOnDifference
	file.Team = fleet.TeamPolicy{} // Its one user accepts every change of routes.
	order := fleet.Order{On: fleet.OnLive, Accept: fleet.Routes{fleet.AllRoutes}}
	if _, err := admin.Apply.Call(ctx, admin.NewClient(r.Cluster), admin.NewChange(file.Name, file).Under(order)); err != nil {
		return err
	}
	if r.command(ctx, append([]string{"deploy", r.Name, app, "--accept", fleet.AllRoutes}, flags...)...).Run() != nil {
		return errors.New("the app was not released")
	}
	return nil
}
