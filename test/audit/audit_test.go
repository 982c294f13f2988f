package audit

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
)

var (
	length = flag.Duration("length", shortLength, "how long the faults go on")
	seed   = flag.Uint64("seed", 1, "chooses the operations and the faults")
	cells  = flag.Int("cells", 8, "busy cells, each with five clients and a socket")
	think  = flag.Duration("think", 100*time.Millisecond, "a client's longest pause between requests")
	cores  = flag.Int("cores", 0, "each node's limits.cores; a node with few paces its checkpoints")
	keep   = flag.String("keep", "", "a directory for the record and the cluster's logs")
)

const (
	fleet        = "ledger"
	preview      = "twin." + fleet
	secret       = "only the parent has this"
	hosts        = 3
	storeLatency = 10 * time.Millisecond
	shortLength  = 15 * time.Second
)

var oddNames = []string{"a", "A", "a/op", "%61", "é ?#\x00'\"", strings.Repeat("ü", 128), "..."}

// fleetFile has thresholds that put up with the app's deliberate failures, and with killed nodes. Its releases differ on purpose.
// It reads on the lease, so that a faulty fence shows as a stale read.
func fleetFile(nodes int) string {
	return fmt.Sprintf(`{name: %s, nodes: %d, strictReads: false, limits: {handler: 4s, memory: 256MiB, cores: %d}, previews: {idle: 2s},
  rollout: {watch: 0s, rehearse: 1s, rehearseWrites: true, compare: report, thresholds: {errorRate: 50%%, latencySlack: 10s, crashes: 1000, readyTimeout: 2m}}}`, fleet, nodes, *cores)
}

// auditor is one run.
type auditor struct {
	*testcluster.Cluster
	*client
	t          *testing.T
	program    string
	scratch    string
	generation int
	// largePages makes some of the diaries' writes several MiB.
	largePages bool
	store      struct {
		Endpoints                            []string
		Region, Bucket, AccessKey, SecretKey string
	}

	// outlasting bounds work that must outlast the faults. It ends when patience has run out after the last of them.
	outlasting context.Context
	giveUp     context.CancelFunc

	mu   sync.Mutex
	done map[string]int
	// backups are those that were made whole.
	backups []command
}

func (a *auditor) createPreview() []string {
	return []string{"preview", "create", fleet, "twin", a.program, "--env", "GENERATION=1", "--wait"}
}

func start(t *testing.T, fleetFile string) *auditor {
	a := startCluster(t)
	a.serve(fleetFile)
	return a
}

func startCluster(t *testing.T) *auditor { return startClusterOn(t, testcluster.UsualCores) }

func startClusterOn(t *testing.T, coreCount int) *auditor {
	if runtime.GOOS != "linux" {
		t.Skip("hosts need Linux")
	}
	t.Parallel()
	a := newAuditor(t, t.TempDir(), testcluster.StartOn(t, coreCount, rig.Options{Hosts: hosts, StoreLatency: storeLatency, Args: []string{"--gateways", "2"}}))
	a.readJSON(a.Rig.Context, &struct{ Gateways, Store any }{&a.gateways, &a.store})
	return a
}

// newAuditor is given a scratch directory that outlasts the cluster, whose nodes write there.
func newAuditor(t *testing.T, scratch string, cluster *testcluster.Cluster) *auditor {
	a := &auditor{Cluster: cluster, t: t, scratch: scratch, done: map[string]int{}}
	a.outlasting, a.giveUp = context.WithCancel(t.Context())
	a.program = ledger(t, "")
	a.client = &client{
		record: &record{Began: time.Now(), FaultsBegan: math.MaxInt64, Kills: map[int][]span{}, Witnessed: map[string]int{}},
		clock:  stopwatch{read: time.Now, fail: t.Errorf},
		http:   &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 1000}},
	}
	t.Cleanup(a.http.CloseIdleConnections)
	return a
}

func (a *auditor) readJSON(path string, into any) {
	text, err := os.ReadFile(path)
	a.Must(err)
	a.Must(json.Unmarshal(text, into))
}

