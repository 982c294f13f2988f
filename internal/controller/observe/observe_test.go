package observe

import (
	"context"
	"errors"
	"io"
	"strings"
	"syscall"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/controller/action"
	"sluice.dev/sluice/internal/controller/blame"
	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/host"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/launch"
	"sluice.dev/sluice/internal/protocol/lease"
)

func newFleet() *Fleet {
	o := New(fleet.Fleet{ID: "id", Releases: []fleet.Release{{Number: 1}, {Number: 2}}}, Policy{}, time.Hour)
	o.Now, o.StoreSteady = time.Hour, time.Hour
	return o
}

// list has a host list a node that another leader started. The host is named after it.
func (o *Fleet) list(name string, release int, p host.Process) *Node {
	p.Node = lease.Node{Name: name, Release: release}
	o.Listed(name, []host.Process{p})
	return o.Node(name)
}

// answer has a node take some time over a report.
func (o *Fleet) answer(n *Node, took time.Duration, r control.Report) {
	order, asked := o.Asking(n, control.Order{Target: n.Name}), o.Now
	r.Node, r.Nonce, r.Storage.RangesVersion = n.Name, order.Nonce, max(r.Storage.RangesVersion, 1)
	o.Now += took
	o.Answered(n, order, asked, &r, nil)
}

func TestWhoseFaultAnExitIs(t *testing.T) {
	for name, c := range map[string]struct {
		ours, ready, killed, storeAway bool
		want                           blame.Cause
	}{
		"its own":                       {ours: true, ready: true, want: blame.Crashed},
		"before its first report":       {ours: true, want: blame.Stillborn},
		"a kill":                        {ours: true, ready: true, killed: true, want: blame.Killed},
		"the store's":                   {ours: true, ready: true, storeAway: true, want: blame.Killed},
		"the store's, while starting":   {ours: true, storeAway: true, want: blame.Interrupted},
		"perhaps an earlier leader's":   {ready: true, want: blame.Quit},
		"unknown, before this leader's": {want: blame.Blameless},
	} {
		o := newFleet()
		if c.ours {
			o.Starting(action.Action{Release: 1, Host: "a"}, "a")
		}
		n := o.list("a", 1, host.Process{})
		if c.ready {
			o.answer(n, 0, control.Report{})
		}
		if c.storeAway {
			o.StoreSteady = 0
		}
		if o.list("a", 1, host.Process{Exited: true, Killed: c.killed}); n.Cause != c.want {
			t.Errorf("%s: the cause is %d, want %d", name, n.Cause, c.want)
		}
	}
}

func TestAMoveThatNoOrderExplainsVoidsEarlierEvidence(t *testing.T) {
	o := newFleet()
	a, b := o.list("a", 1, host.Process{}), o.list("b", 1, host.Process{})
	o.answer(b, 0, control.Report{})
	o.Record.Progress.Claim = &fleet.Claim{Transfers: []fleet.Transfer{{From: "a"}}}
	if o.answer(a, 0, control.Report{}); b.Report.Nonce > o.Barrier {
		t.Error("a report counts that may be older than the end of an earlier leader's step")
	}
	o.End(o.Begin(action.Action{Kind: action.Handoff, Node: "a"}), errors.New("the connection broke"))
	o.answer(a, 0, control.Report{})
	o.answer(b, 0, control.Report{})
	if o.answer(a, 0, control.Report{Storage: control.Storage{RangesVersion: 2}}); b.Report.Nonce > o.Barrier {
		t.Error("a report counts that is older than the end of a handoff that outlived its order")
	}
}

func TestAStalledProcessHasNoHungHandlers(t *testing.T) {
	o := newFleet()
	n, stuck := o.list("a", 1, host.Process{}), control.Report{Traffic: control.Traffic{Stuck: 9}}
	o.answer(n, 0, control.Report{})
	if o.answer(n, time.Second, stuck); n.Report.Traffic.Stuck != 0 {
		t.Error("handlers count as hung in the report that ended a stall")
	}
	if o.answer(n, 0, stuck); n.Report.Traffic.Stuck != 9 {
		t.Error("they do not count in the next")
	}
}

