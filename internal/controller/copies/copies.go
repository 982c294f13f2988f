// Package copies decides which host keeps the warm copy of each node's ranges. It does no I/O.
//
// All of a node's ranges are copied on one host, so that one replacement can start there. That host is in another zone if any
// there has room, and otherwise any other. The copies of one zone are spread evenly over the hosts outside it, so that these
// share its nodes when it is lost.
//
// Nothing is saved. Hosts say which ranges they keep, and a copy stays where it is unless it breaks one of these rules. So copies
// outlast a rollout, which changes the names of nodes but not their ranges, and a change of leader.
package copies

import (
	"cmp"
	"slices"
	"time"

	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/host"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

// World is what the leader sees of one fleet.
type World struct {
	Holders []Holder
	// Hosts are in order of name.
	Hosts []Host
	// Settled says that every range is with a holder that is well, and that none has just moved. Until then no
	// copy is moved for the sake of balance, and none is given up because its range has no known holder.
	Settled bool
}

// Holder is a node that holds ranges.
type Holder struct {
	// Host is empty if no host knows the node.
	Host, Zone string
	// Ranges has those that the node keeps on its disk. It is not empty.
	Ranges []Range
}

// Range is a held range. Revision and Bytes are zero until its holder has told them.
type Range struct {
	keyspace.Range
	Revision uint64
	// Bytes is the size of its copy.
	Bytes int64
	// WorkingSet is as in control.RangeLoad.
	WorkingSet uint64
}

// OnDisk returns the ranges that a node has on its disk, whole or in part, with what its last census says of them. That may be nil.
// A node of protocol 4 has as many whole ones as fit in its limit on disk.
func OnDisk(held []keyspace.Range, census *control.Report, limit int64) (ranges []Range) {
	loads := map[keyspace.Range]control.RangeLoad{}
	if census != nil {
		for _, l := range census.Storage.Loads {
			loads[l.Range] = l
		}
	}
	for _, span := range held {
		if l := loads[span]; l.WorkingSet != 0 {
			ranges = append(ranges, Range{span, l.Revision, l.DiskBytes, l.WorkingSet})
		} else if l.Bytes <= limit {
			ranges, limit = append(ranges, Range{Range: span, Revision: l.Revision, Bytes: l.Bytes}), limit-l.Bytes
		}
	}
	return ranges
}

// Host is a machine that can keep copies.
type Host struct {
	Name, Zone string
	// Away says that the host is silent, and may soon be back. It keeps its copies, and gets no more.
	Away bool
	// Arrived is when it last began to answer.
	Arrived time.Duration
	// Free is the room for more copies, in bytes.
	Free int64
	// Copies is the host's last answer.
	host.Copies
}

// kept is one host's copy of a range.
type kept struct {
	host.Copy
	on *Host
}

// Index says where each range has its copy. The zero Index has none.
type Index struct {
	ranges map[keyspace.Range]kept
	// dirs has the directory of each host that has any bytes.
	dirs map[string]string
}

// better reports whether a copy is newer or fuller than another of its range. Of equal ones, that of a host which has just come back is the worse.
func (c kept) better(other kept) bool {
	return cmp.Or(cmp.Compare(c.Revision, other.Revision), cmp.Compare(c.Bytes, other.Bytes), cmp.Compare(other.on.Arrived, c.on.Arrived)) > 0
}

// IndexOf takes the better of two copies of a range.
func IndexOf(hosts []Host) Index {
	x := Index{ranges: map[keyspace.Range]kept{}, dirs: map[string]string{}}
	for i := range hosts {
		h := &hosts[i]
		for _, c := range h.Ranges {
			if other, found := x.ranges[c.Range]; !found || (kept{c, h}).better(other) {
				x.ranges[c.Range] = kept{c, h}
			}
			if c.Bytes > 0 {
				x.dirs[h.Name] = h.Dir
			}
		}
	}
	return x
}

// find also finds the copy of a range from before it was split.
func (x Index) find(span keyspace.Range) (kept, bool) {
	for ; span.Valid(); span = span.Parent() {
		if c, found := x.ranges[span]; found {
			return c, true
		}
	}
	return kept{}, false
}

// HostOf returns the host where a node for some ranges would find their files, or nothing. It goes by a few of them, so its cost is constant.
func (x Index) HostOf(ranges []keyspace.Range) string {
	const looks = 3
	var votes []string
	for i := range min(len(ranges), looks) {
		if c, found := x.find(ranges[i*len(ranges)/min(len(ranges), looks)]); found && x.dirs[c.on.Name] != "" {
			votes = append(votes, c.on.Name)
		}
	}
	if len(votes) == 0 {
		return ""
	}
	slices.Sort(votes)
	return votes[len(votes)/2] // If most agree, the middle one is among them.
}

// Dir returns where a host has the fleet's copies, or nothing if it has none.
func (x Index) Dir(hostName string) string { return x.dirs[hostName] }

// keeper returns the host that has most of a holder's ranges, or nil.
func (x Index) keeper(n Holder) (most *Host) {
	shares := map[*Host]float64{}
	for _, r := range n.Ranges {
		if c, found := x.find(r.Range); found {
			shares[c.on] += r.Share()
			if shares[c.on] > shares[most] {
				most = c.on
			}
		}
	}
	return most
}

// Status says how much of the fleet is covered. It is nil if no holder has another host for its copy.
func Status(w World) *fleet.WarmCopies {
	x := IndexOf(w.Hosts)
	var s fleet.WarmCopies
	var possible bool
	for _, n := range w.Holders {
		possible = possible || slices.ContainsFunc(w.Hosts, func(h Host) bool { return h.Name != n.Host })
		for _, r := range n.Ranges {
			c, found := x.ranges[r.Range]
			if !found || c.on.Away || c.on.Name == n.Host {
				continue
			}
			s.Bytes += c.Bytes
			if r.Revision != 0 && c.Revision >= r.Revision {
				s.Covered += r.Share()
			}
		}
	}
	if !possible {
		return nil
	}
	return &s
}

func (n Holder) bytes() (sum int64) {
	for _, r := range n.Ranges {
		sum += r.Bytes
	}
	return sum
}

func byFirstRange(a, b Holder) int { return cmp.Compare(a.Ranges[0].First(), b.Ranges[0].First()) }
