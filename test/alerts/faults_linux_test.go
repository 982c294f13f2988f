package alerts

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/bench/traffic"
	"sluice.dev/sluice/internal/controller/admin"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/cutoff"
	"sluice.dev/sluice/internal/store"
	"sluice.dev/sluice/internal/supervisor/sandbox"
	"sluice.dev/sluice/internal/testkit"
)

// diskAlerts depend on the machine's own disk, which the test does not fill.
var diskAlerts = []string{"SluiceStoreDiskLow", "SluiceHostDiskLow"}

// site has a metrics port for each role, which `sluice up` gives to none.
type site struct {
	*testcluster.Site
	t       *testing.T
	members map[string]*testcluster.Machine
}

func startSite(t *testing.T) *site {
	s := &site{testcluster.NewSite(t, testcluster.SiteOptions{OneAddress: true}), t, map[string]*testcluster.Machine{}}
	s.Add("store", "store")
	for _, name := range []string{"ctl1", "ctl2"} {
		s.Add("controller", name)
	}
	for _, name := range []string{"host1", "host2", "host3"} {
		s.Add("supervisor", name, "--max-nodes", "6")
	}
	s.Add("gateway", "gateway")
	s.Add("gateway", "small", "--memory-mib", "8")
	for _, m := range s.Machines {
		s.members[m.Name] = m
	}
	s.Must(s.Init())
	s.Join(s.Machines...)
	return s
}

