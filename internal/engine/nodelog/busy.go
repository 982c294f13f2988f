package nodelog

import (
	"context"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
)

// A dead lane's seals stay for good, so a listing of all lanes grows with the fleet's age. To find the lanes that have
// batches without one, a relay keeps an empty object, a marker, under busy/LANE/ while it saves slots. It saves none
// unless it has lately stored a marker, and never uses a marker's key twice. So anyone may delete an old marker of a
// lane that has no batches, however late the deletion lands. No write's safety depends on markers, only a purge's reach.

const (
	busyPrefix = "busy/"
	// The IDs of lanes that keep markers begin with markedIDs, and so sort before firstUnmarked. Those of earlier
	// builds do not, so a listing from there on finds just them, and does not grow once all relays are upgraded.
	markedIDs     = "0"
	firstUnmarked = lanesPrefix + "1"
	// markerRenewal is the age at which a relay replaces its marker before it goes on saving.
	markerRenewal = 5 * time.Second
	// markerSpan is how long after a marker was stored a slot may land under it, if that lands 10 s late.
	markerSpan = markerRenewal + AnchorTime + 10*time.Second
)

// MarkedLife returns the name of a relay's life whose lanes keep markers. No other life may have had unique.
func MarkedLife(unique string) string { return markedIDs + unique }

func markersOf(lane string) string { return busyPrefix + lane + "/" }

// marker is the relay's side of a lane's markers.
type marker struct {
	// Only renew uses count and storedAt, which is by clock.Wary.
	count    uint64
	storedAt time.Duration

	mu       sync.Mutex
	replaced []string
}

// whileMarking runs an anchor, which lets the relay save for AnchorTime, and makes sure meanwhile that the lane has a recent marker.
func (l *LaneLog) whileMarking(ctx context.Context, anchor func() error) error {
	now := l.store.Clock.Wary()
	// Safeguard: renewing a lane's marker.
	recent := l.marker.count > 0 && now-l.marker.storedAt < markerRenewal
	if recent || !strings.HasPrefix(l.id, markedIDs) {
		return anchor()
	}
	var group errgroup.Group
	group.Go(func() error { return l.marker.renew(ctx, l.store, l.id, now) })
	group.Go(anchor)
	return group.Wait()
}

func (m *marker) renew(ctx context.Context, s record.Store, lane string, now time.Duration) error {
	key := func(number uint64) string { return fmt.Sprintf("%s%016x", markersOf(lane), number) }
	_, err := bucket.Retry(ctx, s.Clock, func(ctx context.Context) (string, error) {
		return s.Bucket.Put(ctx, key(m.count), nil, bucket.Condition{})
	})
	if err != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	// The last marker stays too. A store of several processes lists each at another moment, and could miss both it and the new one.
	if m.count > 1 {
		m.replaced = append(m.replaced, key(m.count-2))
	}
	m.count, m.storedAt = m.count+1, now
	return nil
}

// takeReplaced returns the keys of the markers that the relay may delete.
func (m *marker) takeReplaced() (keys []string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	keys, m.replaced = m.replaced, nil
	return keys
}

// listMarkers returns the keys of each lane's markers.
func listMarkers(ctx context.Context, s record.Store) (map[string][]string, error) {
	markers := map[string][]string{}
	err := s.Walk(ctx, busyPrefix, "", func(info bucket.Info) error {
		id := path.Base(path.Dir(info.Key))
		markers[id] = append(markers[id], info.Key)
		return nil
	})
	return markers, err
}

// listBusyLanes returns the slots of each lane that has batches.
func listBusyLanes(ctx context.Context, s record.Store) (laneListing, error) {
	markers, err := listMarkers(ctx, s)
	if err != nil {
		return nil, err
	}
	lanes, err := listNamedLanes(ctx, s, slices.Sorted(maps.Keys(markers)))
	if err == nil {
		err = lanes.add(ctx, s, lanesPrefix, firstUnmarked)
	}
	maps.DeleteFunc(lanes, func(_ string, slots []listedSlot) bool { return head(slots, 0) == 0 })
	return lanes, err
}

// dropMarkers deletes the markers of the lanes that have no batches, and can get none without a new marker.
func dropMarkers(ctx context.Context, s record.Store) error {
	markers, err := listMarkers(ctx, s)
	if err != nil || len(markers) == 0 {
		return err
	}
	if err := clock.Sleep(ctx, s.Clock, markerSpan); err != nil {
		return err
	}
	lanes, err := listNamedLanes(ctx, s, slices.Sorted(maps.Keys(markers)))
	if err != nil {
		return err
	}
	var keys []string
	for _, id := range slices.Sorted(maps.Keys(markers)) {
		// Safeguard: keeping the marker of a lane that has batches.
		if head(lanes[id], 0) == 0 {
			keys = append(keys, markers[id]...)
		}
	}
	return s.Delete(ctx, keys)
}
