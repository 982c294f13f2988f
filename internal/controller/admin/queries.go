package admin

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// longPoll is how long a call waits for a change.
const longPoll = 15 * time.Second

func (s *server) mountQueries() {
	view := looks(Viewer).onDashboard()
	serve(s, Status, view.orPreviewToken(ownPreview), func(ctx context.Context, q StatusQuery) (fleet.Status, error) {
		ctx, cancel := context.WithTimeout(ctx, longPoll)
		defer cancel()
		status, err := s.Controller.Status(ctx, q.Fleet, q.Known)
		if q.Brief {
			status.NodeList = nil
		}
		return status, err
	})
	serve(s, Events, view.orPreviewToken(ownPreview), func(ctx context.Context, q EventsQuery) ([]fleet.Event, error) {
		events, err := s.Controller.Events(ctx, q.Fleet, q.After)
		for i, e := range events {
			events[i].Message = e.Text()
		}
		return events, err
	})
	serve(s, Describe, view.orPreviewToken(ownPreview), func(ctx context.Context, r Ref) (Description, error) {
		f, err := s.Controller.Fleet(r.Fleet)
		if !callerOf(ctx).Role.includes(Deployer) {
			f.Spec = f.Spec.WithoutReceiversPaths()
		}
		return describe(callerOf(ctx), f), err
	})
	serve(s, PreviewAssets, view.orPreviewToken(ownParent), func(_ context.Context, r Ref) (fleet.Assets, error) {
		f, err := s.Controller.Fleet(r.Fleet)
		return f.Spec.Assets, err
	})
	serve(s, Fleets, view.ofAnyFleet(), func(ctx context.Context, _ None) ([]Summary, error) {
		return s.list(ctx, func(f fleet.Fleet) bool { return f.Parent == "" && callerOf(ctx).owns(f) })
	})
	serve(s, Previews, view.orPreviewToken(ownParent), func(ctx context.Context, r Ref) ([]Summary, error) {
		parent, err := s.Controller.Fleet(r.Fleet)
		if err != nil {
			return nil, err
		}
		return s.list(ctx, func(f fleet.Fleet) bool { return f.IsPreviewOf(parent) })
	})
	serve(s, Processes, looks(Viewer), func(ctx context.Context, _ None) ([]fleet.Process, error) { return s.Controller.Processes(ctx) })
	serve(s, Time, view.ofAnyFleet(), func(context.Context, None) (clock.Reading, error) {
		if _, leads := s.Controller.Leader(); !leads {
			return clock.Reading{}, fleet.ErrNotLeader
		}
		return s.Controller.Time(), nil
	})
	serve(s, Hosts, view.ofAnyFleet(), func(context.Context, None) ([]fleet.HostStatus, error) { return s.Controller.Hosts() })
}

// list sums up the fleets and previews that are wanted.
func (s *server) list(ctx context.Context, wanted func(fleet.Fleet) bool) ([]Summary, error) {
	fleets, err := s.Controller.Fleets()
	if err != nil {
		return nil, err
	}
	previews := map[string]int{}
	for _, f := range fleets {
		previews[f.Parent]++
	}
	list := []Summary{}
	for _, f := range fleets {
		if !wanted(f) {
			continue
		}
		status, err := s.Controller.Status(ctx, f.Name, 0)
		if errors.Is(err, fleet.ErrUnknown) {
			continue
		} else if err != nil {
			return nil, err
		}
		list = append(list, Summary{
			Name: f.Name, Release: status.Release, Phase: status.Phase, Reason: status.Reason, Nodes: status.Nodes, Cells: status.Cells,
			Health: status.Health, Problems: status.Problems,
			Verdict: status.Verdict, Paused: status.Paused, AwaitsPromotion: status.AwaitsPromotion, AwaitsAcceptance: status.AwaitsAcceptance,
			Previews: previews[f.Name], Asleep: status.Asleep, Deleting: f.Deleted, Created: f.Created, Expires: f.Expiry(s.Controller.Time().Jumps),
		})
	}
	slices.SortFunc(list, func(a, b Summary) int { return cmp.Compare(a.Name, b.Name) })
	return list, nil
}

func describe(who caller, f fleet.Fleet) Description {
	d := Description{
		Name: f.Name, ID: f.ID, Fork: f.Fork, Paused: f.Paused, Spec: f.Spec, Limits: f.Config.Limits, StrictReads: f.Config.StrictReads, Routes: f.Config.Routes,
		Tokens: []string{}, History: []Release{},
	}
	d.Env, d.Secrets = f.Config.Names()
	d.PreviewEnv, d.PreviewSecrets = fleet.Config{Shared: f.ForPreviews}.Names()
	for _, token := range f.Tokens {
		d.Tokens = append(d.Tokens, token.Name)
	}
	if plan, ok := offeredRollback(f, who); ok {
		d.RollbackTarget, d.RollbackChanges, d.RollbackTried = plan.Target, plan.Sentences(), plan.MissingMigrations > 0
	}
	d.Replaced = replaced(f)
	for _, r := range f.Releases {
		line := Release{
			Release: r.Number, Digest: r.Digest, Assets: r.Config.Assets, Created: r.Created, Cause: r.Cause, RollbackTo: r.RollbackTo, Options: r.Options,
			By: r.By, Provenance: r.Provenance, Watched: r.Watched, QueuedAs: r.QueuedAs, EndsHold: r.EndsHold, Verdict: f.Verdict(r),
		}
		switch {
		case line.Verdict != "":
			line.Outcome = Bad
		case f.Progress.Reached(r.Number):
			line.Outcome = Completed
		case r.Number < f.Newest().Number:
			line.Outcome = Superseded
		default:
			line.Outcome = InProgress
		}
		if trace, ok := f.Progress.Trace(r.Number); ok {
			line.Trace = &trace
		}
		d.History = append(d.History, line)
	}
	return d
}

func replaced(f fleet.Fleet) *Replaced {
	for _, r := range slices.Backward(f.Releases) {
		first, last := f.Undone(r)
		if r.RollbackTo == 0 || first > last {
			continue
		}
		found := &Replaced{Rollback: r.Number, First: first, Last: last}
		if f.Spec.History > 0 {
			found.RestoreFlags = RequestFlags(fleet.RestoreRequest{Scope: cellops.Scope{Point: cellops.Point{BeforeRelease: first}, Through: last}})
		}
		return found
	}
	return nil
}
