package role_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/bucket/wire"
	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/store"
	"sluice.dev/sluice/internal/store/storetest"
	"sluice.dev/sluice/internal/testkit"
)

// ask returns the status and body with which a site's first gateway answers about a cell's notes, or zero.
func ask(ctx context.Context, s *testcluster.Site, method, cell, note string) (int, string) {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	request := testkit.Must(http.NewRequestWithContext(ctx, method, "http://"+s.Of("gateway")[0].Addr()+"/"+cell+"/notes", strings.NewReader(note)))
	request.Host = "notes.localhost"
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, ""
	}
	defer response.Body.Close()
	var body bytes.Buffer
	_, _ = body.ReadFrom(response.Body) // The caller looks for what it needs.
	return response.StatusCode, body.String()
}

func notesOf(s *testcluster.Site, cell string) string {
	var notes string
	testkit.Must(rig.Poll(s.Context(), func() (status int, _ error) {
		status, notes = ask(s.Context(), s, http.MethodGet, cell, "")
		return status, nil
	}, func(status int) bool { return status == http.StatusOK }))
	return notes
}

// rolesOf returns all machines but the stores.
func rolesOf(s *testcluster.Site) []*testcluster.Machine {
	return slices.DeleteFunc(slices.Clone(s.Machines), func(m *testcluster.Machine) bool { return m.Role == "store" })
}

// exitingDuring demands that some roles exit by themselves, because of what a step does.
func exitingDuring(t *testing.T, machines []*testcluster.Machine, step func()) {
	t.Helper()
	var exits []func() int
	for _, m := range machines {
		exits = append(exits, m.ExpectExit())
	}
	step()
	for i, await := range exits {
		if code := await(); code != 1 {
			t.Fatalf("%s exits with %d", machines[i], code)
		}
	}
}

func start(machines []*testcluster.Machine) {
	for _, m := range machines {
		m.Start()
	}
}

// Four nodes use lanes, and the new store has two processes. One host's supervisor is down, so nothing but the fence stops its nodes.
func TestAMoveUnderTrafficLosesNoWrite(t *testing.T) {
	t.Parallel()
	s := testcluster.NewSite(t, testcluster.SiteOptions{OneAddress: true})
	for _, name := range []string{"store-1", "controller-1", "controller-2", "gateway-1", "supervisor-1", "supervisor-2"} {
		role, _, _ := strings.Cut(name, "-")
		s.Add(role, name)
	}
	s.Must(s.Init())
	s.Join(s.Machines...)
	s.ServeNotes(4)
	targets, file := []*testcluster.Machine{s.Add("store", "target-1"), s.Add("store", "target-2")}, filepath.Join(s.Dir, "target.json")
	config := testkit.Must(cluster.ReadConfig(s.ClusterFile()))
	config.Store.Endpoints = []string{config.StoreURL(targets[0].Addr()), config.StoreURL(targets[1].Addr())}
	s.Must(cluster.WriteFile(file, config))
	start(targets)
	large := make([]byte, 20<<20)
	rand.Read(large)
	testkit.Must(s.Bucket.Put(s.Context(), "programs/large", large, bucket.Condition{}))

	writing, stopWriting := context.WithCancel(s.Context())
	var writers sync.WaitGroup
	acknowledged := make([][]string, 16)
	for i := range acknowledged {
		writers.Go(func() {
			for n := 0; writing.Err() == nil; n++ {
				note := fmt.Sprintf("note-%d.", n)
				if status, _ := ask(writing, s, http.MethodPost, fmt.Sprint("c", i), note); status == http.StatusCreated {
					acknowledged[i] = append(acknowledged[i], note)
				}
				time.Sleep(200 * time.Millisecond)
			}
		})
	}
	unsupervised := s.Of("supervisor")[1]
	for i := range acknowledged {
		testkit.Eventually(t, "each cell has a note", func() bool { return strings.Contains(notesOf(s, fmt.Sprint("c", i)), "note-") })
	}
	unsupervised.Stop()
	roles := slices.DeleteFunc(rolesOf(s), func(m *testcluster.Machine) bool { return m == unsupervised })
	exitingDuring(t, roles, func() { t.Log(s.Run("store", "move", "--to", file, "--yes")) })
	stopWriting()
	writers.Wait()
	wantRefused(t, "it has been moved to", roles[0])
	s.Run("store", "move", "--to", file, "--yes")
	if _, err := s.Rig.Run(s.Context(), "store", "move", "--cancel"); err == nil {
		t.Error("a move that has ended was cancelled")
	}

	s.Of("store")[0].Stop()
	s.Must(os.Rename(file, s.ClusterFile()))
	start(rolesOf(s))
	count := 0
	for i, notes := range acknowledged {
		has := notesOf(s, fmt.Sprint("c", i))
		for _, note := range notes {
			if count++; strings.Count(has, note) != 1 {
				t.Errorf("c%d has %q %d times", i, note, strings.Count(has, note))
			}
		}
	}
	t.Logf("%d writes were acknowledged", count)
	s.Await("notes", rig.Status.Ready)
	moved := testkit.Must(bucket.Open(testkit.Must(cluster.ReadConfig(s.ClusterFile())).Store))
	if !bytes.Equal(testkit.Must(moved.Get(s.Context(), "programs/large")).Data, large) {
		t.Error("a large object has changed")
	}
	for _, m := range targets {
		m.Stop()
		m.Start()
	}
	s.Must(s.Rig.Deploy(s.Context(), "notes", testcluster.Notes(t, "v2"), "--wait"))
}