func (a *auditor) serve(fleetFile string) {
	a.Apply(fleetFile)
	a.Run(a.nextGeneration("WITNESS=" + a.witnessFile())...)
	setSecret := a.Rig.Command(a.Context(), "secret", "set", fleet, "SECRET")
	setSecret.Stdin = strings.NewReader(secret)
	a.Must(setSecret.Run())
	a.Run("deploy", fleet, a.program, "--wait")
}

func (a *auditor) witnessFile() string { return filepath.Join(a.scratch, "witness") }

// wantRehearsed fails a run in which nothing of some kind had the chance to escape.
func (a *auditor) wantRehearsed(kinds ...string) {
	for _, kind := range kinds {
		if a.Witnessed[SawRehearsal+kind] == 0 {
			a.t.Errorf("no %s was rehearsed", kind)
		}
	}
}

// wantLanes fails a run whose fleet saves its commits without a relay.
func (a *auditor) wantLanes() {
	a.AwaitProcess(relays)
	if !slices.ContainsFunc(a.objects(), func(o object) bool { return strings.Contains(o.Key, "/lanes/") }) {
		a.t.Error("the store has no lane")
	}
}

func (a *auditor) add(at *cell) *cell {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.Cells = append(a.Cells, at)
	return at
}

// clients returns a way to start clients, each with random numbers of its own, and one to end them.
func (a *auditor) clients() (ctx context.Context, spawn func(func(*rand.Rand)), stop func()) {
	ctx, cancel := context.WithCancel(a.t.Context())
	var clients sync.WaitGroup
	var streams uint64
	spawn = func(f func(*rand.Rand)) {
		streams++
		r := rand.New(rand.NewPCG(*seed, streams))
		clients.Go(func() { f(r) })
	}
	stop = func() {
		cancel()
		clients.Wait()
	}
	a.t.Cleanup(stop)
	return ctx, spawn, stop
}

// load starts the clients, and returns the function that ends them.
func (a *auditor) load(withPreview bool) (stop func()) {
	ctx, spawn, stop := a.clients()
	add := func(fleet, name string) *cell { return a.add(&cell{Fleet: fleet, Name: name}) }
	file := a.tour()
	var watched, all []*cell
	for i := range *cells {
		name := fmt.Sprint("cell-", i)
		if i < len(oddNames) {
			name = oddNames[i]
		}
		busy, quiet := add(fleet, name), add(fleet, fmt.Sprint("quiet-", i))
		if !strings.Contains(name, "\x00") { // No argument of a command can have one.
			watched = append(watched, busy)
		}
		all = append(all, busy)
		spawn(func(r *rand.Rand) {
			for sleep(ctx, upTo(r, time.Second)) {
				a.listen(ctx, busy, r)
			}
		})
		for range 3 {
			spawn(func(r *rand.Rand) { a.work(ctx, busy, r, func() time.Duration { return upTo(r, *think) }) })
		}
		spawn(func(r *rand.Rand) {
			for sleep(ctx, upTo(r, time.Second)) {
				a.converse(ctx, busy, r)
			}
		})
		for gateway := range a.gateways {
			spawn(func(r *rand.Rand) { a.probe(ctx, busy, r, gateway) })
		}
		// A quiet cell gets one request, so only its timer can wake it.
		spawn(func(r *rand.Rand) {
			k, body := a.begin(quiet, Op{Kind: Arm, A: int(upTo(r, *length).Milliseconds())}, false)
			a.send(quiet, k, body, 0, guise{})
		})
		if withPreview && i < 3 {
			twin := add(preview, name)
			spawn(func(r *rand.Rand) { a.post(ctx, twin, r, []*cell{twin}, 20**think) })
			spawn(func(r *rand.Rand) {
				a.work(ctx, twin, r, func() time.Duration {
					if a.now()%(15*time.Second) > 10*time.Second {
						return 5 * time.Second // The preview goes to sleep.
					}
					return upTo(r, *think)
				})
			})
		}
	}
	for _, busy := range all {
		spawn(func(r *rand.Rand) { a.post(ctx, busy, r, all[:min(3, len(all))], 4**think) })
	}
	spawn(func(r *rand.Rand) { a.recall(ctx, r, watched) })
	if a.Diaries != nil { // These take a minute or more, and need a second fleet.
		spawn(func(r *rand.Rand) { a.backUp(ctx, r) })
		spawn(func(r *rand.Rand) { a.lend(ctx, r) })
		spawn(func(r *rand.Rand) { a.rewind(ctx, r) })
		spawn(func(r *rand.Rand) { a.erase(ctx, r) })
	}
	for range (*cells + 3) / 4 {
		spawn(func(r *rand.Rand) { a.watch(ctx, r, watched) })
		spawn(func(r *rand.Rand) { a.churn(ctx, r, file) })
	}
	for _, busy := range watched {
		spawn(func(r *rand.Rand) { a.share(ctx, busy, r) })
	}
	spawn(func(r *rand.Rand) { a.trespass(ctx, r) })
	spawn(func(r *rand.Rand) {
		for sleep(ctx, upTo(r, 6**think)) {
			a.exec(pick(r, watched...), r.IntN(2) == 0)
		}
	})
	spawn(func(r *rand.Rand) { a.comeAndGo(ctx, r, all) })
	return stop
}

