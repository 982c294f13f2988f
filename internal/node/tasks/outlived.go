package tasks

import (
	"context"
	"net/http"
	"sync"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/codec"
	"sluice.dev/sluice/internal/node/celldb/maildb"
	"sluice.dev/sluice/internal/node/delivery"
	"sluice.dev/sluice/internal/node/heartbeat"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/link"
)

// A detached request has no record in its cell. So once the cell has moved, the request keeps asking the new holder whether that has overwritten the cell.

const (
	// detachedSender is the From of such a question, whose one item has the request's age in milliseconds as its Seq. No timer has that name.
	detachedSender = "detached:"
	// outlivedStatus is the answer if it has. A node of 0.6.0 answers 410 to every such question.
	outlivedStatus = http.StatusConflict
	// overwriteMemory is how long an overwrite is remembered at least, which allows for a node that was cut off or paused.
	overwriteMemory = 5 * time.Minute
)

// overwrites has the time at which each cell was last overwritten on this node.
type overwrites struct {
	mu           sync.Mutex
	newer, older map[keyspace.Hash]time.Duration
	turned       time.Duration
}

func (o *overwrites) note(cell string, now time.Duration) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.newer == nil || now-o.turned > overwriteMemory {
		o.newer, o.older, o.turned = map[keyspace.Hash]time.Duration{}, o.newer, now
	}
	o.newer[keyspace.HashOf(cell)] = now
}

func (o *overwrites) anySince(cell string, since time.Duration) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	at, found := o.newer[keyspace.HashOf(cell)]
	if !found {
		at, found = o.older[keyspace.HashOf(cell)]
	}
	return found && at >= since
}

// awaitOverwrite reports true once a cell's holder has overwritten it, after a detached request joined it. It reports false once ctx has ended.
func (rn *Runner) awaitOverwrite(ctx context.Context, cell string, joined time.Duration) bool {
	watch := rn.kernel.Clock
	for clock.Sleep(ctx, watch, heartbeat.Interval) == nil {
		age := maildb.Letter{Postmark: maildb.Postmark{Seq: (watch.Now() - joined).Milliseconds()}}
		question := delivery.Parcel{From: detachedSender, Items: []maildb.Letter{age}}
		if rn.sender.Send(ctx, cell, link.TaskNews, question, rn.sender.OpenWindow()).Status == outlivedStatus {
			return true
		}
	}
	return false
}

// tellOfOverwrite answers awaitOverwrite. It reads nothing of the cell.
func (rn *Runner) tellOfOverwrite(ctx context.Context, r *link.Request) (*link.Response, error) {
	question, err := delivery.DecodeParcel(r.Body)
	if err != nil {
		return nil, err
	}
	receipt := &link.Response{Outcome: link.Answered, Status: http.StatusOK, Body: codec.AppendBytes(codec.AppendInt(nil, 0), "")}
	for _, age := range question.Items {
		if rn.overwrites.anySince(r.Cell, rn.kernel.Clock.Now()-time.Duration(age.Seq)*time.Millisecond) {
			receipt.Status = outlivedStatus
			return receipt, nil
		}
	}
	return receipt, rn.kernel.Engine.Holds(ctx, r.Cell)
}
