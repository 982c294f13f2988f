package imported

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"
)

// ErrMalformed refuses what Export has not written.
var ErrMalformed = errors.New("the receipts of imports are malformed")

// carried is one record in a backup.
type carried struct {
	Number uint64 `json:"number"`
	shard
}

// Export returns all the receipts for a backup, or nothing if there are none. The backup must read its cells afterwards,
// so that it has no receipt for a file that came after its copy of the cell.
func (r Receipts) Export(ctx context.Context) ([]byte, error) {
	objects, err := r.Store.List(ctx, prefix, "")
	if err != nil || len(objects) == 0 {
		return nil, err
	}
	all := make([]carried, len(objects))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelShards)
	for i, object := range objects {
		group.Go(func() error {
			number, _ := strconv.ParseUint(strings.TrimPrefix(object.Key, prefix), 16, shardBits) // A stray key only repeats some record.
			stored, damaged, err := r.read(ctx, keyOf(number))
			all[i] = carried{number, stored.Value}
			all[i].Lost = all[i].Lost || damaged
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return json.Marshal(all)
}

// Merge adds what some fleet has exported.
func (r Receipts) Merge(ctx context.Context, exported io.Reader) error {
	data, err := io.ReadAll(exported)
	if err != nil {
		return err
	}
	var all []carried
	if err := json.Unmarshal(data, &all); err != nil {
		return fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelShards)
	for _, c := range all {
		group.Go(func() error {
			if c.Number >= 1<<shardBits {
				return ErrMalformed
			}
			stored, damaged, err := r.read(ctx, keyOf(c.Number))
			if err != nil || damaged {
				return err
			}
			return r.swap(ctx, keyOf(c.Number), stored, c.mergedInto)
		})
	}
	return group.Wait()
}

func (c carried) mergedInto(s shard) shard {
	s = s.with(c.Receipts)
	s.Lost = s.Lost || c.Lost
	for _, b := range c.Begun {
		s = s.beginning(b.Files, Attempt{})
	}
	return s
}
