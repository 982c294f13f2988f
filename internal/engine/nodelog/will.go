package nodelog

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

// MakeWill returns once the node's record has its will, whose heir was offered some loans. It fails as Renumber does, and so in any record that a fencer has frozen.
func (w *Writer) MakeWill(will *lease.Will, loans []Loan) error {
	var lent []string
	for _, loan := range loans {
		lent = append(lent, loan.Author)
	}
	// Safeguard: a will only in an open record.
	err := w.advance(w.ctx, func(s *State) { s.Will, s.Lent = will, lent })
	if err != nil {
		w.fail(err)
	}
	return err
}

// PassCarriedSlot returns once a trim can save commits under lease.CarriedSlot, which takes a later slot that is saved.
func (w *Writer) PassCarriedSlot(ctx context.Context) error {
	if next, _ := w.Progress(); next > lease.CarriedSlot+1 {
		return nil
	}
	return w.saveAges(ctx)
}

// Willed reports whether the fenced node's will has given away the range of l, which names that node.
func (r *Remains) Willed(l lease.Lease) bool { return r.state.Value.Will.Ends(l) }

// RewriteLeases stores, as they resolve, those leases of some ranges that wills have given to a lost node. That is for a fencer which
// knows nothing of wills or loans. It first freezes the node's record: a node that may still trim would take the swap for the end of its handoff.
func RewriteLeases(ctx context.Context, s record.Store, lost string, ranges []keyspace.Range) error {
	reader := lease.NewReader(s)
	var rewrites errgroup.Group
	rewrites.SetLimit(parallelReads)
	state, err := stopTrimming(ctx, s, lost)
	if err != nil {
		return unlessDamaged(err) // The fencer reports damage.
	}
	if err := endLoans(ctx, s, lost, state); err != nil {
		return err
	}
	for _, span := range ranges {
		rewrites.Go(func() error {
			found, err := reader.Read(ctx, span)
			if err == nil && found.Value.Holder.Name == lost && found.Value.Wills > 0 {
				_, err = lease.Swap(ctx, s, found, found.Value)
			}
			if errors.Is(err, record.ErrConflict) { // Any swap stores the lease as it resolves.
				return nil
			}
			return unlessDamaged(err)
		})
	}
	return rewrites.Wait()
}
