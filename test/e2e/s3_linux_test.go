package e2e

import (
	"errors"
	"flag"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/bench/check"
	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/bench/traffic"
	"sluice.dev/sluice/internal/engine/nodelog"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/store/storetest"
	"sluice.dev/sluice/internal/supervisor/sandbox"
)

// rollOutOn starts a cluster on a server's bucket, and rolls a release out under traffic that goes on.
func rollOutOn(t *testing.T, server *storetest.Foreign) (*testcluster.Cluster, *testcluster.Load) {
	c := testcluster.Start(t, testcluster.OnBucket(server))
	c.ServeNotes(nodes)
	load := c.StartLoad(fleet, cells, traffic.Load{Rate: rate, Writes: 0.5, Keyed: 0.5, Seed: 1})
	load.AwaitAnswers(rate / 2)
	c.Run("deploy", fleet, testcluster.Notes(t, "v2"), "--wait")
	wantRelease(t, c, load, 2, "v2")
	return c, load
}

// reconfigure edits the cluster file, and restarts one role at a time.
func reconfigure(c *testcluster.Cluster, edit func(*bucket.Config)) {
	file := filepath.Join(c.Rig.Dir, "cluster.json")
	config, err := cluster.ReadConfig(file)
	c.Must(err)
	edit(&config.Store)
	c.Must(cluster.WriteFile(file, config))
	for _, p := range c.AwaitProcesses(1, func(p rig.Process) bool { return p.Role != "node" }) {
		c.Must(p.Signal(syscall.SIGTERM))
		c.AwaitProcess(func(q rig.Process) bool { return successorOf(p)(q) && q.Name == p.Name })
	}
}

// The key is replaced by the steps in docs/store.md.
func TestRolloutAndANewKeyOnSeaweedFS(t *testing.T) {
	testcluster.SkipIfShort(t)
	t.Parallel()
	server := storetest.SeaweedFS(t)
	c, load := rollOutOn(t, server.Foreign)

	old, next := server.Config, server.Spare
	reconfigure(c, func(s *bucket.Config) { s.AccessKey, s.SecretKey = next.AccessKey, next.SecretKey })
	c.Run("deploy", fleet, testcluster.Notes(t, "v2"), "--wait")

	server.Revoke()
	if _, err := storetest.Open(t, old).Get(c.Context(), "ready"); !errors.Is(err, bucket.ErrRefused) {
		t.Fatalf("the old key got %v", err)
	}
	// The restart takes about 15 s, so nodes refuse requests. Once some answer again, the server is back.
	// The others may have a call that hangs, which they give up after a heartbeat. From then on no cell may be refused.
	load.AwaitAnswers(rate)
	time.Sleep(2 * nodelog.Heartbeat)
	load.AwaitAnswers(rate)
	wantRelease(t, c, load, 3, "v2")
	load.Verify()
}

func TestABucketEmptiedUnderARunningCluster(t *testing.T) {
	testcluster.SkipIfShort(t)
	t.Parallel()
	server := storetest.MendedMinIO(t)
	c := testcluster.Start(t, testcluster.OnBucket(server))
	c.ServeNotes(nodes)
	running, err := c.Rig.Nodes(c.Context(), fleet)
	c.Must(err)
	if answer := c.Do(post("/shop/notes", "soon lost", nil)); answer.Status != http.StatusCreated {
		t.Fatalf("the first write got %+v", answer)
	}
	// A controller's witness begins to count within a second of the first fleet.
	for _, controller := range c.AwaitProcesses(1, func(p rig.Process) bool { return p.Role == "controller" }) {
		_, err := rig.Poll(c.Context(), func() (os.FileInfo, error) { return os.Stat(filepath.Join(controller.Dir, "witness.json")) }, func(os.FileInfo) bool { return true })
		c.Must(err)
	}

	objects := storetest.Open(t, server.Config)
	listed, err := objects.List(c.Context(), testcluster.BucketPrefix, "")
	c.Must(err)
	var keys []string
	for _, object := range listed {
		keys = append(keys, object.Key)
	}
	c.Must(objects.Delete(c.Context(), keys...))
	emptied := time.Now()

	for time.Since(emptied) < 2*nodelog.AnchorTime {
		sent := time.Since(emptied)
		if answer := c.Do(post("/shop/notes", "into the void", nil)); answer.Status < http.StatusInternalServerError {
			t.Fatalf("a write sent %s after the loss got %d", sent, answer.Status)
		}
		time.Sleep(200 * time.Millisecond)
	}
	for _, node := range running {
		c.Must(node.AwaitExit(c.Context()))
		if output, _ := os.ReadFile(filepath.Join(filepath.Dir(node.Dir), "output.log")); !strings.Contains(string(output), bucket.ErrBehind.Error()) {
			t.Errorf("%s does not say what is wrong:\n%s", node.Name, output)
		}
	}
}

