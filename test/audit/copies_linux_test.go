package audit

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
)

// copyFiles lists the warm copies of all hosts.
func (s *saboteur) copyFiles() (paths []string) {
	for _, host := range s.lab.Hosts {
		for _, dir := range []string{"copies", "*/copies"} {
			some, _ := filepath.Glob(filepath.Join(host.Dir, dir, "*", "*")) // The pattern is sound.
			paths = append(paths, some...)
		}
	}
	return paths
}

// copiesWith returns the warm copies that have a marker.
func (s *saboteur) copiesWith(marker string) []string {
	return slices.DeleteFunc(s.copyFiles(), func(path string) bool {
		data, _ := os.ReadFile(path) // It may have just been deleted.
		return len(matches(path, data, []string{marker})) == 0
	})
}

// awaitCopies returns the warm copies that have a marker, once there is one on another host than notOn.
func (s *saboteur) awaitCopies(ctx context.Context, marker, notOn string) []string {
	paths, err := rig.Poll(ctx, func() ([]string, error) {
		return slices.DeleteFunc(s.copiesWith(marker), func(path string) bool { return s.hostOf(path) == notOn }), nil
	}, func(paths []string) bool { return len(paths) > 0 })
	if err != nil {
		s.t.Errorf("no warm copy has %s: %v", marker, err)
	}
	return paths
}

// awaitCovered returns once the leader knows that each of a fleet's copies is whole.
func (s *saboteur) awaitCovered(fleet string) {
	s.Await(fleet, func(status rig.Status) bool {
		return status.Ready() && status.WarmCopies != nil && status.WarmCopies.Covered == 1
	})
}

// damage flips a bit in every 32 KiB of a file, or of its first half, or cuts it short.
func damage(path string, r *rand.Rand) {
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return // It has just been deleted.
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return
	}
	end := pick(r, info.Size(), info.Size()/2, info.Size()/2, 0)
	if end == 0 {
		_ = f.Truncate(info.Size() / 2)
	}
	for at := r.Int64N(min(end, 32<<10) + 1); at < end; at += 32 << 10 {
		b := []byte{0}
		_, _ = f.ReadAt(b, at)
		_, _ = f.WriteAt([]byte{b[0] ^ 1}, at) // On a full disk, the file may be spared.
	}
}

func (s *saboteur) damageCopies(r *rand.Rand) {
	for _, path := range s.copyFiles() {
		damage(path, r)
	}
}

// loss takes some machines away from the rest, until they are brought back.
type loss struct {
	name  string
	begin func(machines) (bringBack func())
}

func (s *saboteur) losses() (cut, pause, crash loss) {
	cut = loss{"cut", func(lost machines) func() { return s.lab.Cut(lost, s.allBut(lost)) }}
	pause = loss{"pause", func(lost machines) func() {
		var thaws []func()
		for _, m := range lost {
			thaws = append(thaws, m.Freeze())
		}
		return func() {
			for _, thaw := range thaws {
				thaw()
			}
		}
	}}
	crash = loss{"crash", func(lost machines) func() { lost[0].Crash(); return lost[0].Start }}
	return cut, pause, crash
}

func (s *saboteur) host(name string) *testcluster.Machine {
	return *first(s.lab.Hosts, func(m *testcluster.Machine) bool { return m.Name == name })
}

// holder writes to a cell through the second gateway until that succeeds, and returns the node that answered.
func (s *saboteur) holder(at *cell, op Op) string {
	return testcluster.Await(s.Cluster, func() (try, error) {
		k, body := s.begin(at, op, false)
		return s.send(at, k, body, 1, guise{}), nil
	}, func(t try) bool { return t.View != nil }).Node
}

func (s *saboteur) hostOfNode(name string) string {
	return s.AwaitProcess(func(p rig.Process) bool { return p.Name == name }).Host
}

// solo is a fleet of one node. A larger one is spread again after each loss, and a node that was started for that takes over wherever it is.
const solo = "solo"

// takeOver loses a new cell's host together with the first gateway. Clients there read the cell without a pause, and scan it once it has been written elsewhere.
func (s *saboteur) takeOver(state warmth, fault loss, r *rand.Rand) {
	at := s.add(&cell{Fleet: solo, Name: "taken-" + s.id()})
	put := func() (marker string) {
		marker = "<large " + s.id() + ">"
		s.holder(at, Op{Kind: Put, Data: marked(r, marker, 3<<20)})
		return marker
	}
	ask := func(kind Kind, gateway int) {
		k, body := s.begin(at, Op{Kind: kind}, false)
		s.send(at, k, body, gateway, guise{})
	}
	marker := put()
	s.achieve(at, Op{Kind: Scan}, r)
	s.awaitCopies(s.Context(), marker, "")
	s.awaitCovered(solo)
	node := s.holder(at, Op{Kind: Set})
	o := takeover{Cell: at.Name, Fault: fault.name, Copy: state, From: s.hostOfNode(node)}
	for _, path := range s.awaitCopies(s.Context(), marker, o.From) {
		o.Keepers = append(o.Keepers, s.hostOf(path))
	}
	switch state {
	case staleCopy:
		for _, path := range s.copiesWith(put()) {
			s.Must(os.RemoveAll(path))
		}
	case damagedCopy:
		s.damageCopies(r)
	}

	reading, stop := context.WithCancel(s.t.Context())
	var readers sync.WaitGroup
	defer readers.Wait()
	defer stop()
	for range 2 {
		readers.Go(func() {
			for sleep(reading, time.Millisecond) {
				ask(Read, 0)
			}
		})
	}
	s.holder(at, Op{Kind: Set, B: 1})
	o.Start = s.now()
	defer fault.begin(machines{s.host(o.From), s.lab.Gateways[0]})()
	taker := testcluster.Await(s.Cluster, func() (string, error) { return s.holder(at, Op{Kind: Set, B: 2}), nil }, func(name string) bool { return name != node })
	o.End = s.now()
	for range 4 {
		readers.Go(func() { ask(Scan, 0) })
	}
	ask(Scan, 1)
	o.To = s.hostOfNode(taker)
	s.t.Logf("%+v", o)
	s.Takeovers = append(s.Takeovers, o)
}

