package controller

import (
	"context"
	"errors"
	"fmt"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/controller/action"
	"sluice.dev/sluice/internal/controller/blame"
	"sluice.dev/sluice/internal/controller/observe"
	"sluice.dev/sluice/internal/controller/plan"
	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/engine/nodelog"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/host"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/launch"
	"sluice.dev/sluice/internal/protocol/lease"
)

// call is an action's I/O. It runs without the lock, so it must not read what is known.
type call func(context.Context) error

func with[O any](send func(context.Context, O) error, order O) call {
	return func(ctx context.Context) error { return send(ctx, order) }
}

// act sets one action going. The caller has the lock.
func (r *runner) act(a action.Action) {
	r.term.metrics.actions.WithLabelValues(a.Kind.String()).Inc()
	switch {
	case a.Kind == action.Start:
		r.start(a)
	case a.Kind == action.Check:
		r.check(a.Checks)
	case a.Kind == action.Condemn:
		r.known.Condemn(a)
		r.wake.Ring()
	case a.Kind == action.Remove && a.Host == "":
		r.known.Forget(r.known.Node(a.Node))
		r.wake.Ring()
	default:
		r.dispatch(r.known.Begin(a))
	}
}

// dispatch sends an order, which ends early if a node or host that it needs is lost.
func (r *runner) dispatch(order observe.Order) {
	var ranges int
	for _, move := range order.Moves {
		ranges += len(move.Ranges)
	}
	ranges = max(ranges, len(order.Ranges))
	t, patience := r.term, timing.Order.After(order.Failures+1)*time.Duration(1+ranges/timing.OrderRanges)
	var needs []context.Context
	for _, n := range append([]*observe.Node{order.Subject, order.Peer}, order.Movers...) {
		if n != nil && !n.Gone() {
			needs = append(needs, r.link(n).ctx)
		}
	}
	var send call
	switch order.Kind {
	case action.Kill, action.Remove:
		client, up := t.hosts.reach(order.Subject.Host)
		send, needs = r.hostCall(order, client), []context.Context{up}
	case action.Rollback:
		send, patience = with(r.rollBack, order.Action), timing.Order.Most
	case action.Provision, action.Expire:
		send, patience = r.fleetCall(order.Action), timing.Order.Most
	case action.Purge:
		send, patience = r.removeFleet, timing.Order.Most
	case action.Prepare:
		send, patience = r.nodeCall(order), timing.Copy.After(order.Failures+1)
	case action.Recover, action.Acquire:
		send = r.unlessPutBack(r.nodeCall(order))
	default:
		send = r.nodeCall(order)
	}
	trips := timing.OrderTrips
	if order.Kind == action.Recover || order.Kind == action.Acquire { // In a store's queue, each range takes about one more.
		trips += ranges
	}
	answered := r.traceOrder(order)
	t.spawn(func() {
		err := r.sendTaking(send, patience, trips, r.progressOf(order), needs...)
		r.learn(func() {
			answered()
			if r.known.End(order, err) {
				t.metrics.failures.WithLabelValues(order.Kind.String()).Inc()
				t.config.Log.Warn("an order failed", "fleet", r.name, "order", order.Kind, "node", order.Node, "error", fmt.Sprintf("%.300v", err))
			}
			if order.Kind == action.Recover {
				t.routes.SetDamaged(r.id, order.Node, errors.Is(err, record.ErrDamaged))
			}
		})
	})
}

func (r *runner) send(send call, patience time.Duration, needs ...context.Context) error {
	return r.sendTaking(send, patience, timing.OrderTrips, noProgress, needs...)
}

// progressOf tells when a recovery last got on. If that ran out of time, another node would be started, and begin the same work beside it.
func (r *runner) progressOf(order observe.Order) func() time.Duration {
	if order.Kind != action.Recover {
		return noProgress
	}
	return func() (at time.Duration) {
		r.note(func() { at = order.Peer.GotOn })
		return at
	}
}

