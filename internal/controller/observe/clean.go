package observe

import (
	"fmt"
	"slices"
	"strings"

	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/evidence"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

// This file makes what a node says fit to keep and to show. It may be a preview's, and may quote a secret.

const mostSchemas, mostSuspensions = 256, 8

func atMost[T any](list []T, length int) []T { return list[:min(len(list), length)] }

// clean bounds a report's lists, and masks its texts.
func (o *Fleet) clean(order control.ReportOrder, report *control.Report) {
	m, s := &report.Migrations, &report.Storage
	m.List, m.Failed = m.Bounded(), atMost(m.Failed, control.MaxFailures)
	s.Schemas, report.Suspended = atMost(s.Schemas, mostSchemas), atMost(report.Suspended, mostSuspensions)
	s.Ranges = slices.DeleteFunc(s.Ranges, func(h control.Held) bool { return !h.Range.Valid() || o.Confined && h.Range != keyspace.Root })
	if !order.WithLoads || o.Confined {
		s.Loads = nil
	}
	if o.Confined {
		report.TaskNodes, report.DeadTaskNodes, s.UnreadPack = nil, nil, ""
	}
	if o.Confined && report.Comparison != nil {
		report.Comparison = boundComparison(*report.Comparison)
	}
	if s.Damage != "" {
		s.Damage = fmt.Sprintf("%.300s", s.Damage)
	}
	if s.DamagedPast != "" {
		s.DamagedPast = fmt.Sprintf("%.300s", s.DamagedPast)
	}
	o.mask(&report.Schema.Failure, &report.Traffic.StoppedRuns.Cell)
	if p := report.Migrate; p != nil {
		p.Finished = slices.DeleteFunc(p.Finished, func(r keyspace.Range) bool { return !r.Valid() })
		p.Failures = atMost(p.Failures, control.MaxFailures)
		for i := range p.Failures {
			o.mask(&p.Failures[i].Cell, &p.Failures[i].Cause)
		}
	}
	r := report.Rehearsal
	if r == nil {
		return
	}
	o.mask(&r.Obstacle, &r.RandomRuns.Last.Cell, &r.RandomRuns.Last.Route, &r.RandomRuns.Last.Cause)
	r.Routes = atMost(r.Routes, control.MaxRehearsedRoutes)
	for i := range r.Routes {
		o.mask(&r.Routes[i].Route)
	}
	for _, list := range []*[]control.Failure{&r.Failures, &r.Suspects, &r.Retried} {
		*list = atMost(*list, control.MaxFailures)
		for i := range *list {
			o.mask(&(*list)[i].Cell, &(*list)[i].Route, &(*list)[i].Cause)
		}
	}
}

func (o *Fleet) mask(texts ...*string) {
	for _, text := range texts {
		if *text != "" {
			*text = evidence.Printable(o.Mask(*text), control.MaxCauseBytes)
		}
	}
}

// lastWords ends the account of a node's exit with a line of its log, if that cannot quote a request: the
// node never reported, and so was sent none, or the line is the Go runtime's own. Events outlast logs, and more people read them.
func (o *Fleet) lastWords(n *Node, line string) string {
	byRuntime := strings.HasPrefix(line, "fatal error: ") || strings.HasPrefix(line, "panic: runtime error: ")
	if line == "" || n.Report != nil && !byRuntime {
		return ""
	}
	if _, known := o.Release(n.Release); n.OnDryRun() && !known { // Its secrets cannot be masked, as under a new leader.
		return ""
	}
	o.mask(&line)
	return "; logged: " + line
}

// isRuntimeFailure reports whether a program's last words are those of a panic or a fatal error.
func isRuntimeFailure(line string) bool {
	return strings.HasPrefix(line, "panic: ") || strings.HasPrefix(line, "fatal error: ")
}
