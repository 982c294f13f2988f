package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/traffic"
	"sluice.dev/sluice/internal/bench/worker"
	"sluice.dev/sluice/internal/protocol/address"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/store"
)

// Step is one thing that can be done to a fleet, and measured.
type Step struct {
	About string
	needs place
	run   func(*session, context.Context, *Result) error
}

// place is the kind of cluster that a step needs.
type place int

const (
	anywhere place = iota
	started        // One that the benchmark started, whose processes it may signal.
	existing       // One whose machines someone else can cut off or switch off.
)

// Steps has every step by its name.
var Steps = map[string]Step{
	"seed":             {"create the fleet, its cells and its previews", anywhere, (*session).seed},
	"rollout":          {"deploy a release under traffic", anywhere, (*session).rollout},
	"failing-release":  {"deploy a release that answers 500, and roll it back", anywhere, badRelease(failingNotes)},
	"crashing-release": {"deploy a release that crashes, and roll it back", anywhere, badRelease(crashingNotes)},
	"failing-writes":   {"deploy a release whose writes get 500, and roll it back", anywhere, badRelease(readOnlyNotes)},
	"damaging-writes":  {"deploy a release whose writes succeed and blank earlier notes, and roll it back", anywhere, badRelease(blankingNotes)},
	"rollback":         {"undo the last rollout, under traffic", anywhere, (*session).rollback},
	"migration":        {"deploy a release with a migration under traffic", anywhere, (*session).migration},
	"backfill":         {"deploy a release whose migration rewrites every row, under traffic", anywhere, (*session).backfill},
	"fleet-migrate":    {"after migration or backfill, time `fleet migrate` under traffic", anywhere, (*session).fleetMigrate},
	"fleet-query":      {"time a `fleet query` that reads every note, under traffic", anywhere, (*session).fleetQuery},
	"migrated":         {"after migration and read-back, check that every cell has been migrated", anywhere, (*session).migrated},
	"steady":           {"send traffic for the --hold time", anywhere, (*session).steady},
	"bill":             {"send traffic for the --bill-over time, and price what the store does", anywhere, (*session).bill},
	"reads":            {"send only reads for the --hold time", anywhere, (*session).reads},
	"one-core":         {"put the gateway and the nodes on one core, and raise the rate until a --hold time does not count", started, (*session).oneCore},
	"messages":         {"time one WebSocket's messages, each of which is saved", anywhere, (*session).messages},
	"broadcasts":       {"time ten broadcasts a second to a tenth of --rate in WebSockets", anywhere, (*session).broadcasts},
	"signals":          {"time one WebSocket's signals, which are not saved", anywhere, (*session).signals},
	"day":              {"send a day's traffic in the --hold time, and deploy at noon", anywhere, (*session).day},
	"preview":          {"time the life of one preview", anywhere, (*session).preview},
	"commands":         {"time the commands that look at a fleet and its cells, under traffic", anywhere, (*session).commands},
	"changes":          {"time a change of settings, a rollback and a drain, under traffic", anywhere, (*session).changes},
	"backup":           {"time two backups under traffic, and a restore into a new fleet", anywhere, (*session).backup},
	"restore":          {"have a release blank the --victims, roll it back, and restore them", anywhere, (*session).restore},
	"cold-restore":     {"as restore, but first kill every node and delete its files", started, (*session).coldRestore},
	"purge":            {"time the erasure of one cell and of 500, under traffic", anywhere, (*session).purge},
	"history":          {"time the commands that read and restore a cell's past, under traffic", anywhere, (*session).history},
	"delete-fleet":     {"time the deletion of the fleet", anywhere, (*session).deleteFleet},
	"kill-node":        {"kill a node under traffic", anywhere, fault(killNode, askKillNode)},
	"pause-node":       {"pause a node under traffic", anywhere, fault(pauseNode, askPauseNode)},
	"lose-host":        {"silence a host and its nodes under traffic", anywhere, fault(loseHost, askLoseHost)},
	"slow-host":        {"stop a host and its nodes for four fifths of each second, under traffic", started, fault(slowHost, request{})},
	"starved-host":     {"have a host share one core with twelve busy loops, under traffic", started, fault(starvedHost, request{})},
	"slow-relay-host":  {"do to the relay's host what slow-host does", started, fault(onRelay(slowHost), request{})},
	"kill-relay":       {"kill the fleet's relay under traffic", anywhere, relayFault(killRelay, askKillRelay)},
	"pause-relay":      {"pause the fleet's relay under traffic", anywhere, relayFault(pauseNode, askPauseRelay)},
	"lose-relay-host":  {"silence the relay's host and its nodes under traffic", anywhere, fault(onRelay(loseHost), askLoseRelayHost)},
	"lose-zone":        {"silence 7 hosts in 20 in mid-rollout, the relay's among them", anywhere, (*session).loseZone},
	"lose-all-hosts":   {"end every supervisor and node under traffic, and delete their files", anywhere, fault(loseAllHosts, askLoseAllHosts)},
	"kill-leader":      {"kill the leading controller under traffic", anywhere, fault(killLeader, askKillLeader)},
	"slow-store":       {"have each call to the store take 2 s, under traffic", anywhere, slowStore(2 * time.Second)},
	"slower-store":     {"the same with 5 s", anywhere, slowStore(5 * time.Second)},
	"throttle-store":   {"have the store throttle half of all calls, under traffic", anywhere, (*session).throttleStore},
	"slowdown-reads":   {"have the store throttle every read for 3 s, and time the return to normal", anywhere, slowDown(func(f *store.Faults) { f.SlowDownReads = true })},
	"slowdown-writes":  {"the same with every write", anywhere, slowDown(func(f *store.Faults) { f.SlowDownWrites = true })},
	"store-away":       {"have the store answer nothing, under traffic", anywhere, (*session).storeAway},
	"hide-node":        {"cut only the controllers off from a node, under traffic", existing, fault(nil, askHideNode)},
	"hide-relay":       {"cut off the fleet's relay, but not its host's nodes, under traffic", existing, relayFault(nil, askHideRelay)},
	"restart-stores":   {"cut the power of every store, under traffic", existing, fault(nil, askRestartStores)},
	"restart-hosts":    {"cut the power of every host, under traffic", existing, fault(nil, askRestartHosts)},
	"wipe":             {"kill every node and delete its files", started, (*session).wipe},
	"read-back":        {"read every note of every cell", anywhere, (*session).readBack},
}

