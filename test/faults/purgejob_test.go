//go:build linux

package faults

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ncruces/go-sqlite3"
	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/engine/nodelog"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/link"
	"sluice.dev/sluice/internal/protocol/purge"
	"sluice.dev/sluice/internal/testkit"
	"sluice.dev/sluice/internal/testkit/markers"
)

// importSecret makes a cell that has had no request, and returns the marker in its row.
func importSecret(t *testing.T, l *testcluster.Lab, name string) (secret string) {
	secret, file := markers.New(), filepath.Join(t.TempDir(), "cell.db")
	db := testkit.Must(sqlite3.Open(file))
	l.Must(errors.Join(db.Exec(fmt.Sprintf(`CREATE TABLE diary (text); INSERT INTO diary VALUES ('%s')`, markers.Row(secret))), db.Close()))
	l.Run("cell", "import", notes, name, file, "--force")
	return secret
}

// outwaitImports returns once no import can be retried. Until then a purge keeps its cell's name, as after any write.
func outwaitImports() { time.Sleep(link.IDLifetime) }

// The node is killed before it can report the purge, and then the leader.
func TestTheStatusShowsAPurgeThatNoNodeHasReported(t *testing.T) {
	l := startLab(t, testcluster.LabOptions{Hosts: 2})
	load := serve(t, l, settings(1, noWatch), 1)
	load.stop()
	cell := load.Name(0)
	holder, _ := find(t, l, load.Read(l.Context(), 0).From.Node)
	leader, _ := l.Leader()
	wantShown := func(when string) {
		t.Helper()
		s := awaitStatus(t, l, func(fleet.Status) bool { return true })
		_, done, err := purge.Progress(l.Context(), fleetData(l), purge.KeyedID("key", cell))
		if l.Must(err); s.Purges == nil && !done {
			t.Errorf("%s, the status has no purge", when)
		}
	}
	l.Run("cell", "delete", notes, cell, "--purge", "--yes", "--key", "key")
	l.Must(holder.Kill(l.Context()))
	wantShown("once the node is killed")
	leader.Crash()
	wantShown("under the next leader")
}

// The lanes are made and ended by the real code, as when a fleet's relay is restarted 80 times. Each lost node leaves a seal.
func TestAPurgeEndsAfterManyRelaysAndNodesHaveComeAndGone(t *testing.T) {
	l := startLab(t, testcluster.LabOptions{Hosts: 2})
	l.Apply(settings(2, noWatch))
	l.Run("deploy", notes, release(t, "v1"), "--wait")
	ctx, data := t.Context(), fleetData(l)
	for life := range 80 {
		lane := testkit.Must(nodelog.StartLane(ctx, data, fmt.Sprint("life", life, "-1"), 64))
		l.Must(lane.Save(ctx, 0, nil))
	}
	l.Must(nodelog.TidyLanes(ctx, data, 0))
	seal := testkit.Must(data.Get(ctx, testkit.Must(data.List(ctx, "lanes/life0-1/", ""))[0].Key)).Data
	var lost errgroup.Group
	lost.SetLimit(64)
	for node := range 5200 {
		lost.Go(func() error {
			_, err := data.Bucket.Put(ctx, nodelog.SlotKey(fmt.Sprint("lost", node), 7), seal, bucket.Condition{})
			return err
		})
	}
	l.Must(lost.Wait())

	name := markers.New()
	secret := importSecret(t, l, name)
	outwaitImports()
	if _, err := l.Rig.Run(ctx, "cell", "delete", notes, name, "--purge", "--yes", "--wait", "--timeout", "60s"); err != nil {
		t.Errorf("the purge does not end: %v\nstatus: %+v", err, testkit.Must(status(ctx, l, notes)).Purges)
	}
	if found := search(l, l.Hosts, []string{name, secret}); len(found) > 0 {
		t.Errorf("markers are in %v", found)
	}
}

