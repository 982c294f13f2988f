package nodelog

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"sort"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/codec"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/base/workers"
)

const (
	// maxTails is the most tail objects that a record names. A fencer reads them in one round trip.
	maxTails = 32
	// Below this much waste, tail objects are not worth writing afresh.
	tailSlack = 64 << 10
	// tailBit is set in the number at the head of a tail object, which tells it from a batch.
	tailBit = 1 << 63
)

// Logged is a commit, and the slot that it was saved in.
type Logged struct {
	Entry
	Slot uint64
}

// Tails numbers the objects, from From and below To, that have the commits which were trimmed from a log
// before they were in a pack. They may have others too. A number is used once, for one run of bytes.
type Tails struct {
	From uint64 `json:"from"`
	To   uint64 `json:"to"`
}

func (t Tails) count() uint64 { return t.To - t.From }

const tailsPrefix = "tails/"

func tailPrefix(node string) string { return tailsPrefix + node + "/" }

// TailKey is where a tail object is stored.
func TailKey(node string, number uint64) string {
	return fmt.Sprintf("%s%016x", tailPrefix(node), number)
}

func tailKeys(node string, t Tails) (keys []string) {
	for number := t.From; number < t.To; number++ {
		keys = append(keys, TailKey(node, number))
	}
	return keys
}

// chain is what a writer knows of the tail objects that its record names.
type chain struct {
	Tails
	// bytes is the sizeOf all their commits.
	bytes int64
	// borrowed has older commits than any in Tails.
	borrowed []Loan
}

// total returns how many objects a fencer would read, and the sizeOf their commits.
func (c chain) total() (objects uint64, bytes int64) {
	objects, bytes = c.count(), c.bytes
	for _, loan := range c.borrowed {
		objects, bytes = objects+loan.count(), bytes+loan.Bytes
	}
	return objects, bytes
}

// extend returns the chain that has all of kept, and the commits of its new object, if it needs one. The present chain has those
// below the slot trimmed. It is begun afresh once it is long or half waste, so a fencer reads at most twice what it needs.
func (c chain) extend(kept []Logged, trimmed uint64, afresh bool) (chain, []Logged) {
	// Safeguard: a commit in one tail object only.
	added := kept[sort.Search(len(kept), func(i int) bool { return kept[i].Slot >= trimmed }):]
	if objects, bytes := c.total(); afresh || len(added) == len(kept) || objects >= maxTails || bytes+sizeOf(added) > 2*sizeOf(kept)+tailSlack {
		c.borrowed = nil
		// Safeguard: a fresh tail object has all that is kept.
		c.From, c.bytes, added = c.To, 0, kept
	}
	if len(added) > 0 {
		c.To, c.bytes = c.To+1, c.bytes+sizeOf(added)
	}
	return c, added
}

// sizeOf estimates the encoded size of commits.
func sizeOf(commits []Logged) (n int64) {
	for _, c := range commits {
		n += c.Bytes() + 4*int64(len(c.Extents)) + int64(len(c.Cell)) + 32
	}
	return n
}

// EncodeTail returns the bytes of a tail object.
func EncodeTail(number uint64, commits []Logged) []byte {
	b := append(make([]byte, 0, sizeOf(commits)+headBytes+checksumBytes), forCommits(newBatch(number|tailBit))...)
	b = codec.AppendInt(b, len(commits))
	for _, c := range commits {
		workers.Yield()
		// Safeguard: slot numbers in tail objects.
		b = c.append(codec.AppendInt(b, c.Slot))
	}
	return finishBatch(b)
}

func decodeTail(number uint64, data []byte) ([]Logged, error) {
	r, format, err := openBatch(number|tailBit, data)
	if err != nil {
		return nil, err
	}
	commits := make([]Logged, r.Count())
	for i := range commits {
		slot := r.Uint()
		commits[i] = Logged{readEntry(r, r.Uint(), format), slot}
	}
	return commits, r.Finish()
}

func saveTail(ctx context.Context, s record.Store, node string, number uint64, commits []Logged) error {
	data := EncodeTail(number, commits)
	_, err := bucket.RetryTransfer(ctx, s.Clock, int64(len(data)), func(ctx context.Context) (struct{}, error) {
		return struct{}{}, s.Bucket.Upload(ctx, TailKey(node, number), bytes.NewReader(data), int64(len(data)))
	})
	return err
}

// foundTails has the commits of each tail object, and why some are missing or unreadable.
type foundTails struct {
	commits [][]Logged
	damage  error
}

func readTails(ctx context.Context, s record.Store, node string, t Tails) (foundTails, error) {
	if t.To-t.From > maxTails {
		return foundTails{damage: fmt.Errorf("%w: the tail objects of %s run from %d to %d", record.ErrDamaged, node, t.From, t.To)}, nil
	}
	commits, damage := make([][]Logged, t.To-t.From), make([]error, t.To-t.From)
	group, ctx := errgroup.WithContext(ctx)
	for i, key := range tailKeys(node, t) {
		group.Go(func() error {
			object, err := getSlot(ctx, s, key)
			if err == nil && object.err == nil {
				commits[i], object.err = decodeTail(t.From+uint64(i), object.data)
			}
			if object.err != nil {
				damage[i] = fmt.Errorf("%w: %s: %w", record.ErrDamaged, key, object.err)
			}
			return err
		})
	}
	err := group.Wait()
	return foundTails{commits, cmp.Or(damage...)}, err
}

// listTails returns the keys of a node's tail objects below a number.
func listTails(ctx context.Context, s record.Store, node string, below uint64) (keys []string, _ error) {
	listed, err := s.List(ctx, tailPrefix(node), "")
	for _, info := range listed {
		if info.Key < TailKey(node, below) {
			keys = append(keys, info.Key)
		}
	}
	return keys, err
}