// Options say where a workload runs.
type Options struct {
	// Programs.Dir defaults to a temporary folder. If both of its fields are empty, the running program is the one measured.
	Programs Programs
	// Context is the context file of a running cluster. If it is empty, one is started in Dir.
	Context string
	// SetStore gives that cluster's store the workload's timing, for the length of the run.
	SetStore bool
	// GatewayRoots has the certificates by which clients trust that cluster's gateways, in PEM. The default is the system's.
	GatewayRoots string
	// Dir is kept after the run. The default is a temporary folder, which is not.
	Dir   string
	Fleet string
	// Unsealed says that the hosts cannot seal a process, so that releases must go out uncompared.
	Unsealed bool
	// Crew defaults to one worker in this process.
	Crew worker.Crew
	// Progress is told what is going on, and Finished is given each step's result.
	Progress io.Writer
	Finished func(Result)
}

// Check reports what is wrong with running w in this way.
func (o Options) Check(w Workload) error {
	for _, name := range w.Steps {
		if step, ok := Steps[name]; !ok {
			return fmt.Errorf("there is no step %q", name)
		} else if step.needs == started && o.Context != "" {
			return fmt.Errorf("the step %s signals processes, so it cannot run on an existing cluster: leave it out of --steps", name)
		} else if step.needs == existing && o.Context == "" {
			return fmt.Errorf("you must cause the fault of the step %s yourself, on an --existing cluster", name)
		}
	}
	switch {
	case len(w.Steps) == 0 || w.Steps[0] != "seed" && (o.Context == "" || o.Crew == nil):
		return errors.New("the first step must be seed, unless --workers have seeded the --existing cluster")
	case w.Grouped < 0 || w.Grouped > min(w.Cells, fleet.MaxGroupedCells):
		return fmt.Errorf("--grouped takes up to %d of the cells", fleet.MaxGroupedCells)
	case min(w.Hosts, w.Nodes, w.Cells, w.Victims, w.Width, w.CellsPerSubscriber) < 1 || w.Rate <= 0:
		return errors.New("hosts, nodes, cells, victims, width, cells per subscriber and rate must be above zero")
	case w.Writes < 0 || w.Writes > 1 || w.Warmup <= 0:
		return errors.New("the share of writes must be from 0 to 1, and the warm-up above zero")
	case w.StoreLatency < 0 || w.BillOver <= 0:
		return errors.New("the store's latency cannot be negative, and the bill's time must be above zero")
	case w.S3Like && (w.StoreLatency != 0 || w.LongTail):
		return errors.New("--store-s3-like goes with neither --store-latency nor --store-tail")
	case w.Contended && o.Context != "":
		return errors.New("--contended pauses processes, so it cannot run on an existing cluster: run `sluice bench contend` on each machine")
	case min(w.Previews, w.Awake, w.Gateways, w.Stores) < 0:
		return errors.New("previews, gateways and stores cannot be fewer than none")
	case w.Agents && w.TypeScript:
		return errors.New("the agents app has no twin in TypeScript")
	case o.GatewayRoots != "" && o.Context == "":
		return errors.New("--gateway-ca is for an --existing cluster")
	}
	if err := (traffic.HTTPS{Roots: o.GatewayRoots}).Validate(); err != nil {
		return fmt.Errorf("--gateway-ca: %w", err)
	}
	if err := (store.Faults{S3Like: w.S3Like, S3Share: w.S3Share}).CheckS3Share(); err != nil {
		return fmt.Errorf("--store-s3-share: %w", err)
	}
	if w.Agents {
		return w.checkAgents()
	}
	return nil
}

