// Package lease defines who may write a range of cells, and the changes that a lease may go through.
package lease

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"sluice.dev/sluice/internal/protocol/keyspace"
)

// Node identifies one life of one process, by its Name. Its Release may have risen since this was written.
type Node struct {
	Name    string `json:"name"`
	Addr    string `json:"addr"`
	Release int    `json:"release"`
}

// Is reports whether both stand for one process, under whatever numbers.
func (n Node) Is(other Node) bool { return n.Name == other.Name && n.Addr == other.Addr }

// Lease says who holds a range. The range's data is Packs, oldest first, followed
// by the entries of this Epoch in the holder's log from slot LogFrom on.
type Lease struct {
	Range keyspace.Range `json:"range"`
	// Epoch rises with each change of holder.
	Epoch uint64 `json:"epoch"`
	// Holder is zero while nobody holds the range.
	Holder Node `json:"holder,omitzero"`
	// TakenFrom names the lost node that held the range before, or is Nobody. It is empty after a handoff or a split.
	// The holder owes a note that shows earlier revisions to be older copies. If the holder is lost meanwhile, its fencer saves that note.
	TakenFrom string `json:"takenFrom,omitempty"`
	// Floor is the oldest release that may hold the range, unless the holder's record names a later one.
	Floor   int     `json:"floor"`
	Packs   []Pack  `json:"packs,omitempty"`
	LogFrom uint64  `json:"logFrom,omitempty"`
	History History `json:"history,omitzero"`
	// Age adds up the time for which the range has been held, each stretch on
	// its holder's own clock. It may run slow, never fast.
	Age time.Duration `json:"age,omitempty"`
	// Clocked, unless zero, is a Unix second since which the cluster's clock has stamped all the range's commits.
	Clocked int64 `json:"clocked,omitempty"`
	// Wills counts those that were applied to the stored lease to get this one. It is zero in the store.
	Wills int `json:"wills,omitempty"`
	// Split says that the range's halves have taken over. After it, only HalvesMade may change.
	Split bool `json:"split,omitempty"`
	// HalvesMade is set before either half changes. From then on a missing half is lost, not yet to be made.
	HalvesMade bool `json:"halvesMade,omitempty"`
}

// Nobody is the TakenFrom of a lease that was unheld. No node has that name.
const Nobody = "-"

// Pack names an immutable file of patches, and says how to verify it.
type Pack struct {
	// Range and Revision are those of the only lease revision that can first name the pack. The pack of a
	// large commit may wait for a later one, but only while the node that is uploading it holds the lease.
	Range    keyspace.Range `json:"range"`
	Revision uint64         `json:"revision"`
	// Sum is a hash of the pack's index, which has a checksum for all the rest.
	Sum       uint64 `json:"sum,string"`
	Size      int64  `json:"size"`
	IndexSize int64  `json:"indexSize"`
	Cells     int    `json:"cells"`
	// Fresh says that the pack was made from commits, and can tell them apart. Fresh packs come last in a lease.
	Fresh bool `json:"fresh,omitempty"`
	// Since is the Unix second of its earliest commit, or zero if that is of format 1.
	Since int64 `json:"since,omitempty"`
}

// PackPrefix begins the key of every pack that was written for r.
func PackPrefix(r keyspace.Range) string { return "packs/" + r.String() + "/" }

// Key is where the pack is stored. It is made of numbers alone, so a lease cannot
// name an object outside its fleet.
func (p Pack) Key() string {
	return fmt.Sprintf("%s%016x-%016x", PackPrefix(p.Range), p.Revision, p.Sum)
}

// FileName is the name of a copy of the pack on a disk.
func (p Pack) FileName() string {
	return fmt.Sprintf("%s-%016x-%016x.pack", p.Range, p.Revision, p.Sum)
}

// RangeOfFile returns the Range of the pack whose FileName begins a name. It reports false if there is none.
func RangeOfFile(name string) (keyspace.Range, bool) {
	digits, _, _ := strings.Cut(name, "-")
	number, err := strconv.ParseUint(digits, 16, 64)
	return keyspace.Range(number), err == nil && keyspace.Range(number).Valid()
}

// MergedWith reports whether one merge wrote both packs. Such packs have no cell in common, so together they are one layer.
func (p Pack) MergedWith(other Pack) bool {
	return !p.Fresh && !other.Fresh && p.Range == other.Range && p.Revision == other.Revision
}

// Grant returns the lease under a new holder, or under none. The packs must
// already have all that the old holder saved.
func (l Lease) Grant(to Node) (Lease, error) {
	if l.Split {
		return l, fmt.Errorf("range %s has been split", l.Range)
	}
	// Safeguard: the floor.
	if to.Name != "" && to.Release < l.Floor {
		return l, fmt.Errorf("range %s has reached release %d, and %s runs release %d", l.Range, l.Floor, to.Name, to.Release)
	}
	l.Epoch++
	l.Holder, l.Floor, l.LogFrom = to, max(l.Floor, to.Release), 0
	l.TakenFrom, l.Wills = "", 0
	return l, nil
}

// Checkpoint returns the lease with added, which has the log's entries below slot logFrom.
func (l Lease) Checkpoint(added Pack, logFrom uint64) Lease {
	l.Packs, l.LogFrom = append(slices.Clone(l.Packs), added), logFrom
	return l
}

// Half returns the first revision of one half of a split lease.
func (l Lease) Half(half keyspace.Range) Lease {
	l.Range, l.Split, l.HalvesMade, l.TakenFrom = half, false, false, ""
	return l
}
