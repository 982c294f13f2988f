package sim

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/migration"
	"sluice.dev/sluice/internal/sim/world"
)

// obey carries out one line of a transcript.
func (p *transcript) obey(line string) {
	if line == "" || line[0] == '#' {
		return
	}
	verb, rest, _ := strings.Cut(line, " ")
	if verb == "quietly" {
		p.set(func() { p.quiet = true })
		p.obey(rest)
		p.set(func() { p.quiet = false })
		return
	}
	words := strings.Fields(rest)
	if !p.setUp(verb, rest, words) && !p.operate(verb, rest, words) && !p.hurt(verb, words) && !p.observe(verb, rest) {
		p.t.Fatalf("no such command: %s", line)
	}
}

func (p *transcript) setUp(verb, rest string, words []string) (known bool) {
	switch verb {
	case "hosts":
		for range p.number(words[0]) {
			p.addHost()
		}
	case "room":
		for _, h := range p.hosts {
			h.edit(func() { h.maxNodes = p.number(words[0]) })
		}
	case "room-of":
		h := p.host(words[0])
		h.edit(func() { h.maxNodes = p.number(words[1]) })
	case "memory":
		for _, h := range p.hosts {
			h.edit(func() { h.memory, h.nodeMemory = int64(p.number(words[0]))<<20, int64(p.number(words[1]))<<20 })
		}
	case "depth":
		p.depth = p.number(words[0])
	case "serve":
		p.set(func() { p.quiet = true })
		p.Run(time.Second) // The leader learns of the hosts.
		p.obey("apply " + rest)
		p.deploy(good, fleet.Options{})
		p.awaitDone(fleetName, time.Minute)
		p.Run(5 * time.Second)
		began := p.Now()
		p.set(func() { p.quiet, p.began, p.events = false, began, map[string]int{} })
		for _, h := range p.hosts[:min(len(p.hosts), 8)] {
			var names []string
			for _, n := range p.nodesWhere(func(n *node) bool { return n.on == h }) {
				names = append(names, n.Name)
			}
			p.say("%-11s %s", h.Name, cmp.Or(strings.Join(names, ", "), "is empty"))
		}
	case "traffic":
		p.set(func() { p.rate = p.decimal(words[0]) })
	case "fleet-traffic":
		p.set(func() { p.fleetRate = p.decimal(words[0]) })
	case "cpu":
		p.set(func() { p.cpu = p.decimal(words[0]) })
	default:
		return false
	}
	return true
}

func (p *transcript) operate(verb, rest string, words []string) (known bool) {
	order := fleet.Order{Seen: p.record().Seen(), Force: slices.Contains(words, "--force")}
	switch verb {
	case "apply":
		p.apply(strings.ReplaceAll(rest, "; ", "\n"))
	case "deploy":
		options := fleet.Options{ReplaceHosts: slices.Contains(words, "--replace-hosts"), RollbackOnFailure: slices.Contains(words, "--rollback-on-failure")}
		p.update(fleetName, func(f fleet.Fleet) (fleet.Fleet, error) {
			return order.Mark(f, f.Deploy(words[0], "test", options, p.wall())), nil
		})
	case "pause":
		p.update(fleetName, order.Pause)
	case "dry-run":
		p.dry = p.dryRun(words[0], func() []*controllerProcess { return p.controllers })
	case "repair":
		p.set(func() { p.repaired = true })
	case "rollback":
		p.rollBack()
	case "restore":
		p.update(fleetName, func(f fleet.Fleet) (fleet.Fleet, error) { return f.ForRestore(), nil })
	case "resume":
		p.update(fleetName, order.Resume)
	case "promote":
		p.update(fleetName, order.Promote)
	case "drain", "undrain":
		p.drain(words[0], verb == "drain")
	case "preview":
		parent := p.record()
		p.update(pr, func(f fleet.Fleet) (fleet.Fleet, error) {
			return f.DeployPreview(parent, fleet.PreviewOrder{Name: "pr", Digest: words[0], TTL: 24 * time.Hour}, fmt.Sprint("p", p.Now().Milliseconds()), p.wall())
		})
	case "delete-preview":
		p.update(pr, func(f fleet.Fleet) (fleet.Fleet, error) { f.Deleted = true; return f, nil })
	case "wake":
		p.wake(pr)
	default:
		return false
	}
	return true
}

