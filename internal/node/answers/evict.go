package answers

import (
	"context"
	"errors"
	"net/http"
	"slices"

	"sluice.dev/sluice/internal/node/celldb"
	"sluice.dev/sluice/internal/node/celldb/answerdb"
	"sluice.dev/sluice/internal/node/celldb/socketdb"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/reply"
	"sluice.dev/sluice/internal/node/sched"
)

// evictionBytes bounds the answers that one transaction evicts, because freed pages are overwritten in memory.
const evictionBytes = 4 << 20

// evictable is what Sluice keeps in a cell for its clients, and can give up.
type evictable struct {
	// long answers can be shortened, and disposable ones are brief and can be dropped. The oldest come first.
	long, disposable []answerdb.Row
	// outbox is the weight of the sockets' messages that can be dropped.
	outbox int64
	// bytes is about the most that all this frees.
	bytes int64
	// failures is the least that the brief records of failed or redirected requests take. They cannot be evicted, and expire with their keys.
	failures int64
}

func findEvictable(c *kernel.Call) (e evictable, _ error) {
	kept, err := socketdb.OutboxOf(c.DB).Bytes()
	if err != nil {
		return e, err
	}
	e.outbox = max(kept-socketdb.LeastOutboxBytes, 0)
	e.bytes = e.outbox
	err = answerdb.Of(c.DB).Scan(c.View.BeganAge, BriefBytes, func(row answerdb.Row) {
		if row.Bytes > BriefBytes {
			e.long, e.bytes = append(e.long, row), e.bytes+row.Bytes
			return
		}
		switch a, err := reply.Decode(row.Record); {
		case err != nil:
		case a.Status >= http.StatusBadRequest, reply.IsDetourName(row.ID):
			e.failures += row.Bytes + int64(len(row.ID))
		case a.Disposable:
			row.Record = nil
			// A page of short rows may be half empty.
			e.disposable, e.bytes = append(e.disposable, row), e.bytes+2*(row.Bytes+int64(len(row.ID)))
		}
	})
	return e, err
}

// Position returns how far a socket of the cell is known to have had its messages.
type Position func(socket string) int64

// CanMakeRoom reports whether MakeRoom is worth trying. A write that could never fit must not cost the cell its answers.
func CanMakeRoom(c *kernel.Call, excess int64) (bool, error) {
	if expired, err := hasExpired(c); expired || err != nil {
		return expired, err
	}
	found, err := findEvictable(c)
	return found.bytes >= excess, err
}

// RefuseIfFlooded refuses a request whose write found its cell full, if it will fit once the records of a flood of failures have expired.
// To answer that the cell is full would be untrue by then, and would stand under the request's key.
func RefuseIfFlooded(c *kernel.Call, failure error) error {
	full, isFull := errors.AsType[*celldb.FullError](failure)
	if !isFull {
		return nil
	}
	found, err := findEvictable(c)
	if flooded := found.failures >= (room{Limit: full.Limit}).reserve(); err == nil && flooded && found.bytes+found.failures >= full.Excess {
		return errNoRoomForWrite
	}
	return err
}

// MakeRoom removes the expired answers. If that is not enough it evicts other answers, and then the messages that wait for
// the slowest sockets. The caller has the cell's turn.
func MakeRoom(ctx context.Context, k *kernel.Live, t sched.Turn, excess int64, position Position) error {
	before, _, err := kernel.Attempt(ctx, k, t, kernel.Job[room]{Run: RoomOf})
	if err != nil {
		return err
	}
	if err := sweepAll(ctx, k, t); err != nil {
		return err
	}
	enough := before.used - excess
	found, _, err := kernel.Attempt(ctx, k, t, kernel.Job[evictable]{Run: func(c *kernel.Call) (evictable, error) { return evictableTo(c, enough) }})
	// A reserve is freed too, or each of the next writes would run twice.
	for victims := slices.Concat(found.long, found.disposable); len(victims) > 0 && err == nil; {
		left := victims
		victims, _, err = kernel.Attempt(ctx, k, t, kernel.Job[[]answerdb.Row]{Run: func(c *kernel.Call) ([]answerdb.Row, error) {
			return evict(c, left, enough-before.reserve())
		}})
	}
	if found.outbox > 0 && err == nil {
		_, _, err = kernel.Attempt(ctx, k, t, kernel.Job[struct{}]{Run: func(c *kernel.Call) (struct{}, error) { return struct{}{}, trimOutboxTo(c, enough, position) }})
	}
	return err
}

// evictableTo finds nothing if the cell uses at most target bytes already, or if no eviction can bring it there.
func evictableTo(c *kernel.Call, target int64) (evictable, error) {
	used, err := c.DB.UsedBytes()
	if err != nil || used <= target {
		return evictable{}, err
	}
	found, err := findEvictable(c)
	if err != nil || used-found.bytes > target {
		return evictable{}, err
	}
	return found, nil
}

// trimOutboxTo drops the oldest messages until the cell uses about target bytes. A socket that has not had them is closed.
func trimOutboxTo(c *kernel.Call, target int64, position Position) error {
	used, err := c.DB.UsedBytes()
	if err != nil || used <= target {
		return err
	}
	kept, err := socketdb.OutboxOf(c.DB).Bytes()
	if err != nil {
		return err
	}
	// A message that reaches over the bound is kept whole, so the bound has a margin.
	return socketdb.OutboxOf(c.DB).TrimNow(position, max((kept-(used-target))/2, socketdb.LeastOutboxBytes))
}

// ShortenForRecords has recent long answers make room for brief records, in the caller's transaction. It returns the room then.
func ShortenForRecords(c *kernel.Call, r room) (room, error) {
	const among = 1024 // Each request of a flood comes here, so it must not read the whole table.
	long, err := answerdb.Of(c.DB).Long(c.View.BeganAge, BriefBytes, among)
	if err != nil || len(long) == 0 {
		return r, err
	}
	left, err := evict(c, long, r.Limit-2*r.reserve())
	if err != nil {
		return r, err
	}
	r, err = RoomOf(c)
	r.crammed = r.crammed && len(left) == 0 // The next request shortens more.
	return r, err
}

// evict shortens or drops the first victims, until the cell uses at most target bytes. It returns those that are left for the next transaction.
func evict(c *kernel.Call, victims []answerdb.Row, target int64) ([]answerdb.Row, error) {
	var evicted int64
	for i, row := range victims {
		if used, err := c.DB.UsedBytes(); err != nil || used <= target {
			return nil, err
		}
		evicted += max(row.Bytes, BriefBytes)
		if i > 0 && evicted > evictionBytes {
			return victims[i:], nil
		}
		if err := evictOne(c, row); err != nil {
			return nil, err
		}
	}
	return nil, nil
}

func evictOne(c *kernel.Call, row answerdb.Row) error {
	if row.Bytes <= BriefBytes {
		return answerdb.Of(c.DB).Drop(row.ID)
	}
	record, err := answerdb.Of(c.DB).Recall(row.ID, c.View.BeganAge)
	a, undecodable := reply.Decode(record)
	if err != nil || undecodable != nil { // It has expired since, or is an operator's receipt.
		return err
	}
	return answerdb.Of(c.DB).Replace(row.ID, reply.Shortened(c.Stamp(), a).Encode())
}
