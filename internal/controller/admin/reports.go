package admin

import (
	"context"
	"errors"
	"slices"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// This file makes and keeps the reports that a deploy can accept.

// shelf names a record of reports.
type shelf string

// Previews have their own, so that they cannot push a dry run's report out.
const dryRunShelf, previewShelf shelf = "dry-runs", "previews"

var shelves = []shelf{dryRunShelf, previewShelf}

func (h shelf) key(f fleet.Fleet) string { return cluster.ReportsPrefix(f.ID) + string(h) }

func (s *server) readReports(ctx context.Context, key string) (record.Record[fleet.Reports], error) {
	kept, err := record.Read[fleet.Reports](ctx, s.store, key)
	if errors.Is(err, bucket.ErrNotFound) {
		err = nil
	}
	return kept, err
}

// fileReport returns the ID of the report on a comparison, once any leader can find that.
func (s *server) fileReport(ctx context.Context, f fleet.Fleet, on shelf, c *fleet.Comparison) (string, error) {
	report := f.ReportOf(c)
	if len(report.Rows) == 0 {
		return report.ID, nil
	}
	kept, err := s.readReports(ctx, on.key(f))
	for err == nil || errors.Is(err, record.ErrConflict) {
		if kept, err = record.Swap(ctx, s.store, on.key(f), kept, kept.Value.With(report)); err == nil {
			return report.ID, nil
		}
	}
	return "", err
}

// comparePreview gives a preview's dry run the program that its parent serves, and nothing else of the parent's.
func (s *server) comparePreview(ctx context.Context, c Change[None]) (fleet.DryRun, error) {
	f, err := s.Controller.Fleet(c.Fleet)
	switch {
	case err != nil:
		return fleet.DryRun{}, err
	case c.Request == "" || len(c.Request) > maxRequestBytes:
		return fleet.DryRun{}, errNoRequest
	case f.Parent == "":
		return fleet.DryRun{}, invalid("%s is no preview", f.Name)
	}
	parent, err := s.Controller.Fleet(f.Parent)
	live, serves := parent.Release(parent.Progress.LastCompleted())
	switch {
	case err != nil:
		return fleet.DryRun{}, err
	case f.Deleted || !f.IsPreviewOf(parent) || !callerOf(ctx).owns(f):
		return fleet.DryRun{}, fleet.ErrUnknown
	case !serves:
		return fleet.DryRun{}, fleet.ConflictError(parent.Name + " serves no program to compare with")
	case parent.Spec.Rollout.NeverSeal:
		return fleet.DryRun{}, fleet.ConflictError(parent.Name + " has rollout.rehearseWrites: never, so nothing of it is compared")
	case f.Progress.Asleep:
		return fleet.DryRun{}, cannotCompare(f, fleet.SamplesLost)
	}
	// The settings and secrets are the preview's.
	result, err := s.Controller.DryRun(f.Name, c.Request, fleet.Release{Digest: live.Digest, Config: f.Newest().Config})
	switch {
	case err != nil || !result.Done:
		return fleet.DryRun{Reason: result.Reason}, err
	case result.Verdict != "":
		return fleet.DryRun{}, cannotCompare(f, result.Verdict)
	}
	shown := result.Comparison.Showable()
	shown.With = live.Number
	id, err := s.fileReport(ctx, parent, previewShelf, shown)
	return fleet.DryRun{Done: true, Comparison: shown, Differs: shown.Unaccepted > 0, Report: id}, err
}

func cannotCompare(f fleet.Fleet, why string) error {
	return fleet.ConflictError(f.Name + " cannot be compared, since " + why)
}

// reported returns the rows of one of a fleet's reports. An empty ID names none.
func (s *server) reported(ctx context.Context, f fleet.Fleet, id string) ([]fleet.Acceptance, error) {
	if id == "" || id == f.ReportOf(nil).ID {
		return nil, nil
	}
	if err := fleet.CheckReportID(id); err != nil {
		return nil, err
	}
	for _, on := range shelves {
		kept, err := s.readReports(ctx, on.key(f))
		if err != nil {
			return nil, err
		}
		if i := slices.IndexFunc(kept.Value, func(r fleet.Report) bool { return r.ID == id }); i >= 0 {
			return kept.Value[i].Rows, nil
		}
	}
	return nil, fleet.ConflictError(f.Name + " has no report " + id + ", so nothing was changed: it is another fleet's, or no longer among the latest, so compare again")
}