// copyStore starts a second store on a copy of the first one's directory, and returns its cluster file.
func copyStore(s *testcluster.Site) (file string) {
	original, copied := s.Of("store")[0], s.Add("store", "copy")
	original.Stop()
	s.Must(os.CopyFS(copied.Dir, os.DirFS(original.Dir)))
	original.Start()
	file = fileWith(s, "copy", copied.Addr())
	copied.Start()
	return file
}

// The operator copies the store by hand under running nodes, and changes the cluster file.
func TestACopyDoesNotRunUntilAMoveHasBroughtItUpToDate(t *testing.T) {
	s := servingSite(t)
	file, roles := copyStore(s), rolesOf(s)
	appendNote(t, s, s.Of("gateway")[0], 2)
	for _, m := range roles {
		m.Stop()
	}
	s.Must(os.Rename(file, s.ClusterFile()))
	wantRefused(t, "sluice store move --to FILE", roles...)
	if _, err := s.Rig.Run(s.Context(), "store", "move", "--to", s.ClusterFile(), "--original-gone", "--yes"); err == nil {
		t.Fatal("an original that answers was taken to be gone")
	}
	s.Run("store", "move", "--to", s.ClusterFile(), "--yes")
	start(roles)
	appendNote(t, s, s.Of("gateway")[0], 3)
}

func TestACopyTakesThePlaceOfAnOriginalThatIsGone(t *testing.T) {
	s := servingSite(t)
	file, roles := copyStore(s), rolesOf(s)
	testkit.Eventually(t, "a write that the copy lacks", func() bool {
		status, _ := ask(s.Context(), s, http.MethodPost, "ada", "given up")
		return status == http.StatusCreated
	})
	for _, m := range append(roles, s.Of("store")[0]) {
		m.Stop()
	}
	if _, err := s.Rig.Run(s.Context(), "store", "move", "--to", file, "--yes"); err == nil || !strings.Contains(err.Error(), "--original-gone") {
		t.Fatalf("without the flag, the move ends with %v", err)
	}
	s.Run("store", "move", "--to", file, "--original-gone", "--yes")
	s.Must(os.Rename(file, s.ClusterFile()))
	start(roles)
	appendNote(t, s, s.Of("gateway")[0], 2)
}

