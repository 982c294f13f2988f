package nodelog

import (
	"cmp"
	"context"
	"encoding/base64"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/base/codec"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

// mostLent is the most tail objects that pass to an heir. Its first checkpoint begins afresh from maxTails on, so only rollouts in a rush get here.
const mostLent = 2 * maxTails

// Loan is another node's tail objects, which a record names so that its own node need not save their commits again.
// Those that Shares picks count as if the node had carried them. journal/borrowed-tails.md has the rules.
type Loan struct {
	// Author is the node that saved the objects. They keep its name in their keys.
	Author string `json:"author"`
	Tails
	// Bytes is the sizeOf all their commits.
	Bytes  int64  `json:"bytes"`
	Shares Shares `json:"shares"`
}

// Share picks a range's commits from a loan: those of Epoch, in the author's slots from LogFrom on.
type Share struct {
	Epoch, LogFrom uint64
	// CarriedAs is the epoch under which the borrower holds the range.
	CarriedAs uint64
}

// Shares has ranges that do not overlap.
type Shares map[keyspace.Range]Share

// MarshalText takes about eight bytes for a range, since a node may have thousands.
func (s Shares) MarshalText() ([]byte, error) {
	var data []byte
	var last keyspace.Range
	for _, span := range slices.Sorted(maps.Keys(s)) {
		for _, n := range []uint64{uint64(span - last), s[span].Epoch, s[span].LogFrom, s[span].CarriedAs} {
			data = codec.AppendInt(data, n)
		}
		last = span
	}
	return base64.RawStdEncoding.AppendEncode(nil, data), nil
}

// UnmarshalText undoes MarshalText.
func (s *Shares) UnmarshalText(text []byte) error {
	data, err := base64.RawStdEncoding.AppendDecode(nil, text)
	if err != nil {
		return err
	}
	*s = Shares{}
	var span keyspace.Range
	reader := codec.NewReader(data)
	for reader.More() {
		span += keyspace.Range(reader.Uint())
		reader.Require(span.Valid())
		(*s)[span] = Share{reader.Uint(), reader.Uint(), reader.Uint()}
	}
	return reader.Finish()
}

// carriedBy returns the share that l, which names the borrower, still needs. It may be that of a range which has since been split.
func (s Shares) carriedBy(l lease.Lease) (Share, bool) {
	_, share, found := keyspace.Lookup(s, l.Range.First(), l.Range.Depth())
	// Safeguard: lending on only what is in no pack.
	return share, found && share.CarriedAs == l.Epoch && l.LogFrom <= lease.CarriedSlot
}

// pick returns the shares' commits among those of an object, as the borrower would have carried them.
func (s Shares) pick(commits []Logged) (picked []Logged) {
	deepest := 0
	for span := range s {
		deepest = max(deepest, span.Depth())
	}
	for _, c := range commits {
		span, share, found := keyspace.Lookup(s, keyspace.HashOf(c.Cell), deepest)
		// Safeguard: the epoch in a share.
		// Safeguard: the position in a share.
		if found && c.Epoch == share.Epoch && c.Slot >= share.LogFrom {
			picked = append(picked, Logged{Entry{span, share.CarriedAs, c.Delta}, lease.CarriedSlot})
		}
	}
	return picked
}

// Borrows reports whether the node's record has a loan.
func (w *Writer) Borrows() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.borrows
}

// Lend returns loans that have, for the next holder of some leases, all their unpacked commits from the slots below trimmed.
// Trim must not run from this call until MakeWill has returned, or is known never to be called.
func (w *Writer) Lend(leases []lease.Lease) (_ []Loan, trimmed uint64) {
	loans := w.chain.lend(w.node, leases)
	objects, shares := uint64(0), 0
	for _, l := range loans {
		objects, shares = objects+l.count(), shares+len(l.Shares)
	}
	if objects > mostLent || shares > lease.MostWilled {
		return nil, 0
	}
	return loans, w.trimmed
}

// lend lists the oldest commits first.
func (c chain) lend(node string, leases []lease.Lease) (loans []Loan) {
	pass := func(loan Loan, shareOf func(lease.Lease) (Share, bool)) {
		loan.Shares = Shares{}
		for _, l := range leases {
			if share, needed := shareOf(l); needed {
				share.CarriedAs = l.Epoch + 1
				loan.Shares[l.Range] = share
			}
		}
		if loan.count() > 0 && len(loan.Shares) > 0 {
			loans = append(loans, loan)
		}
	}
	// Safeguard: lending on what was borrowed.
	for _, loan := range c.borrowed {
		pass(loan, loan.Shares.carriedBy)
	}
	pass(Loan{Author: node, Tails: c.Tails, Bytes: c.bytes}, func(l lease.Lease) (Share, bool) { return Share{Epoch: l.Epoch, LogFrom: l.LogFrom}, true })
	return loans
}

// foundLoan has the commits that a loan's shares pick.
type foundLoan struct {
	Shares
	foundTails
}

func readLoans(ctx context.Context, s record.Store, loans []Loan) ([]foundLoan, error) {
	found := make([]foundLoan, len(loans))
	group, ctx := errgroup.WithContext(ctx)
	for i, loan := range loans {
		group.Go(func() error {
			objects, err := readTails(ctx, s, loan.Author, loan.Tails)
			for k, commits := range objects.commits {
				objects.commits[k] = loan.Shares.pick(commits)
			}
			found[i] = foundLoan{loan.Shares, objects}
			return err
		})
	}
	return found, group.Wait()
}

// lackedBy returns the damage of the loans that l needs. Any other may rightly be gone: a giver that ends up packing deletes what it has offered.
func lackedBy(l lease.Lease, loans []foundLoan) (damage error) {
	for _, loan := range loans {
		if _, needed := loan.carriedBy(l); needed {
			damage = cmp.Or(damage, loan.damage)
		}
	}
	return damage
}
