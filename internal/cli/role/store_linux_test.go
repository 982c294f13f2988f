package role_test

import (
	"context"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/bench/traffic"
	"sluice.dev/sluice/internal/controller/admin"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
	"sluice.dev/sluice/internal/store"
	"sluice.dev/sluice/internal/supervisor/sandbox"
	"sluice.dev/sluice/internal/testkit"
)

func TestFailoverAndARolloutOnADifficultStore(t *testing.T) {
	for name, faults := range map[string]store.Faults{
		"600 ms":                    {Latency: 600 * time.Millisecond},
		"a write a second to a key": {Latency: 20 * time.Millisecond, KeyRest: time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			next := testcluster.Notes(t, "v2")
			s := testcluster.NewSite(t, testcluster.SiteOptions{OneAddress: true})
			for _, name := range []string{"store-1", "controller-1", "controller-2", "gateway-1", "supervisor-1", "supervisor-2"} {
				role, _, _ := strings.Cut(name, "-")
				s.Add(role, name)
			}
			s.Must(s.Init())
			s.Join(s.Machines...)
			s.ServeNotes(2)
			load := s.StartLoad("notes", 100, traffic.Load{Rate: 100, Writes: 0.25, Keyed: 0.1, Seed: 1})
			s.Must(s.Meter.SetFaults(s.Context(), faults))
			load.AwaitAnswers(200)
			timed := func(what string, limit time.Duration, step func()) {
				began := time.Now()
				step()
				if t.Logf("%s took %v", what, time.Since(began)); time.Since(began) > limit {
					t.Errorf("%s may take %v", what, limit)
				}
			}

			before := load.Write(s.Context(), 0, 100)
			s.Must(before.Err())
			frozen := s.AwaitProcess(func(p rig.Process) bool { return p.Name == before.From.Node })
			thaw := testcluster.Pause(frozen)
			timed("the failover", 40*time.Second, load.AwaitEveryCell)
			thaw()
			s.Await("notes", rig.Status.Ready)

			leader := s.AwaitProcess(func(p rig.Process) bool { return p.Leader })
			for _, m := range s.Of("controller") {
				if m.Name == leader.Name {
					m.Kill()
				}
			}
			timed("the election", 15*time.Second, func() {
				s.AwaitProcess(func(p rig.Process) bool { return p.Leader && p.Name != leader.Name })
			})
			timed("the rollout", time.Minute, func() { s.Must(s.Rig.Deploy(s.Context(), "notes", next, "--wait")) })
			s.Must(s.Meter.SetFaults(s.Context(), store.Faults{}))
			t.Logf("%+v", load.Verify())
		})
	}
}

func TestAGatewayDoesNotReadAPreviewsHugeLease(t *testing.T) {
	if err := sandbox.Check(); err != nil {
		t.Skip("this machine cannot confine: ", err)
	}
	s := servingSite(t)
	s.Run("preview", "create", "notes", "pr", testcluster.Notes(t, "v1"), "--wait")
	id := testkit.Must(admin.Describe.Call(s.Context(), s.Admin, admin.Ref{Fleet: "pr.notes"})).ID
	testkit.Must(s.Bucket.Put(s.Context(), cluster.DataPrefix(id)+lease.Key(keyspace.Root), make([]byte, 256<<20), bucket.Condition{}))
	s.Of("controller")[0].Stop()
	gateway := s.Of("gateway")[0]
	gateway.Stop()
	gateway.Start()

	ctx, cancel := context.WithTimeout(s.Context(), 3*time.Second)
	defer cancel()
	before := testkit.Must(s.Meter.Stats(s.Context()))
	request := testkit.Must(http.NewRequestWithContext(ctx, http.MethodGet, "http://"+gateway.Addr()+"/a/notes", nil))
	request.Host = "pr.notes.previews.localhost"
	if response, err := http.DefaultClient.Do(request); err == nil {
		response.Body.Close()
	}
	reads := testkit.Must(s.Meter.Stats(s.Context())).Since(before).Sum(store.Series{Fleet: id, Kind: "leases"}).Requests
	status := testkit.Must(testkit.Must(procfs.NewProc(gateway.Process().PID)).NewStatus())
	if reads == 0 || status.VmHWM > 128<<20 {
		t.Errorf("after %d reads of the lease the gateway has had %d MiB", reads, status.VmHWM>>20)
	}
}

func TestAFleetThatIsMadeAgainInheritsNothingFromAnAbsentHost(t *testing.T) {
	s := servingSite(t)
	host := s.Of("supervisor")[0]
	old := s.AwaitProcess(func(p rig.Process) bool { return p.Role == "node" })
	host.Stop()
	s.Run("fleet", "delete", "notes", "--yes")
	s.Apply("name: notes\nnodes: {min: 1, max: 1}")
	host.Start()
	s.Must(s.Rig.Deploy(s.Context(), "notes", testcluster.Notes(t, "v1"), "--wait"))
	appendNote(t, s, s.Of("gateway")[0], 1)
	for _, command := range []string{"logs", "events"} {
		if output := s.Run(command, "notes"); output == "" || strings.Contains(output, old.Name) {
			t.Errorf("the new fleet's %s are\n%s", command, output)
		}
	}
	testkit.Must(rig.Poll(s.Context(), func() ([]string, error) { return filepath.Glob(filepath.Join(host.Dir, "nodes", old.Name)) },
		func(left []string) bool { return len(left) == 0 }))
}