func TestAnInterruptedMoveCanBeCancelled(t *testing.T) {
	s := servingSite(t)
	target := s.Add("store", "target")
	file, roles := fileWith(s, "target", target.Addr()), rolesOf(s)
	target.Start()
	// The target stops answering as soon as the old store is closed.
	move := s.Rig.Command(s.Context(), "store", "move", "--to", file, "--yes")
	exitingDuring(t, roles, func() {
		s.Must(move.Start())
		testkit.Must(rig.Poll(s.Context(), func() (cluster.Home, error) { return cluster.PeekHome(s.Context(), s.Bucket, time.Second) },
			func(h cluster.Home) bool { return h.Closed == cluster.Leaving }))
		s.Must(testkit.Must(store.NewClient(testkit.Must(cluster.ReadConfig(file)).Store)).SetFaults(s.Context(), store.Faults{Outage: true}))
	})
	s.Must(move.Process.Kill())
	_ = move.Wait()
	target.Stop()
	target.Start()
	wantRefused(t, "sluice store move --cancel", roles[0])
	wantRefused(t, "has been moved here", s.Add("controller", "early", "--cluster", file))
	if _, err := s.Rig.Run(s.Context(), "cluster", "fork", "--yes", "--cluster", file); err == nil {
		t.Error("a partial copy was forked")
	}
	s.Run("store", "move", "--cancel")
	start(roles)
	appendNote(t, s, s.Of("gateway")[0], 2)
}

func TestAnOlderStoreServesOnceAPersonAcceptsTheLoss(t *testing.T) {
	s := servingSite(t)
	disk, older := s.Of("store")[0], t.TempDir()
	disk.Stop()
	s.Must(os.CopyFS(older, os.DirFS(disk.Dir)))
	disk.Start()
	// The history that is given up has another release, and other nodes.
	s.Must(s.Rig.Deploy(s.Context(), "notes", testcluster.Notes(t, "v2"), "--wait"))
	if status, _ := ask(s.Context(), s, http.MethodPost, "ada", "given up"); status != http.StatusCreated {
		t.Fatalf("the write got %d", status)
	}

	controller := s.Of("controller")[0]
	exitingDuring(t, s.Of("controller"), func() {
		disk.Stop()
		s.Must(os.RemoveAll(filepath.Join(disk.Dir, "index")))
		s.Must(os.RemoveAll(filepath.Join(disk.Dir, "bodies")))
		s.Must(os.RemoveAll(filepath.Join(disk.Dir, "witnesses.json")))
		s.Must(os.CopyFS(disk.Dir, os.DirFS(older)))
		disk.Start()
	})
	wantRefused(t, "sluice store accept --loss", controller)
	if _, err := s.Rig.Run(s.Context(), "store", "accept", "--yes"); err == nil {
		t.Fatal("a loss was accepted without --loss")
	}
	exitingDuring(t, append(s.Of("gateway"), s.Of("supervisor")...), func() { s.Run("store", "accept", "--loss", "--yes", "--key", "job") })
	start(rolesOf(s))
	appendNote(t, s, s.Of("gateway")[0], 2)
	s.Run("store", "accept", "--loss", "--yes", "--key", "job") // No role exits.
	s.Must(s.Rig.Deploy(s.Context(), "notes", testcluster.Notes(t, "v2"), "--wait"))
	if trail := s.Run("audit"); !strings.Contains(trail, "store accept --loss") {
		t.Errorf("the audit trail has\n%s", trail)
	}

	// Restarts need no person, and end no node.
	before := s.Of("supervisor")[0].Nodes()
	for i, m := range s.Machines {
		m.Stop()
		m.Start()
		appendNote(t, s, s.Of("gateway")[0], 3+i)
	}
	if after := s.Of("supervisor")[0].Nodes(); len(after) != 1 || !slices.ContainsFunc(before, func(p rig.Process) bool { return p.PID == after[0].PID }) {
		t.Errorf("the nodes were %+v, and are %+v", before, after)
	}
}

