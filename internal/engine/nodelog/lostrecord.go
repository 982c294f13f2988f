package nodelog

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

// parallelInquiries is how many nodes' logs are read at once in the search for an heir.
const parallelInquiries = 16

// GiveUpRecord is GiveUp for a node whose record is lost, and whose ranges have no node. Serving names the live nodes that are known not to hold them.
//
// The record may have had a will. So every other node that could be serving those ranges is fenced, and each lease goes to the last
// holder that any record or log shows. It also gets a gap, since nothing says how much the lost record named. The node then gets a stand-in.
func GiveUpRecord(ctx context.Context, s record.Store, node string, ranges []keyspace.Range, serving []string, now time.Time) error {
	if _, err := record.Read[State](ctx, s, StateKey(node)); !IsRecordLost(err) {
		return err
	}
	leases, err := strandedLeasesOf(ctx, s, node, ranges)
	if err != nil {
		return err
	}
	state, err := standIn(ctx, s, node)
	if err != nil {
		return err
	}
	if state.Borrowed, err = findLoans(ctx, s, leases); err != nil {
		return err
	}
	tenures, err := findTenures(ctx, s, node, serving)
	if err != nil {
		return err
	}
	for _, current := range leases {
		next := current.Value
		if later := tenures[next.Range]; later.epoch > next.Epoch {
			next.Epoch, next.Holder, next.Floor = later.epoch, later.holder, max(next.Floor, later.holder.Release)
			next.LogFrom, next.TakenFrom = lease.CarriedSlot, ""
			// This will gives nothing. It keeps the tail objects that the holder has borrowed from being deleted.
			state.Will = &lease.Will{Heir: later.holder}
		}
		if !slices.ContainsFunc(next.Packs, lease.Pack.IsGap) {
			next = next.Checkpoint(lease.GapAfter(current, now), next.LogFrom)
		}
		if _, err := lease.Swap(ctx, s, current, next); err != nil {
			return err
		}
	}
	if state.Will != nil {
		if state.Lent, err = lendersOf(ctx, s, state.Will.Heir.Name); err != nil {
			return err
		}
	}
	return saveStandIn(ctx, s, node, state)
}

// strandedLeasesOf fails if a range that has a node rests on the lost record too, since a stand-in would hide that node from its lease.
func strandedLeasesOf(ctx context.Context, s record.Store, node string, stranded []keyspace.Range) ([]lease.Record, error) {
	reader := lease.NewReader(s)
	stored, err := s.List(ctx, path.Dir(lease.Key(keyspace.Root))+"/", "")
	if err != nil {
		return nil, err
	}
	var reads errgroup.Group
	reads.SetLimit(parallelReads)
	for _, info := range stored {
		reads.Go(func() error {
			found, err := record.Read[lease.Lease](ctx, s, info.Key)
			if err == nil && !slices.Contains(stranded, found.Value.Range) {
				if found, err = reader.Read(ctx, found.Value.Range); err == nil && found.Value.Holder.Name == node && !found.Value.Split {
					return fmt.Errorf("range %s may still have a node, which only %s names: %w", found.Value.Range, StateKey(node), record.ErrConflict)
				}
			}
			return unlessDamaged(err)
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, err
	}
	return leasesNaming(ctx, s, node, stranded)
}

// tenure is an epoch of a range, and who held it.
type tenure struct {
	epoch  uint64
	holder lease.Node
}

// findTenures returns the latest that the records and logs of the other nodes show of each range.
func findTenures(ctx context.Context, s record.Store, lost string, serving []string) (map[keyspace.Range]tenure, error) {
	logs, err := Survey(ctx, s)
	if err != nil {
		return nil, err
	}
	records, err := s.List(ctx, StateKey(""), "")
	if err != nil {
		return nil, err
	}
	for _, info := range records {
		logs[path.Base(info.Key)] = ""
	}
	delete(logs, lost)
	var mu sync.Mutex
	latest := map[keyspace.Range]tenure{}
	inquiries, ctx := errgroup.WithContext(ctx)
	inquiries.SetLimit(parallelInquiries)
	for _, node := range slices.Sorted(maps.Keys(logs)) {
		inquiries.Go(func() error {
			shown, err := tenuresShownBy(ctx, s, node, slices.Contains(serving, node))
			mu.Lock()
			defer mu.Unlock()
			for span, t := range shown {
				// A will names its heir with an address and a release, which a log may lack.
				if known := latest[span]; t.epoch > known.epoch || t.epoch == known.epoch && t.holder.Release > known.holder.Release {
					latest[span] = t
				}
			}
			return err
		})
	}
	err = inquiries.Wait()
	return latest, err
}

// tenuresShownBy returns those that a node's will begins, and those of its log. It first fences the node, unless that is known to hold none of the ranges in question.
func tenuresShownBy(ctx context.Context, s record.Store, node string, serves bool) (map[keyspace.Range]tenure, error) {
	state, err := record.Read[State](ctx, s, StateKey(node))
	if IsRecordLost(err) {
		state.Value, err = standIn(ctx, s, node)
	} else if err == nil && state.Value.Phase != Sealed && !serves {
		if _, err = Fence(ctx, s, node, Evidence{}); unlessDamaged(err) == nil {
			state, err = record.Read[State](ctx, s, StateKey(node))
		}
	}
	if err != nil {
		return nil, err
	}
	shown := map[keyspace.Range]tenure{}
	if !serves && !state.Value.emptied() {
		log, err := inspectAs(ctx, s, node, state.Value)
		if err == nil {
			shown = log.tenures(lease.Node{Name: node, Addr: state.Value.Addr, Release: state.Value.Release})
		} else if !errors.Is(err, record.ErrDamaged) {
			return nil, err
		}
	}
	if will := state.Value.Will; will != nil {
		for span, ended := range will.Ranges {
			if ended.Epoch >= shown[span].epoch {
				shown[span] = tenure{ended.Epoch + 1, will.Heir}
			}
		}
	}
	return shown, nil
}

// tenures returns the last that the log has of each range. The holder gets the latest release that has committed.
func (r *Remains) tenures(holder lease.Node) map[keyspace.Range]tenure {
	for _, c := range r.commits {
		holder.Release = max(holder.Release, c.Release)
	}
	epochs, _ := r.Epochs() // A damaged log still shows these.
	shown := map[keyspace.Range]tenure{}
	for span, epoch := range epochs {
		shown[span] = tenure{epoch, holder}
	}
	return shown
}

// lendersOf returns the authors of the tail objects that a node has borrowed.
func lendersOf(ctx context.Context, s record.Store, node string) (authors []string, _ error) {
	state, err := record.Read[State](ctx, s, StateKey(node))
	if IsRecordLost(err) {
		return nil, nil
	}
	for _, loan := range state.Value.Borrowed {
		authors = append(authors, loan.Author)
	}
	return authors, err
}
