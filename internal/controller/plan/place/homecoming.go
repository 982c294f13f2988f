package place

import (
	"slices"
	"time"

	"sluice.dev/sluice/internal/controller/diagnose"
	"sluice.dev/sluice/internal/controller/timing"
)

// homecoming returns until when the nodes of silent hosts wait for them, or zero if they do not.
//
// After a power cut hosts come back one by one, each with its nodes' files. A node that went to an earlier host would
// crowd it, and read every cell from the store. So while hosts keep coming back without their nodes, the others are expected too.
// The loss of a zone holds nothing up, since the hosts that answer have kept their nodes.
func homecoming(f *diagnose.Fleet) (until time.Duration) {
	if f.Absent == 0 {
		return 0
	}
	had, kept := map[*host]bool{}, map[*host]bool{}
	for _, n := range f.Nodes {
		had[n.On] = true
		kept[n.On] = kept[n.On] || outlasted(f, n)
	}
	restarted := 0
	for h := range had {
		if h.State != diagnose.Silent && !kept[h] && f.Since(h.Arrived) < timing.MostCrowding {
			restarted, until = restarted+1, max(until, h.Arrived+timing.HostAway)
		}
	}
	if !mostHosts(f, f.Absent+restarted) {
		return 0
	}
	return until
}

// outlasted reports whether a node has been up since before its host came back. A host that is busy starting may miss
// a watch and so arrive once more, and by then its first replacements are running.
func outlasted(f *diagnose.Fleet, n *node) bool {
	replacement := n.For != "" && !n.Planned && f.Since(n.Born) < timing.MostCrowding
	return n.Answers && !n.Gone() && !replacement && n.Said().Uptime > f.Since(n.On.Arrived)
}

// hostIsAway reports whether a node's files may be on a silent host. A node that no host has listed may be on any that this leader has yet to hear.
func hostIsAway(f *diagnose.Fleet, n *node) bool {
	if n.Host == "" {
		return slices.ContainsFunc(f.Hosts, func(h host) bool { return h.Arrived == 0 })
	}
	return n.On.State == diagnose.Silent
}

// mostHosts reports whether so many hosts are more than a zone of three would explain.
func mostHosts(f *diagnose.Fleet, hosts int) bool { return 5*hosts > 2*f.InService }