// readBack destroys every node, and dumps each cell until its timers and closed sockets have had their turn.
func (a *auditor) readBack() {
	// A round fails if a node ends by itself once it is listed, as a preview's does to sleep.
	testcluster.Await(a.Cluster, func() (bool, error) {
		nodes := a.AwaitProcesses(1, func(p rig.Process) bool { return p.Role == "node" && a.owns(p) })
		return true, errors.Join(a.Rig.WipeWarmCopies(a.Context()), rig.KillAndWipe(a.Context(), nodes...))
	}, func(bool) bool { return true })
	for ctx := a.Context(); !a.list(); {
		if !sleep(ctx, 500*time.Millisecond) {
			a.t.Errorf("the cells cannot be listed: %v", a.Listings[len(a.Listings)-1])
			break
		}
	}
	lines, _ := os.ReadFile(a.witnessFile()) // There is none if nothing was rehearsed.
	for line := range strings.Lines(string(lines)) {
		a.Witnessed[strings.TrimSpace(line)]++
	}
	ctx := a.Context()
	a.dump(ctx, a.Cells)
	for len(checkMail(a.record, findings{})) > 0 && sleep(ctx, time.Second) {
		a.dump(ctx, checkMail(a.record, findings{}))
	}
}

func (a *auditor) dump(ctx context.Context, cells []*cell) {
	for _, at := range cells {
		at.FirstDump = cmp.Or(at.FirstDump, a.now())
		for waiting := !at.Unmade; waiting; {
			k, body := a.begin(at, Op{Kind: Dump}, false)
			if t := a.send(at, k, body, 0, guise{}); t.View != nil {
				at.Final, t.View.Log = *t.View, nil
				waiting = a.unfinished(at)
			}
			if waiting && !sleep(ctx, 200*time.Millisecond) {
				a.t.Errorf("%s %q did not come to rest: %v", at.Fleet, at.Name, k)
				break
			}
		}
	}
}

func (a *auditor) unfinished(at *cell) bool {
	c := newChecker(a.record, at, findings{})
	if at.Churned {
		return len(c.checkLog(&at.Final)) > 0
	}
	c.checkTimers()
	c.checkTasks()
	for _, s := range at.Sockets {
		c.checkClosed(s)
	}
	return len(c.found[finished]) > 0
}