func (p *transcript) hurt(verb string, words []string) (known bool) {
	switch verb {
	case "kill":
		for _, process := range p.processes(words[0]) {
			if n := p.node(process.Name); n != nil {
				n.kill()
			} else {
				process.Kill()
			}
		}
	case "replace-leader":
		old := p.processes("leader")[0]
		old.Kill()
		p.startController(old.Host, 0)
	case "freeze":
		for _, process := range p.processes(words[0]) {
			process.Pause(p.duration(words[1]))
		}
	case "destroy":
		p.host(p.processes(words[0])[0].Host).destroy()
	case "cut":
		for _, from := range p.machines(words[0]) {
			for _, to := range p.machines(words[1]) {
				p.Cut(from, to, p.duration(words[2]))
			}
		}
	case "slow":
		for _, machine := range p.machines(words[0]) {
			p.slowDown(machine, words[1])
		}
	case "spoil":
		p.set(func() { p.spoil = map[string]string{words[0]: words[1]} })
	case "turn":
		for _, process := range p.processes(words[0]) {
			n := p.node(process.Name)
			p.set(func() { n.program = words[1] })
		}
	case "drop-baseline":
		p.update(fleetName, func(f fleet.Fleet) (fleet.Fleet, error) { f.Progress.Baseline = nil; return f, nil })
	case "reports":
		p.set(func() { p.sick[words[0]] = words[1] })
	case "delay":
		p.alter(words[0], func(f *world.Fate) { f.There += p.duration(words[1]) })
	case "break":
		p.alter(words[0], func(f *world.Fate) { f.Reset = p.duration(words[1]) })
	case "lose":
		p.alter(words[0], func(f *world.Fate) { f.Lost, f.Reset = true, time.Millisecond })
	case "late":
		p.delayWrite(p.processes(words[0])[0], words[1], p.duration(words[2]))
	case "slow-start":
		p.pace.start = p.duration(words[0])
	case "echo":
		p.alter(words[0], func(f *world.Fate) { f.Again = p.duration(words[1]) })
	case "store-delay":
		p.delayStore(p.duration(words[0]))
	case "store-key-pace":
		p.paceKeys(p.duration(words[0]))
	case "store-rate":
		p.limitStore(time.Second / time.Duration(p.number(words[0])))
	default:
		return false
	}
	return true
}

// processes returns the leader, all live nodes, a host's supervisor or one node.
func (p *transcript) processes(name string) []*world.Process {
	switch h, n := p.host(name), p.node(fleetName+"-"+name); {
	case name == "leader":
		return []*world.Process{p.leader().Process}
	case name == "client":
		return []*world.Process{p.dry.Process}
	case name == "nodes":
		return processesOf(p.liveNodes())
	case name == "canary":
		return []*world.Process{p.canary().Process}
	case h != nil:
		return []*world.Process{h.Process}
	case n != nil:
		return []*world.Process{n.Process}
	}
	p.t.Fatalf("no such process: %s", name)
	return nil
}

func (p *transcript) machines(list string) (names []string) {
	for name := range strings.SplitSeq(list, ",") {
		switch name {
		case "controllers":
			for _, c := range p.controllers {
				names = append(names, c.Host)
			}
		case "standby":
			names = append(names, p.controllers[slices.IndexFunc(p.controllers, func(c *controllerProcess) bool { return c != p.leader() })].Host)
		default:
			names = append(names, name)
		}
	}
	return names
}

