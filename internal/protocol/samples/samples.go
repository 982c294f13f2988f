// Package samples is what nodes and their leader say about stored samples: real events, kept so that later releases can be compared on them.
//
// A node offers a sample that it has in memory. If the leader wants it, the answer has an object's name and a key. The node encrypts the sample,
// uploads it, and repeats the offer with that name. Only then does the leader save the key, in the fleet's index. So an upload that
// lands after its leader has given up on it can never be read. Offers and answers are repeated until they have had their effect.
package samples

import (
	"slices"
	"time"

	"sluice.dev/sluice/internal/protocol/compare"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

const (
	// Prefix begins the keys of samples, in a fleet's own part of the store. IndexKey has the leader's list of them.
	Prefix, IndexKey = "samples/", "sample-index"
	// KeyBytes is the length of a sample's key.
	KeyBytes = 32
	// SmallBytes is the size up to which a sample is cheap to store and to try.
	SmallBytes = 4 << 20
	// MostOffers is how many a report has at most.
	MostOffers = 16
	// Since is the protocol from which nodes store samples, and run stored ones.
	Since = 7
)

// Description is all that the leader knows of a sample. It has no user's value.
type Description struct {
	// Route is as findings name it. Shape is equal for samples that are likely to take the same way through the app.
	Route string `json:"route"`
	Shape uint32 `json:"shape"`
	// Ending and Wrote say what came of the real event.
	Ending compare.Ending `json:"ending"`
	Wrote  bool           `json:"wrote,omitempty"`
	// Cells stands for each cell that the sample has something of. Its own is the first.
	Cells []keyspace.Hash `json:"cells"`
	// Bytes is the size of that cell.
	Bytes int64 `json:"bytes,omitempty"`
}

// Touches reports whether the sample has something of one of some cells.
func (d Description) Touches(cells map[keyspace.Hash]bool) bool {
	return slices.ContainsFunc(d.Cells, func(cell keyspace.Hash) bool { return cells[cell] })
}

// Offer is a sample that a node has.
type Offer struct {
	// ID is the node's own.
	ID uint64 `json:"id"`
	Description
	Age time.Duration `json:"age"`
	// Differed says that a release has differed on it for certain.
	Differed bool `json:"differed,omitempty"`
	// Object is set once the sample has been uploaded.
	Object string `json:"object,omitempty"`
}

// Place says where a sample is, or is to go.
type Place struct {
	// Object follows Prefix in the store's key.
	Object string `json:"object,omitempty"`
	Key    []byte `json:"key,omitempty"`
}

// Order asks a node for offers, and answers its last.
type Order struct {
	// Answers has a Place for each offer that is to be uploaded, and a zero one for each that is done with. Any other is to be repeated.
	Answers map[uint64]Place `json:"answers,omitempty"`
	// Plenty has shapes of which no offer is wanted for a while.
	Plenty []uint32 `json:"plenty,omitempty"`
	// Pause is how long that while is, and how long a node waits to offer a shape that was turned down.
	Pause time.Duration `json:"pause"`
}

// Stored is a sample that the index has.
type Stored struct {
	Place
	Description
	// Taken is when its event was, by the cluster's clock, and Release is that of its node.
	Taken   time.Time `json:"taken"`
	Release int       `json:"release"`
	// DifferedFrom, unless zero, is a release from which another has differed on this sample. It is then kept, and tried by itself.
	DifferedFrom int `json:"differedFrom,omitempty"`
	// Excused says that its route was changed, accepted untested or found unrepeatable since. The sample is still tried, but no release waits for that.
	Excused bool `json:"excused,omitempty"`
}

// Group is equal for samples of which a comparison need try only one.
func (s Stored) Group() uint64 {
	const ofShape = 1 << 32
	if s.DifferedFrom != 0 {
		return uint64(keyspace.HashOf(s.Object))
	}
	return ofShape | uint64(s.Shape)
}