func TestACopyThatRunsOutOfTime(t *testing.T) {
	for copied, want := range map[int64]int{0: timing.CopyTries, 1 << 30: 0} {
		o := newFleet()
		_, to := o.list("a", 1, host.Process{}), o.list("b", 2, host.Process{})
		o.answer(to, 0, control.Report{})
		order := o.Begin(action.Action{Kind: action.Prepare, Node: "b", Other: "a"})
		o.answer(to, 0, control.Report{Storage: control.Storage{CopiedBytes: copied}})
		if o.End(order, context.DeadlineExceeded); to.Copies["a"].Failures != want {
			t.Errorf("after %d bytes it counts as %d failures, want %d", copied, to.Copies["a"].Failures, want)
		}
	}
}

// Otherwise a new leader would read every lease of a fleet whose nodes are about to name them all.
func TestANewLeaderHearsNodesBeforeItReadsLeases(t *testing.T) {
	o := newFleet()
	o.Record.Progress.Provisioned = true
	o.list("a", 1, host.Process{})
	if o.Survey(nil, true); len(o.Unaccounted()) > 0 {
		t.Error("it reads them at once")
	}
	o.Now += timing.Survey
	if o.Survey(nil, true); len(o.Unaccounted()) == 0 {
		t.Error("a silent node keeps it from reading them")
	}
}

func TestWhoseFaultAFailedStartIs(t *testing.T) {
	_, sealed := fleet.NewVault(cluster.Config{Secret: "one"}).Environ("id", fleet.Config{Secrets: map[string]fleet.Sealed{"KEY": fleet.NewVault(cluster.Config{Secret: "another"}).Seal("id", "KEY", "value")}})
	for name, c := range map[string]struct {
		err  error
		want blame.Cause
	}{
		"the host's refusal":         {&rpc.Error{Message: "no such program"}, blame.Refused},
		"a secret that stays sealed": {sealed, blame.Refused},
		"a broken connection":        {syscall.ECONNRESET, blame.Interrupted},
		"no answer in time":          {context.DeadlineExceeded, blame.Interrupted},
	} {
		o := newFleet()
		n := o.Starting(action.Action{Release: 1, Host: "a"}, "a")
		if o.Started(n, host.Process{}, c.err, true); n.Cause != c.want {
			t.Errorf("%s: the cause is %d, want %d", name, n.Cause, c.want)
		}
	}
}

// A release that lags excuses every node's lag in a rollback, so a node that has no cells left must not make it seem to.
func TestOnlyANodeThatServesShowsThatItsReleaseLags(t *testing.T) {
	for name, serves := range map[string]bool{"it serves a range": true, "its lease only names it still": false} {
		o := newFleet()
		n, storage := o.list("a", 1, host.Process{}), control.Storage{LogLag: timing.Lag}
		o.ledger.leased(lease.Lease{Range: keyspace.Root, Epoch: 1, Holder: n.Node}, false, 0, func(lease.Node) *Node { return n })
		if o.ledger.describe(); serves {
			storage.Ranges = []control.Held{{Range: keyspace.Root, Epoch: 1}}
		}
		if o.answer(n, 0, control.Report{Storage: storage}); !n.Holds() || (o.Lagged[1] != 0) != serves {
			t.Errorf("%s: it holds %v, and its release last lagged at %s", name, n.Ranges, o.Lagged[1])
		}
	}
}