// falsify changes the reports of the nodes that the transcript names, itself or by its host. It runs under mu.
func (p *transcript) falsify(n *node, r *control.Report) error {
	r.Migrations.List = migrationsOf(n.digest)
	switch cmp.Or(p.sick[strings.TrimPrefix(n.Name, fleetName+"-")], p.sick[n.Host], p.sick["nodes"]) {
	case "restoring":
		r.Storage.Restoring = 412
	case "nothing":
		return errors.New("no report")
	case "damage":
		r.Storage.Damage = "packs/21/3 is missing"
	case "failed-migration":
		r.Migrations.Failed = []int{len(r.Migrations.Scripts)}
	case "suspension":
		r.Suspended = []control.Suspension{{Cell: "alice", Deaths: 2, Left: 15 * time.Second}}
	case "hot-spots": // Each range in turn gets as many requests as all others together, for five seconds.
		for i, load := range r.Storage.Loads {
			r.Storage.Loads[i].Requests = hotRequests(load.Range, p.depth, p.Now())
		}
	}
	return nil
}

// migrationsOf reads a program's name, such as good+a+b2. A migration's first letter is the schema that it leaves.
func migrationsOf(program string) migration.List {
	list := migration.List{Tried: true}
	for _, script := range strings.Split(program, "+")[1:] {
		list.Scripts, list.Schemas = append(list.Scripts, migration.OfScript(script)), append(list.Schemas, migration.Digest(script[0]))
	}
	return list
}

func hotRequests(r keyspace.Range, depth int, now time.Duration) (requests uint64) {
	ranges := keyspace.Level(depth)
	for second := range int(now / time.Second) {
		if requests += 10; ranges[second/5*11%len(ranges)] == r {
			requests += 10 * uint64(len(ranges))
		}
	}
	return requests
}

// alter changes the fate of all later messages of one verb.
func (p *transcript) alter(verb string, change func(*world.Fate)) {
	usual := p.Fate
	p.Fate = func(m world.Message, random *rand.Rand) world.Fate {
		f := usual(m, random)
		if m.Verb == verb {
			change(&f)
		}
		return f
	}
}

// delayWrite delays a process's next write to a key that has some part.
func (p *transcript) delayWrite(from *world.Process, part string, d time.Duration) {
	usual := p.Fate
	p.Fate = func(m world.Message, random *rand.Rand) world.Fate {
		f := usual(m, random)
		if m.From == from && m.Verb == "PUT" && strings.Contains(m.Subject, part) {
			p.set(func() { f.There, d = f.There+d, 0 })
		}
		return f
	}
}

// limitStore has the store serve one request at a time.
func (p *transcript) limitStore(each time.Duration) {
	usual := p.Fate
	var busyUntil time.Duration
	p.Fate = func(m world.Message, random *rand.Rand) world.Fate {
		f, now := usual(m, random), p.Now()
		if m.To == p.store {
			p.set(func() {
				busyUntil = max(busyUntil, now) + each
				f.There += busyUntil - now
			})
		}
		return f
	}
}

// delayStore makes every round trip to the store that much longer.
func (p *transcript) delayStore(d time.Duration) {
	usual := p.Fate
	p.Fate = func(m world.Message, random *rand.Rand) world.Fate {
		f := usual(m, random)
		if m.To == p.store {
			f.There, f.Back = f.There+d/2, f.Back+d/2
		}
		return f
	}
}

// paceKeys has the store refuse all but one write to a key in each period.
func (p *transcript) paceKeys(period time.Duration) {
	usual, free := p.Fate, map[string]time.Duration{}
	p.Fate = func(m world.Message, random *rand.Rand) world.Fate {
		f, now := usual(m, random), p.Now()
		if m.To == p.store && m.Verb == "PUT" {
			p.set(func() {
				if now < free[m.Subject] {
					f.Lost, f.Reset = true, f.There+f.Back
				} else {
					free[m.Subject] = now + period
				}
			})
		}
		return f
	}
}

func (p *transcript) number(word string) int { return int(p.decimal(word)) }

func (p *transcript) decimal(word string) float64 {
	n, err := strconv.ParseFloat(word, 64)
	if err != nil {
		p.t.Fatal(err)
	}
	return n
}

func (p *transcript) duration(word string) time.Duration {
	d, err := time.ParseDuration(word)
	if err != nil {
		p.t.Fatal(err)
	}
	return d
}
