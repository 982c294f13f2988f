// Package sluicefeed is for the consumer of a fleet's feed: the HTTP server that the fleet's feed.url names.
//
// A consumer reads each POST with [Read], applies its entries in order, and answers 2xx once they are saved. After any other
// answer they come again. They may come again anyway, so keep the last [Position] of each cell, and skip an entry that is not after that.
package sluicefeed

import (
	"io"
	"net/http"
	"time"

	"sluice.dev/sluice/internal/protocol/feed"
)

type (
	// Entry has a Cell, a Position, a Kind, the time At, and for the kind Emit a Payload.
	Entry = feed.Entry
	// Position has an Epoch and a Seq. Its method After puts one cell's entries in order.
	Position = feed.Position
	// Kind says what an entry tells of its cell.
	Kind = feed.Kind
)

const (
	// Emit has what the app gave to sluice.Emit.
	Emit = feed.Emit
	// Gap stands for entries that were refused with sluice.ErrFeedFull, in transactions that were saved all the same.
	// It also stands for any that waited in a damaged cell which has been replaced.
	Gap = feed.Gap
	// Restore says that the cell has gone back to a state from its history or from a backup. Like the kinds below, it begins an epoch.
	Restore = feed.Restore
	// Import says that a file has become the cell.
	Import = feed.Import
	// Delete says that the cell has been deleted.
	Delete = feed.Delete
	// Purge says that the cell has been erased, and that the consumer should erase what it has of the cell too.
	Purge = feed.Purge
)

// MaxBodyBytes is more than any POST has.
const MaxBodyBytes = 16 << 20

// Read returns the entries of a POST. It fails unless that was signed in the last five minutes with secret, which is the fleet's FEED_SECRET.
func Read(r *http.Request, secret string) ([]Entry, error) {
	body, err := io.ReadAll(http.MaxBytesReader(nil, r.Body, MaxBodyBytes))
	if err == nil {
		err = feed.Verify(r.Header, secret, body, time.Now())
	}
	if err != nil {
		return nil, err
	}
	return feed.Decode(body)
}
