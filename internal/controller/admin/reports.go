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

// This file keeps the reports that a deploy can accept.

// shelf names a record of reports.
type shelf string

const dryRunShelf shelf = "dry-runs"

var shelves = []shelf{dryRunShelf}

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
