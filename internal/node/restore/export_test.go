package restore

import (
	"context"

	"sluice.dev/sluice/internal/protocol/cellops"
)

const MaxCompared = maxCompared

func (rs *Restorer) Decide(ctx context.Context, c cellops.CellSteps, q cellops.Question) (cellops.Finding, error) {
	return rs.decide(ctx, c, q)
}

func (rs *Restorer) RestoreEach(ctx context.Context, orders []CellOrder) (cellops.Tally, error) {
	return rs.restoreEach(ctx, orders)
}

func (rs *Restorer) NameCells(ctx context.Context, o cellops.NameCells) ([]cellops.NamedCell, error) {
	return rs.nameCells(ctx, o)
}
