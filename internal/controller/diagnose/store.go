package diagnose

import (
	"slices"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/controller/blame"
	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// Storeless reports whether all that is wrong with a node is that it cannot save, or whether it was given up for that.
func (n *Node) Storeless() bool {
	if n.Gone() {
		return n.Cause == blame.Storeless && n.Damage == ""
	}
	return n.Answers && n.CannotSave
}

// CannotRead reports whether the store gives the leader a pack that it does not give the node.
func (n *Node) CannotRead() bool { return n.PackProbe.Readable != 0 }

// readingSymptom is for a holder that saves. One whose host lacks a part of the store is lost, if another host may do better.
func (d *Fleet) readingSymptom(n *Node) Symptom {
	// Safeguard: cells leave a host that cannot read them.
	if !n.CannotRead() || !d.hasBetterHost(n) || d.mostHostsStoreless() {
		return Symptom{}
	}
	return Symptom{"it cannot read its cells from the store", blame.Storeless, d.fair(d.Since(n.PackProbe.Readable)), timing.Excuse, 0}
}

// mostHostsStoreless reports whether most of the holders' hosts have lately had a node that could not save or read. A store
// that fails only some keys shows in no other way: the leader's own record, and most calls, may be as quick as ever.
func (d *Fleet) mostHostsStoreless() bool {
	troubled := map[string]bool{}
	for _, n := range d.Nodes.Filter(func(n *Node) bool { return n.Storeless() || n.CannotRead() }) {
		troubled[n.Host] = true
	}
	for _, l := range d.Losses {
		if l.Cause == blame.Storeless && d.Since(l.At) < timing.Memory {
			troubled[l.Host] = true
		}
	}
	var hosts, witnesses int
	for _, h := range d.Hosts {
		if troubled[h.Name] {
			witnesses++
		}
		if troubled[h.Name] || h.Holders > 0 {
			hosts++
		}
	}
	return witnesses > 1 && 2*witnesses > hosts
}

// StoreTrouble returns a reading that shows what is wrong with the store, or the zero one. The leader and each of the holders' hosts
// is a witness, and most must see some trouble. What only a few see is more likely the fault of their own machines.
func (d *Fleet) StoreTrouble() bucket.Health {
	var troubled []bucket.Health
	if d.Store.Trouble() != "" {
		troubled = append(troubled, d.Store)
	}
	seesTrouble := map[string]bool{}
	for _, n := range d.Holders {
		if n.Gone() || !n.Answers || seesTrouble[n.Host] {
			continue
		}
		seen := n.Report.Storage.Store
		if seesTrouble[n.Host] = seen.Trouble() != ""; seesTrouble[n.Host] {
			troubled = append(troubled, seen)
		}
	}
	if witnesses := len(seesTrouble) + 1; 2*len(troubled) <= witnesses {
		return bucket.Health{}
	}
	return troubled[0]
}

// withStoreTrouble names the store first, since its trouble may well be the cause of the other problems.
// Errors do not count against health while the calls' repeats succeed in time.
func (d *Fleet) withStoreTrouble(health fleet.Health, problems []string) (fleet.Health, []string) {
	seen := d.StoreTrouble()
	if seen.Trouble() == "" || len(d.Holders) == 0 {
		return health, problems
	}
	if health == fleet.Healthy && seen.Trouble() == bucket.Slow {
		health = fleet.Degraded
	}
	return health, slices.Insert(problems, 0, "the store "+seen.Describe())
}
