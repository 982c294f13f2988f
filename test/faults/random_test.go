//go:build linux

package faults

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"sluice.dev/sluice/internal/bench/check"
	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/bench/traffic"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/store"
)

var (
	seed   = flag.Uint64("seed", 1, "chooses the random run's operations, faults and traffic")
	length = flag.Duration("length", 40*time.Second, "how long the random run injects faults")
	rate   = flag.Float64("rate", 150, "the random run's requests a second")
	cells  = flag.Int("cells", 400, "the random run's cells")
)

// run is a cluster under random faults.
type run struct {
	*testcluster.Lab
	t *testing.T
	// good and bad are programs to deploy.
	good, bad, badDigests []string
	// strictReads is the fleet's. Without it, a stale read can show a fault in a fence.
	strictReads bool
	// scratch says that the scratch preview was last asked to exist.
	scratch bool
	// clients has one for each fleet or preview.
	clients     map[string]*traffic.Client
	subscribers subscribers
	oldDisks    map[*testcluster.Machine]func()
	lastEvent   map[string]uint64

	mu     sync.Mutex
	counts map[table]map[string]int
	// exposed names the nodes that ran as a fault began or ended.
	exposed []string
}

// table is one part of a run's report.
type table string

const (
	faultsTried     table = "faults"
	victimsStruck   table = "victims"
	operationsTried table = "operations"
	outcomes        table = "outcomes"
	workDone        table = "mixed work"
)

func (r *run) count(in table, name string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.counts[in][name]++
}

// A seed fixes the operations and faults, their order and their lengths. Real processes do not replay exactly.
func TestRandomFaults(t *testing.T) {
	r := startRun(t, notesApp, sized([]string{"errors", "crash"}, []string{"errors", "crash", "hang", "unready", "migration"})...)
	r.strikeNotes()
}

func TestRandomFaultsWithStrictReads(t *testing.T) {
	r := newRun(t)
	r.strictReads = true
	r.buildReleases(notesApp, []string{"errors", "crash"})
	r.start()
	r.strikeNotes()
}

// strikeNotes is the random run on the notes app.
func (r *run) strikeNotes() {
	r.addClients()
	r.copyDisks()
	stop := r.startTraffic()
	r.strikeAtRandom()
	r.converge()
	stop()
	r.verify()
}

func (r *run) strikeAtRandom() { r.strikeFrom(operations, cards()) }

func (r *run) strikeFrom(operations []operation, cards []card) {
	random := rand.New(rand.NewPCG(*seed, 0))
	work, harm := deck[operation]{all: operations}, deck[card]{all: cards}
	began := time.Now()
	for outages := 0; time.Since(began) < *length && !r.t.Failed(); {
		r.episode(work.deal(random), &harm, random)
		if random.IntN(2) == 0 {
			r.converge()
		}
		if time.Since(began) > time.Duration(2*outages+1)*min(*length/2, 5*time.Minute) {
			outages++
			r.longOutage()
		}
	}
}

// newRun returns one that has no cluster yet.
func newRun(t *testing.T) *run {
	return &run{
		t: t, clients: map[string]*traffic.Client{}, oldDisks: map[*testcluster.Machine]func(){}, lastEvent: map[string]uint64{},
		counts: map[table]map[string]int{faultsTried: {}, victimsStruck: {}, operationsTried: {}, outcomes: {}},
	}
}

// startRun deploys an app, whose bad releases have some flaws.
func startRun(t *testing.T, app string, flaws ...string) *run {
	r := newRun(t)
	r.buildReleases(app, flaws)
	r.start()
	return r
}

// start deploys the first of the run's good releases on a new cluster.
func (r *run) start() {
	t := r.t
	r.Lab = startLab(t, testcluster.LabOptions{Gateways: 2})
	t.Cleanup(r.report)
	r.vouchWhenAsked()
	if testcluster.NotIsolated != nil {
		t.Logf("no partitions and no full disks: %v", testcluster.NotIsolated)
	}
	// A fleet made with one node has few ranges, which split as it grows.
	r.Apply(r.fleetFile(1, 1, "{}"))
	r.Apply(r.fleetFile(3, 3, "{}"))
	r.Run("deploy", notes, r.good[0], "--wait")
}