func TestAStoreThatRestartsBesideADeadControllerWaitsForAPerson(t *testing.T) {
	s := servingSite(t)
	disk, second := s.Of("store")[0], s.Add("controller", "second")
	s.Join(second)
	testkit.Eventually(t, "the store counts on the second controller", func() bool {
		roll, _ := os.ReadFile(filepath.Join(disk.Dir, "witnesses.json")) // There is none at first.
		return bytes.Contains(roll, []byte(`"second"`)) && bytes.Contains(roll, []byte(`"controller"`))
	})
	second.Kill()
	disk.Stop()
	disk.Start()
	testkit.Must(rig.Poll(s.Context(), func() (string, error) { return disk.Log(), nil }, func(log string) bool { return strings.Contains(log, "(still missing: second)") }))
	if status, _ := ask(s.Context(), s, http.MethodPost, "bob", "too soon"); status == http.StatusCreated {
		t.Error("a write was acknowledged")
	}
	testkit.Eventually(t, "the status names the remedy", func() bool {
		status := s.Run("status", "notes")
		return strings.Contains(status, "(still missing: second)") && strings.Contains(status, "sluice store accept")
	})
	s.Run("store", "accept", "--yes")
	appendNote(t, s, s.Of("gateway")[0], 2)
	testkit.Eventually(t, "the status has dropped it", func() bool { return !strings.Contains(s.Run("status", "notes"), "store accept") })
}

// withSpoiltIndex starts a store of 1,000 objects, in both copies of whose index some bits of one entry have flipped.
func withSpoiltIndex(t *testing.T, bits byte) (s *testcluster.Site, spoiltKey string) {
	s = testcluster.NewSite(t, testcluster.SiteOptions{OneAddress: true})
	disk := s.Add("store", "store")
	s.Add("controller", "controller")
	s.Must(s.Init("--tls=false"))
	disk.Start()
	get := func(key string) (bucket.Object, error) { return s.Bucket.Get(s.Context(), key) }
	var etags [][]byte
	for i := range 1000 {
		etag := testkit.Must(bucket.Insist(s.Context(), func(ctx context.Context) (string, error) {
			return s.Bucket.Put(ctx, fmt.Sprintf("k%03d", i), []byte(rand.Text()), bucket.Condition{})
		}))
		etags = append(etags, []byte(strings.Trim(etag, `"`)))
	}
	// A start writes the entries into tables.
	disk.Stop()
	disk.Start()
	testkit.Must(rig.Poll(s.Context(), func() (bucket.Object, error) { return get("k500") }, func(bucket.Object) bool { return true }))
	disk.Stop()
	// Compression can hide an ETag, so the damage goes to one that shows in both copies.
	having := func(etag []byte) []string {
		return slices.DeleteFunc(testkit.Must(filepath.Glob(filepath.Join(disk.Dir, "index", "*.sst"))), func(path string) bool { return !bytes.Contains(testkit.Must(os.ReadFile(path)), etag) })
	}
	lost := 500 + slices.IndexFunc(etags[500:], func(etag []byte) bool { return len(having(etag)) == 2 })
	for _, path := range having(etags[lost]) {
		data := testkit.Must(os.ReadFile(path))
		data[bytes.Index(data, etags[lost])] ^= bits
		s.Must(os.WriteFile(path, data, 0o600))
	}

	disk.Start()
	return s, fmt.Sprintf("k%03d", lost)
}

func TestABitThatHasFlippedInBothCopiesOfTheIndexCostsNothing(t *testing.T) {
	t.Parallel()
	s, key := withSpoiltIndex(t, 1)
	testkit.Must(rig.Poll(s.Context(), func() (bucket.Object, error) { return s.Bucket.Get(s.Context(), key) }, func(bucket.Object) bool { return true }))
	if listed := testkit.Must(bucket.Insist(s.Context(), func(ctx context.Context) ([]bucket.Info, error) { return s.Bucket.List(ctx, "k", "") })); len(listed) != 1000 {
		t.Errorf("%d objects are listed", len(listed))
	}
}

