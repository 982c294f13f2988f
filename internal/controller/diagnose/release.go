package diagnose

import (
	"slices"

	"sluice.dev/sluice/internal/controller/blame"
	"sluice.dev/sluice/internal/controller/timing"
)

// This file says which releases do not run, and which of their nodes cannot serve for that reason.

// replaced reports whether a later release is on its way to replace one.
func (d *Fleet) replaced(number int) bool { return number < d.Newest.Number && d.replacing }

// Failing reports whether a release that is being replaced is known to be bad, or not to run. Many of its nodes may still serve.
func (d *Fleet) Failing(number int) bool {
	return d.replaced(number) && (d.Record.Progress.Verdict(number) != "" || d.CannotRun(number))
}

// WrittenOff reports whether a holder of a release that is being replaced cannot serve, for that release's fault.
// No step waits for such a node, since only steps can end its troubles.
func (d *Fleet) WrittenOff(n *Node) bool {
	if !d.Failing(n.Release) {
		return false
	}
	doomed := d.inLoop(n) && d.Since(n.Born) < timing.Young
	// Safeguard: only nodes that cannot serve are excused.
	return d.Record.Progress.Verdict(n.Release) != "" || doomed || n.Gone() && d.CannotKeep(n)
}

// Broken reports whether a release is Failing, and all its holders are WrittenOff. It is then no standard for the next.
func (d *Fleet) Broken(number int) bool {
	serves := func(n *Node) bool { return n.Release == number && !d.WrittenOff(n) }
	proven := d.Record.Progress.Verdict(number) != "" || !d.HostsInDoubt(number)
	// Safeguard: a release is a standard while a node of it serves.
	return d.Failing(number) && proven && !d.Holders.Any(serves)
}

// CannotRun reports whether a release's nodes keep crashing, or failing to start.
func (d *Fleet) CannotRun(number int) bool {
	return d.Charges.Releases[number].Crashing.Count >= timing.Crashes || d.CannotStart(number)
}

// CannotStart reports whether a release's nodes keep failing to start, and the faults of a few hosts do not explain that. Either no host
// is left to try, or it has failed on several, and on several or all of those that have cells of the fleet.
// New hosts alone prove nothing, since any number of them may share one fault.
func (d *Fleet) CannotStart(number int) bool { return d.unstartable[number] }

func (d *Fleet) cannotStart(number int) bool {
	if !d.keepsMisstarting(number) {
		return false
	}
	// Each pair counts all such hosts, and those that have cells of the fleet.
	var failed, untried struct{ all, inUse int }
	for i := range d.Hosts {
		h := &d.Hosts[i]
		if inUse := min(h.Holders+h.Lost, 1); d.Charges.Misstarted(h.Name, number) {
			failed.all, failed.inUse = failed.all+1, failed.inUse+inUse
		} else if d.YetToTry(h, number) {
			untried.all, untried.inUse = untried.all+1, untried.inUse+inUse
		}
	}
	witnessed := failed.inUse >= timing.Misstarts || failed.all >= timing.Misstarts && failed.inUse > 0 && untried.inUse == 0
	// Safeguard: a host's fault is not its release's.
	return untried.all == 0 || witnessed
}

func (d *Fleet) keepsMisstarting(number int) bool {
	return d.Charges.Releases[number].Misstarts.Count >= timing.Misstarts
}

// YetToTry reports whether a release keeps failing to start, and a start on this host would show whose fault that is.
func (d *Fleet) YetToTry(h *Host, number int) bool {
	if !d.keepsMisstarting(number) {
		return false
	}
	if h.State != Up || h.Drained || d.Charges.Hosts[h.Name].Shunned.Count > 0 || d.Charges.Misstarted(h.Name, number) {
		return false
	}
	return h.Objection(d.Confined) == NoObjection || d.isStarting(h, number)
}

// HostsInDoubt reports whether a release that is being replaced cannot start, and a fault that all hosts share may explain that.
// The doubt ends when it fails to start beside a Witness. Until then its cells do not go to an untried release.
func (d *Fleet) HostsInDoubt(number int) bool {
	if !d.CannotStart(number) || !d.replaced(number) || d.Newest.SkipsStops() {
		return false
	}
	return !d.Nodes.Any(func(n *Node) bool { return d.Witness(n, number) && d.misstartedBeside(n, number) })
}

// misstartedBeside reports whether a release has failed to start on a witness's host, since that or one which made way became ready.
func (d *Fleet) misstartedBeside(witness *Node, number int) bool {
	since := witness.Ready
	if witness.ReadyBefore >= d.Charges.Releases[number].Misstarts.First {
		since = witness.ReadyBefore
	}
	// Safeguard: a release must fail to start where the next has started.
	return d.Charges.MisstartedSince(witness.Host, number, since)
}

