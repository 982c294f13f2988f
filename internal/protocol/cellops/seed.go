package cellops

import (
	"context"
	"io"

	"sluice.dev/sluice/internal/base/rpc"
)

// SeedPath is apart from ExportPath, so that no node can ignore the script and answer with the cell as it is.
const SeedPath = "/cells/seed"

// MaxSeedBytes is the size of the largest cell that a seed takes, before and after its script. Both a node and the leader hold it in memory.
const MaxSeedBytes = 64 << 20

// Scrub asks for an export of a copy of a cell, on which a script has run.
type Scrub struct {
	Cell   string `json:"cell"`
	Script string `json:"script"`
}

// ExportScrubbed streams the file. A cut stream ends with an error.
func (n Node) ExportScrubbed(ctx context.Context, s Scrub) (io.ReadCloser, error) {
	return rpc.Open(ctx, n.Client, n.Addr, SeedPath, s)
}
