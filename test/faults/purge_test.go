//go:build linux

package faults

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ncruces/go-sqlite3"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/testkit"
	"sluice.dev/sluice/internal/testkit/markers"
	"sluice.dev/sluice/test/faults/mixed/op"
)

// purgeRun is a mixed run beside whose cells there are some with markers in their names and rows.
type purgeRun struct {
	mixedRun
	// secrets has the marker in each doomed cell's rows.
	secrets map[string]string
}

// post repeats a request until it has the status.
func (r purgeRun) post(cell, path, body string, header http.Header, status int) {
	request := testcluster.Request{Fleet: notes, Method: http.MethodPost, Path: "/" + cell + path, Body: body, Header: header}
	testcluster.Await(r.Cluster, func() (testcluster.Answer, error) { return r.Do(request), nil }, func(a testcluster.Answer) bool { return a.Status == status })
}

func newKey() http.Header { return http.Header{"Idempotency-Key": {markers.New()}} }

func (r purgeRun) write(cell string, kind op.Kind, marker string, status int) {
	row := markers.Row(marker)
	head := testkit.Must(json.Marshal(op.Op{ID: rand.Int64N(1 << 50), Kind: kind, Key: rand.IntN(3), Size: len(row), Delay: time.Hour}))
	r.post(cell, "/write", string(head)+"\n"+row, newKey(), status)
}

func (r purgeRun) confide() {
	for cell, secret := range r.secrets {
		r.write(cell, op.Put, secret, http.StatusOK)
	}
}

// search looks in every object but the programs, in every file of the machines, and in what their roles have logged.
func search(l *testcluster.Lab, machines []*testcluster.Machine, text []string) markers.Found {
	all := markers.Found{}
	add := func(found markers.Found, err error) {
		l.Must(err)
		for marker, places := range found {
			all[marker] = append(all[marker], places...)
		}
	}
	for _, prefix := range []string{"meta/", "data/"} {
		add(markers.InStore(l.Context(), l.Bucket, prefix, text...))
	}
	for _, m := range machines {
		add(markers.InDir(m.Dir, text...))
		log := m.Log()
		for _, marker := range text {
			if strings.Contains(log, marker) {
				all[marker] = append(all[marker], "the log of "+m.Name)
			}
		}
	}
	return all
}