func TestAnIndexThatCannotBeMendedStopsTheStoreUntilAPersonAccepts(t *testing.T) {
	t.Parallel()
	s, lostKey := withSpoiltIndex(t, 0x11)
	get := func(key string) (bucket.Object, error) { return s.Bucket.Get(s.Context(), key) }
	testkit.Must(rig.Poll(s.Context(), func() (string, error) {
		_, _ = get(lostKey) // The store meets the damage.
		return fmt.Sprint(get("k000")), nil
	}, func(answer string) bool { return strings.Contains(answer, "sluice store accept") }))
	t.Log(s.Run("store", "accept", "--yes"))
	listed := testkit.Must(bucket.Insist(s.Context(), func(ctx context.Context) ([]bucket.Info, error) { return s.Bucket.List(ctx, "k", "") }))
	if len(listed) < 700 || slices.ContainsFunc(listed, func(i bucket.Info) bool { return i.Key == lostKey }) {
		t.Errorf("%d objects are listed", len(listed))
	}
	testkit.Must(bucket.Insist(s.Context(), func(ctx context.Context) (string, error) {
		return s.Bucket.Put(ctx, lostKey, nil, bucket.Condition{IfAbsent: true})
	}))
}

// bucketFile returns a site's cluster file for an empty store that, like S3, has no positions and no calls of Sluice's own.
func bucketFile(t *testing.T, s *testcluster.Site) (file string, objects bucket.Bucket) {
	server := storetest.Start(t)
	proxy := httputil.NewSingleHostReverseProxy(testkit.Must(url.Parse(server.Config.Endpoints[0])))
	proxy.ErrorLog = log.New(io.Discard, "", 0)
	proxy.ModifyResponse = func(r *http.Response) error {
		r.Header.Del(wire.PositionHeader)
		r.Header.Del("Upgrade")
		return nil
	}
	mux := http.NewServeMux()
	mux.Handle("/"+server.Config.Bucket+"/", proxy)
	mux.Handle("/"+server.Config.Bucket, proxy)
	front := httptest.NewServer(mux)
	t.Cleanup(func() {
		for _, m := range s.Machines {
			m.Crash()
		}
		front.Close()
	})
	config, file := testkit.Must(cluster.ReadConfig(s.ClusterFile())), filepath.Join(s.Dir, "bucket.json")
	config.Store = server.Config
	config.Store.Endpoints, config.Store.Prefix = []string{front.URL}, "cells/"
	s.Must(cluster.WriteFile(file, config))
	return file, storetest.Open(t, config.Store)
}

func TestAClusterMovesToABucketWhichIsThenPutBack(t *testing.T) {
	s := servingSite(t)
	file, objects := bucketFile(t, s)
	roles, gateway := rolesOf(s), s.Of("gateway")[0]
	exitingDuring(t, roles, func() { s.Run("store", "move", "--to", file, "--yes") })
	older := map[string][]byte{}
	for _, info := range testkit.Must(objects.List(s.Context(), "", "")) {
		older[info.Key] = testkit.Must(objects.Get(s.Context(), info.Key)).Data
	}
	s.Must(os.Rename(file, s.ClusterFile()))
	start(roles)
	appendNote(t, s, gateway, 2)

	// The node runs on, with a history that the bucket no longer has.
	for _, m := range roles {
		m.Stop()
	}
	thaw := testcluster.Pause(s.Of("supervisor")[0].Nodes()...)
	for _, info := range testkit.Must(objects.List(s.Context(), "", "")) {
		s.Must(objects.Delete(s.Context(), info.Key))
	}
	for key, data := range older {
		testkit.Must(objects.Put(s.Context(), key, data, bucket.Condition{}))
	}
	thaw()
	wantRefused(t, "sluice store accept --loss", s.Of("controller")...)
	s.Run("store", "accept", "--loss", "--yes")
	start(roles)
	if notes := notesOf(s, "ada"); strings.Count(notes, `"x"`) != 1 {
		t.Errorf("the cell has %s", notes)
	}
	appendNote(t, s, gateway, 2)
}
