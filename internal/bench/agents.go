package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/traffic"
	"sluice.dev/sluice/internal/bench/worker"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/store"
)

const (
	// smallestAgent is the size of most cells. The largest is that times the number of cells.
	smallestAgent = 10_000
	// dataPerDisk is how many times the nodes' disks the cells hold.
	dataPerDisk = 10
	// One cell in cellsPerActive is in the working set, which has at least fewestActive.
	cellsPerActive, fewestActive = 200, 10
	mebibyte                     = 1 << 20
)

// firstAgents is the app before the migration that adds its later tables.
var firstAgents = rig.Notes{Version: "v0"}

// stepsOfNotes need routes or faults that only the notes app has.
var stepsOfNotes = []string{"failing-release", "crashing-release", "failing-writes", "damaging-writes", "messages", "signals", "restore", "cold-restore"}

func (w Workload) checkAgents() error {
	if i := slices.IndexFunc(w.Steps, func(step string) bool { return slices.Contains(stepsOfNotes, step) }); i >= 0 {
		return fmt.Errorf("the step %s needs the notes app: run it in another workload", w.Steps[i])
	} else if w.Subscribers {
		return errors.New("the agents app has no WebSockets: leave out --subscribers")
	} else if w.Turnover != 0 && w.Turnover < time.Second {
		return errors.New("the turnover must be 0, or at least 1s")
	}
	return nil
}

// sizedForAgents works out the cells' sizes and the nodes' limits from the numbers of cells and nodes.
// Each class of cells is four times as common as the last and a quarter of its size, so all classes hold the same bytes.
func (w Workload) sizedForAgents() Workload {
	w.Sizes = nil
	for every := w.Cells; every > 1; every /= 4 {
		w.Sizes = append(w.Sizes, traffic.Size{Every: every, Bytes: every * smallestAgent})
	}
	w.Sizes = append(w.Sizes, traffic.Size{Every: 1, Bytes: smallestAgent})
	disk := max(w.Sizes.Total(w.Cells)/dataPerDisk/w.Nodes/mebibyte, 1)
	// A node caches blocks in memory too, so much more memory would hide the disk's size.
	memory := min(max(disk/2, 128), 4096)
	cell := max(w.Sizes.Of(w.Sizes.Largest())/mebibyte*5/4, 1024)
	w.Limits = cmp.Or(w.Limits, fmt.Sprintf("{disk: %dMiB, memory: %dMiB, cell: %dMiB}", disk, memory, cell))
	return w
}

// workingSet goes by the time of day, so that each step finds it where the last one left it.
func (w Workload) workingSet() traffic.WorkingSet {
	cells := min(max(w.Cells/cellsPerActive, fewestActive), w.Cells)
	return traffic.WorkingSet{Cells: cells, Turnover: w.Turnover, Age: time.Duration(time.Now().UnixNano()), Resident: w.Sizes.Largest()}
}

// ageAgents gives each cell a first note, and then deploys the program that adds the later tables.
func (s *session) ageAgents(ctx context.Context, cells worker.Population, program string) error {
	s.sayf("Creating %s cells, and then adding tables to the app", grouped(float64(s.Cells)))
	cells.Sizes = traffic.Sizes{{Every: 1, Bytes: smallestAgent / 2}}
	if err := s.Crew.Seed(ctx, cells); err != nil {
		return err
	}
	return s.cli.Deploy(ctx, s.Fleet, program, "--wait")
}

// awaitMerges waits until the agents' nodes write few packs. They merge what was seeded for minutes, and that reads more than a rollout should.
func (s *session) awaitMerges(ctx context.Context) error {
	const quietFor, patience = 15 * time.Second, 20 * time.Minute
	if !s.Agents {
		return nil
	}
	s.sayf("Waiting until the seeded packs have been merged")
	few := max(int64(s.Sizes.Total(s.Cells))/dataPerDisk/100, 4*mebibyte)
	for began := time.Now(); time.Since(began) < patience; {
		from := s.now(ctx)
		if err := pause(ctx, quietFor); err != nil {
			return err
		}
		if work, ok := between(from, s.now(ctx)); !ok || work.Sum(store.Series{Op: store.Put, Kind: store.Packs}).BytesIn < few {
			break
		}
	}
	return nil
}

// describeDisks compares what an action read of the store's packs with the size of the nodes' disks. Requests to cold cells read
// packs too, in bursts, so the mean rate of the warm-up is taken off.
func (s *session) describeDisks(r *Result, t trial) {
	before, ok1 := between(t.warmup[0], t.began)
	whole, ok2 := between(t.began, t.over)
	if !s.Agents || !ok1 || !ok2 {
		return
	}
	file, err := fleet.ParseFile([]byte("name: agents\nlimits: " + s.Limits))
	if err != nil {
		r.missf("the size of the disks is unknown: %v", err)
		return
	}
	disks, packs := float64(file.Limits.Disk)*float64(s.Nodes), cellData[0]
	read := float64(whole.Sum(packs).BytesOut)
	steady := float64(before.Sum(packs).BytesOut) / t.began.at.Sub(t.warmup[0].at).Seconds()
	r.add("disks_mb", "the nodes' disks", disks/1e6)
	r.headline("packs_read_mb", "packs read from the store", read/1e6)
	r.add("packs_steady_mb_per_s", "MB of packs read before it, each second", steady/1e6)
	r.headline("disks_read_percent", "packs read above that, in percent of the disks", 100*(read-steady*t.over.at.Sub(t.began.at).Seconds())/disks)
}