// Cells that have been through splits, handoffs and a crash are purged while a host is away, a release is rolled out, and the leader and a node are lost.
func TestPurgesOnMixedWork(t *testing.T) {
	r := purgeRun{startMixedRun(t, 40), map[string]string{}}
	for range sized(12, 100) {
		r.secrets[markers.New()] = markers.New()
	}
	doomed := slices.Sorted(maps.Keys(r.secrets))
	// The name of keyed must stay for as long as its last request's key, which is longer than the test.
	reborn, keyed, byApp, byCommand := doomed[0], doomed[1], doomed[2:5], doomed[5:]
	deleted := byCommand[0]
	r.confide()
	r.write("bystander", op.Put, "before", http.StatusOK)
	then := nextSecond().Format(time.RFC3339)
	r.write("bystander", op.Put, "after", http.StatusOK)
	r.Apply(settings(5, noWatch))
	r.converge()
	r.confide()
	r.Run("deploy", notes, r.good[1], "--wait")
	r.noteExposed()
	r.Must(r.Hosts[0].Nodes()[0].Kill(r.Context()))
	r.converge()
	for _, cell := range doomed {
		r.write(cell, op.Fail, r.secrets[cell], http.StatusInternalServerError) // Its node logs the name.
		r.Run("cell", "inspect", notes, cell)
	}
	r.confide()
	r.Run("cell", "delete", notes, deleted, "--yes")

	logf(t, "searching")
	text := slices.Concat(byApp, byCommand, slices.Collect(maps.Values(r.secrets)))
	planted := search(r.Lab, r.Hosts, text)
	for _, place := range []string{"/lanes/", "/packs/", "meta/events/", "output.log", ".pack"} {
		if !strings.Contains(fmt.Sprint(planted), place) || len(planted) != len(text) {
			t.Fatalf("the search finds %d of %d markers, or none in %s", len(planted), len(text), place)
		}
	}

	logf(t, "purging")
	away := r.Hosts[1]
	r.noteExposed()
	away.Crash()
	if !strings.Contains(fmt.Sprint(search(r.Lab, []*testcluster.Machine{away}, text)), away.Dir) {
		t.Fatal("the host that is away has no marker")
	}
	r.Run("cell", "delete", notes, reborn, "--purge", "--yes")
	r.write(reborn, op.Put, "again", http.StatusOK)
	r.post(keyed, "/close", "", newKey(), http.StatusOK)
	for _, cell := range byApp {
		r.post(cell, "/close", "", nil, http.StatusOK)
	}
	var purges sync.WaitGroup
	for _, cell := range byCommand {
		purges.Go(func() {
			began := time.Now()
			if _, err := r.Rig.Run(t.Context(), "cell", "delete", notes, cell, "--purge", "--yes", "--timeout", "4m"); err != nil {
				t.Error(err)
			} else if cell == deleted {
				logf(t, "a purge took %v", time.Since(began))
			}
		})
	}
	r.try("deploy", notes, r.good[0])
	leader, _ := r.Leader()
	leader.Crash()
	time.Sleep(time.Second)
	leader.Start()
	r.Must(r.AwaitProcess(func(p rig.Process) bool { return p.Role == "node" && p.Cells > 0 && p.Host != away.Name }).Kill(r.Context()))
	purges.Wait()

	reachable := slices.DeleteFunc(slices.Clone(r.Machines), func(m *testcluster.Machine) bool { return m == away || m == r.Store })
	var awaited []string
	for _, cell := range byCommand {
		awaited = append(awaited, cell, r.secrets[cell])
	}
	if found := search(r.Lab, reachable, awaited); len(found) > 0 {
		t.Errorf("after --wait, markers are in %v", found)
	}
	// Nobody waits for the other purges, or for the host.
	away.Start()
	var left markers.Found
	if _, err := rig.Poll(r.Context(), func() (int, error) {
		left = search(r.Lab, append(reachable, away), text)
		return len(left), nil
	}, func(n int) bool { return n == 0 }); err != nil {
		t.Errorf("markers stay in %v", left)
	}

	const rows = "SELECT group_concat(substr(value, 1, 6)) FROM items"
	if got := r.Run("cell", "query", notes, reborn, "SELECT CAST(("+rows+") AS TEXT)"); !strings.HasSuffix(strings.TrimSpace(got), "\nagain") {
		t.Errorf("the new life has %q", got)
	}
	if got := r.Run("cell", "query", notes, "bystander", rows, "--at", then); !strings.HasSuffix(strings.TrimSpace(got), "\nbefore") {
		t.Errorf("another cell's past is %q", got)
	}
	r.verify()
}

// An imported cell has no request to remember, so its name goes at once.
func TestPurgesWithoutLanesAndInASleepingPreview(t *testing.T) {
	l := startLab(t, testcluster.LabOptions{Hosts: 2})
	l.Apply(settings(2, noWatch) + "previews: {idle: 1s}\n")
	l.Run("deploy", notes, release(t, "v1"), "--wait")
	fleets := []string{notes}
	if l.AwaitHosts()[0].CannotConfine == "" {
		l.Run("preview", "create", notes, "pr", release(t, "v1"), "--wait")
		fleets = append(fleets, "pr."+notes)
	}
	name, secret, file := markers.New(), markers.New(), filepath.Join(t.TempDir(), "cell.db")
	db := testkit.Must(sqlite3.Open(file))
	l.Must(errors.Join(db.Exec(fmt.Sprintf(`CREATE TABLE diary (text); INSERT INTO diary VALUES ('%s')`, markers.Row(secret))), db.Close()))
	for _, in := range fleets {
		l.Run("cell", "import", in, name, file, "--force")
	}
	for _, preview := range fleets[1:] {
		testcluster.Await(l.Cluster, func() (fleet.Status, error) { return status(l.Context(), l, preview) }, func(s fleet.Status) bool { return s.Asleep })
	}
	machines := slices.Concat(l.Hosts, l.Controllers, l.Gateways)
	if found := search(l, machines, []string{name, secret}); len(found) != 2 {
		t.Fatalf("the search finds only %v", found)
	}
	for _, in := range fleets {
		logf(t, "%s", l.Run("cell", "delete", in, name, "--purge", "--yes", "--wait"))
	}
	if found := search(l, machines, []string{name, secret}); len(found) > 0 {
		t.Errorf("markers are in %v", found)
	}
}
