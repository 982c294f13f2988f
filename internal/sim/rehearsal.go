package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

const (
	// oddCell is the cell on which some migrations fail.
	oddCell = "odd"
	// rangeTime is what the cells of one range take to rehearse.
	rangeTime = 20 * time.Millisecond
)

// rehearsal is a model of a holder's findings. It advances at each report.
type rehearsal struct {
	found control.Rehearsal
	// order is the standing one, which was last repeated at ordered.
	order            control.RehearsalOrder
	ordered, sampled time.Duration
	// scanned is time that has been worked, and not yet spent on a range.
	scanned time.Duration
	passed  []keyspace.Range
}

func (h *rehearsal) has(r keyspace.Range) bool {
	return slices.ContainsFunc(h.passed, func(whole keyspace.Range) bool { return whole.Covers(r) })
}

func schemaOf(program string) control.Schema {
	if !strings.HasPrefix(program, migrating) {
		return control.Schema{Sum: 1}
	}
	s := control.Schema{Sum: uint64(keyspace.HashOf(program)), Checks: program == badCheck}
	if program == badBlank {
		s.Failure = "migration 2: no such table: notes"
	}
	return s
}

// rehearse does what a holder would have done since its last report.
func (s *simulation) rehearse(n *node, order *control.RehearsalOrder, r *control.Report) {
	if r.Schema = schemaOf(n.digest); order == nil {
		s.set(func() { n.rehearsal.order = control.RehearsalOrder{} })
		return
	}
	stage, now := s.node(order.To.Name), s.Now()
	_, occupied := s.exposure.fleet(order.To.Name)
	away := stage.Dead() || stage.Paused()
	var crashes bool
	s.set(func() {
		h := &n.rehearsal
		if h.found.Release != order.To.Release {
			*h = rehearsal{}
		}
		if h.found.Release != order.To.Release || h.found.Round != order.Round {
			h.found, h.sampled = control.Rehearsal{Release: order.To.Release, Round: order.Round, Cells: control.Tally{Tried: len(h.passed)}}, 0
		}
		elapsed, begins := now-h.ordered, h.order.To != order.To
		if begins || away {
			elapsed = 0
		}
		if h.order, h.ordered, h.found.Obstacle = *order, now, ""; away {
			h.found.Obstacle = stage.Name + " does not answer"
		}
		h.scan(elapsed, stage.program == badCell || stage.program == badCheck && !occupied, s.repaired)
		if !occupied && h.sampled < order.Requests && elapsed > 0 {
			crashes = h.sample(elapsed, stage.program, s.rate+s.fleetRate > 0)
		}
		found := h.found
		found.Sampling, found.Routes = h.sampled < order.Requests, slices.Clone(found.Routes)
		found.Failures, found.Suspects = slices.Clone(found.Failures), slices.Clone(found.Suspects)
		found.Passed = slices.DeleteFunc(slices.Clone(order.Ranges), func(r keyspace.Range) bool { return !h.has(r) })
		if begins { // A holder looks at every range again for each successor.
			found.Passed = nil
		}
		r.Rehearsal = &found

		if s.rehearsed[found.Release] == nil {
			s.rehearsed[found.Release] = &rehearsal{}
		}
		all := s.rehearsed[found.Release]
		all.passed, all.sampled = append(all.passed, slices.DeleteFunc(slices.Clone(found.Passed), all.has)...), max(all.sampled, h.sampled)
	})
	if crashes {
		stage.exit(false)
	}
}

// scan takes the ordered ranges in turn.
func (h *rehearsal) scan(elapsed time.Duration, fussy, repaired bool) {
	h.scanned += elapsed
	for _, r := range h.order.Ranges {
		odd := fussy && !repaired && r.Contains(keyspace.HashOf(oddCell))
		switch failed := h.found.Cells.Failed > 0 && r.Contains(keyspace.HashOf(oddCell)); {
		case h.has(r), failed:
			continue
		case h.scanned < rangeTime:
			return
		case odd:
			h.found.Cells.Failed++
			h.found.Failures = append(h.found.Failures, control.Failure{Fault: control.FaultMigration, Cell: oddCell, Cause: "UNIQUE constraint failed"})
		default:
			h.passed = append(h.passed, r)
		}
		h.found.Cells.Tried, h.scanned = h.found.Cells.Tried+1, h.scanned-rangeTime
	}
	h.scanned = 0
}

// sample tries one request, if there are any, and reports whether that ends the successor.
func (h *rehearsal) sample(elapsed time.Duration, program string, traffic bool) (crashes bool) {
	if h.sampled += elapsed; !traffic {
		return false
	}
	trial := control.Failure{Fault: control.FaultError, Cell: "alice", Route: readRoute, Cause: "status 500"}
	if h.order.Writes && program == badWrites {
		trial.Route = writeRoute
	}
	if h.found.Routes == nil {
		h.found.Routes = []control.RouteTally{{Route: trial.Route}}
	}
	switch h.found.Routes[0].Tried++; {
	case program == crashingReads:
		trial.Fault, trial.Cause = control.FaultCrash, "the node's process ends while it runs this"
		h.found.Suspects, h.sampled = []control.Failure{trial}, 0
		return true
	case program == badReads, trial.Route == writeRoute:
		h.found.Routes[0].Failed++
		h.found.Failures = []control.Failure{trial}
	}
	return false
}

// unrehearsed objects to a lease that brings cells to a release before their rehearsal. Only those may be brought that go
// back to a program which has been on every cell, or whose own release cannot keep a node up.
func (s *simulation) unrehearsed(was, is lease.Lease) error {
	f, _ := s.exposure.fleet("")
	from, known := f.Release(s.floored(was).Floor)
	to, _ := f.Release(is.Floor)
	holder := s.node(was.Holder.Name)
	if !known || is.Floor <= was.Floor || to.SkipsStops() || s.cannotServe(from.Digest) && (holder == nil || s.isLost(holder)) {
		return nil
	}
	var all rehearsal
	var repaired bool
	s.set(func() {
		if repaired = s.repaired; s.rehearsed[to.Number] != nil {
			all = *s.rehearsed[to.Number]
		}
	})
	odd := is.Range.Contains(keyspace.HashOf(oddCell)) && !repaired && (to.Digest == badCell || to.Digest == badCheck)
	switch schema := schemaOf(to.Digest); {
	case !schema.Spares(schemaOf(from.Digest)) && (!all.has(is.Range) || odd || schema.Failure != ""):
		return fmt.Errorf("release %d took range %s, whose cells have not passed its migrations", to.Number, is.Range)
	case s.exposure.samples(to.Number) && all.sampled == 0 && f.Verdict(from) == "" && !s.cannotServe(from.Digest):
		return fmt.Errorf("release %d took range %s before any request was rehearsed", to.Number, is.Range)
	}
	return nil
}