// Witness reports whether a node of the newest release shows that its host can start one, although an older release has begun to fail at that.
func (d *Fleet) Witness(n *Node, older int) bool {
	return d.IsNew(n) && n.IsWell() && n.Born >= d.Charges.Releases[older].Misstarts.First
}

// KeepsDying reports whether a holder has exited, as the last of several in a row that died young with the same ranges.
func (d *Fleet) KeepsDying(n *Node) bool { return n.Exited != 0 && d.inLoop(n) }

func (d *Fleet) inLoop(n *Node) bool {
	// Safeguard: a line's deaths on one host are that host's.
	return d.Charges.Lines[n.Line].InLoop() && !d.LoopInDoubt(n)
}

// LoopInDoubt reports whether a node's cells would be given to a later release for deaths that its hosts may have caused, although another can be tried.
func (d *Fleet) LoopInDoubt(n *Node) bool { return d.HostToTry(n) != "" }

// HostToTry returns that other host, or is empty.
func (d *Fleet) HostToTry(n *Node) string {
	line := d.Charges.Lines[n.Line]
	if !line.InLoop() || !d.replaced(n.Release) || d.Newest.SkipsStops() || d.Record.Progress.Verdict(n.Release) != "" {
		return ""
	}
	if !slices.Contains(line.Hosts, n.Host) {
		return n.Host
	}
	if spare := d.Nodes.Find(func(s *Node) bool {
		return s.For == n.Name && s.Release == n.Release && !s.Gone() && !slices.Contains(line.Hosts, s.Host)
	}); spare != nil {
		return spare.Host
	}
	for i := range d.Hosts {
		h := &d.Hosts[i]
		tried := slices.Contains(line.Hosts, h.Name) || d.Charges.Misstarted(h.Name, n.Release)
		if !tried && d.canBeTried(h) && h.ObjectionToCellsOf(n) == NoObjection {
			return h.Name
		}
	}
	return ""
}

// canBeTried reports whether a host can be given a node at once.
func (d *Fleet) canBeTried(h *Host) bool {
	return h.State == Up && !h.Drained && h.Objection(d.Confined) == NoObjection
}

// FirstStartInDoubt reports whether hosts may be why no node of a release has become ready. They may if it has failed on
// few, while another is still starting it or has room for any holder's cells.
func (d *Fleet) FirstStartInDoubt(number int) bool {
	late := d.Unready(number)
	if d.Ready[number] != 0 || d.Charges.Releases[number].StartFailures.Count+len(late) == 0 {
		return false
	}
	failed, starting, untried := 0, false, false
	for i := range d.Hosts {
		h := &d.Hosts[i]
		if d.Charges.Misstarted(h.Name, number) || late.Any(func(n *Node) bool { return n.Host == h.Name }) {
			failed++
			continue
		}
		starting = starting || h.State == Up && d.isStarting(h, number)
		untried = untried || d.canBeTried(h) && !d.Holders.Any(func(n *Node) bool { return h.ObjectionToCellsOf(n) != NoObjection })
	}
	// Safeguard: a release is never ready only on several hosts.
	return failed < timing.Misstarts && (starting || untried)
}

// Unready returns the nodes of a release that are lost because they never reported.
func (d *Fleet) Unready(number int) Nodes {
	return d.Nodes.Filter(func(n *Node) bool { return n.Release == number && n.State == Lost && n.Symptom.Cause == blame.Unready })
}

func (d *Fleet) isStarting(h *Host, number int) bool {
	return d.Nodes.Any(func(n *Node) bool { return n.Host == h.Name && n.Release == number && n.Report == nil && !n.Gone() })
}

// CannotKeep reports whether a holder's release cannot keep a node up for its cells. One that is only silent or cannot save may
// be up, and shows nothing of the kind, unless its release no longer starts, its line keeps hanging, or its replacement has died.
func (d *Fleet) CannotKeep(n *Node) bool {
	if cannotRun := d.CannotRun(n.Release); !cannotRun || n.Exited != 0 || d.CannotStart(n.Release) {
		return cannotRun
	}
	return slices.ContainsFunc(d.Losses, func(l blame.Loss) bool {
		switch l.Cause {
		case blame.Hung:
			return l.Line == n.Line && l.At != n.Condemned
		case blame.Crashed, blame.Quit, blame.Killed, blame.Stillborn:
			release, _ := d.Record.Release(l.Release)
			return l.For == n.Name && (l.Release == n.Release || d.Record.Renumbers(n.Release, release))
		}
		return false
	})
}
