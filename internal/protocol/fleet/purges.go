package fleet

import (
	"fmt"
	"slices"

	"sluice.dev/sluice/internal/protocol/purge"
)

// VersionsKept says why a purge erases nothing in a bucket with versioning, and what to do.
const VersionsKept = "the bucket has versioning or soft delete, so its old versions still have the purged cells: delete its noncurrent versions"

// Purges is what a new leader must know of a fleet's purges. Their intents are stored apart, so it names no cell.
type Purges struct {
	// UnderWay says that there may be intents of which no node will remind the controller.
	UnderWay bool `json:"underWay,omitempty"`
	// Away has, in order, the hosts that have missed a purge, and are to erase their logs' lines about cells when they return.
	Away []string `json:"away,omitempty"`
	// Stranded has, in order, the nodes that could not be recovered when a host missed a purge. A host that returns must delete their files.
	Stranded []string `json:"stranded,omitempty"`
	// Versioned says that the bucket kept old versions of its objects when the last purge ended.
	Versioned bool `json:"versioned,omitempty"`
}

// MissedBy adds hosts that are away, and the nodes whose files they may have.
func (p Purges) MissedBy(hosts, nodes []string) Purges {
	p.Away, p.Stranded = union(p.Away, hosts), union(p.Stranded, nodes)
	return p
}

// ScrubbedBy takes a host off those that are away. The nodes go with the last of them.
func (p Purges) ScrubbedBy(host string) Purges {
	p.Away = slices.DeleteFunc(slices.Clone(p.Away), func(name string) bool { return name == host })
	if len(p.Away) == 0 {
		p.Stranded = nil
	}
	return p
}

func union(a, b []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}

// PurgeStatus describes the purges that are under way.
type PurgeStatus struct {
	Cells int `json:"cells"`
	// Reason says what they wait for.
	Reason string `json:"reason"`
	// Reasons says that for each purge. It is not sent, since there may be thousands.
	Reasons map[purge.ID]string `json:"-"`
	// Versioned is as in Purges. With it there is a status even if no purge is under way.
	Versioned bool `json:"versioned,omitempty"`
}

func (s PurgeStatus) String() string {
	text := fmt.Sprintf("purging %d cells: %s", s.Cells, s.Reason)
	switch s.Cells {
	case 0:
		text = "purging no cell"
	case 1:
		text = "purging 1 cell: " + s.Reason
	}
	if s.Versioned {
		text += ", but " + VersionsKept
	}
	return text
}