// addClients seeds the notes app's cells, and those of its previews.
func (r *run) addClients() {
	r.addClient(notes, *cells)
	if why := r.AwaitHosts()[0].CannotConfine; why != "" {
		r.t.Logf("no previews: %s", why)
	} else {
		for _, name := range previewNames {
			r.Run("preview", "create", notes, name, r.good[0], previewTTL, "--wait")
			r.addClient(name+"."+notes, previewCells)
		}
	}
}

func (r *run) addClient(name string, cells int) {
	client := traffic.NewClient(traffic.Target{Gateways: r.GatewayAddrs(), Host: rig.Host(name), Prefix: "cell-", Cells: cells})
	r.t.Cleanup(client.Close)
	r.Must(client.Seed(r.Context(), traffic.Sizes{{Every: 50, Bytes: 300 << 10}}, cellsAtOnce))
	r.clients[name] = client
}

func (r *run) copyDisks() {
	for _, m := range slices.Concat(r.Hosts, r.Controllers) {
		r.oldDisks[m] = m.CopyDisk()
	}
}

func (r *run) startTraffic() (stop func()) {
	stopLoad, err := r.clients[notes].Start(r.t.Context(), traffic.Load{Rate: *rate, Writes: 0.4, Keyed: 0.5, Seed: *seed})
	r.Must(err)
	ctx, stopVisits := context.WithCancel(r.t.Context())
	var visitors sync.WaitGroup
	for i, name := range previewNames {
		if client := r.clients[name+"."+notes]; client != nil {
			visitors.Go(func() { visit(ctx, client, rand.New(rand.NewPCG(*seed, uint64(i+1)))) })
		}
	}
	stop = func() {
		stopVisits()
		stopLoad()
		visitors.Wait()
		r.subscribers.stop()
	}
	r.t.Cleanup(stop)
	r.converge()
	return stop
}

// episode starts an operation, and strikes up to three times while it is under way.
func (r *run) episode(work operation, harm *deck[card], random *rand.Rand) {
	split := func() *rand.Rand { return rand.New(rand.NewPCG(random.Uint64(), 0)) }
	logf(r.t, "%s", work.name)
	r.count(operationsTried, work.name)
	var episode sync.WaitGroup
	own := split()
	episode.Go(func() { work.start(r, own) })
	// A machine has one fault at a time.
	busy := map[*testcluster.Machine]*sync.Mutex{}
	for _, m := range r.Machines {
		busy[m] = new(sync.Mutex)
	}
	for range 1 + random.IntN(3) {
		c, own := harm.deal(random), split()
		after, lasts := upTo(own, 2*time.Second), upTo(own, pick(own, sized(shortFaults, longFaults)))
		episode.Go(func() {
			time.Sleep(after)
			b := blow{r, c.victim.machines(r.Lab, own), own}
			for _, m := range b.on {
				busy[m].Lock()
				defer busy[m].Unlock()
			}
			r.strike(c, b, lasts)
		})
	}
	episode.Wait()
	if random.IntN(10) == 0 {
		r.copyDisks()
	}
}

func (r *run) strike(c card, b blow, lasts time.Duration) {
	logf(r.t, "  %v %v for %v", c, b.on, lasts.Round(time.Millisecond))
	r.count(faultsTried, c.name)
	r.count(victimsStruck, string(c.victim))
	r.noteExposed()
	heal := c.inject(b)
	time.Sleep(lasts)
	heal()
	r.noteExposed()
}

// Bounds on how long a fault lasts. A node is given up after about 3 s, and one that can still save after 10 s.
var (
	shortFaults = []time.Duration{time.Second, 3 * time.Second, 6 * time.Second}
	longFaults  = []time.Duration{time.Second, time.Second, 4 * time.Second, 4 * time.Second, 8 * time.Second, 16 * time.Second}
)

