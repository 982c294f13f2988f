package admin

import (
	"cmp"
	"context"
	"net/http"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/purge"
)

// The endpoints that erase a cell.
const (
	// PurgeCell returns once the cell is deleted and the intent to erase it is stored.
	PurgeCell     Endpoint[CellPurge, PurgeRef]     = "/v1/cells/purge"
	purgeProgress Endpoint[PurgeRef, PurgeProgress] = "/v1/cells/purge-progress"
)

// PurgeRef names a purge.
type PurgeRef struct {
	Ref
	Pin
	// Purge is the same in each attempt: the cell is deleted once.
	Purge purge.ID `json:"purge"`
}

// CellPurge asks for a cell to be deleted and erased. It is no CellRef, so that its event has only the hash of the name.
type CellPurge struct {
	PurgeRef
	Cell string `json:"cell"`
}

func (p PurgeRef) detail() string { return string(p.Purge) }

// PurgeProgress says how far a purge is.
type PurgeProgress struct {
	Done bool `json:"done"`
	// Status, if set, says what this purge waits for.
	Status *fleet.PurgeStatus `json:"status,omitempty"`
	// Away names hosts that will erase their files when they return.
	Away []string `json:"hostsAway,omitempty"`
}

const purgePoll = 250 * time.Millisecond

// AwaitPurge returns once a purge is done. It tells see of each look before that.
func (c *Client) AwaitPurge(ctx context.Context, ref PurgeRef, see func(PurgeProgress)) (PurgeProgress, error) {
	for {
		progress, err := purgeProgress.Call(ctx, c, ref)
		if err != nil || progress.Done {
			return progress, unlessDeleted(err, ref.Fleet)
		}
		see(progress)
		if err := clock.Sleep(ctx, clock.System(), purgePoll); err != nil {
			return progress, err
		}
	}
}

func (s *server) mountPurge() {
	serve(s, PurgeCell, acts(Admin, "cell delete --purge"), func(ctx context.Context, p CellPurge) (PurgeRef, error) {
		f, err := s.Controller.Fleet(p.Fleet)
		if err != nil {
			return p.PurgeRef, err
		}
		p.ID = cmp.Or(p.ID, f.ID)
		err = s.overwriteAtHolder(ctx, CellRef{p.Ref, p.Pin, cellops.Target{Cell: p.Cell}}, func(ctx context.Context, n cellops.Node) error {
			return n.Purge(ctx, purge.Intent{ID: p.Purge, Cell: p.Cell})
		})
		if err != nil {
			return p.PurgeRef, err
		} else if err := s.Controller.NotePurge(ctx, p.Fleet, p.Purge); err != nil {
			return p.PurgeRef, tryAgain(err.Error())
		}
		return p.PurgeRef, nil
	})
	serve(s, purgeProgress, looks(Viewer), s.purgeProgress)
}

func (s *server) purgeProgress(ctx context.Context, p PurgeRef) (progress PurgeProgress, _ error) {
	f, err := s.Controller.Fleet(p.Fleet)
	if err != nil {
		return progress, err
	} else if !p.Purge.Valid() {
		return progress, invalid("%q is not the ID of a purge", clip(string(p.Purge)))
	}
	filed, done, err := purge.Progress(ctx, f.Data(s.store), p.Purge)
	switch {
	case err != nil:
		return progress, tryAgain(err.Error())
	case !filed && f.Deleted:
		return progress, &rpc.Error{Status: http.StatusNotFound, Message: p.Fleet + " was deleted"}
	case !filed:
		return progress, invalid("%s has had no purge %s", p.Fleet, p.Purge)
	case done:
		f, err = s.Controller.Fleet(p.Fleet) // What the record says of the purge was noted before the receipt was stored.
		if err == nil && f.Purges.Versioned {
			return progress, &rpc.Error{Status: http.StatusConflict, Message: "the cell is deleted, but not erased: " + fleet.VersionsKept}
		}
		return PurgeProgress{Done: true, Away: f.Purges.Away}, err
	}
	status, err := s.Controller.Status(ctx, p.Fleet, 0)
	if err != nil || status.Purges == nil {
		return progress, err
	}
	if reason, begun := status.Purges.Reasons[p.Purge]; begun {
		progress.Status = &fleet.PurgeStatus{Cells: 1, Reason: reason, Versioned: status.Purges.Versioned}
	}
	return progress, nil
}
