package audit

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
)

func TestMain(m *testing.M) { os.Exit(testcluster.Isolate(m)) }

// mirrors is how many cells are written through one gateway and read through the other. Each host is to have some.
const mirrors = 24

type machines = []*testcluster.Machine

// saboteur audits a cluster in which each role has a link and a disk of its own.
type saboteur struct {
	*auditor
	lab *testcluster.Lab
	// oldDisks put back an earlier copy of each host's disk.
	oldDisks []func()
}

// mirror sends reads that no write keeps waiting, should their node be cut off with their gateway.
func (s *saboteur) mirror(ctx context.Context, at *cell, r *rand.Rand, kind Kind, gateway int) {
	for sleep(ctx, upTo(r, 4**think)) {
		k, body := s.begin(at, Op{Kind: kind, B: r.IntN(Accounts)}, false)
		s.send(at, k, body, gateway, guise{})
	}
}

func (s *saboteur) allBut(some machines) machines {
	return slices.DeleteFunc(slices.Clone(s.lab.Machines), func(m *testcluster.Machine) bool { return slices.Contains(some, m) })
}

// cuts lose the packets between two sides, both ways or one, or only let one side call.
func (s *saboteur) cuts() (actions []action) {
	lab := s.lab
	host := func(r *rand.Rand) machines { return machines{pick(r, lab.Hosts...)} }
	leader := func(*rand.Rand) machines { m, _ := lab.Leader(); return machines{m} }
	gateway := func(r *rand.Rand) machines { return machines{pick(r, lab.Gateways...)} }
	add := func(name string, side func(*rand.Rand) machines, from machines) {
		actions = append(actions, action{"cut " + name, func(ctx context.Context, r *rand.Rand) error {
			a, b := side(r), from
			if b == nil {
				b = s.allBut(a)
			}
			if r.IntN(2) == 0 {
				a, b = b, a
			}
			defer pick(r, lab.Cut, lab.Cut, lab.Drop, lab.DropCalls)(a, b)()
			sleep(ctx, 2*time.Second+faultTime(r))
			return nil
		}})
	}
	add("a host off", host, nil)
	add("a host off with a gateway", func(r *rand.Rand) machines { return append(host(r), gateway(r)...) }, nil)
	add("a host off with the leader", func(r *rand.Rand) machines { return append(host(r), leader(r)...) }, nil)
	add("a host from the store", host, machines{lab.Store})
	add("a host from the controllers", host, lab.Controllers)
	add("a host from the gateways", host, lab.Gateways)
	add("a host from the hosts", host, lab.Hosts)
	add("a host from all but the store", host, s.allBut(machines{lab.Store}))
	add("the leader from the store", leader, machines{lab.Store})
	add("the leader from the hosts", leader, lab.Hosts)
	add("a gateway off", gateway, nil)
	add("a gateway from the store and the controllers", gateway, append(machines{lab.Store}, lab.Controllers...))
	return actions
}

// restarts crash a host, and bring it back with some disk.
func (s *saboteur) restarts() []action {
	with := func(disk func(host int, r *rand.Rand)) func(context.Context, *rand.Rand) error {
		return func(ctx context.Context, r *rand.Rand) error {
			host := r.IntN(hosts)
			s.lab.Hosts[host].Crash()
			disk(host, r)
			sleep(ctx, upTo(r, 3*time.Second))
			s.lab.Hosts[host].Start()
			return nil
		}
	}
	return []action{
		{"restart a host on an old disk", with(func(host int, _ *rand.Rand) { s.oldDisks[host]() })},
		{"restart a host on an empty disk", with(func(host int, _ *rand.Rand) { s.lab.Hosts[host].WipeDisk() })},
		{"restart a host on a corrupt disk", with(func(host int, r *rand.Rand) { s.lab.Hosts[host].CorruptDisk(r) })},
		{"copy the disks", func(context.Context, *rand.Rand) error { s.copyDisks(); return nil }},
		{"fill a host's disk", func(ctx context.Context, r *rand.Rand) error {
			defer pick(r, s.lab.Hosts...).FillDisk()()
			sleep(ctx, faultTime(r))
			return nil
		}},
	}
}

func (s *saboteur) copyDisks() {
	s.oldDisks = nil
	for _, host := range s.lab.Hosts {
		s.oldDisks = append(s.oldDisks, host.CopyDisk())
	}
}