// converge waits for the fleet to come to rest, with every cell on its newest release.
func (r *run) converge() fleet.Status {
	began, ctx := time.Now(), r.Context()
	r.AwaitHosts()
	s, err := rig.Poll(ctx, func() (fleet.Status, error) { return r.tend(ctx) }, atRest)
	if err != nil {
		r.t.Fatalf("the fleet did not converge: %v", err)
	}
	for name, client := range r.clients {
		if err := client.Touch(ctx, cellsAtOnce); err != nil {
			s, _ := status(r.Context(), r.Lab, name)
			r.t.Fatalf("%s does not answer: %v\nits status is %+v", name, err, s)
		}
		if name != notes {
			r.countEvents(name)
		}
	}
	r.countEvents(notes)
	var tally check.Tally
	if client := r.clients[notes]; client != nil {
		r.Must(r.subscribers.renew(r.t.Context(), client, max(*cells/50, 1)))
		tally = client.Tally()
	}
	r.count(outcomes, "converged")
	logf(r.t, "converged in %v: release %d on %d nodes; %+v", time.Since(began).Round(time.Millisecond), s.Release, s.Nodes, tally)
	return s
}

// countEvents adds up what the controller has done, and returns the nodes that it has given up since last asked.
func (r *run) countEvents(name string) (lost []string) {
	for _, e := range events(r.t, r.Lab, name, r.lastEvent[name]) {
		switch r.lastEvent[name] = e.Seq; e.Kind {
		case "lost":
			lost = append(lost, e.Message)
		case "step":
			_, step, _ := strings.Cut(e.Message, "; ")
			r.count(outcomes, "step: "+strings.Fields(step)[0])
		case "recover", "split", "sleep", "wake", "verdict", "complete":
			r.count(outcomes, e.Kind)
		}
	}
	return lost
}

// longOutage takes the store away from a fleet at rest, which must then go on where it was.
func (r *run) longOutage() {
	r.converge()
	lasts := sized(5*time.Second, time.Minute)
	logf(r.t, "the store is away for %v", lasts)
	r.count(faultsTried, fmt.Sprint("outage of ", lasts))
	r.count(victimsStruck, string(theStore))
	heal := r.TroubleStore(store.Faults{Outage: true})
	time.Sleep(lasts)
	heal()
	if client := r.clients[notes]; client != nil {
		r.Must(client.Touch(r.Context(), cellsAtOnce))
	}
	awaitStatus(r.t, r.Lab, atRest)
	if lost := r.countEvents(notes); len(lost) > 0 {
		r.t.Errorf("the outage cost nodes their cells: %q", lost)
	}
}

// verify checks that nothing is left over, reads every cell back from the store alone, and checks the records.
func (r *run) verify() {
	r.Run("preview", "delete", notes, scratchPreview, "--if-exists", "--wait")
	ctx := r.Context()
	_, err := rig.Poll(ctx, func() ([]rig.Process, error) {
		s, err := status(ctx, r.Lab, notes)
		return slices.DeleteFunc(running(r.Lab), func(p rig.Process) bool {
			return slices.ContainsFunc(s.NodeList, func(n fleet.NodeStatus) bool { return n.Name == p.Name && n.State == fleet.NodeServing })
		}), err
	}, func(strays []rig.Process) bool { return len(strays) == 0 })
	if err != nil {
		r.t.Errorf("processes that serve nothing are left: %v", err)
	}
	wipeHosts(r.Lab)
	for _, client := range r.clients {
		r.Must(client.ReadBack(r.Context(), nil, cellsAtOnce))
	}
}

// report checks the records, also of a run that ended early, and prints its counts.
func (r *run) report() {
	var text strings.Builder
	for _, name := range slices.Sorted(maps.Keys(r.clients)) {
		record := r.clients[name].Record()
		excused := r.subscribers.excuse(record)
		verdict := check.Verify(record)
		fmt.Fprintf(&text, "\n%s: %d requests, %+v; %d messages on %d sockets, of which %d died with their gateway",
			name, verdict.Requests, record.Tally(), verdict.Messages, len(record.Streams), excused)
		if err := verdict.Err(); err != nil {
			r.t.Errorf("%s: %v", name, err)
		}
	}
	for _, in := range []table{faultsTried, victimsStruck, operationsTried, outcomes, workDone} {
		if len(r.counts[in]) > 0 {
			fmt.Fprintf(&text, "\n%s:", in)
		}
		for _, name := range slices.Sorted(maps.Keys(r.counts[in])) {
			fmt.Fprintf(&text, "\n%6d %s", r.counts[in][name], name)
		}
	}
	r.t.Logf("seed %d:%s", *seed, &text)
}