// leavers is the fleet whose cells are purged.
const leavers = "leavers"

// admitCopiedLeaver ends with a large blob, which has a pack of its own at once.
func (s *saboteur) admitCopiedLeaver(r *rand.Rand) leaver {
	return s.admitLeaver(r, leavers, 3<<20, 280_000, 3<<20)
}

// purgeCopied purges a cell once it has a warm copy. If there is a fault, it keeps the host of that copy away meanwhile.
func (s *saboteur) purgeCopied(ctx context.Context, l leaver, fault *loss) {
	p := purge{Cell: l.Name, Copied: s.awaitCopies(ctx, l.marker, "")}
	if len(p.Copied) == 0 {
		return
	}
	bringBack := func() {}
	if fault != nil {
		p.Absent = s.hostOf(p.Copied[0])
		bringBack = fault.begin(machines{s.host(p.Absent)})
	}
	ended := s.purgeAndSearch(l, &p)
	kept := len(s.copiesWith(l.marker))
	if bringBack(); !ended {
		return
	}
	returned := s.now()
	for again := true; again; again = len(p.Later) > 0 && sleep(ctx, 500*time.Millisecond) {
		p.Later = s.searchFiles(l.marker, l.Name)
	}
	s.t.Logf("%7.2f s: %s had %d copies, and %d after its purge without %q; searched for %v more", returned.Seconds(), l.Name, len(p.Copied), kept, p.Away, s.now()-returned)
	s.notePurge(p)
}

func TestWarmCopies(t *testing.T) {
	s := startLongLab(t)
	s.serve(fleetFile(4))
	s.serveAnother(solo, 1)
	s.serveAnother(leavers, 3)
	s.copyDisks() // These have no leaver, so an old disk brings none back.
	s.FaultsBegan = s.now()
	ctx, spawn, stop := s.clients()
	var mirrored []*cell
	for i := range mirrors {
		at := s.add(&cell{Fleet: fleet, Name: fmt.Sprint("mirror-", i)})
		spawn(func(r *rand.Rand) { s.mirror(ctx, at, r, Read, 0) })
		spawn(func(r *rand.Rand) { s.mirror(ctx, at, r, Set, 1) })
		mirrored = append(mirrored, at)
	}
	r := rand.New(rand.NewPCG(*seed, 0))
	cut, pause, crash := s.losses()
	for _, state := range []warmth{wholeCopy, staleCopy, damagedCopy} {
		for _, fault := range []loss{cut, pause} {
			s.takeOver(state, fault, r)
			s.lab.AwaitHosts()
		}
		if !slices.ContainsFunc(s.Takeovers, func(o takeover) bool { return o.Copy == state && slices.Contains(o.Keepers, o.To) }) {
			t.Errorf("no cell was taken over where its %s copy was", state)
		}
	}
	for _, fault := range []*loss{nil, &cut, &pause, &crash} {
		l := s.admitCopiedLeaver(r)
		s.awaitCopies(s.Context(), l.marker, "")
		s.awaitCovered(leavers)
		s.purgeCopied(s.Context(), l, fault)
		s.lab.AwaitHosts()
	}

	spawn(func(r *rand.Rand) {
		for sleep(ctx, upTo(r, 20**think)) {
			s.heave(ctx, pick(r, mirrored...), r)
			s.errand(pick(r, mirrored...), call{Op: Op{Kind: Scan}}).once(r, guise{})
		}
	})
	until := s.now() + *length
	for range 4 {
		spawn(func(r *rand.Rand) {
			for sleep(ctx, upTo(r, 20*time.Second)) && s.now() < until {
				s.purgeCopied(s.outlasting, s.admitCopiedLeaver(r), nil)
			}
		})
	}
	spoil := action{"damage the warm copies", func(_ context.Context, r *rand.Rand) error { s.damageCopies(r); return nil }}
	s.underFaults(append(except(s.operations(), "deploy to the preview"), spoil), append(s.cuts(), except(s.restarts(), "copy the disks")...))
	s.wantRecovered()
	stop()
	s.gatherLogs()
	if s.judge() {
		plantViolations(t, s.record, violationsOfCopies)
		plantAcross(t, s.record, violationsOfErasure)
	}
}