// Two cells are purged together. The node of one is lost for good within the wait for late writes.
func TestAStrandedCellDoesNotKeepAnothersBytesInTheLogs(t *testing.T) {
	l := startLab(t, testcluster.LabOptions{Hosts: 2})
	load := serve(t, l, settings(2, noWatch), 100)
	load.stop()
	ctx := t.Context()
	stuck, healthy := load.Read(ctx, 0).From.Node, uint32(1)
	for load.Read(ctx, healthy).From.Node == stuck {
		healthy++
	}
	beside := func(cell uint32) string {
		for {
			if name := markers.New(); firstRange(name) == firstRange(load.Name(cell)) {
				return name
			}
		}
	}
	opener, unlucky, bystander := beside(healthy), beside(0), beside(healthy)
	purge := func(name string) { l.Run("cell", "delete", notes, name, "--purge", "--yes") }

	importSecret(t, l, opener)
	unluckySecret := importSecret(t, l, unlucky)
	outwaitImports()
	purge(opener)
	awaitStatus(t, l, func(s fleet.Status) bool { return s.Purges != nil && strings.Contains(s.Purges.Reason, "land late") })
	began := time.Now()
	purge(unlucky)
	time.Sleep(5 * time.Second)
	secret := importSecret(t, l, bystander)
	purge(bystander)
	time.Sleep(time.Until(began.Add(14 * time.Second)))

	slots := testkit.Must(fleetData(l).List(ctx, "log/"+stuck+"/", ""))
	l.Must(load.Write(ctx, 0, 100).Err())
	process, _ := find(t, l, stuck)
	testcluster.Pause(process)
	l.Must(fleetData(l).Bucket.Delete(ctx, slots[len(slots)-1].Key))
	l.Must(process.Kill(ctx))
	awaitStatus(t, l, func(s fleet.Status) bool { return strings.Contains(s.Reason, "log/"+stuck) })

	time.Sleep(45 * time.Second)
	// The lost node's cell may have been erased from it in time. If not, its purge must wait, and say for what.
	wantErasedOrNamed := func(words string) {
		t.Helper()
		look, cancel := context.WithTimeout(ctx, 10*time.Second)
		defer cancel()
		if s := testkit.Must(status(look, l, notes)); s.Purges == nil || !strings.Contains(s.Purges.Reason, words) {
			if found := search(l, l.Hosts, []string{unlucky, unluckySecret}); len(found) > 0 {
				t.Errorf("markers are in %v, and the status of the purges does not say %q: %+v", found, words, s.Purges)
			}
		}
	}
	wantErasedOrNamed(stuck)
	// A purge that has not ended has the name in its intent. The bystander's may not have, since its import was recent.
	if found := search(l, l.Hosts, []string{opener, secret}); len(found) > 0 {
		t.Errorf("markers of the healthy node's cells are still in %v", found)
	}
	l.Run("cell", "delete", notes, beside(healthy), "--purge", "--yes", "--wait")
	if found := search(l, l.Hosts, []string{bystander}); len(found) > 0 {
		t.Errorf("the name of the healthy node's cell is still in %v", found)
	}
	wantErasedOrNamed("waiting for node " + stuck) // The reason can no longer be the bystander's.
	wantFailure(t, l, stuck, "cell", "delete", notes, beside(0), "--purge", "--yes", "--wait", "--timeout", "8s")
}

// The name is in a lane, whose relay dies before anything has trimmed it. Only the lane's marker leads there.
func TestAPurgeEmptiesTheLaneOfADeadRelay(t *testing.T) {
	l := startLab(t, testcluster.LabOptions{})
	load := serve(t, l, settings(5, noWatch), 100)
	relay, name := awaitLanes(l, load), markers.New()
	importSecret(t, l, name)
	inLanes := func() (bool, error) {
		l.Run("cell", "exec", notes, name, "INSERT INTO diary VALUES ('"+markers.Row(name)+"')")
		return strings.Contains(fmt.Sprint(search(l, nil, []string{name})), "/lanes/0"), nil
	}
	testcluster.Await(l.Cluster, inLanes, func(found bool) bool { return found })
	relay.Kill()
	relay.Start()
	logf(t, "%s", l.Run("cell", "delete", notes, name, "--purge", "--yes", "--wait"))
	if found := search(l, l.Hosts, []string{name}); len(found) > 0 {
		t.Errorf("the marker is in %v", found)
	}
	load.verify()
}

// searchAsTheyEnd looks for the markers of all the purges that have ended since its last search. A search for each would swamp the store.
func searchAsTheyEnd(t *testing.T, objects bucket.Bucket, ended <-chan []string) {
	for text := range ended {
		for len(ended) > 0 {
			text = append(text, <-ended...)
		}
		found, err := bucket.Insist(t.Context(), func(context.Context) (markers.Found, error) {
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second) // An attempt's usual patience is for one request.
			defer cancel()
			return markers.InStore(ctx, objects, "data/", text...)
		})
		if err != nil || len(found) > 0 {
			t.Errorf("after --wait, markers are in %v (%v)", found, err)
		}
	}
}