// session is a workload on its cluster. It keeps nothing from step to step, so
// that steps can be separate commands: the workers have the record.
type session struct {
	// hasGroup says that the fleet file has the workload's group.
	hasGroup bool
	Workload
	Options
	cli rig.CLI
	// local is nil for an existing cluster.
	local    *rig.Cluster
	scratch  string
	gateways []string
	// https is nil if they speak plain HTTP.
	https   *traffic.HTTPS
	domains address.Domains
	// store is nil if the context has no credentials for it.
	store          *store.Client
	storeProcesses int
	// unlisted are the processes that serve the cluster without being its members.
	unlisted []rig.Process
	// leader is set during a step that counts the leading controller's processor time.
	leader []rig.Process
}

// Run puts a fleet through a workload's steps and checks every answer. The
// report has the steps that were finished, even with an error.
func Run(ctx context.Context, w Workload, o Options) (report Report, err error) {
	defer debug.SetGCPercent(debug.SetGCPercent(400)) // The generator's pauses would count as waits.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if w.Agents {
		w = w.sizedForAgents()
	}
	report.Workload = w
	s := &session{Workload: w, Options: o}
	if s.Crew == nil {
		s.Crew = worker.Crew{worker.NewLocal(ctx)}
	}
	if s.scratch, err = os.MkdirTemp("", "sluice-bench-"); err != nil {
		return report, err
	}
	defer os.RemoveAll(s.scratch)
	stop, err := s.connect(ctx)
	if err != nil {
		return report, err
	}
	defer func() { err = errors.Join(err, stop()) }()
	report.Workload = s.Workload
	if w.Previews > 0 { // An earlier command may have made them.
		if err := s.findPreviewDomain(ctx); err != nil {
			return report, err
		}
	}

	for _, name := range w.Steps {
		result := Result{Step: name}
		if err := s.runStep(ctx, &result); err != nil {
			return report, fmt.Errorf("%s: %w", name, cmp.Or(context.Cause(ctx), err))
		}
		if report.Verdict, err = s.Crew.Verify(ctx); err != nil {
			return report, err
		}
		report.Results = append(report.Results, result)
		s.Finished(result)
	}
	return report, report.Verdict.Err()
}

