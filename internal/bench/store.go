package bench

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/store"
)

var errNoStoreAccess = errors.New("the context file has no access to the store: make it with `sluice cluster init --store-access`")

// storeTiming is the part of the store's faults that a workload chooses.
func (w Workload) storeTiming(f store.Faults) store.Faults {
	f.Latency, f.LongTail, f.S3Like, f.S3Share = w.StoreLatency, w.LongTail, w.S3Like, 0
	return f
}

func (w Workload) describeStore() string {
	switch {
	case w.S3Share != 0:
		return fmt.Sprintf("an S3-like store with %v of S3's limits", w.S3Share)
	case w.S3Like:
		return "an S3-like store"
	case w.LongTail:
		return fmt.Sprintf("a store that answers in %v, with a long tail", w.StoreLatency)
	}
	return fmt.Sprintf("a store that answers in %v", w.StoreLatency)
}

// start runs a cluster in dir. Another commit may have no S3-like store, so it is given this program's.
func (s *session) start(ctx context.Context, dir string, own bool) (stop func() error, err error) {
	s.sayf("Starting a cluster of %d hosts, with %s", s.Hosts, s.describeStore())
	options := rig.Options{Sluice: s.cli.Sluice, Dir: dir, Hosts: s.Hosts, StoreLatency: s.StoreLatency}
	stopStore := func() error { return nil }
	switch {
	case s.S3Like && !own && s.Stores > 1:
		return nil, errors.New("other programs are lent an S3-like store of one process: give --stores 1")
	case s.S3Like && !own:
		lent, err := rig.StartStore(ctx, filepath.Join(dir, "lent-store"), "--s3-like")
		if err != nil {
			return nil, err
		}
		options.Args, options.Env = lent.UpFlags()
		s.unlisted, stopStore = []rig.Process{{Role: "store", PID: lent.PID()}}, lent.Stop
	case s.S3Like:
		options.Args = []string{"--store-s3-like"}
	case s.LongTail:
		options.Args = []string{"--store-tail"}
	}
	if own && s.Zones > 0 {
		options.Args = append(options.Args, "--zones", fmt.Sprint(s.Zones))
	}
	if s.Stores > 1 {
		options.Args = append(options.Args, "--stores", fmt.Sprint(s.Stores))
	}
	if s.HTTPS {
		options.Args = append(options.Args, "--tls")
	}
	local, err := rig.Up(ctx, options)
	if err != nil {
		return nil, errors.Join(err, stopStore())
	}
	s.cli, s.local = local.CLI, local
	stopGateway, err := s.startSecureGateway(ctx, local)
	if err != nil {
		return nil, errors.Join(err, local.Stop(), stopStore())
	}
	return func() error { return errors.Join(stopGateway(), local.Stop(), stopStore()) }, nil
}

// adoptStore gives an existing cluster's store the workload's timing until restore is called, if
// SetStore asks for that. Otherwise the workload takes the store's, so that the report is true.
func (s *session) adoptStore(ctx context.Context) (restore func() error, err error) {
	const patience = 10 * time.Second
	asking, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	found, err := store.Faults{}, errNoStoreAccess
	if s.store != nil {
		found, err = s.store.Faults(asking)
	}
	if !s.SetStore {
		// If it did not answer, it is not Sluice's or not ours to ask, and nothing is known to be injected.
		s.StoreLatency, s.LongTail, s.S3Like = found.Latency, found.LongTail, found.S3Like
		return func() error { return nil }, nil
	} else if err != nil {
		return nil, fmt.Errorf("set the store's timing: %w", err)
	}
	restore = func() error {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), patience)
		defer cancel()
		return s.store.SetFaults(ctx, found)
	}
	s.sayf("Making the store %s until the end", s.describeStore())
	if err := s.store.SetFaults(asking, s.storeTiming(found)); err != nil {
		return nil, errors.Join(fmt.Errorf("set the store's timing: %w", err), restore()) // Some of its processes may have obeyed.
	}
	return restore, nil
}