func TestAlertsOnARealCluster(t *testing.T) {
	testcluster.SkipIfShort(t)
	program := installed(t, "prometheus")
	installed(t, "promtool")
	// Building is over before Prometheus starts: on a small machine it would make scrapes time out.
	notes := func(fault string) string {
		return testcluster.Program(t, "./examples/notes", rig.Notes{Version: "v2", Fault: fault}.LinkerFlags())
	}
	good, failing, crashing := notes(""), notes("errors"), notes("crash")
	s := startSite(t)
	s.ServeNotes(3)
	firstKey := testkit.Must(s.Bucket.List(s.Context(), "data/", ""))[0].Key
	notesLog, faults := "data/"+strings.Split(firstKey, "/")[1]+"/log/", s.Meter
	var targets []string
	for _, m := range s.members {
		targets = append(targets, m.MetricsAddr())
	}
	p := startPrometheus(t, program, targets)

	t.Log("a healthy rollout, beside broken previews")
	began := time.Now()
	s.send("notes")
	s.Run("deploy", "notes", good, "--wait")
	if sandbox.Check() == nil {
		for name, program := range map[string]string{"failing": failing, "crashing": crashing} {
			s.Run("preview", "create", "notes", name, program, "--wait")
			s.send(name + ".notes")
		}
	}
	time.Sleep(scaled(12 * time.Minute))
	if fired := p.since(began, `ALERTS{alertstate="firing", alertname!~"`+strings.Join(diskAlerts, "|")+`"}`); len(fired) > 0 {
		t.Errorf("on a healthy cluster: %v", fired)
	}
	for _, target := range targets {
		response := testkit.Must(http.Get("http://" + target + "/metrics"))
		promtool(t, response.Body, "check", "metrics")
		response.Body.Close()
	}

	t.Log("faults of fleets, a host and a gateway")
	s.interruptRestore("notes", "drill", good)
	mendConsumer := s.refuseFeed()
	s.members["host3"].End(testcluster.StopHost)
	// By default the release would fail no request, and SluiceAppErrors would have no cause.
	s.Apply("name: failing\nnodes: 2\nrollout: {rehearse: 0s, canary: 50%}")
	s.Run("deploy", "failing", good, "--wait")
	s.send("failing")
	s.Run("deploy", "failing", failing)
	s.Apply("name: crashing")
	s.Run("deploy", "crashing", crashing, "--wait")
	s.send("crashing")
	s.fillWithSockets("small", "notes")
	s.Must(faults.SetFaults(s.Context(), store.Faults{Prefix: notesLog, LateReplyRate: 1, LateBy: 800 * time.Millisecond}))
	p.awaitAlert("SluiceBadRelease", "sluice rollback failing", true)
	p.awaitAlert("SluiceNodesCrashing", "", true)
	s.Apply("name: huge\nnodes: 13")
	s.Run("deploy", "huge", good)
	for _, want := range [][2]string{
		{"SluiceProcessDown", s.members["host3"].MetricsAddr()},
		{"SluiceRequestsRefused", "crashing"},
		{"SluiceCellsUnserved", "crashing"},
		{"SluiceAppErrors", "failing"},
		{"SluiceHostUnreachable", "host3"},
		{"SluiceNoRoom", "huge"},
		{"SluiceGatewayNearlyFull", s.members["small"].MetricsAddr()},
		{"SluiceSlowRequests", "notes"},
		{"SluiceRolloutBlocked", "failing waits for release_healthy"},
		{"SluiceTimersAndMailHeld", "drill"},
		{"SluiceFeedBehind", "notes"},
	} {
		p.awaitAlert(want[0], want[1], true)
	}
	t.Logf("firing now: %q", testkit.Must(p.firing()))

	t.Log("remedies")
	s.Run("fleet", "delete", "huge", "--yes")
	s.members["host3"].Start()
	s.Run("backup", "cancel", "drill")
	mendConsumer()
	s.Run("rollback", "failing", "--wait")
	for _, name := range []string{"SluiceBadRelease", "SluiceRolloutBlocked", "SluiceProcessDown", "SluiceHostUnreachable", "SluiceNoRoom", "SluiceTimersAndMailHeld", "SluiceFeedBehind"} {
		p.awaitAlert(name, "", false)
	}

	t.Log("a slow host, and a gateway that is cut off")
	s.addCutOffGateway("far", "notes")
	p.awaitAlert("SluiceGatewayCutOff", "far", true)
	heal := s.members["host2"].Stutter()
	p.awaitAlert("SluiceHostSlow", "host2", true)
	heal()

	t.Log("faults of the store and the controllers")
	s.Must(faults.SetFaults(s.Context(), store.Faults{Latency: 1200 * time.Millisecond}))
	p.awaitAlert("SluiceStoreTroubled", "slow for most hosts of notes", true)
	s.Must(faults.SetFaults(s.Context(), store.Faults{Outage: true}))
	p.awaitAlert("SluiceStoreUnreachable", "", true)
	s.members["ctl1"].Kill()
	s.members["ctl2"].Kill()
	p.awaitAlert("SluiceNoLeader", "", true)
	s.members["store"].Kill()
	s.Must(os.RemoveAll(s.members["store"].Dir))
	s.members["store"].Start()
	p.awaitAlert("SluiceStoreLostWrites", s.members["store"].MetricsAddr(), true)

	for _, r := range rules(t) {
		checkExported(t, r, func(selector string) []labels { return p.since(began, selector) })
		if !slices.Contains(diskAlerts, r.Alert) && len(p.since(began, `ALERTS{alertstate="firing", alertname="`+r.Alert+`"}`)) == 0 {
			t.Errorf("no fault has made %s fire", r.Alert)
		}
	}
}

// noRoute is a gateway's routes when no node of a fleet can be reached.
type noRoute struct {
	cli   rig.CLI
	fleet string
}

func (noRoute) Following() bool { return false }

func (r noRoute) TryNodes(ctx context.Context) (tried []string) {
	nodes, _ := r.cli.Nodes(ctx, r.fleet) // The gateway asks again.
	for _, n := range nodes {
		tried = append(tried, n.Name)
	}
	return tried
}

func (noRoute) TakeUse() bool { return true }

// addCutOffGateway runs only the part of a gateway that tells the leader, since this site has no link that could be cut.
func (s *site) addCutOffGateway(name, fleet string) {
	objects := record.Store{Bucket: s.Bucket, Clock: clock.System()}
	gateway := &cutoff.Gateway{Name: name, Store: objects, Routes: noRoute{s.Rig.CLI, fleet}, Log: slog.New(slog.DiscardHandler)}
	go gateway.Run(s.t.Context())
}

