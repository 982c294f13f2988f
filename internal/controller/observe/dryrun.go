package observe

import (
	"fmt"
	"time"

	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// DryRunID tells one dry run from all others, including those of earlier leaders. It is above zero.
//
// Hosts, nodes and leases know a program only by a release's number, so a dry run's nodes are given the ID's negative.
// That is under every lease's floor, so they can hold no cell, whatever their version. Only this file knows of that.
type DryRunID uint64

func (id DryRunID) number() int { return -int(id) }

// DryRunOf returns the dry run that a node's release stands for. It reports false for a release that was deployed.
func DryRunOf(release int) (DryRunID, bool) {
	if release >= 0 {
		return 0, false
	}
	return DryRunID(-release), true
}

// OnDryRun reports whether the node runs a program that was not deployed.
func (n *Node) OnDryRun() bool {
	_, dry := DryRunOf(n.Release)
	return dry
}

// DryRun is a client's wish to have a program rehearsed. It is in no record, and lapses unless it is repeated,
// so it ends with its client or its leader. Its nodes are then spares that nothing needs.
type DryRun struct {
	ID DryRunID
	// Release has the number under which the program's nodes run.
	Release fleet.Release
	// Trial is nil unless this is the trial of a rollback.
	Trial *RollbackTrial
	// Told says that the client has had the result.
	Told bool

	// request is the client's name for it, which it last repeated at asked.
	request string
	asked   time.Duration
}

// RollbackTrial names the one node whose requests are sampled. With OnlyStarts none is, and the program's node only runs beside it.
type RollbackTrial struct {
	Holder     string
	OnlyStarts bool
}

// DryRunning reports whether a dry run is wanted. The leader itself ends the trial of a rollback.
func (o *Fleet) DryRunning() bool {
	return o.DryRun.asked != 0 && !o.DryRun.Told && (o.DryRun.Trial != nil || o.Since(o.DryRun.asked) < timing.Abandoned)
}

// AskDryRun prolongs the dry run of a request, or begins one with an ID. It reports false if another client's comes first.
func (o *Fleet) AskDryRun(request string, id DryRunID, program fleet.Release) bool {
	switch {
	case o.DryRun.request == request:
		o.DryRun.asked = o.Now
	case o.DryRunning():
		return false
	default:
		program.Number = id.number()
		o.DryRun = DryRun{ID: id, Release: program, request: request, asked: o.Now}
	}
	return true
}

// TryRollback begins the trial of a rollback. It takes the place of a deploy's dry run, whose client will ask for that again.
func (o *Fleet) TryRollback(id DryRunID, program fleet.Release, trial RollbackTrial) {
	program.Number = id.number()
	o.DryRun = DryRun{ID: id, Release: program, Trial: &trial, request: fmt.Sprint("rollback ", id), asked: o.Now}
}

// Release looks up a release of the record, or that of the dry run.
func (o *Fleet) Release(number int) (fleet.Release, bool) {
	if id, dry := DryRunOf(number); dry {
		return o.DryRun.Release, id == o.DryRun.ID
	}
	return o.Record.Release(number)
}