// connect finds the programs, and the cluster or starts one.
func (s *session) connect(ctx context.Context) (stop func() error, err error) {
	s.cli.Context = s.Context
	own := s.Programs == Programs{}
	s.Programs.Dir, s.Programs.agents, s.Programs.typeScript = cmp.Or(s.Programs.Dir, s.scratch), s.Agents, s.TypeScript
	if own {
		s.cli.Sluice, err = os.Executable()
	} else {
		s.cli.Sluice, err = s.Programs.sluice(ctx)
	}
	if err != nil {
		return nil, err
	}
	s.sayf("Building the example app")
	if _, err := s.Programs.notes(ctx, notesV1); err != nil {
		return nil, err
	}
	if s.Context != "" {
		if err := s.readContext(); err != nil {
			return nil, err
		}
		return s.adoptStore(ctx)
	}
	if stop, err = s.start(ctx, cmp.Or(s.Dir, filepath.Join(s.scratch, "cluster")), own); err != nil {
		return nil, err
	}
	if err := s.readContext(); err != nil {
		return nil, errors.Join(err, stop())
	}
	return stop, nil
}

func (s *session) readContext() error {
	found, err := cluster.ReadContext(s.cli.Context)
	if err != nil {
		return err
	}
	s.domains = address.NewDomains(cmp.Or(found.Domain, "localhost"), "")
	if s.gateways == nil { // Or else it has started one of its own.
		if err := s.useGateways(found.Gateways); err != nil {
			return fmt.Errorf("%s: %w", s.cli.Context, err)
		}
	}
	if len(found.Store.Endpoints) > 0 {
		client, err := store.NewClient(found.Store)
		s.store, s.storeProcesses = &client, len(found.Store.Endpoints)
		return err
	}
	return nil
}

func (s *session) sayf(format string, args ...any) { fmt.Fprintf(s.Progress, format+"...\n", args...) }

func (s *session) host(fleet string) string { return s.domains.Host(fleet) }

// apply writes the fleet's settings, with the given watch on its canaries. It
// leaves out the keys that the workload does not need, which an older commit may not know.
func (s *session) apply(ctx context.Context, watch time.Duration) error {
	lines := []string{
		fmt.Sprintf("name: %q", s.Fleet),
		fmt.Sprintf("nodes: {min: %d, max: %d}", s.Nodes, max(s.Nodes, s.MaxNodes)),
		fmt.Sprintf("rollout:\n  watch: %v", watch),
	}
	if s.Unsealed {
		lines = append(lines, "  rehearseWrites: never")
	}
	stage, group := s.groupLines()
	if s.hasGroup {
		lines = append(lines, stage)
	}
	for _, optional := range [][2]string{{"  step: ", s.StepWidth}, {"  bytesPerSecond: ", s.CopyBudget}, {"limits: ", s.Limits}, {"autoscale: ", s.Autoscale}} {
		if optional[1] != "" {
			lines = append(lines, optional[0]+optional[1])
		}
	}
	if s.hasGroup {
		lines = append(lines, group)
	}
	if s.NoWarmCopies {
		lines = append(lines, "noWarmCopies: true")
	}
	if s.Previews > 0 || slices.Contains(s.Steps, "preview") {
		lines = append(lines, fmt.Sprintf("previews: {idle: %v, maxAwake: %d}", previewIdle, max(64, s.Previews)))
	}
	return s.cli.Apply(ctx, strings.Join(lines, "\n")+"\n")
}