func TestRolloutAndPreviewOnMinIO(t *testing.T) {
	testcluster.SkipIfShort(t)
	t.Parallel()
	server := storetest.MendedMinIO(t)
	c, load := rollOutOn(t, server)
	load.Verify()
	if err := sandbox.Check(); err != nil {
		t.Skipf("the rollout passed, and this machine cannot run previews: %v", err)
	}

	const preview = "pr-1." + fleet
	objects := bucket.Within(storetest.Open(t, server.Config), testcluster.BucketPrefix)
	fleets := func() int {
		listed, err := objects.List(c.Context(), "data/", "")
		c.Must(err)
		ids := map[string]bool{}
		for _, object := range listed {
			ids[strings.Split(object.Key, "/")[1]] = true
		}
		return len(ids)
	}
	c.Run("preview", "create", fleet, "pr-1", testcluster.Notes(t, "v1"), "--wait")
	previewLoad := c.StartLoad(preview, cells, traffic.Load{Rate: rate, Writes: 0.5, Keyed: 0.5, Seed: 2})
	c.Run("preview", "create", fleet, "pr-1", testcluster.Notes(t, "v2"), "--wait")
	previewLoad.AwaitAnswers(rate / 2)
	previewLoad.Verify()
	if got := fleets(); got != 2 {
		t.Errorf("the bucket has objects of %d fleets, want the parent and its preview", got)
	}
	c.Run("preview", "delete", fleet, "pr-1", "--wait")
	if got := fleets(); got != 1 {
		t.Errorf("the bucket has objects of %d fleets, want only the parent", got)
	}
	if answer := c.Do(post("/shop/notes", "still here", nil)); answer.Status != http.StatusCreated {
		t.Errorf("the parent answered %+v", answer)
	}
}

var lapse = flag.Bool("lapse", false, "run the tests that wait a quarter of an hour for STS credentials to lapse")

// shortestSession is the least that STS allows.
const shortestSession = 15 * time.Minute

// busyPreview returns the traffic of a preview on MinIO, whose session has just begun.
func busyPreview(t *testing.T) (*testcluster.Cluster, *testcluster.Load) {
	if !*lapse {
		t.Skip("needs -lapse")
	}
	t.Parallel()
	c := testcluster.Start(t, testcluster.OnBucket(storetest.MendedMinIO(t)))
	reconfigure(c, func(s *bucket.Config) { s.STS.SessionSeconds = int32(shortestSession.Seconds()) })
	c.ServeNotes(1)
	c.Run("preview", "create", fleet, "pr-1", testcluster.Notes(t, "v1"), "--wait")
	return c, c.StartLoad("pr-1."+fleet, cells, traffic.Load{Rate: 20, Writes: 0.5, Keyed: 0.5, Seed: 1})
}

func TestAPreviewOutlivesItsSessionAndItsLeader(t *testing.T) {
	c, load := busyPreview(t)
	c.Must(c.AwaitProcess(leader).Kill(c.Context()))
	time.Sleep(shortestSession + time.Minute)
	if tally := load.Verify(); tally != (check.Tally{OK: tally.OK}) {
		t.Errorf("requests failed: %+v", tally)
	}
}

func TestAPreviewRecoversFromALapsedSession(t *testing.T) {
	c, load := busyPreview(t)
	signalControllers := func(controllers []rig.Process, signal syscall.Signal) {
		for _, controller := range controllers {
			c.Must(controller.Signal(signal))
		}
	}
	controllers := c.AwaitProcesses(2, role("controller"))
	signalControllers(controllers, syscall.SIGSTOP)
	time.Sleep(shortestSession + 20*time.Second)
	before := load.Tally().OK
	time.Sleep(20 * time.Second)
	if got := load.Tally().OK - before; got > 0 {
		t.Errorf("%d requests succeeded after the session's end", got)
	}
	signalControllers(controllers, syscall.SIGCONT)
	resumed := time.Now()
	load.AwaitEveryCell()
	t.Logf("every cell answered %s after the controllers came back", time.Since(resumed))
	load.Verify()
}
