package owner

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/base/sparse"
	"sluice.dev/sluice/internal/engine/pack"
	"sluice.dev/sluice/internal/engine/patch"
	"sluice.dev/sluice/internal/protocol/lease"
)

// longestSoughtIndex bounds the work of pack.FindIndex.
const longestSoughtIndex = 1 << 20

// checkUnnamedPacks fails if a pack for a revision after the lease's has a commit that neither the lease's packs nor its tail have.
// The pack of a checkpoint or a merge whose swap never landed has none.
func (l *library) checkUnnamedPacks(stored lease.Record, tail []patch.Delta) error {
	unnamed, err := l.packsAfter(stored)
	if err != nil || len(unnamed) == 0 {
		return err
	}
	known, err := l.commitsOf(stored.Value, tail)
	if err != nil {
		return err
	}
	for _, p := range unnamed {
		end, err := l.readStore(l.ctx, p, sparse.Span{From: max(p.Size-longestSoughtIndex, 0), To: p.Size})
		if err != nil {
			return err
		}
		index, err := pack.FindIndex(p, end.Data)
		if err != nil || slices.ContainsFunc(index.Within(stored.Value.Range), func(e pack.Entry) bool { return !known[cellCommit{e.Cell, e.To}] }) {
			return fmt.Errorf("%w: %s may be an older copy, and lack the writes in %s. Put the newest back. If no lease was put back, see `sluice fleet repair`",
				record.ErrDamaged, lease.Key(stored.Value.Range), p.Key())
		}
	}
	return nil
}

// packsAfter lists the packs that were written for the revision after a lease's, or a later one. They lack all that only a lease says.
func (l *library) packsAfter(stored lease.Record) (packs []lease.Pack, _ error) {
	prefix := lease.PackPrefix(stored.Value.Range)
	listed, err := l.Store.List(l.ctx, prefix, "")
	for _, object := range listed {
		revision, sum, _ := strings.Cut(strings.TrimPrefix(object.Key, prefix), "-")
		p := lease.Pack{Range: stored.Value.Range, Size: object.Size}
		p.Revision, _ = strconv.ParseUint(revision, 16, 64) // Comparing the keys shows a failure.
		p.Sum, _ = strconv.ParseUint(sum, 16, 64)
		if p.Key() == object.Key && p.Revision > stored.Revision {
			packs = append(packs, p)
		}
	}
	return packs, err
}

type cellCommit struct {
	cell   string
	number uint64
}

// commitsOf returns those with which the entries of a lease's packs end, and those of its tail.
func (l *library) commitsOf(held lease.Lease, tail []patch.Delta) (map[cellCommit]bool, error) {
	commits := map[cellCommit]bool{}
	for _, d := range tail {
		commits[cellCommit{d.Cell, d.To}] = true
	}
	for _, p := range held.Packs {
		index, err := l.index(l.ctx, p)
		if err != nil {
			return nil, err
		}
		for _, e := range index {
			commits[cellCommit{e.Cell, e.To}] = true
		}
	}
	return commits, nil
}
