//go:build linux

package faults

import (
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ncruces/go-sqlite3"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/engine/nodelog"
	"sluice.dev/sluice/internal/engine/patch"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
	"sluice.dev/sluice/internal/testkit"
	"sluice.dev/sluice/internal/testkit/markers"
)

// lose restarts all hosts with empty disks, and without one of the fleet's objects. It returns what puts that back.
func lose(l *testcluster.Lab, key string) (putBack func()) {
	ctx, data := l.Context(), fleetData(l)
	for _, host := range l.Hosts {
		host.Crash()
		host.WipeDisk()
	}
	object, err := data.Get(ctx, key)
	l.Must(errors.Join(err, data.Bucket.Delete(ctx, key)))
	for _, host := range l.Hosts {
		host.Start()
	}
	return func() { testkit.Must(data.Bucket.Put(ctx, key, object.Data, bucket.Condition{})) }
}

// firstRange is a cell's in a fleet of two nodes.
func firstRange(cell string) keyspace.Range {
	return keyspace.At(keyspace.HashOf(cell), keyspace.InitialDepth(2))
}

// A node whose log is damaged is never forgotten. What is stored of that log has one of four cells that another node holds.
func TestAStuckNodeHoldsUpOnlyThePurgeOfACellThatItsLogHas(t *testing.T) {
	l := startLab(t, testcluster.LabOptions{Hosts: 2})
	load := serve(t, l, settings(2, noWatch), 100)
	l.Run("deploy", notes, release(t, "v2"), "--wait")
	load.goOn()
	load.stop()
	ctx := l.Context()
	stuck, healthy := load.Read(ctx, 0).From.Node, uint32(1)
	for load.Read(ctx, healthy).From.Node == stuck {
		healthy++
	}
	secrets := map[string]string{}
	for len(secrets) < 4 {
		if name := markers.New(); firstRange(name) == firstRange(load.Name(healthy)) {
			secrets[name] = markers.New()
			file := filepath.Join(t.TempDir(), "cell.db")
			db := testkit.Must(sqlite3.Open(file))
			l.Must(errors.Join(db.Exec(fmt.Sprintf(`CREATE TABLE diary (text); INSERT INTO diary VALUES ('%s')`, markers.Row(secrets[name]))), db.Close()))
			l.Run("cell", "import", notes, name, file, "--force")
		}
	}
	slots := testkit.Must(fleetData(l).List(ctx, "log/"+stuck+"/", ""))
	l.Must(load.Write(ctx, 0, 100).Err()) // A lost slot can be noticed only if a later one is there.
	putBack := lose(l, slots[len(slots)-1].Key)
	awaitStatus(t, l, func(s fleet.Status) bool { return strings.Contains(s.Reason, "log/"+stuck) })
	// As if the node had once held that cell. Its record does not name this object, so it is no part of the damage.
	const unnamed = 1 << 20
	logged := slices.Min(slices.Collect(maps.Keys(secrets)))
	commit := nodelog.Entry{Range: firstRange(logged), Epoch: 1, Delta: patch.Delta{Cell: logged, To: 1}}
	tail := nodelog.EncodeTail(unnamed, []nodelog.Logged{{Entry: commit}})
	testkit.Must(fleetData(l).Bucket.Put(l.Context(), nodelog.TailKey(stuck, unnamed), tail, bucket.Condition{}))

	ended := make(chan error, len(secrets))
	var text []string
	for name, secret := range secrets {
		if name != logged {
			text = append(text, name, secret)
		}
		if len(search(l, l.Hosts, []string{secret})) == 0 {
			t.Fatal("the search finds nothing before the purge")
		}
		go func() {
			_, err := l.Rig.Run(l.Context(), "cell", "delete", notes, name, "--purge", "--yes", "--wait")
			ended <- err
		}()
	}
	for range len(secrets) - 1 {
		l.Must(<-ended)
	}
	if found := search(l, l.Hosts, text); len(found) > 0 {
		t.Errorf("markers are in %v", found)
	}
	awaitStatus(t, l, func(s fleet.Status) bool {
		return strings.Contains(s.Reason, "log/"+stuck) && s.Purges != nil && s.Purges.Cells == 1 && strings.Contains(s.Purges.Reason, "log/"+stuck)
	})
	// The purge that waits still erases the cell from everywhere else.
	places := func() (int, error) { return len(search(l, l.Hosts, []string{secrets[logged]})), nil }
	testcluster.Await(l.Cluster, places, func(n int) bool { return n == 0 })
	if len(ended) > 0 {
		t.Fatalf("a purge ended, with %v, while the log of node %s had its cell", <-ended, stuck)
	}
	putBack()
	l.Must(<-ended)
	if found := search(l, l.Hosts, append(text, logged, secrets[logged])); len(found) > 0 {
		t.Errorf("after the node's recovery, markers are in %v", found)
	}
	load.verify()
}