// strand cuts a cell's host off with the gateway of the mirrors' readers, until the cell has been written elsewhere.
func (s *saboteur) strand(at *cell) {
	r := rand.New(rand.NewPCG(*seed, 0))
	write := func() (node string) {
		for ctx := s.Context(); node == "" && ctx.Err() == nil; {
			k, body := s.begin(at, Op{Kind: Set, B: r.IntN(Accounts)}, false)
			node = s.send(at, k, body, 1, guise{}).Node
		}
		return node
	}
	name := write()
	node := s.AwaitProcess(func(p rig.Process) bool { return p.Name == name })
	island := machines{*first(s.lab.Hosts, func(m *testcluster.Machine) bool { return m.Name == node.Host }), s.lab.Gateways[0]}
	defer s.lab.Cut(island, s.allBut(island))()
	testcluster.Await(s.Cluster, func() (string, error) { return write(), nil }, func(node string) bool { return node != name && node != "" })
	sleep(s.Context(), time.Second) // Each reader has a turn.
}

// regress brings every host back on an old disk, so that no node can start anywhere else.
func (s *saboteur) regress() {
	for _, host := range s.lab.Hosts {
		host.Crash()
	}
	for i, host := range s.lab.Hosts {
		s.oldDisks[i]()
		host.Start()
	}
	s.lab.AwaitHosts()
}

func startLab(t *testing.T) *saboteur {
	if testcluster.NotIsolated != nil {
		t.Skip(testcluster.NotIsolated)
	}
	t.Parallel()
	scratch, lab := t.TempDir(), testcluster.StartLab(t, testcluster.LabOptions{Hosts: hosts, Gateways: 2, StoreLatency: storeLatency})
	s := &saboteur{auditor: newAuditor(t, scratch, lab.Cluster), lab: lab}
	s.Rig.Dir = lab.Dir
	s.readJSON(lab.ClusterFile(), &struct{ Store any }{&s.store})
	for _, addr := range lab.GatewayAddrs() {
		s.gateways = append(s.gateways, "http://"+addr)
	}
	return s
}

func TestCutsAndOldDisks(t *testing.T) { startLab(t).cutAndRegress() }

func TestCutsAndOldDisksInTypeScript(t *testing.T) {
	twin := ledgerTwin(t, "")
	s := startLab(t)
	s.program = twin
	s.cutAndRegress()
}

func (s *saboteur) cutAndRegress() {
	s.serve(fleetFile(4))
	stopLoad := s.load(false)
	ctx, spawn, stop := s.clients()
	var mirrored, piped []*cell
	for i := range mirrors {
		at := s.add(&cell{Fleet: fleet, Name: fmt.Sprint("mirror-", i)})
		spawn(func(r *rand.Rand) { s.mirror(ctx, at, r, Read, 0) })
		spawn(func(r *rand.Rand) { s.mirror(ctx, at, r, Set, 1) })
		mirrored = append(mirrored, at)
	}
	for i := range 4 {
		piped = append(piped, s.add(&cell{Fleet: fleet, Name: fmt.Sprint("piped-", i)}))
	}
	for range piped {
		spawn(func(r *rand.Rand) {
			for sleep(ctx, upTo(r, *think)) {
				s.pipeline(ctx, piped, r)
			}
		})
	}

	// A short run has only the two faults that matter most.
	s.FaultsBegan = s.now()
	s.Run(s.nextGeneration("--wait")...)
	s.strand(mirrored[0])
	s.copyDisks() // The failover has left packs there.
	s.wantRecovered()
	s.regress()
	if *length > shortLength {
		s.underFaults(except(s.operations(), "deploy to the preview"), s.cuts(), s.restarts())
	}
	s.wantRecovered()
	stop()
	stopLoad()
	s.gatherLogs()
	s.judge()
}

// gatherLogs puts the machines' logs where -keep finds them.
func (s *saboteur) gatherLogs() {
	s.Must(os.Mkdir(filepath.Join(s.lab.Dir, "logs"), 0o700))
	for _, m := range s.lab.Machines {
		s.Must(os.WriteFile(filepath.Join(s.lab.Dir, "logs", m.Name+".log"), []byte(m.Log()), 0o600))
	}
}

// startLongLab is startLab for a test that the short form leaves out.
func startLongLab(t *testing.T) *saboteur {
	if *length <= shortLength {
		t.Skip("this needs a longer -length")
	}
	return startLab(t)
}

func TestRestoresAcrossCuts(t *testing.T) {
	s := startLongLab(t)
	s.copyDisks()
	s.Must(os.Mkdir(filepath.Join(s.lab.Dir, "logs"), 0o700))
	t.Cleanup(func() {
		for _, m := range s.lab.Machines {
			if *keep != "" {
				s.keepFile(m.Name+".log", []byte(m.Log()))
			}
		}
	})
	s.playRounds(s.cuts(), s.restarts())
}
