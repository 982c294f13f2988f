package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/samples"
	"sluice.dev/sluice/internal/testkit"
	"sluice.dev/sluice/internal/testkit/markers"
)

const pinboard = "./test/e2e/testdata/pinboard"

// pinning is a cluster whose fleet runs pinboard, and is compared at each release.
type pinning struct {
	*testcluster.Cluster
	t     *testing.T
	store record.Store
}

func startPinning(t *testing.T, nodes int, rollout string) pinning {
	t.Parallel()
	testcluster.SkipIfShort(t)
	p := pinning{Cluster: testcluster.Start(t, rig.Options{}), t: t}
	p.apply(nodes, rollout)
	p.Run("deploy", fleet, p.program("v1"), "--wait")
	p.store = record.Store{Bucket: testkit.Must(bucket.Open(testkit.Must(cluster.ReadContext(p.Rig.Context)).Store)), Clock: clock.System()}
	return p
}

func (p pinning) apply(nodes int, rollout string) {
	p.Apply(fmt.Sprintf("name: %s\nnodes: %d\nrollout: {watch: 0s, rehearse: 2s, %s}\n", fleet, nodes, rollout))
}

func (p pinning) program(version string) string {
	return testcluster.Program(p.t, pinboard, "-X main.version="+version)
}

func (p pinning) send(method, path, body string) {
	p.t.Helper()
	if got := p.Do(testcluster.Request{Fleet: fleet, Method: method, Path: path, Body: body}); got.Status != http.StatusOK {
		p.t.Fatalf("%s %s: %v", method, path, got)
	}
}

// pin gives a cell two notes, and deletes the first.
func (p pinning) pin(cell, text string) {
	p.send(http.MethodPost, "/"+cell+"/notes", text)
	p.send(http.MethodPost, "/"+cell+"/notes", text)
	p.send(http.MethodDelete, "/"+cell+"/notes/1", "")
}

// stored returns the ETags of the samples' objects and that of their index.
func (p pinning) stored() (objects []string, index string) {
	for _, info := range testkit.Must(p.store.List(p.Context(), "data/", "")) {
		if strings.Contains(info.Key, "/"+samples.Prefix) {
			objects = append(objects, info.ETag)
		} else if strings.HasSuffix(info.Key, "/"+samples.IndexKey) {
			index = info.ETag
		}
	}
	return objects, index
}

func (p pinning) awaitStored(count int) {
	testcluster.Await(p.Cluster, func() ([]string, error) {
		objects, _ := p.stored()
		return objects, nil
	}, func(objects []string) bool { return len(objects) == count })
}

// wantHeld deploys a program that must come to wait, with some words in what is printed.
func (p pinning) wantHeld(version string, words ...string) {
	p.t.Helper()
	p.wantProgramHeld(p.program(version), words...)
}

func (p pinning) wantProgramHeld(program string, words ...string) {
	p.t.Helper()
	out, err := p.Rig.Run(p.Context(), "deploy", fleet, program, "--wait")
	exit, _ := errors.AsType[*rig.ExitError](err)
	if exit == nil || exit.Code != 1 {
		p.t.Fatalf("%s printed %s, and ended with %v", program, out, err)
	}
	for _, want := range words {
		if said := string(out) + exit.Stderr; !strings.Contains(strings.Join(strings.Fields(said), " "), want) {
			p.t.Fatalf("want %q in:\n%s", want, said)
		}
	}
}

func TestARareRouteIsComparedAfterDeploysAndARestart(t *testing.T) {
	p := startPinning(t, 2, "")
	p.pin("ada", "hello")
	p.awaitStored(2)
	p.Run("deploy", fleet, p.program("v2"), "--wait")
	p.Restart()
	p.Await(fleet, rig.Status.Ready)
	p.Run("deploy", fleet, p.program("v3"), "--wait")
	p.wantHeld("wipes", "DELETE /notes/{id} rows.notes.removed length")
	p.wantExplained()
	p.Run("rollback", fleet, "--wait")
	p.Restart()
	p.Await(fleet, rig.Status.Ready)
	p.wantHeld("wipes", "DELETE /notes/{id} rows.notes.removed length")
}

