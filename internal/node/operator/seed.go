package operator

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"sluice.dev/sluice/internal/node/celldb"
	"sluice.dev/sluice/internal/node/command"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/control"
)

// longestScrub ends a script before the operator's call gives up.
const longestScrub = 30 * time.Second

// exportScrubbed works on a copy, so the script changes nothing of the cell, and what it removes never leaves the node.
func (op *Commands) exportScrubbed(ctx context.Context, s cellops.Scrub, w io.Writer) error {
	rules := celldb.ScrubRules{Migrations: op.kernel.App.Migrations, Script: s.Script, Exact: len(s.Exactly) > 0}
	if rules.Exact && !slices.Equal(op.kernel.Migrations.Report(control.ReportOrder{}).Scripts, s.Exactly) {
		return command.Refuse(http.StatusConflict, errors.New("its release has other migrations than the fleet's, as a held group's can: leave the cell out"))
	}
	copied, size, err := op.copyAt(ctx, cellops.Target{Cell: s.Cell})
	if err != nil {
		return err
	}
	spool, err := op.copier.NewSpool(ctx)
	if err != nil {
		return err
	}
	scrubbing, cancel := context.WithTimeout(ctx, longestScrub)
	defer cancel()
	if size <= cellops.MaxSeedBytes {
		size, err = op.kernel.Pool.ExportScrubbed(scrubbing, copied, size, rules, spool)
	}
	switch {
	case err != nil && ctx.Err() == nil && scrubbing.Err() != nil:
		return command.Refuse(http.StatusBadRequest, fmt.Errorf("scrubbing took over %v", longestScrub))
	case errors.Is(err, celldb.ErrScrub) && ctx.Err() == nil:
		return command.Refuse(http.StatusBadRequest, err)
	case errors.Is(err, celldb.ErrOtherSchema) && ctx.Err() == nil:
		return command.Refuse(http.StatusConflict, fmt.Errorf("a --force has replaced a migration, and %w, so the script could miss data: leave the cell out", err))
	case err != nil:
		return err
	case size > cellops.MaxSeedBytes:
		return command.Refuse(http.StatusRequestEntityTooLarge, fmt.Errorf("a seed takes cells of up to %d MiB", cellops.MaxSeedBytes>>20))
	}
	_, err = io.Copy(w, io.NewSectionReader(spool, 0, size))
	return err
}
