// Package up runs a whole cluster on one machine, each role as a process.
package up

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/proc"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/cli/custody"
	"sluice.dev/sluice/internal/controller/admin"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// Options describe a cluster. Stores, TLS and S3 are fixed when its directory is first used.
type Options struct {
	Dir                     string
	Hosts, Gateways, Stores int
	// Zones, if above one, is how many the hosts are dealt into.
	Zones int
	// Listen is the first gateway's address. Others get free ports beside it.
	Listen, Domain, PreviewDomain string
	StoreLatency                  time.Duration
	StoreLongTail                 bool
	StoreS3Like                   bool
	TLS                           bool
	// S3, if it has endpoints, takes the place of the store processes.
	S3 bucket.Config
	// AcceptLoss gives up the writes that the store lacks.
	AcceptLoss bool
	// Log gets a line for each process that dies.
	Log io.Writer
	// Ready is called once the context file at path has been written.
	Ready func(path string, c cluster.Context)
}

// ErrMismatch means that the options do not fit the cluster that the directory already has.
var ErrMismatch = errors.New("the directory's cluster was made with other settings")

// Run keeps the cluster running until ctx ends, and leaves no process behind. It
// reaps every child of the calling process, which must therefore start no other.
func Run(ctx context.Context, o Options) (err error) {
	if o.Dir, err = filepath.Abs(o.Dir); err != nil {
		return err
	}
	lock, err := proc.LockDir(o.Dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	contextFile := filepath.Join(o.Dir, "context.json")
	if err := errors.Join(os.RemoveAll(contextFile), os.MkdirAll(filepath.Join(o.Dir, "logs"), 0o700)); err != nil {
		return err
	}
	layout, err := lay(o)
	if err != nil {
		return err
	}
	defer layout.close()
	if err := checkRoom(layout.of(stores)); err != nil {
		return err
	}
	keeper, err := newKeeper(o.Log)
	if err != nil {
		return err
	}
	defer keeper.stop()
	starting, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	keeper.onFailure(cancel)
	if err := startAll(starting, layout, keeper, o.AcceptLoss); err != nil {
		if ctx.Err() != nil {
			return nil
		}
		if strings.Contains(err.Error(), bucket.AcceptLoss) {
			return fmt.Errorf("%w\nThat command needs the store to run, so here use `sluice up --accept-loss` once", err)
		}
		return err
	}
	keeper.onFailure(nil)
	if err := cluster.WriteFile(contextFile, layout.context); err != nil {
		return err
	}
	o.Ready(contextFile, layout.context)
	<-ctx.Done()
	return nil
}

// startAll returns once a leader lists every process. The controllers start last, so
// that the leader's first look finds every host, and the first fleet is spread over all.
func startAll(ctx context.Context, l *layout, k *keeper, acceptLoss bool) error {
	defer time.AfterFunc(slowStart, func() { tellOfSlowStart(k.log, l.members) }).Stop()
	if err := startStores(ctx, l, k, acceptLoss); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	_, objects, err := l.config.Connect(ctx)
	if err != nil {
		return err
	}
	roster := cluster.Roster{Store: record.Store{Bucket: objects, Clock: clock.System()}, Prefix: cluster.HostsPrefix}
	if err := k.startEach(l.of(gateways, hosts)); err != nil {
		return err
	}
	if err := await(ctx, len(l.of(hosts)), func() ([]cluster.Member, error) { return roster.Members(ctx) },
		func(m cluster.Member) bool { return k.runs(m.Name, m.PID) }); err != nil {
		return err
	}
	if err := k.startEach(l.of(controllers)); err != nil {
		return err
	}
	client := admin.NewClient(l.context)
	return await(ctx, len(l.members), func() ([]fleet.Process, error) { return admin.Processes.Call(ctx, client, admin.None{}) },
		func(p fleet.Process) bool { return k.runs(p.Name, p.PID) })
}

// startStores leaves the store fit for the other roles. Those of a directory are the only ones that use it, so its ports may have changed.
func startStores(ctx context.Context, l *layout, k *keeper, acceptLoss bool) error {
	own := l.of(stores)
	err := k.startEach(own)
	if err == nil && len(own) > 0 {
		err = custody.Readdress(ctx, l.config)
	}
	if err == nil && acceptLoss {
		_, err = custody.Accept(ctx, l.config, custody.AcceptOptions{Loss: true, Progress: func(format string, args ...any) { fmt.Fprintf(k.log, format+"\n", args...) }})
	}
	return err
}

// await returns once count of the things listed are present.
func await[T any](ctx context.Context, count int, list func() ([]T, error), present func(T) bool) error {
	for {
		listed, _ := list() // A process that cannot start ends ctx, with a better reason.
		if len(slices.DeleteFunc(listed, func(item T) bool { return !present(item) })) >= count {
			return nil
		}
		if err := clock.Sleep(ctx, clock.System(), 10*time.Millisecond); err != nil {
			return err
		}
	}
}
