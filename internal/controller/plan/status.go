package plan

import (
	"maps"
	"slices"

	"sluice.dev/sluice/internal/controller/autoscale"
	"sluice.dev/sluice/internal/controller/diagnose"
	"sluice.dev/sluice/internal/controller/plan/place"
	"sluice.dev/sluice/internal/controller/plan/rehearse"
	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// Status describes a fleet, and what was last decided for it, to its operators.
func Status(v *diagnose.Fleet, advice autoscale.Advice, d Decision) fleet.Status {
	f, newest := v.Record, v.Record.Newest().Number
	s := fleet.Status{
		Name: f.Name, Seen: f.Seen(), Release: newest, Phase: d.Phase, Reason: d.Reason,
		Verdict: f.Progress.Verdict(newest), Advice: f.Advice(), Unproven: d.Unproven, AwaitsPromotion: d.AwaitsPromotion, AwaitsAcceptance: f.AwaitsAcceptance(), Moved: d.Moved,
		Size: f.Progress.Size, SizeReason: f.Progress.SizeReason, Unplaced: d.Unplaced,
		Asleep: f.Progress.Asleep, Deleting: f.Deleted, Step: f.Progress.Claim, Paused: f.Paused, Stops: d.Stops, Done: v.Done(),
		Conditions: append([]fleet.Condition{}, d.Conditions...), Releases: []fleet.ReleaseStatus{}, NodeList: []fleet.NodeStatus{},
	}
	s.Health, s.Problems = v.Health()
	s.Groups, s.Queued = groupStatuses(v), f.QueueStatus(v.Present())
	s.Feed, s.Checks = v.Feed(), v.CheckStatuses()
	if f.Progress.Rollout.Release == newest {
		s.Rollout, s.Unproven = f.Progress.Rollout, s.Unproven || f.Progress.Rollout.Unproven != ""
	}
	if len(v.Rehearsed) > 0 {
		s.Rehearsal = new(rehearse.Total(slices.Collect(maps.Values(v.Rehearsed))))
	}
	if v.Done() {
		s.JudgedUntil = v.JudgedUntil()
	}
	if advice.Size == s.Size && s.Size != 0 {
		s.SizeReason = advice.Reason
	}
	if s.Asleep && s.Done {
		s.Moved = 1
	}
	if troubled := v.Trouble != "" && v.Since(v.TroubleAt) < timing.Lately; troubled && s.Reason != "" && s.Verdict == "" {
		s.Reason += "; " + v.Trouble
	}
	s.ZoneRisk = place.ZoneAtRisk(v)
	s.Schemas, s.UnknownSchemas = schemas(v)

	releases := map[int]fleet.ReleaseStatus{}
	for _, n := range v.Fleet.Nodes {
		if n.Gone() && !n.Holds() || n.OnDryRun() {
			continue
		}
		node := fleet.NodeStatus{
			Name: n.Name, Host: n.Host, Addr: n.Addr, Release: n.Release, State: v.Shown(n),
			Ranges: len(n.Ranges), Cells: n.Said().Storage.Cells, Restoring: n.Said().Storage.Restoring, Build: n.Said().StatedBuild(),
		}
		if node.Build != "" {
			if s.Builds == nil {
				s.Builds = map[string]int{}
			}
			s.Builds[node.Build]++
		}
		release := releases[n.Release]
		release.Cells += node.Cells
		if n.Serving() {
			s.Nodes, release.Nodes = s.Nodes+1, release.Nodes+1
		}
		s.NodeList, s.Cells, releases[n.Release] = append(s.NodeList, node), s.Cells+node.Cells, release
	}
	for _, number := range slices.Sorted(maps.Keys(releases)) {
		release, served := releases[number], v.Tallies[number].All
		release.Release, release.Requests, release.Errors, release.Crashes = number, served.Requests, served.Errors, v.Charges.Releases[number].Crashes
		release.P50, release.P99 = served.Quantile(0.5), served.Quantile(0.99)
		s.Releases = append(s.Releases, release)
	}
	return s
}

// schemas counts the cells at each schema, the newest first. Any that their nodes do not account for are unknown.
func schemas(v *diagnose.Fleet) (known []fleet.SchemaStatus, unknown int) {
	cells := map[int]int{}
	for _, n := range v.Nodes {
		if n.Report == nil || n.Gone() && !n.Holds() {
			continue
		}
		left := max(n.Report.Storage.Cells, 0)
		for _, count := range n.Report.Storage.Schemas {
			if count.Schema == cellops.UnknownSchema {
				continue
			}
			some := min(max(count.Cells, 0), left)
			if migrations, ok := count.Schema.Migrations(); ok && some > 0 {
				cells[migrations] += some
			}
			left -= some
		}
		unknown += left
	}
	known = []fleet.SchemaStatus{}
	for _, migrations := range slices.Backward(slices.Sorted(maps.Keys(cells))) {
		known = append(known, fleet.SchemaStatus{Migrations: migrations, Cells: cells[migrations]})
	}
	return known, unknown
}