// wantFailure runs a command that must exit 1 and say something. It returns what the command printed before.
func wantFailure(t *testing.T, l *testcluster.Lab, want string, args ...string) string {
	t.Helper()
	var stdout, stderr strings.Builder
	command := l.Rig.Command(l.Context(), args...)
	command.Stdout, command.Stderr = &stdout, &stderr
	if err := command.Run(); command.ProcessState.ExitCode() != 1 || !strings.Contains(stderr.String(), want) {
		t.Fatalf("%v ended with %v and %q, not with %q", args, err, &stderr, want)
	}
	return stdout.String()
}

// Neither leaves any node that could be asked about its cells.
func TestCommandsNameADamagedLogOrLeaseAndDoTheRest(t *testing.T) {
	for _, kind := range []string{"log", "lease"} {
		t.Run(kind, func(t *testing.T) {
			const cells = 100
			l := startLab(t, testcluster.LabOptions{Hosts: 2})
			load := serve(t, l, settings(2, noWatch), cells)
			load.stop()
			ctx, dir := l.Context(), t.TempDir()
			node, span := load.Read(ctx, 0).From.Node, firstRange(load.Name(0))
			key, named, rest := lease.Key(span), lease.Key(span), 0
			for cell := range uint32(cells) {
				if kind == "log" && load.Read(ctx, cell).From.Node != node || kind == "lease" && firstRange(load.Name(cell)) != span {
					rest++
				}
			}
			if kind == "log" {
				slots := testkit.Must(fleetData(l).List(ctx, "log/"+node+"/", ""))
				l.Must(load.Write(ctx, 0, 100).Err()) // A lost slot can be noticed only if a later one is there.
				key, named = slots[len(slots)-1].Key, "log/"+node
			}
			putBack := lose(l, key)
			if listed := wantFailure(t, l, named, "cell", "list", notes); strings.Count(listed, "cell-") != rest {
				t.Errorf("%d cells are sound, and the list is %s", rest, listed)
			}
			if said := wantFailure(t, l, named, "backup", "create", notes, dir); !strings.Contains(said, fmt.Sprintf("has %d cells", rest)) {
				t.Errorf("%d cells are sound, and the backup says %q", rest, said)
			}
			wantFailure(t, l, named, "cell", "query", notes, load.Name(0), "SELECT 1")
			wantFailure(t, l, named, "backup", "restore", notes, dir, "--replace", "--force")
			putBack()
			testcluster.Await(l.Cluster, func() ([]byte, error) { return l.Rig.Run(ctx, "cell", "list", notes) }, func([]byte) bool { return true })
			if said := l.Run("backup", "create", notes, dir); !strings.Contains(said, fmt.Sprintf("has %d cells", cells)) {
				t.Errorf("the next backup says %q", said)
			}
			load.verify()
		})
	}
}

func TestABackupSavesWhatADamagedRangeLeaves(t *testing.T) {
	const cells = 100
	l := startLab(t, testcluster.LabOptions{Hosts: 2})
	load := serve(t, l, settings(2, noWatch), cells)
	l.Must(load.Touch(l.Context(), cellsAtOnce))
	deployIntoPacks(l, release(t, "v2"))
	load.stop()
	ctx, dir := l.Context(), t.TempDir()
	held := testkit.Must(lease.Find(ctx, fleetData(l), firstRange(load.Name(0)), keyspace.HashOf(load.Name(0)))).Value
	rest := 0
	for cell := range uint32(cells) {
		if !held.Range.Contains(keyspace.HashOf(load.Name(cell))) {
			rest++
		}
	}
	testcluster.Await(l.Cluster, func() (lease.Record, error) { return lease.Read(ctx, fleetData(l), held.Range) }, func(r lease.Record) bool {
		held = r.Value
		return len(held.Packs) > 0
	})
	putBack := lose(l, held.Packs[0].Key())
	refused := func(want string, args ...string) {
		t.Helper()
		wantFailure(t, l, want, args...)
	}
	if listed := wantFailure(t, l, "range "+held.Range.String(), "cell", "list", notes); strings.Count(listed, "cell-") != rest {
		t.Errorf("%d cells are outside the range, and the list is %s", rest, listed)
	}
	refused("range "+held.Range.String(), "backup", "create", notes, dir)
	refused("range "+held.Range.String(), "backup", "verify", dir)

	l.Apply("name: drill\nrollout: {watch: 0s}")
	l.Run("deploy", "drill", release(t, "v2"), "--wait")
	refused("--force", "backup", "restore", "drill", dir)
	if said := l.Run("backup", "restore", "drill", dir, "--force"); !strings.Contains(said, fmt.Sprintf("restored %d cells", rest)) {
		t.Errorf("%d cells are outside the range, and the restore says %q", rest, said)
	}
	putBack()
	if said := l.Run("backup", "create", notes, dir); !strings.Contains(said, fmt.Sprintf("has %d cells", cells)) {
		t.Errorf("the next backup says %q", said)
	}
	load.verify()
}
