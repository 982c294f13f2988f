package backup

import (
	"context"

	"sluice.dev/sluice/internal/protocol/cellops"
)

// copyReceipts comes before the cells, so that no receipt stands for a file which came after its cell was read.
func (c *creator) copyReceipts(ctx context.Context) error {
	receipts, err := c.fleet.Receipts(ctx)
	if err != nil || len(receipts) == 0 {
		return err
	}
	if c.Receipts, err = c.put(ctx, dataKey, receipts); c.Receipts != c.last.Receipts {
		c.NewBytes += int64(len(receipts))
	}
	return err
}

// ReceiptsOf returns those of the files that `fleet import` had given the fleet, or nothing.
func (a Archive) ReceiptsOf(ctx context.Context, b Backup) ([]byte, error) {
	if b.Receipts == (cellops.Sum{}) {
		return nil, nil
	}
	return a.read(ctx, b.Receipts)
}
