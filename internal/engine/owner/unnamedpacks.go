package owner

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/base/sparse"
	"sluice.dev/sluice/internal/engine/nodelog"
	"sluice.dev/sluice/internal/engine/pack"
	"sluice.dev/sluice/internal/engine/patch"
	"sluice.dev/sluice/internal/protocol/lease"
)

// longestSoughtIndex bounds the work of pack.FindIndex.
const longestSoughtIndex = 1 << 20

// withUnnamedPack is for a log of Sluice 0.2.0 or earlier, which does not say how far its leases had got. A pack for a revision after
// the lease's may have commits that neither the lease's packs nor its tail have. Then either its swap never landed, and nobody
// was told their outcome, or the lease is an older copy, and they were acknowledged. To take them is right in both cases.
//
// It returns the lease with that pack, and the rest of the tail. It fails if more may have happened to the lease than that one swap.
func (l *library) withUnnamedPack(stored lease.Record, tail []patch.Delta) (lease.Record, []patch.Delta, error) {
	unnamed, err := l.packsAfter(stored)
	if err != nil || len(unnamed) == 0 {
		return stored, tail, err
	}
	layers := make([]pack.Layer, len(stored.Value.Packs))
	for i, p := range stored.Value.Packs {
		layers[i].Pack = p
		if layers[i].Index, err = l.index(l.ctx, p); err != nil {
			return stored, nil, err
		}
	}
	var ahead []pack.Layer
	known, span := commitsOf(layers, tail), stored.Value.Range
	for _, p := range unnamed {
		end, err := l.readStore(l.ctx, p, sparse.Span{From: max(p.Size-longestSoughtIndex, 0), To: p.Size})
		if err != nil {
			return stored, nil, err
		}
		found, err := pack.FindIndex(p, end.Data)
		if err != nil {
			return stored, nil, mayBeOlder(stored, p)
		}
		if slices.ContainsFunc(found.Index.Within(span), func(e pack.Entry) bool { return !known[cellCommit{e.Cell, e.To}] }) {
			ahead = append(ahead, found)
		}
	}
	if len(ahead) == 0 {
		return stored, tail, nil
	}
	added := ahead[0]
	rest := slices.DeleteFunc(slices.Clone(tail), func(d patch.Delta) bool {
		e, ok := added.Index.Find(d.Cell)
		return ok && d.To <= e.To
	})
	cells, broken := cellsOf(span, slices.Concat(layers, []pack.Layer{added}))
	if len(ahead) > 1 || added.Pack.Revision > stored.Revision+1 || broken != nil || (&legacy{stored: stored, commits: rest}).applyTo(cells) != nil {
		return stored, nil, mayBeOlder(stored, added.Pack)
	}
	if movedOn, err := l.hasMovedOn(stored.Value); movedOn || err != nil {
		return stored, nil, cmp.Or(err, mayBeOlder(stored, added.Pack))
	}
	stored.Value = stored.Value.Checkpoint(added.Pack, stored.Value.LogFrom)
	return stored, rest, nil
}

func mayBeOlder(stored lease.Record, p lease.Pack) error {
	return fmt.Errorf("%w: %s may be an older copy, and lack the writes in %s. Put the newest back. If no lease was put back, see `sluice fleet repair`",
		record.ErrDamaged, lease.Key(stored.Value.Range), p.Key())
}

// hasMovedOn reports whether the store shows that a range has been split, or written by a later holder.
func (l *library) hasMovedOn(held lease.Lease) (bool, error) {
	for _, half := range held.Range.Halves() {
		if _, err := l.Store.Get(l.ctx, lease.Key(half)); !errors.Is(err, bucket.ErrNotFound) {
			return err == nil, err
		}
	}
	epoch, err := nodelog.LastEpoch(l.ctx, l.Store, held.Range)
	return epoch > held.Epoch, err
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
func commitsOf(layers []pack.Layer, tail []patch.Delta) map[cellCommit]bool {
	commits := map[cellCommit]bool{}
	for _, d := range tail {
		commits[cellCommit{d.Cell, d.To}] = true
	}
	for _, l := range layers {
		for _, e := range l.Index {
			commits[cellCommit{e.Cell, e.To}] = true
		}
	}
	return commits
}
