package warm

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"sluice.dev/sluice/internal/base/backoff"
	"sluice.dev/sluice/internal/protocol/host"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

// This file decides what is kept, fetched and deleted. It does no I/O.

const (
	// A lease is read again after reread, since a node need not say that it has changed. A copy that could not be checked goes after unconfirmed.
	reread, unconfirmed = time.Hour, 2 * time.Hour
	// abandoned is how long a fleet's copies outlast the last order for them.
	abandoned = time.Hour
	// Copies take none of the last reserve of a disk, where nodes begin to evict their own.
	reserve = 1 << 30
)

var retry = backoff.Policy{First: 2 * time.Second, Most: 30 * time.Minute}

// limits returns up to how many bytes copies are fetched, and above how many they are deleted, given what they hold and what the disk has free.
// So they always leave nodes as much as they take, and shrink as those grow.
func limits(held, free int64) (fillTo, evictAbove int64) {
	room := max(held+free-reserve, 0)
	return room / 3, room / 2
}

// files describes each by its name.
type files map[string]File

func (f files) bytes() (sum int64) {
	for _, file := range f {
		sum += file.Bytes
	}
	return sum
}

// has reports whether a file is there, and not cut short.
func (f files) has(name string, size int64) bool {
	found, listed := f[name]
	return listed && found.Size == size
}

func (f files) lists(name string) bool {
	_, listed := f[name]
	return listed
}

func filesOf(packs []lease.Pack) files {
	named := make(files, len(packs))
	for _, p := range packs {
		named[p.FileName()] = File{Size: p.Size}
	}
	return named
}

// rangeCopy is what is known of the copy of one range.
type rangeCopy struct {
	// wanted is the revision that the leader last told of.
	wanted uint64
	// workingSet is the one that the leader last told of, and fetchedSet the one that the files have. Both are as in control.RangeLoad.
	workingSet, fetchedSet uint64
	// unfinished says that a new file may lack pages that it is to have.
	unfinished bool
	// needed has the packs of the lease at revision, which was read at confirmed. Until one
	// has been read, revision is zero, and needed has the files that were found for the range.
	needed    files
	revision  uint64
	confirmed time.Duration
	// failures counts the attempts that have failed in a row, and retryAt is when the next may begin.
	failures int
	retryAt  time.Duration
}

// fleetCopies is what is known of one fleet's.
type fleetCopies struct {
	ranges map[keyspace.Range]*rangeCopy
	onDisk files
	// ordered is when the last order came, and bytesPerSecond is what it allowed.
	ordered        time.Duration
	bytesPerSecond int64
}

// found returns what is known from a fleet's files alone, as after a restart.
func found(onDisk files, now time.Duration) *fleetCopies {
	f := &fleetCopies{onDisk: onDisk}
	var order host.CopyOrder
	for span := range f.byRange() {
		order.Ranges = append(order.Ranges, host.WantedCopy{Range: span})
	}
	f.obey(order, now)
	return f
}

func (f *fleetCopies) byRange() map[keyspace.Range][]string {
	names := map[keyspace.Range][]string{}
	for name := range f.onDisk {
		if span, isPack := lease.RangeOfFile(name); isPack {
			names[span] = append(names[span], name)
		}
	}
	return names
}

// obey takes in an order. A range that is new begins with the files that may be its own, such as those from before a split.
func (f *fleetCopies) obey(o host.CopyOrder, now time.Duration) {
	before, names := f.ranges, f.byRange()
	f.ranges, f.ordered, f.bytesPerSecond = make(map[keyspace.Range]*rangeCopy, len(o.Ranges)), now, o.BytesPerSecond
	for _, want := range o.Ranges {
		c := before[want.Range]
		if c == nil {
			c = &rangeCopy{needed: files{}, confirmed: now}
			for span := want.Range; span.Valid(); span = span.Parent() {
				for _, name := range names[span] {
					c.needed[name] = f.onDisk[name]
				}
			}
		}
		if want.Revision != 0 && (want.Revision != c.wanted || want.WorkingSet != c.workingSet) {
			c.wanted, c.workingSet, c.failures, c.retryAt = want.Revision, want.WorkingSet, 0, 0
		}
		f.ranges[want.Range] = c
	}
}

func (f *fleetCopies) sortedRanges() []keyspace.Range { return slices.Sorted(maps.Keys(f.ranges)) }

// neediestFirst begins with the ranges whose leases were read longest ago, so that those which change all the time keep no other waiting.
func (f *fleetCopies) neediestFirst() []keyspace.Range {
	spans := f.sortedRanges()
	slices.SortStableFunc(spans, func(a, b keyspace.Range) int { return cmp.Compare(f.ranges[a].confirmed, f.ranges[b].confirmed) })
	return spans
}

func (f *fleetCopies) describe(span keyspace.Range) host.Copy {
	c := f.ranges[span]
	described := host.Copy{Range: span, Revision: c.revision}
	for name, file := range c.needed {
		present := f.onDisk.has(name, file.Size)
		if present {
			described.Bytes += f.onDisk[name].Bytes
		}
		if !present || c.unfinished {
			described.Revision = 0
		}
	}
	return described
}

// due reports whether a range's lease is to be read now, and its packs fetched.
func (f *fleetCopies) due(span keyspace.Range, now time.Duration) bool {
	c := f.ranges[span]
	if c == nil || f.bytesPerSecond <= 0 || now < c.retryAt {
		return false
	}
	// Safeguard: reading the lease of a warm copy again.
	return f.describe(span).Revision < max(c.wanted, 1) || c.fetchedSet != c.workingSet || now-c.confirmed >= reread
}

// expire gives up the copies that nothing has vouched for in too long.
func (f *fleetCopies) expire(now time.Duration) {
	// Safeguard: warm copies that no leader asks for.
	if now-f.ordered >= abandoned {
		clear(f.ranges)
	}
	for _, c := range f.ranges {
		// Safeguard: warm copies whose leases cannot be read.
		if now-c.confirmed >= unconfirmed {
			c.needed, c.revision = nil, 0
		}
	}
}

// surplus returns the files that no range needs, and then as many more as it takes to free so many bytes.
func (f *fleetCopies) surplus(excess int64) (names []string) {
	needed := files{}
	for _, c := range f.ranges {
		maps.Copy(needed, c.needed)
	}
	var kept []string
	for _, name := range slices.Sorted(maps.Keys(f.onDisk)) {
		// Safeguard: deleting a warm copy that no lease names.
		if needed.has(name, f.onDisk[name].Size) {
			kept = append(kept, name)
		} else {
			names, excess = append(names, name), excess-f.onDisk[name].Bytes
		}
	}
	for ; excess > 0 && len(kept) > 0; kept = kept[1:] {
		names, excess = append(names, kept[0]), excess-f.onDisk[kept[0]].Bytes
	}
	return names
}

// erasure has the hashes of some cells. It is empty for all.
type erasure []keyspace.Hash

// concerns returns the files that may have one of the cells.
func (e erasure) concerns(some files) (names []string) {
	for name := range some {
		span, isPack := lease.RangeOfFile(name)
		if len(e) == 0 || !isPack || slices.ContainsFunc(e, span.Contains) {
			names = append(names, name)
		}
	}
	return names
}
