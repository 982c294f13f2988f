package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/engine/nodelog"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/lane"
	"sluice.dev/sluice/internal/relay"
	"sluice.dev/sluice/internal/sim/world"
)

// relays are real ones, each at the address of its host's name. The simulation's mu guards them.
type relays struct {
	tuning relay.Tuning
	// marked says that the relays which start from now on keep markers. Without it they are those of an earlier build.
	marked bool
	// lives has every one that was started, dead ones too.
	lives []*relayProcess
}

type relayProcess struct {
	*world.Process
	*relay.Relay
}

// withRelays lets the nodes that start from now on use relays, and starts one on each host.
func (s *simulation) withRelays(tuning relay.Tuning, hosts ...string) {
	s.relays = &relays{tuning: tuning}
	for _, host := range hosts {
		s.startRelay(host)
	}
}

func (s *simulation) startRelay(host string) *relayProcess {
	var life string
	s.set(func() { life = fmt.Sprint("relay", len(s.relays.lives)) })
	if s.relays.marked {
		life = nodelog.MarkedLife(life)
	}
	p := s.Spawn(life, host)
	r := &relayProcess{p, relay.New(p.Context(), relay.Config{
		Life: life, StoreOf: func(string) record.Store { return s.storeFor(p) }, Log: s.log.With("relay", life), Tuning: s.relays.tuning,
	})}
	s.set(func() { s.relays.lives = append(s.relays.lives, r) })
	return r
}

// relayAt returns the last that was started on a host, or nil.
func (s *simulation) relayAt(host string) (found *relayProcess) {
	s.set(func() {
		for _, r := range s.relays.lives {
			if r.Host == host {
				found = r
			}
		}
	})
	return found
}

// relayDialer is nil in a simulation without relays.
func (s *simulation) relayDialer(n *node) func(string) lane.Relay {
	if s.relays == nil {
		return nil
	}
	return func(addr string) lane.Relay {
		if n.confined {
			s.oracle.violate("promise 5: the confined %s dials the relay on %s", n.Name, addr)
		}
		return remoteRelay{s, n.Process, addr}
	}
}

// remoteRelay is worse than a connection: any message may be lost, late, or overtaken by the next.
type remoteRelay struct {
	sim  *simulation
	from *world.Process
	host string
}

func (r remoteRelay) Join(ctx context.Context) (lane.Ride, error) {
	to := r.sim.relayAt(r.host)
	if to == nil {
		return lane.Ride{}, world.ErrRefused
	}
	ride, err := world.Call(ctx, world.Message{From: r.from, To: to.Process, Verb: "join"}, to.For(fleetID).Join)
	if err != nil {
		return ride, err
	}
	over := make(chan struct{})
	go func() {
		_ = world.Command(ctx, world.Message{From: r.from, To: to.Process, Verb: "ride"}, func(ctx context.Context) error {
			select {
			case <-ride.Over:
			case <-ctx.Done():
			}
			return nil
		}) // However it ends, so does the ride.
		close(over)
	}()
	save := func(ctx context.Context, p lane.Parcel) (uint64, error) {
		var end uint64
		outcome := make(chan error, 1)
		ride.Save(p, func(slotEnd uint64, err error) {
			end = slotEnd
			outcome <- err
		})
		select {
		case err := <-outcome:
			return end, err
		case <-ctx.Done():
			return 0, context.Cause(ctx)
		}
	}
	ask := func(node string, number uint64, waiting func(bool)) {
		m := world.Message{From: r.from, To: to.Process, Verb: "ask", Subject: fmt.Sprint(number)}
		go func() {
			heard, err := world.Call(ctx, m, func(ctx context.Context) (bool, error) {
				answer := make(chan bool, 1)
				ride.Ask(node, number, func(heard bool) { answer <- heard })
				if err := clock.Sleep(ctx, to.Process, time.Microsecond); err != nil || len(answer) == 0 {
					return false, world.ErrRefused
				}
				return <-answer, nil
			})
			if err == nil {
				waiting(heard)
			}
		}()
	}
	return lane.Ride{Lane: ride.Lane, Over: over, Ask: ask, Save: func(p lane.Parcel, done lane.Done) {
		m := world.Message{From: r.from, To: to.Process, Verb: "save", Subject: fmt.Sprint(p.Number)}
		go func() { done(world.Call(ctx, m, func(ctx context.Context) (uint64, error) { return save(ctx, p) })) }()
	}}, nil
}

func (r remoteRelay) Close(ctx context.Context, o lane.CloseOrder) (lane.Closed, error) {
	to := r.sim.relayAt(r.host)
	if to == nil {
		return lane.Closed{}, world.ErrRefused
	}
	return world.Call(ctx, world.Message{From: r.from, To: to.Process, Verb: "close", Subject: o.Node}, func(ctx context.Context) (lane.Closed, error) {
		return to.For(fleetID).Close(ctx, o)
	})
}

