package bench

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"strings"
	"time"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/traffic"
	"sluice.dev/sluice/internal/bench/worker"
)

// target names cells afresh, since the checker needs them to begin empty.
func (s *session) target(fleet string, cells int) traffic.Target {
	return traffic.Target{
		Gateways: s.gateways, HTTPS: s.https, HTTP2: s.HTTP2, Host: s.host(fleet), Prefix: strings.ToLower(rand.Text()[:5]) + "-", Cells: cells,
	}
}

func (s *session) seed(ctx context.Context, r *Result) error {
	s.sayf("Deploying the first release to %d nodes", s.Nodes)
	program, err := s.Programs.notes(ctx, notesV1)
	if err != nil {
		return err
	}
	first := program
	if s.Agents {
		if first, err = s.Programs.notes(ctx, firstAgents); err != nil {
			return err
		}
	}
	if err := s.apply(ctx, 0); err != nil {
		return err
	}
	began := time.Now()
	if err := s.cli.Deploy(ctx, s.Fleet, first, "--wait"); err != nil {
		return err
	}
	r.add("provision_s", "first deploy", time.Since(began).Seconds())

	cells := worker.Population{Target: s.target(s.Fleet, s.Cells), Sizes: s.Sizes, Width: s.Width}
	if s.Agents {
		if err := s.ageAgents(ctx, cells, program); err != nil {
			return err
		}
		cells.Again = true
	}
	bytes := s.Sizes.Total(s.Cells)
	s.sayf("Writing %s MB to %s cells", grouped(float64(bytes)/1e6), grouped(float64(s.Cells)))
	began = time.Now()
	if err := s.Crew.Seed(ctx, cells); err != nil {
		return err
	}
	r.add("cells", "cells", float64(s.Cells))
	r.add("text_mb", "text in them", float64(bytes)/1e6)
	r.add("seed_s", "seeding", time.Since(began).Seconds())
	if err := s.seedPreviews(ctx, r, program); err != nil || s.Settle <= 0 {
		return err
	}
	s.sayf("Letting the fleet settle under traffic for %v", s.Settle)
	return s.during(ctx, s.load(), func() error { return cmp.Or(pause(ctx, s.Settle), s.awaitMerges(ctx)) })
}

func (s *session) wipe(ctx context.Context, r *Result) error {
	s.sayf("Killing every node and wiping its disk")
	all, err := s.cli.Processes(ctx)
	if err != nil {
		return err
	}
	var nodes []rig.Process
	for _, p := range all {
		if p.Role == "node" && p.Running() {
			nodes = append(nodes, p)
		}
	}
	if len(nodes) < s.Nodes {
		return fmt.Errorf("%d nodes are running, not %d", len(nodes), s.Nodes)
	}
	r.add("wiped", "nodes killed and wiped", float64(len(nodes)))
	if err := s.cli.WipeWarmCopies(ctx); err != nil {
		return err
	}
	return rig.KillAndWipe(ctx, nodes...)
}

func (s *session) readBack(ctx context.Context, r *Result) error {
	s.sayf("Reading every cell back")
	began := s.now(ctx)
	if err := s.Crew.ReadBack(ctx); err != nil {
		return err
	}
	ended := s.now(ctx)
	r.add("read_back_s", "reading every cell back", ended.at.Sub(began.at).Seconds())
	if work, ok := between(began, ended); ok {
		r.add("read_back_store_mb", "read from the store", float64(work.Sum(anything).BytesOut)/1e6)
	}
	return nil
}
