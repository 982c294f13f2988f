// Package nodelog is a node's log in the store: where its commits are saved, how
// it proves that it is alive, and what is sealed to fence it.
package nodelog

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
)

const (
	// Margin is added to a fencer's wait for a lease of up to RoomyLease. It covers clocks whose rates differ by up to 3%.
	Margin = 100 * time.Millisecond
	// Heartbeat is how often an idle node appends.
	Heartbeat = time.Second
)

// seal fills a slot so that its node cannot. It is shorter than any batch, which lets a listing tell them apart.
const seal = "\x01seal"

const logsPrefix = "log/"

// slotSet is the prefix of a node's own slots, or of a lane's.
type slotSet string

func ownSlots(node string) slotSet { return slotSet(logsPrefix + node + "/") }

func (set slotSet) key(slot uint64) string { return fmt.Sprintf("%s%016x", set, slot) }

// SlotKey is where one of a node's own slots is stored.
func SlotKey(node string, slot uint64) string { return ownSlots(node).key(slot) }

type listedSlot struct {
	number uint64
	isSeal bool
}

func (set slotSet) parse(info bucket.Info) (listedSlot, bool) {
	n, err := strconv.ParseUint(strings.TrimPrefix(info.Key, string(set)), 16, 62)
	return listedSlot{n, info.Size == int64(len(seal))}, err == nil
}

func (set slotSet) list(ctx context.Context, s record.Store, from uint64) ([]listedSlot, error) {
	after := ""
	if from > 0 {
		after = set.key(from - 1)
	}
	listed, err := s.List(ctx, string(set), after)
	slots := make([]listedSlot, 0, len(listed))
	for _, info := range listed {
		if slot, ok := set.parse(info); ok && slot.number >= from {
			slots = append(slots, slot)
		}
	}
	return slots, err
}

// Head returns the number after that of the last batch in a node's own slots, looking no lower than from.
func Head(ctx context.Context, s record.Store, node string, from uint64) (uint64, error) {
	slots, err := ownSlots(node).list(ctx, s, from)
	if errors.Is(err, bucket.ErrTooLarge) {
		err = nil // The next look goes on from here.
	}
	return head(slots, from), err
}

func head(slots []listedSlot, from uint64) uint64 {
	for _, slot := range slots {
		// Safeguard: the first-seal rule.
		if !slot.isSeal {
			from = slot.number + 1
		}
	}
	return from
}

func createSlot(ctx context.Context, s record.Store, key string, data []byte) error {
	_, err := bucket.Retry(ctx, s.Clock, func(ctx context.Context) (string, error) {
		return s.Bucket.Put(bucket.Urgent(ctx), key, data, bucket.Condition{IfAbsent: true})
	})
	return err
}

func (set slotSet) deleteListed(ctx context.Context, s record.Store, slots []listedSlot, keep func(listedSlot) bool) error {
	return s.Delete(ctx, set.keysBut(slots, keep))
}

func (set slotSet) keysBut(slots []listedSlot, keep func(listedSlot) bool) (keys []string) {
	for _, slot := range slots {
		if !keep(slot) {
			keys = append(keys, set.key(slot.number))
		}
	}
	return keys
}