func (r remoteRelay) ReadAhead(ctx context.Context, id string) error {
	to := r.sim.relayAt(r.host)
	if to == nil {
		return world.ErrRefused
	}
	return world.Command(ctx, world.Message{From: r.from, To: to.Process, Verb: "read-ahead", Subject: id}, func(ctx context.Context) error {
		return to.For(fleetID).ReadAhead(ctx, id)
	})
}

// choose tells a node its relays, past the network.
func (s *simulation) choose(n *node, hosts ...string) {
	if e, err := s.engineOf(n); err == nil {
		// A node that has stopped needs none.
		_, _ = e.Report(n.Context(), control.ReportOrder{Order: control.Order{Target: n.Name}, Relays: append([]string{}, hosts...)})
	}
}

// Relays are hurt from calmFor, by when an operator has made the fleet, until troubledFor. So are the seeded runs' other processes.
const calmFor, troubledFor = 2 * time.Second, 40 * time.Second

// onLanes is a seeded run in which relays carry the logs, and have faults of their own.
func onLanes(run func(*simulation) error, hosts []string, beside ...func(*simulation, []string)) func(*simulation) error {
	return func(s *simulation) error {
		random := s.Rand("lanes")
		// Small limits make full windows, refusals, trims and moves of stuck batches happen all the time.
		s.withRelays(relay.Tuning{
			HostBytes: relay.DefaultTuning().HostBytes,
			Gap:       pick(random, []time.Duration{time.Millisecond, 10 * time.Millisecond, 80 * time.Millisecond}), Window: pick(random, []uint64{1, 2, 4}),
			Copies: 1 + random.IntN(3), CopyBytes: 1 << 10, HeldBytes: pick(random, []int{3000, 1 << 20, 1 << 20}),
			Upkeep: pick(random, []time.Duration{300 * time.Millisecond, time.Second}), AmendSlots: 3, AmendAge: 2 * time.Second,
			Silent: between(random, time.Second, 3*time.Second), Stuck: between(random, time.Second, 8*time.Second),
		}, hosts...)
		s.tuning.LaneTrim, s.moreNodes = between(random, 500*time.Millisecond, 5*time.Second), 2
		go s.troubleRelays(hosts)
		for _, f := range beside {
			go f(s, hosts)
		}
		return run(s)
	}
}

// meddle calls act at random times, until the trouble ends.
func (s *simulation) meddle(name string, gaps []time.Duration, act func(*world.Process, *rand.Rand)) {
	p, random := s.Spawn(name, name), s.Rand(name)
	for gap := pick(random, gaps); clock.Sleep(p.Context(), p, between(random, 0, gap)) == nil && s.Now() < troubledFor; {
		act(p, random)
	}
}

func (s *simulation) troubleRelays(hosts []string) {
	s.meddle("gremlin", []time.Duration{2 * time.Second, 6 * time.Second, 30 * time.Second}, func(_ *world.Process, random *rand.Rand) {
		if s.Now() < calmFor {
			return
		}
		victim, d := s.relayAt(pick(random, hosts)), between(random, 0, longestFault>>random.IntN(5))
		switch random.IntN(5) {
		case 0:
			victim.Kill()
		case 1, 2:
			s.Cut(pick(random, []string{"h0", "h1", "h2"}), victim.Host, d)
		default:
			s.strike(random, []*world.Process{victim.Process})
		}
		s.After(d, "restart "+victim.Name, func() {
			if victim.Dead() && s.relayAt(victim.Host) == victim {
				s.startRelay(victim.Host)
			}
		})
	})
}

// chooseRecklessly gives each node any relays at any time.
func chooseRecklessly(s *simulation, hosts []string) {
	told := map[*node]bool{}
	s.meddle("chooser", []time.Duration{300 * time.Millisecond}, func(_ *world.Process, random *rand.Rand) {
		for _, n := range s.liveNodes() {
			if _, err := s.engineOf(n); err != nil || told[n] && random.IntN(30) > 0 {
				continue
			}
			choice := slices.Clone(hosts)
			if told[n] = true; random.IntN(3) == 0 {
				random.Shuffle(len(choice), func(i, j int) { choice[i], choice[j] = choice[j], choice[i] })
			}
			s.choose(n, choice[:pick(random, []int{0, 1, 1, 2, 2, 2, 2, 2})]...)
		}
	})
}

// tidyRecklessly takes any lane for dead, however lately it has moved.
func tidyRecklessly(s *simulation, _ []string) {
	s.meddle("tidier", []time.Duration{3 * time.Second, 20 * time.Second, time.Hour}, func(p *world.Process, random *rand.Rand) {
		still := spread(random, 2*time.Second)
		go func() { s.oracle.unexpected(p.Name, nodelog.TidyLanes(p.Context(), s.storeFor(p), still)) }()
	})
}