// A purge begins every two seconds, under traffic, in a fleet that uses lanes. The store is searched after each has ended.
func TestPurgesUnderRandomFaults(t *testing.T) {
	r := startRun(t, notesApp, "errors", "crash")
	r.Apply(r.fleetFile(mostNodes, mostNodes, "{}"))
	r.addClient(notes, *cells)
	r.copyDisks()
	secrets := map[string]string{}
	for range *length / (2 * time.Second) {
		name := markers.New()
		secrets[name] = importSecret(t, r.Lab, name)
	}
	stop := r.startTraffic()

	ended := make(chan []string, len(secrets))
	var purges, searches sync.WaitGroup
	searches.Go(func() { searchAsTheyEnd(t, r.Bucket, ended) })
	var text []string
	took := make([]time.Duration, len(secrets))
	for i, name := range slices.Sorted(maps.Keys(secrets)) {
		text = append(text, name, secrets[name])
		purges.Go(func() {
			time.Sleep(time.Duration(i) * 2 * time.Second)
			began := time.Now()
			_, err := r.Rig.Run(t.Context(), "cell", "delete", notes, name, "--purge", "--yes", "--wait")
			for tries := 1; err != nil && tries < 5; tries++ { // A command gives up if the cluster is away for long.
				logf(t, "%.300v", err)
				_, err = r.Rig.Run(t.Context(), "cell", "delete", notes, name, "--purge", "--yes", "--wait")
			}
			if err != nil {
				t.Error(err)
				return
			}
			took[i] = time.Since(began)
			ended <- []string{name, secrets[name]}
		})
	}
	r.strikeFrom(slices.DeleteFunc(slices.Clone(operations), func(o operation) bool { return strings.Contains(o.name, "preview") }), cards())
	r.converge()
	purges.Wait()
	close(ended)
	searches.Wait()
	stop()
	slices.Sort(took)
	logf(t, "%d purges took %v at the median, and %v at most", len(took), took[len(took)/2], took[len(took)-1])
	if found := search(r.Lab, nil, text); len(found) > 0 {
		t.Errorf("at the end, markers are in %v", found)
	}
	r.verify()
}

// Restores save their plans and annotate the history, and a backup passes through the nodes.
func TestAPurgeLeavesNothingOfACellsRestoresOrBackup(t *testing.T) {
	l := startLab(t, testcluster.LabOptions{Hosts: 2})
	l.Apply(settings(2, noWatch))
	l.Run("deploy", notes, release(t, "v1"), "--wait")
	name, later := markers.New(), markers.New()
	text := []string{name, importSecret(t, l, name), later}
	for _, restore := range [][]string{{"fleet", "restore", notes, "--yes", "--wait"}, {"cell", "restore", notes, name}} {
		restore = append(restore, "--at", nextSecond().Format(time.RFC3339)) // One that repeats another's time does nothing.
		l.Run("cell", "exec", notes, name, "INSERT INTO diary VALUES ('"+markers.Row(later)+"')")
		l.Run(restore...)
		if rows := l.Run("cell", "query", notes, name, "SELECT count(*) FROM diary"); !strings.HasSuffix(strings.TrimSpace(rows), "\n1") {
			t.Fatalf("after %v the cell has %q", restore, rows)
		}
	}
	l.Run("backup", "create", notes, t.TempDir())
	machines := slices.Concat(l.Hosts, l.Controllers, l.Gateways)
	if plans := testkit.Must(l.Bucket.List(t.Context(), "meta/restores/", "")); len(plans) == 0 {
		t.Fatal("no plan is saved where the search looks")
	}
	if found := search(l, machines, text); len(found) != len(text) {
		t.Fatalf("the search finds only %v", found)
	}
	logf(t, "%s", l.Run("cell", "delete", notes, name, "--purge", "--yes", "--wait"))
	if found := search(l, machines, text); len(found) > 0 {
		t.Errorf("markers are in %v", found)
	}
}

// Each purge has the name in its intent. While the name lingers they ask about it in turn, so one gets ahead.
func TestNoneOfSeveralPurgesOfACellEndsWithItsNameInTheStore(t *testing.T) {
	l := startLab(t, testcluster.LabOptions{Hosts: 2})
	l.Apply(settings(2, noWatch))
	l.Run("deploy", notes, release(t, "v1"), "--wait")
	name := markers.New()
	importSecret(t, l, name)
	l.Run("cell", "exec", notes, name, "DELETE FROM diary")
	var purges sync.WaitGroup
	for i := range 4 {
		purges.Go(func() {
			time.Sleep(time.Duration(i) * 1300 * time.Millisecond)
			if _, err := l.Rig.Run(t.Context(), "cell", "delete", notes, name, "--purge", "--yes", "--wait"); err != nil {
				t.Error(err)
			} else if found, err := markers.InStore(t.Context(), l.Bucket, "data/", name); err != nil || len(found) > 0 {
				t.Errorf("after --wait, the name is in %v (%v)", found, err)
			}
		})
	}
	purges.Wait()
}