// sendTaking is send for an order that takes so many round trips of the store, and whose time begins anew when it gets on.
func (r *runner) sendTaking(send call, patience time.Duration, trips int, gotOn func() time.Duration, needs ...context.Context) error {
	ctx, cancel := r.term.idleTimeout(r.ctx, patience, trips, gotOn)
	defer cancel()
	for _, needed := range needs {
		defer context.AfterFunc(needed, cancel)()
	}
	if !r.term.Valid() {
		return fleet.ErrNotLeader
	}
	err := send(ctx)
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// unlessPutBack is for an order that has ranges served from the store alone. A node that is new to them cannot tell if it is an older one.
func (r *runner) unlessPutBack(send call) call {
	return func(ctx context.Context) error {
		if err := r.term.Kept(ctx); err != nil {
			return err
		}
		return send(ctx)
	}
}

// unlessOlderLeases is for a recovery. A node that this leader knows only from leases may have handed their ranges on long ago.
// Had a live node taken them, its reports would show that.
func (r *runner) unlessOlderLeases(lost *observe.Node, ranges []keyspace.Range, send call) call {
	if lost.Report != nil || r.policy.Confined {
		return send
	}
	name := lost.Name
	var live []string
	for _, n := range r.known.Nodes {
		if !n.Gone() && n.Report != nil {
			live = append(live, n.Name)
		}
	}
	return func(ctx context.Context) error {
		if err := nodelog.CheckDeleted(ctx, r.data, name, ranges, live); err != nil {
			return err
		}
		return send(ctx)
	}
}

// files returns the directory in which to may find the files of from, and whether from was killed there.
// That is from's own if they share a host, and otherwise that of the warm copies on to's host.
func (r *runner) files(to, from *observe.Node) (dir string, killed bool) {
	switch {
	case r.policy.Confined:
		return "", false
	case from == nil || from.Host != to.Host:
		return r.known.Copies.Dir(to.Host), false
	}
	return from.Dir, from.Killed
}

// headOf returns the head of what is sent to a node for an order.
func (r *runner) headOf(o observe.Order, n *observe.Node) control.Order {
	head := r.order(n)
	head.Number = o.NumberFor(n)
	return head
}

func (r *runner) nodeCall(o observe.Order) call {
	n, head := o.Subject, r.headOf(o, o.Subject)
	switch o.Kind {
	case action.Prepare:
		dir, _ := r.files(n, o.Peer)
		return with(r.link(n).Prepare, control.PrepareOrder{Order: head, From: o.Peer.Node, Ranges: o.Ranges, Dir: dir})
	case action.Handoff:
		if o.Indirect && len(o.Movers) > 1 {
			return r.throughStore(o)
		}
		newest := r.known.Record.Newest()
		rollsBack := newest.RollbackTo != 0 && n.Release != newest.Number && o.Moves[0].To.Release == newest.Number
		return with(r.link(n).Handoff, control.HandoffOrder{
			Order: head, Moves: o.Moves, RollsBack: rollsBack, MayWill: r.wills == allResolveWills,
			// Safeguard: no loan during a purge.
			Purging: r.known.Record.Purges.UnderWay,
		})
	case action.Acquire:
		return r.acquire(o, n, r.known.Node(n.For), o.Ranges)
	case action.Split:
		return with(r.link(n).Split, control.SplitOrder{Order: head, Ranges: o.Ranges})
	case action.Renumber:
		return with(r.link(n).Renumber, control.RenumberOrder{Order: head, Release: o.Release, Kept: n.Ranges})
	case action.Retire:
		return with(r.link(n).Retire, head)
	}
	order := control.RecoverOrder{Order: r.headOf(o, o.Peer), Lost: n.Name, Exited: n.Exited != 0, LogNext: n.LogNext(), Moves: o.Moves}
	if !r.policy.Confined {
		order.Relays, order.SilentRelays = r.relaysFor(o.Peer), r.term.hosts.silentRelays()
	}
	if o.Kind == action.Recover {
		order.LogNext = max(order.LogNext, r.term.hosts.logNext(n.Host, n.Name))
		order.Dir, order.Killed = r.files(o.Peer, n)
		if o.Peer.Host != n.Host || r.policy.Confined { // A confined node cannot read another's files.
			order.Remains = n.Remains
		}
		order.Quiet, order.Others = r.quiet(n), map[string]control.Quiet{}
		for _, name := range o.Others {
			if other := r.known.Node(name); other != nil { // An earlier action may have had it forgotten.
				order.Others[name] = r.quiet(other)
			}
		}
		return r.unlessOlderLeases(n, o.Ranges, r.forOlderFencer(o.Peer, n, o.Ranges, r.recoverCall(o.Peer, n, order)))
	}
	sweep := r.forOlderSweeper(order, r.recoverCall(o.Peer, n, order))
	return func(ctx context.Context) error {
		// To a fencer a missing log is damage, but a node that was never ready may have opened none.
		if _, err := r.data.Bucket.Get(ctx, nodelog.StateKey(order.Lost)); errors.Is(err, bucket.ErrNotFound) {
			return nil
		}
		return sweep(ctx)
	}
}

func (r *runner) quiet(n *observe.Node) control.Quiet {
	return control.Quiet{Next: n.Log.Next, For: r.known.Since(n.Log.Seen)}
}

func (r *runner) acquire(o observe.Order, n, from *observe.Node, ranges []keyspace.Range) call {
	order := control.AcquireOrder{Order: r.headOf(o, n), Ranges: ranges}
	order.Dir, order.Killed = r.files(n, from)
	return with(r.link(n).Acquire, order)
}

// throughStore has the order's subject let go of each move's ranges, and then the move's taker take hold of them.
func (r *runner) throughStore(o observe.Order) call {
	n := o.Subject
	var steps [][2]call
	for _, move := range o.Moves {
		release := with(r.link(n).Handoff, control.HandoffOrder{Order: r.headOf(o, n), Moves: []control.Move{{Ranges: move.Ranges}}})
		steps = append(steps, [2]call{release, r.acquire(o, r.known.Node(move.To.Name), n, move.Ranges)})
	}
	return func(ctx context.Context) error {
		return each(steps, allAtOnce, func(step [2]call) error {
			if err := step[0](ctx); err != nil {
				return err
			}
			return step[1](ctx)
		})
	}
}

func (r *runner) hostCall(o observe.Order, client host.Host) call {
	n := o.Subject
	// Its stacks are the only clue to why a node never became ready.
	order := host.NodeOrder{Order: r.term.hostOrder(n.Host), Node: n.Name, Stacks: n.Cause == blame.Unready}
	if o.Kind == action.Kill {
		return with(client.Kill, order)
	}
	return with(client.Remove, order)
}

// fleetCall carries out an action that changes the fleet's record.
func (r *runner) fleetCall(a action.Action) call {
	t, depth := r.term, r.known.Record.Depth
	return func(ctx context.Context) error {
		if a.Kind == action.Provision {
			// Hosts that have just joined should get their share of the first nodes.
			t.spawn(func() { _ = t.hosts.readRoster() }) // followRoster reports failures.
			if err := lease.Provision(ctx, r.data, depth); err != nil {
				return err
			}
			r.learn(r.known.Provisioned)
		}
		return r.amend(ctx, func(f fleet.Fleet) (fleet.Fleet, error) { return plan.Apply(a, f, t.config.Calendar.Now()) })
	}
}

// start runs a new node, unless another fleet has just taken its room or its turn. Its name has the leader's epoch, so no name is used twice.
func (r *runner) start(a action.Action) {
	t := r.term
	label := fmt.Sprint("r", a.Release)
	if _, dry := observe.DryRunOf(a.Release); dry {
		label = "dry"
	}
	name := fmt.Sprintf("%s-%s-e%d-%d", r.name, label, t.Epoch, t.nodeSerial.Add(1))
	starting, unreserve, ok := t.hosts.reserve(a, r.known, name)
	if !ok {
		return
	}
	n := r.known.Starting(a, name)
	r.link(n).unreserve = unreserve
	context.AfterFunc(r.link(n).ctx, unreserve)

	release, _ := r.known.Release(a.Release)
	client, up := t.hosts.reach(a.Host)
	order := host.StartOrder{
		FetchOrder: r.fetchOrder(a.Host, release), Config: r.launchConfig(n.Node, release),
		Confined: r.policy.Confined, Format: record.CommitFormat,
	}
	// The parent's list, and not the preview's copy, so that what is taken off it is closed at the next waking.
	if parent := t.record(r.known.Record.Parent).Value; r.known.Record.IsPreviewOf(parent) && len(parent.Spec.Previews.Outbound) > 0 {
		order.Outbound, order.ParentNames = parent.Spec.Previews.Outbound, parent.HostNames(t.config.Cluster.Domain)
		for _, f := range t.fleets() {
			order.Outbound = order.Outbound.Except(f.Spec.Domains)
		}
	}
	t.spawn(func() {
		var process host.Process
		err := r.send(func(ctx context.Context) (err error) {
			if order.Env, err = r.environ(release); err != nil {
				return err
			}
			if order.Config.Store, err = t.config.Credentials.Issue(ctx, cluster.DataPrefix(r.id), bucket.Trust(!order.Confined)); err != nil {
				return err
			}
			if order.Confined {
				order.Config.Store = order.Config.Store.WithQuota(order.Config.Limits.StoredBytes)
			}
			process, err = client.Start(ctx, order)
			return err
		}, timing.Start, starting)
		if r.ctx.Err() != nil {
			return
		} else if err != nil {
			t.metrics.failures.WithLabelValues(a.Kind.String()).Inc()
		}
		r.learn(func() { r.known.Started(n, process, err, up.Err() == nil) })
	})
}

func (r *runner) fetchOrder(hostName string, release fleet.Release) host.FetchOrder {
	t := r.term
	return host.FetchOrder{Order: t.hostOrder(hostName), Digest: release.Digest, Sources: t.hosts.sources(release.Digest, hostName)}
}

// launchConfig lacks the store. The caller has the lock.
func (r *runner) launchConfig(n lease.Node, release fleet.Release) launch.Config {
	config := launch.Config{
		FleetID: r.id, Fleet: r.name, Depth: r.known.Record.Depth, Node: n, Limits: release.Config.Limits.Launch(), StrictReads: release.Config.StrictReads,
		Credentials: r.term.config.Cluster.Credentials(cluster.Nodes(r.id)), FixedTimes: r.known.Record.HasFixedTimes(),
	}
	if r.known.Sealing.On || r.policy.Confined { // A preview keeps samples for `preview compare`, and stores none.
		const sampleParts, mostSampleBytes = 32, 32 << 20
		config.Limits.SampleBytes = min(config.Limits.MemoryBytes/sampleParts, mostSampleBytes)
	}
	return config
}

// environ returns the settings and secrets of a release's processes.
func (r *runner) environ(release fleet.Release) (map[string]string, error) {
	env, err := fleet.NewVault(r.term.config.Cluster).Environ(r.id, release.Config)
	if err == nil {
		launch.MarkSecrets(env, release.Config.SecretNames())
	}
	return env, err
}
