package cellops

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strings"

	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/protocol/migration"
)

// SeedPath is apart from ExportPath, so that no node can ignore the script and answer with the cell as it is.
const SeedPath = "/cells/seed"

// ExactSeedPath is apart from SeedPath, so that no node can ignore Scrub.Exactly.
const ExactSeedPath = "/cells/seed/exact"

// MaxSeedBytes is the size of the largest cell that a seed takes, before and after its script. Both a node and the leader hold it in memory.
const MaxSeedBytes = 64 << 20

// Scrub asks for an export of a copy of a cell, on which a script has run.
type Scrub struct {
	Cell   string `json:"cell"`
	Script string `json:"script"`
	// Exactly, unless empty, has the migrations that the node's program must have. The copy must then have the very schema that those leave.
	Exactly []migration.Digest `json:"exactly,omitempty"`
}

// ExportScrubbed streams the file. A cut stream ends with an error.
func (n Node) ExportScrubbed(ctx context.Context, s Scrub) (io.ReadCloser, error) {
	if len(s.Exactly) == 0 {
		return rpc.Open(ctx, n.Client, n.Addr, SeedPath, s)
	}
	file, err := rpc.Open(ctx, n.Client, n.Addr, ExactSeedPath, s)
	if refusal, refused := errors.AsType[*rpc.Error](err); refused && strings.Contains(refusal.Message, "404 page not found") {
		err = &rpc.Error{Status: http.StatusConflict, Message: "a --force has replaced a migration, and a program of Sluice 0.6.0 " +
			"cannot tell which the cell has had: rebuild the app, and deploy it"}
	}
	return file, err
}