func (a *auditor) report() {
	counts := map[string]int{}
	for _, at := range a.Cells {
		counts["copies"] += len(at.Copies)
		for _, p := range at.Pasts {
			counts[fmt.Sprint("past exit ", p.Exit)]++
		}
		counts["effects"] += len(at.Final.Log)
		for _, e := range at.Final.Log {
			if kind, _, ok := strings.Cut(e.ID, ":"); ok {
				counts[kind]++
			}
		}
		for _, k := range at.Calls {
			for _, t := range k.Tries {
				counts["requests"]++
				counts[fmt.Sprint("status ", t.Status)]++
				if t.Replay != "" {
					counts["replays"]++
					counts["oldest replay in s"] = max(counts["oldest replay in s"], int((t.Start - k.Tries[0].End).Seconds()))
				}
				counts["releases"] = max(counts["releases"], t.Release)
			}
		}
		for _, f := range at.Farewells {
			counts[fmt.Sprint("close code ", f.Code)]++
		}
		for _, s := range at.Sockets {
			counts["sockets"]++
			counts["signals"] += len(s.Signals)
			if s.Hangup != "" && s.Broke == "" {
				counts["whole streams"]++
			}
			counts["messages sent"] += s.Sent
			counts["messages received"] += len(s.Got)
		}
	}
	for _, c := range a.Commands {
		if c.Args[0] == "cell" {
			counts[fmt.Sprint(c.Args[1], " exit ", c.Exit)]++
		}
	}
	counts["restores"], counts["purges"], counts["uses of tokens"] = len(a.Rewinds), len(a.Purges), len(a.Uses)
	counts["nodes renumbered"] = renumbered(a.record)
	a.t.Logf("seed %d: %v\n%v\n%v", *seed, counts, a.done, a.Witnessed)
	if dir := filepath.Join(*keep, a.t.Name()); *keep != "" {
		text, err := json.Marshal(a.record)
		a.Must(err)
		a.Must(os.CopyFS(dir, os.DirFS(filepath.Join(a.Rig.Dir, "logs"))))
		a.Must(os.WriteFile(filepath.Join(dir, "record.json"), text, 0o600))
		for name, command := range map[string]string{"events.txt": "events", "nodes.txt": "logs"} {
			a.Must(os.WriteFile(filepath.Join(dir, name), []byte(a.Run(command, fleet)), 0o600))
		}
	}
}

// underFaults runs one action of each list at a time, for -length.
func (a *auditor) underFaults(lists ...[]action) {
	a.FaultsBegan = min(a.FaultsBegan, a.now())
	ctx, cancel := context.WithTimeout(a.t.Context(), *length)
	defer cancel()
	var actors sync.WaitGroup
	for i, actions := range lists {
		actors.Go(func() { a.perform(ctx, rand.New(rand.NewPCG(^*seed, uint64(i))), actions) })
	}
	actors.Wait()
	time.AfterFunc(testcluster.Patience, a.giveUp)
	a.Must(a.healStore())
	a.AwaitProcess(func(p rig.Process) bool { return p.Leader })
}

// wantRecovered demands that one more release reaches every cell, whatever state the faults have left.
func (a *auditor) wantRecovered() {
	if _, err := a.Rig.Run(a.Context(), a.nextGeneration("--wait")...); err != nil {
		a.t.Errorf("the fleet did not recover: %v", err)
	}
}

// judge reads the cells back, and reports whether the record keeps every promise.
func (a *auditor) judge() bool {
	a.readBack()
	a.report()
	for rule, found := range checkAcross(a.record, check(a.record)) {
		a.t.Errorf("%q is broken %d times:\n%s", rule, len(found), strings.Join(found[:min(len(found), 5)], "\n"))
	}
	return !a.t.Failed()
}

func TestPromises(t *testing.T) {
	a := start(t, fleetFile(4))
	a.serveDiaries()
	_, err := a.Rig.Run(a.Context(), a.createPreview()...)
	if err != nil && !strings.Contains(err.Error(), "confine") {
		t.Fatal(err)
	} else if err != nil {
		t.Logf("going on without a preview: %v", err)
	}
	stop := a.load(err == nil)
	a.besideStalledClients(func() { a.Run(a.nextGeneration("--wait")...) })
	a.Run("deploy", fleet, a.program, "--replace-hosts", "--wait")
	a.Run("rollback", fleet, "--to", "1", "--wait")
	// Only a fault makes a gateway retry. A retry that the handler rejects must leave a fence against its first attempt.
	a.searchStore(unmadePrefix)

	a.wantLanes()

	// A short run deals out only some of the faults, so it begins with those of the relays.
	a.FaultsBegan = a.now()
	for i, fault := range a.faults() {
		if strings.HasSuffix(fault.name, "the relays") {
			brief, cancel := context.WithTimeout(t.Context(), 4*time.Second)
			a.act(brief, rand.New(rand.NewPCG(*seed, uint64(i))), fault)
			cancel()
			a.AwaitProcess(relays)
		}
	}
	a.underFaults(a.operations(), a.faults(), a.faults())
	a.wantRecovered()
	stop()
	a.searchStore(unadmittedPrefix)
	a.recallRelease(3)
	a.drill()
	if a.judge() {
		plantViolations(t, a.record, violations)
		plantAcross(t, a.record, violationsAcross)
	}
	a.wantRehearsed(http.MethodPost)
}
