package known

import (
	"context"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/testkit"
)

// write keeps writing to some cells in turn, until stop is called. That returns how many writes failed.
func (f served) write(cells []string, pause time.Duration) (stop func() (failed int64)) {
	var writer sync.WaitGroup
	var stopped atomic.Bool
	var failures int64
	writer.Go(func() {
		for i := 0; !stopped.Load() && f.t.Context().Err() == nil; i++ {
			if f.send(f.t.Context(), "POST /"+cells[i%len(cells)]+"/sql", addNote).Status != http.StatusOK {
				failures++
			}
			time.Sleep(pause)
		}
	})
	f.t.Cleanup(writer.Wait)
	return func() int64 {
		stopped.Store(true)
		writer.Wait()
		return failures
	}
}

func TestJ20ACellThatTakesItsHostDownIsNotSuspended(t *testing.T) {
	t.Parallel()
	const deaths = 4
	// suspendedAfter reports whether a cell is suspended after its requests have ended in some way.
	suspendedAfter := func(t *testing.T, die func(f served, host *testcluster.Machine)) bool {
		l := testcluster.StartLab(t, testcluster.LabOptions{Hosts: 1})
		f := serve(t, l.Cluster, "nodes: 1, rollout: {watch: 0s}")
		f.exec([]string{"deadly", "other"}, addNote)
		suspended := func(s fleet.Status) bool { return strings.Contains(strings.Join(s.Problems, " "), "suspended") }
		for range deaths {
			before := f.read("other").Header.Get("Sluice-Node")
			die(f, l.Hosts[0])
			// A request to a suspended cell ends no node.
			testcluster.Await(f.Cluster, f.status, func(s fleet.Status) bool {
				answer := f.send(f.Context(), "GET /other/note", "")
				return suspended(s) || answer.Status == http.StatusOK && answer.Header.Get("Sluice-Node") != before
			})
			if suspended(f.watch(2*time.Second, suspended)) {
				return true
			}
		}
		return false
	}
	t.Run("a cell that ends only its node is", func(t *testing.T) {
		if !suspendedAfter(t, func(f served, _ *testcluster.Machine) { f.send(f.Context(), "POST /deadly/exit", "") }) {
			t.Errorf("the cell is not suspended after %d deaths", deaths)
		}
	})
	t.Run("with its host", func(t *testing.T) {
		suspended := suspendedAfter(t, func(f served, host *testcluster.Machine) {
			ctx, leave := context.WithCancel(t.Context())
			defer leave()
			running := filepath.Join(t.TempDir(), "running")
			go f.send(ctx, "POST /deadly/hang?file="+running, "")
			testcluster.Await(f.Cluster, func() (os.FileInfo, error) { return os.Stat(running) }, func(os.FileInfo) bool { return true })
			host.Crash()
			host.Start()
		})
		testkit.KnownIssue(t, !suspended, "after up to %d crashes of its host, that the cell is suspended is %v", deaths, suspended)
	})
}

func TestR15AShrunkFleetGivesUpSoundNodes(t *testing.T) {
	t.Parallel()
	f := served{Cluster: testcluster.Start(t, rig.Options{}), t: t}
	f.gateway = f.Rig.Gateway
	f.apply("nodes: 1024")
	f.apply("nodes: 2, limits: {cores: 2}, rollout: {watch: 0s}")
	f.Run("deploy", name, program(t, "first"))
	ready := func(release int) bool {
		done := func(s fleet.Status) bool { return s.Done && s.Release == release }
		return done(f.watch(90*time.Second, done))
	}
	if !ready(1) {
		testkit.KnownIssue(t, true, "the first deploy had not ended after 90 s")
	}
	stop := f.write(cellNames(500), 10*time.Millisecond)
	f.Run("env", "set", name, "A=1")
	ended, failed, lost := ready(2), stop(), f.countEvents("lost")
	testkit.KnownIssue(t, !ended || failed > 0 || lost > 0, "%d requests failed and %d nodes were given up; that the rollout ended is %v", failed, lost, ended)
}
