package owner

import (
	"fmt"
	"slices"

	"sluice.dev/sluice/internal/base/codec"
	"sluice.dev/sluice/internal/engine/patch"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

// Bequest brings an heir commits that are in no pack. It gives no right to serve them.
type Bequest struct {
	From      lease.Node `json:"from"`
	To        lease.Node `json:"to"`
	Stretches []Stretch  `json:"stretches"`
}

// Tail names the commits that follow a lease's packs. More are added to them, but none ever changes.
type Tail struct {
	Range   keyspace.Range `json:"range"`
	Epoch   uint64         `json:"epoch"`
	LogFrom uint64         `json:"logFrom"`
}

func tailOf(l lease.Lease) Tail { return Tail{l.Range, l.Epoch, l.LogFrom} }

// before reports whether t is an earlier tail of other's range.
func (t Tail) before(other Tail) bool {
	return t.Epoch < other.Epoch || t.Epoch == other.Epoch && t.LogFrom < other.LogFrom
}

// Stretch has a tail's commits from the number Skip on.
type Stretch struct {
	Tail
	Skip    int    `json:"skip,omitempty"`
	Commits []byte `json:"-"`
	// Format is that of Commits.
	Format int `json:"format,omitempty"`
	// Closed, if set, is the lease of a range that has closed, with its age then. No commit follows these.
	Closed *lease.Record `json:"closed,omitempty"`
}

// usualHead is room for most commits' heads, besides the cell's name.
const usualHead = 32

func encodeCommits(commits []logged) (b []byte) {
	room := 0
	for i := range commits {
		c := &commits[i]
		room += int(c.Bytes()) + 8*len(c.Extents) + len(c.Cell) + usualHead
	}
	b = slices.Grow(b, room)
	for _, c := range commits {
		b = patch.AppendSparse(c.AppendHead(b), c.Extents)
	}
	return b
}

func (s Stretch) decode() (commits []patch.Delta, _ error) {
	r := codec.NewReader(s.Commits)
	r.Require(s.Range.Valid() && s.Skip >= 0 && (s.Closed == nil || tailOf(s.Closed.Value) == s.Tail))
	for r.More() {
		d := patch.ReadHead(r, s.Format)
		d.Extents = patch.ReadExtents(r, 0, d.Size)
		commits = append(commits, d)
	}
	if err := r.Finish(); err != nil {
		return nil, fmt.Errorf("the tail of range %s: %w", s.Range, err)
	}
	return commits, nil
}