// send keeps sending requests to a fleet, however it answers.
func (s *site) send(fleet string) {
	client := traffic.NewClient(traffic.Target{Gateways: []string{s.Rig.Gateway}, Host: rig.Host(fleet), Prefix: "cell-", Cells: 50})
	s.t.Cleanup(client.Close)
	s.t.Cleanup(testkit.Must(client.Start(s.t.Context(), traffic.Load{Rate: 20, Writes: 0.5, Seed: 1})))
}

// interruptRestore restores a backup of one fleet into a new fleet, and kills the command before it has ended.
func (s *site) interruptRestore(from, to, program string) {
	folder := filepath.Join(s.t.TempDir(), "backups")
	s.Run("backup", "create", from, folder)
	s.Apply("name: " + to + "\nnodes: 1\nstrictReads: false") // The restore first reads the fleet, whose log is about to fail.
	s.Run("deploy", to, program, "--wait")
	client := admin.NewClient(testkit.Must(cluster.ReadContext(s.Rig.Context)))
	layout := func() (admin.Layout, error) { return admin.GetLayout.Call(s.Context(), client, admin.Ref{Fleet: to}) }

	// The restore cannot end while the new fleet cannot write to its log.
	s.Must(s.Meter.SetFaults(s.Context(), store.Faults{Prefix: "data/" + testkit.Must(layout()).ID + "/log/", Outage: true}))
	restore := s.Rig.Command(s.t.Context(), "backup", "restore", to, folder)
	s.Must(restore.Start())
	testcluster.Await(s.Cluster, layout, func(l admin.Layout) bool { return l.Loading != "" })
	s.Must(restore.Process.Kill())
	if restore.Wait() == nil {
		s.t.Fatal("the restore ended before it was interrupted")
	}
	s.Must(s.Meter.SetFaults(s.Context(), store.Faults{}))
}

// fillWithSockets opens WebSockets until a gateway refuses one.
func (s *site) fillWithSockets(gateway, fleet string) {
	for cell := 0; ; cell++ {
		url := fmt.Sprintf("ws://%s/socket-%d/live", s.members[gateway].Addr(), cell)
		socket, response, err := websocket.Dial(s.Context(), url, &websocket.DialOptions{Host: rig.Host(fleet)})
		if response != nil && response.StatusCode == http.StatusServiceUnavailable {
			return
		}
		s.Must(err)
		socket.CloseRead(s.t.Context())
	}
}

var (
	selectors = regexp.MustCompile(`\b(?:up|sluice_\w+)(?:\{([^}]*)\})?`)
	matchers  = regexp.MustCompile(`(\w+)[=!]`)
	summaries = regexp.MustCompile(`\$labels\.(\w+)`)
)

// checkExported fails if a rule names a metric or a label that the cluster never had.
func checkExported(t *testing.T, r rule, ever func(selector string) []labels) {
	for _, selector := range selectors.FindAllStringSubmatch(r.Expr, -1) {
		series := ever(selector[0])
		if len(series) == 0 {
			t.Errorf("%s: nothing matches %s", r.Alert, selector[0])
		}
		for _, label := range matchers.FindAllStringSubmatch(selector[1], -1) {
			if !slices.ContainsFunc(series, func(l labels) bool { return l[label[1]] != "" }) {
				t.Errorf("%s: %s has no label %s", r.Alert, selector[0], label[1])
			}
		}
	}
	for _, label := range summaries.FindAllStringSubmatch(r.Annotations.Summary, -1) {
		if first := selectors.FindString(r.Expr); !slices.ContainsFunc(ever(first), func(l labels) bool { return l[label[1]] != "" }) {
			t.Errorf("%s: its summary has the label %s, and %s does not", r.Alert, label[1], first)
		}
	}
}
