package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/bench/check"
	"sluice.dev/sluice/internal/bench/traffic"
	"sluice.dev/sluice/internal/bench/worker"
)

// mostBystanders bounds the cells that the step restore keeps busy and does not harm.
const mostBystanders = 10_000

// restore has a release blank the notes of some new cells and add one, and times what it takes to undo that. Their
// record knows nothing of the harm, so reading them back checks that each is as it was. The seeded cells get the traffic.
//
// Further cells are busy under that release without being harmed, and are written after the rollback. The restore must take none of them.
func (s *session) restore(ctx context.Context, r *Result) error {
	return s.restoreAfter(ctx, r, func() error { return nil })
}

// coldRestore leaves the nodes nothing but the store to read the cells and their past from.
func (s *session) coldRestore(ctx context.Context, r *Result) error {
	struck := *s
	struck.Faults = true
	return struck.restoreAfter(ctx, r, func() error { return s.wipe(ctx, r) })
}

func (s *session) restoreAfter(ctx context.Context, r *Result, mishap func() error) error {
	s.sayf("Writing to %s further cells", grouped(float64(s.Victims)))
	victims, witness := s.target(s.Fleet, s.Victims), worker.Crew{worker.NewLocal(ctx)}
	if err := witness.Seed(ctx, worker.Population{Target: victims, Sizes: s.Sizes, Width: s.Width}); err != nil {
		return err
	}
	bystanders := traffic.NewClient(s.target(s.Fleet, min(s.Victims, mostBystanders)))
	defer bystanders.Close()
	if err := bystanders.Seed(ctx, nil, s.Width); err != nil {
		return err
	}
	bad, err := s.doHarm(ctx, victims)
	if err == nil {
		s.sayf("Sending keyed reads and sockets to other cells")
		err = bystanders.Linger(ctx, s.Width)
	}
	if err != nil {
		return err
	}
	var undo struct{ Undo struct{ Cells int } }
	var result struct{ Restored int }
	w := stopwatch{session: s, ctx: ctx, result: r}
	if w.decode(w.measure("rollback", 1, "rollback", s.Fleet, "--wait", "--json"), &undo); w.err != nil {
		return w.err // The traffic would be harmed too.
	}
	if err := bystanders.Seed(ctx, nil, s.Width); err != nil {
		return err
	}
	command := []string{"fleet", "restore", s.Fleet, "--before-release", strconv.Itoa(bad), "--json"}
	t, err := s.underTraffic(ctx, s.load(), 0, func() error {
		w.measure("fleet restore --dry-run", 1, append(command, "--dry-run")...)
		if err := mishap(); err != nil {
			return err
		}
		s.sayf("Restoring")
		began := time.Now()
		w.decode(w.run(append(command, "--yes", "--wait")...), &result)
		r.headline("fleet_restore_s", "restoring them", time.Since(began).Seconds())
		return w.err
	})
	if err != nil {
		return err
	}
	r.describe(t)
	s.judge(r, t)
	if r.headline("restored", "cells restored", float64(result.Restored)); result.Restored != s.Victims || undo.Undo.Cells != s.Victims {
		r.missf("the release wrote to %d cells; the rollback counted %d, and %d were restored", s.Victims, undo.Undo.Cells, result.Restored)
	}
	s.sayf("Checking each of them")
	if err := errors.Join(witness.ReadBack(ctx), bystanders.ReadBack(ctx, nil, s.Width)); err != nil {
		return err
	}
	verdict, err := witness.Verify(ctx)
	return errors.Join(err, verdict.Err(), check.Verify(bystanders.Record()).Err())
}

// doHarm returns the number of a release that has written to every victim.
func (s *session) doHarm(ctx context.Context, victims traffic.Target) (release int, _ error) {
	s.sayf("Deploying a release whose writes blank every earlier note")
	program, err := s.Programs.notes(ctx, blankingNotes)
	if err != nil {
		return 0, err
	}
	if err := s.apply(ctx, 0); err != nil {
		return 0, err
	}
	var made struct{ Release int }
	w := stopwatch{session: s, ctx: ctx}
	if w.decode(w.run("deploy", s.Fleet, program, "--accept", "all", "--wait", "--json"), &made); w.err != nil {
		return 0, w.err
	}
	vandal := traffic.NewClient(victims)
	defer vandal.Close()
	return made.Release, vandal.Seed(ctx, nil, s.Width)
}

func (w *stopwatch) run(args ...string) (output []byte) {
	if w.err == nil {
		output, w.err = w.cli.Run(w.ctx, args...)
	}
	return output
}

func (w *stopwatch) decode(output []byte, into any) {
	if w.err == nil {
		w.err = json.Unmarshal(output, into)
	}
}

// pastCell is a cell that has some notes before a point, and gets more after it.
type pastCell struct {
	label                    string
	before, after, noteBytes int
}

// history times the commands that read and bring back the past of one cell.
func (s *session) history(ctx context.Context, r *Result) error {
	cells := []pastCell{{"small", 1, 1, 3000}, {"50000 commits", 1, 50_000, 100}, {"100 MB", 100, 1, 1e6}}
	client := traffic.NewClient(s.target(s.Fleet, len(cells)))
	defer client.Close()
	write := func(count func(pastCell) int) error {
		for i, c := range cells {
			writes, ctx := errgroup.WithContext(ctx)
			writes.SetLimit(min(max(1e6/c.noteBytes, 1), 128))
			for range count(c) {
				writes.Go(func() error { return client.Write(ctx, uint32(i), c.noteBytes).Err() })
			}
			if err := writes.Wait(); err != nil {
				return err
			}
		}
		return nil
	}
	err := write(func(c pastCell) int { return c.before })
	point := time.Now().Truncate(time.Second).Add(time.Second)
	if err == nil {
		err = pause(ctx, time.Until(point))
	}
	if err == nil {
		err = write(func(c pastCell) int { return c.after })
	}
	if err != nil {
		return err
	}
	return s.timeCommands(ctx, r, func(w *stopwatch) {
		for i, c := range cells {
			w.pastCommands(c, client.Name(uint32(i)), point)
		}
	})
}

func (w *stopwatch) pastCommands(c pastCell, name string, point time.Time) {
	const count = "SELECT count(*) FROM notes WHERE length(text) > 0"
	command := func(verb string, at time.Time, args ...string) []string {
		return append([]string{"cell", verb, w.Fleet, name, "--at", at.Format(time.RFC3339), "--json"}, args...)
	}
	expect := func(output []byte, want int) {
		var got struct{ Rows [][]int }
		if w.decode(output, &got); w.err == nil && got.Rows[0][0] != want {
			w.err = fmt.Errorf("the cell of %s has %d notes, want %d", c.label, got.Rows[0][0], want)
		}
	}
	label := ", " + c.label
	w.measure("cell history"+label, readRepeats, "cell", "history", w.Fleet, name)
	expect(w.measure("cell query --at"+label, readRepeats, command("query", point, count)...), c.before)
	w.measure("cell export --at"+label, readRepeats, command("export", point, filepath.Join(w.scratch, "past.db"), "--force")...)
	var restored struct{ ID int }
	w.decode(w.measure("cell restore"+label, 1, command("restore", point)...), &restored)
	expect(w.run("cell", "query", w.Fleet, name, count, "--json"), c.before)
	w.measure("undoing that"+label, 1, "fleet", "restore", w.Fleet, "--undo", strconv.Itoa(restored.ID), "--yes", "--wait")
	expect(w.run("cell", "query", w.Fleet, name, count, "--json"), c.before+c.after)
}