// wantExplained checks what an admin sees of a release that wipes ada's notes.
func (p pinning) wantExplained() {
	dir := filepath.Join(p.t.TempDir(), "samples")
	said := p.Run("rollout", "diff", fleet, "--save", dir)
	p.t.Log(said)
	for _, want := range []string{"of cell ada", "DELETE /ada/notes/1", `  rows.notes.removed: id=1 text="hello"`, `+ rows.notes.removed: id=2 text="hello"`} {
		if !strings.Contains(said, want) {
			p.t.Errorf("`rollout diff` lacks %q", want)
		}
	}
	p.Run("cell", "import", fleet, "replayed", filepath.Join(dir, "1", "cell.db"))
	if notes := p.Run("cell", "query", fleet, "replayed", "SELECT group_concat(id) FROM notes"); !strings.Contains(notes, "1,2") {
		p.t.Errorf("the saved cell is not as the request found it: %s", notes)
	}
	if trail := p.Run("audit", fleet); !strings.Contains(trail, "rollout diff --save") {
		p.t.Errorf("the audit trail has only:\n%s", trail)
	}
}

func TestStoredSamplesAreUnreadableAndGoWithAPurgeOrWhenTheyExpire(t *testing.T) {
	p := startPinning(t, 1, "")
	cell, text := markers.New(), markers.New()
	p.pin(cell, markers.Row(text))
	p.send(http.MethodPost, "/bob/notes", "hello")
	p.send(http.MethodGet, "/bob/peek?at="+cell, "")
	p.awaitStored(5) // Each of the two cells has a POST. The others are the DELETE, the GET and its question.
	for marker, keys := range testkit.Must(markers.InStore(p.Context(), p.store.Bucket, "", cell, text)) {
		if strings.Contains(strings.Join(keys, " "), "/sample") {
			t.Errorf("%s can be read in %v", marker, keys)
		}
	}
	p.Run("cell", "delete", fleet, cell, "--purge", "--yes", "--wait")
	if objects, _ := p.stored(); len(objects) != 1 {
		t.Errorf("the purge has left %d samples", len(objects))
	}
	p.apply(1, "keepSamples: 1s")
	p.awaitStored(0)
}

func TestWithSamplesInMemoryOnlyAnUntestedRouteHoldsAReleaseUntilItIsCalled(t *testing.T) {
	p := startPinning(t, 1, "keepSamples: 0s")
	p.pin("ada", "hello")
	p.Run("deploy", fleet, p.program("v2"), "--wait")
	p.wantHeld("v3", "DELETE /notes/{id} - unfinished", "untested")
	p.pin("bob", "hello")
	p.Await(fleet, rig.Status.Ready)
	if objects, index := p.stored(); objects != nil || index != "" {
		t.Errorf("the store has %d samples, and the index %q", len(objects), index)
	}
}

func TestTheSamplesOfAProgramOfTheLastReleaseAreComparedAndPassNothingUnseen(t *testing.T) {
	p := startPinning(t, 1, "")
	dir, released := t.TempDir(), testcluster.SourceOfVersion(t, lastRelease)
	// That version's source lacks the app.
	overlay := fmt.Sprintf(`{"Replace": {%q: %q}}`, filepath.Join(released, pinboard, "main.go"), testkit.Must(filepath.Abs("testdata/pinboard/main.go")))
	p.Must(os.WriteFile(filepath.Join(dir, "overlay"), []byte(overlay), 0o600))
	p.Must(rig.Build(p.Context(), released, pinboard, filepath.Join(dir, "old"), "", "-overlay", filepath.Join(dir, "overlay")))
	p.Run("deploy", fleet, filepath.Join(dir, "old"), "--wait")
	p.pin("ada", "hello")
	p.wantHeld("wipes", "DELETE /notes/{id} rows.notes.removed length")
	p.Run("deploy", fleet, p.program("v2"), "--wait")
	p.wantHeld("wipes", "DELETE /notes/{id} rows.notes.removed length") // The samples that the older program stored are used.
}

func TestADamagedIndexCostsOnlyItsSamplesAndADeletedFleetLeavesNone(t *testing.T) {
	p := startPinning(t, 1, "")
	p.pin("ada", "hello")
	p.awaitStored(2)
	p.Run("deploy", fleet, p.program("v2"), "--wait") // By its end, the index has them.
	for _, info := range testkit.Must(p.store.List(p.Context(), "data/", "")) {
		if strings.HasSuffix(info.Key, "/"+samples.IndexKey) {
			testkit.Must(p.store.Bucket.Put(p.Context(), info.Key, []byte("damaged"), bucket.Condition{}))
		}
	}
	p.Restart()
	p.Await(fleet, rig.Status.Ready)
	p.awaitStored(0)
	p.wantHeld("v3", "(every route) - unfinished")
	p.pin("bob", "hello")
	p.Await(fleet, rig.Status.Ready)
	p.awaitStored(2)
	p.Run("fleet", "delete", fleet, "--yes")
	testcluster.Await(p.Cluster, func() (bool, error) {
		objects, index := p.stored()
		return objects == nil && index == "", nil
	}, func(gone bool) bool { return gone })
}
