package nodelog

import (
	"context"
	"errors"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

// CheckDeleted fails if a lease names a node whose log has been deleted, and another log has a commit under a later epoch of it.
// Such a lease is an older copy, which a log that Sluice 0.2.0 deleted leaves no other way to tell. It does not read the logs of the live nodes.
func CheckDeleted(ctx context.Context, s record.Store, node string, ranges []keyspace.Range, live []string) error {
	if !Ended(ctx, s, node) {
		return nil
	}
	named, err := leasesNaming(ctx, s, node, ranges)
	if err != nil || len(named) == 0 {
		return err
	}
	epochs, err := loggedEpochs(ctx, s, live)
	if err == nil {
		named, err = leasesNaming(ctx, s, node, ranges) // They may rightly have moved on meanwhile.
	}
	if err != nil {
		return err
	}
	for _, stored := range named {
		if last := epochs[stored.Value.Range]; stored.Value.Epoch < last.epoch {
			return lease.OlderCopy(stored, "the log of "+last.node)
		}
	}
	return nil
}

// leasesNaming leaves out those that are damaged, which a fencer reports.
func leasesNaming(ctx context.Context, s record.Store, node string, ranges []keyspace.Range) ([]lease.Record, error) {
	leases, reader := make([]lease.Record, len(ranges)), lease.NewReader(s)
	var reads errgroup.Group
	reads.SetLimit(parallelReads)
	for i, span := range ranges {
		reads.Go(func() error {
			stored, err := reader.Read(ctx, span)
			if leases[i] = stored; errors.Is(err, record.ErrDamaged) {
				return nil
			}
			return err
		})
	}
	err := reads.Wait()
	return slices.DeleteFunc(leases, func(l lease.Record) bool { return l.Value.Holder.Name != node }), err
}

// LastEpoch returns the highest under which any log has a commit of a range. It reads them all.
func LastEpoch(ctx context.Context, s record.Store, of keyspace.Range) (uint64, error) {
	epochs, err := loggedEpochs(ctx, s, nil)
	return epochs[of].epoch, err
}

type loggedEpoch struct {
	node  string
	epoch uint64
}

// loggedEpochs finds each range's last epoch in the logs of all nodes but some. What cannot be read is no evidence.
func loggedEpochs(ctx context.Context, s record.Store, but []string) (map[keyspace.Range]loggedEpoch, error) {
	logs, err := Survey(ctx, s)
	if err != nil && !errors.Is(err, record.ErrDamaged) {
		return nil, err
	}
	epochs := map[keyspace.Range]loggedEpoch{}
	for _, node := range slices.Sorted(maps.Keys(logs)) {
		if slices.Contains(but, node) {
			continue
		}
		r := newContentsReader(s, node)
		state, err := record.Read[State](ctx, s, StateKey(node))
		if err == nil {
			err = r.readLog(ctx, state.Value)
		}
		if err != nil && !errors.Is(err, record.ErrDamaged) && !errors.Is(err, bucket.ErrNotFound) {
			return nil, err
		}
		for span, epoch := range r.epochs {
			if epoch > epochs[span].epoch {
				epochs[span] = loggedEpoch{node, epoch}
			}
		}
	}
	return epochs, nil
}