func TestAFailedCopyCountsAgainOnceBothNodesHaveReported(t *testing.T) {
	for reporting, want := range map[string]int{"": 1, "a": 1, "b": 1, "a b": 2} {
		o := newFleet()
		o.answer(o.list("a", 1, host.Process{}), 0, control.Report{})
		o.answer(o.list("b", 2, host.Process{}), 0, control.Report{})
		prepare := action.Action{Kind: action.Prepare, Node: "b", Other: "a"}
		o.End(o.Begin(prepare), io.ErrUnexpectedEOF)
		o.Now += timing.Retry.First
		for name := range strings.FieldsSeq(reporting) {
			o.answer(o.Node(name), 0, control.Report{})
		}
		o.End(o.Begin(prepare), io.ErrUnexpectedEOF)
		if got := o.Node("b").Copies["a"].Failures; got != want {
			t.Errorf("with reports from %q between them, two failures count as %d, want %d", reporting, got, want)
		}
	}
}

func TestAPanicIsACrashWhoeverStartedTheNode(t *testing.T) {
	for _, heard := range []bool{true, false} {
		o := newFleet()
		if heard {
			o.answer(o.list("a", 2, host.Process{}), 0, control.Report{})
		}
		if n := o.list("a", 2, host.Process{Exited: true, LastWords: "panic: boom"}); n.Cause != blame.Crashed {
			t.Errorf("the cause is %v, for a node that has reported to this leader: %t", n.Cause, heard)
		}
	}
}

func TestAnAppsOwnExitIsACrashUnderANewLeader(t *testing.T) {
	for name, c := range map[string]struct {
		lastWords   string
		heard, held bool
		want        blame.Cause
	}{
		"it has reported":               {"out of patience", true, true, blame.Crashed},
		"it was fenced":                 {launch.StopPrefix + "fenced", true, true, blame.Quit},
		"it served while nobody led":    {"out of patience", false, true, blame.Crashed},
		"it was fenced before":          {launch.StopPrefix + "fenced", false, true, blame.Blameless},
		"it may not have started fully": {"cannot start", false, false, blame.Blameless},
	} {
		o := newFleet()
		if c.heard {
			o.answer(o.list("a", 2, host.Process{}), 0, control.Report{})
		}
		n := o.list("a", 2, host.Process{Exited: true, LastWords: c.lastWords})
		if c.held {
			o.Leased(keyspace.Root, []lease.Record{{Value: lease.Lease{Range: keyspace.Root, Epoch: 1, Holder: n.Node}}}, nil)
		}
		if n.Cause != c.want || len(o.Losses) > 1 {
			t.Errorf("%s: the cause is %d, want %d; the losses are %v", name, n.Cause, c.want, o.Losses)
		}
	}
}

func TestANodeThatWasGivenUpIsNoSpareWhenItsHostReturns(t *testing.T) {
	o := newFleet()
	n := o.list("a", 1, host.Process{})
	o.answer(n, 0, control.Report{})
	o.Condemn(action.Action{Node: "a", Why: "its host is silent"})
	o.Forget(n)
	if back := o.list("a", 1, host.Process{}); back.Idle() || !back.Gone() {
		t.Errorf("the node is back as %+v", back)
	}
}

func TestAnExitIsACrashThoughItsNodeWasGivenUpBeforeASupervisorCame(t *testing.T) {
	for name, c := range map[string]struct {
		exit               host.Process
		forgotten, crashed bool
	}{
		"it exited":                    {host.Process{}, false, true},
		"it exited, and was forgotten": {host.Process{}, true, true},
		"it was killed":                {host.Process{Killed: true}, true, false},
		"it ended when it was fenced":  {host.Process{Witnessed: true}, false, false},
	} {
		o := newFleet()
		n := o.list("a", 2, host.Process{})
		o.answer(n, 0, control.Report{})
		if o.Condemn(action.Action{Node: "a", Why: "its host is silent"}); c.forgotten {
			o.Forget(n)
		}
		c.exit.Exited = true
		o.list("a", 2, c.exit)
		o.list("a", 2, c.exit)
		if crashed := len(o.Losses) == 1 && o.Losses[0].Cause == blame.Crashed; crashed != c.crashed {
			t.Errorf("%s: the losses are %v", name, o.Losses)
		}
	}
}
