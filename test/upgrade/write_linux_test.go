package upgrade

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/ncruces/go-sqlite3/driver"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/testkit"
)

// written is what an earlier build was told to store.
type written struct {
	At time.Time
	// Items are by fleet, cell and key.
	Items map[string]map[string]map[string]string
	// Newest is each fleet's last release.
	Newest map[string]int
	// Past is zero if the build kept no history.
	Past past
}

const (
	secret  = "a secret\nof two lines"
	setting = "a setting"
	// splitAt is a size for which a fleet that was made with one node has too few ranges.
	splitAt = 5
	// farFuture is a Unix time in the year 2200.
	farFuture = 7258118400
)

// build is Sluice, and the app as built with its library: healthy, and failing every request.
type build struct{ version, sluice, good, bad string }

func buildRelease(t *testing.T, version string) build {
	source := testcluster.SourceOfVersion(t, version)
	b := build{version, filepath.Join(source, "sluice"), filepath.Join(source, "good"), filepath.Join(source, "bad")}
	for _, err := range []error{
		os.CopyFS(filepath.Join(source, "keeper"), os.DirFS("testdata/keeper")),
		rig.BuildSluice(t.Context(), source, b.sluice),
		rig.Build(t.Context(), source, "./keeper", b.good, "-X main.version=old"),
		rig.Build(t.Context(), source, "./keeper", b.bad, "-X main.version=bad"),
	} {
		if err != nil {
			t.Fatal(err)
		}
	}
	return b
}

// write has an earlier build store one of everything. It leaves the fleet "steady" at rest, with a preview,
// and the fleet "stuck" with split ranges and a rollout that has stopped at a verdict. The last writes are only in logs.
func (s *site) write(old build) {
	s.Rig.Sluice = old.sluice
	s.Must(s.Init())
	s.Join(s.Machines...)
	s.written = written{Items: map[string]map[string]map[string]string{}, Newest: map[string]int{}}

	for _, fleet := range []string{steady, stuck} {
		s.Apply(fleetFile(fleet, 1, "0s"))
		s.Run("deploy", fleet, old.good, "--wait")
		s.fill(fleet, "first")
		s.mustPut(fleet, "large", "value", strings.Repeat("0123456789abcdef", 50_000))
		s.mustPut(fleet, "naïve ✓/with a slash", "key", "value")
		s.importFile(fleet, "imported")
		s.ask(fleet, "POST /timed/timers/far?at="+fmt.Sprint(farFuture), "too early")
		s.mustPut(fleet, "timed", "key", "value")
		// Each of these releases moves the cells, and so their logs become packs.
		s.Run("env", "set", fleet, "SETTING="+setting, "--wait")
		s.fill(fleet, "second")
		set := s.Rig.Command(s.Context(), "secret", "set", fleet, "SECRET", "--wait")
		set.Stdin = strings.NewReader(secret)
		s.Must(set.Run())
	}
	if s.confines() {
		s.Run("preview", "create", steady, "trial", old.good, "--ttl", "87600h", "--wait")
		s.fill(preview, "first")
	}

	s.Apply(fleetFile(stuck, splitAt, "1h"))
	testcluster.Await(s.Cluster, func() (string, error) { return s.Run("events", stuck), nil }, func(events string) bool { return strings.Contains(events, "splitting") })
	s.Await(stuck, func(status rig.Status) bool { return status.Ready() && status.Nodes == splitAt })
	if old.version < "0.4.0" {
		s.Run("deploy", stuck, old.bad)
	} else {
		s.Run("deploy", stuck, old.bad, "--accept", "all") // Else the comparison would hold it, before any verdict.
	}
	s.Await(stuck, func(status rig.Status) bool {
		s.fill(stuck, "third")
		return status.Phase == "Paused" && strings.Contains(s.Run("rollout", "history", stuck), "Bad")
	})
	s.Apply(fleetFile(stuck, splitAt, "0s"))

	if old.version != "0.1.0" {
		s.writePast(old)
	}

	s.fill(steady, "third")
	s.mustPut(steady, "deleted", "key", "value")
	s.Run("cell", "delete", steady, "deleted", "--yes")
	delete(s.written.Items[steady], "deleted")
	socket := s.dial(steady, "/talking/live?state=of+the+old+socket")
	s.t.Cleanup(func() { _ = socket.CloseNow() })
	s.mustPut(steady, "talking", "key", "value")
	if first := s.keyedPut("once"); first.Body != "stored by old" {
		s.t.Fatalf("a write with a key got %+v", first)
	}
	s.expect(steady, "keyed")["key"] = "once"
	s.written.At = time.Now()
	s.ask(steady, "POST /due/timers/due?at=1", "fired")
	s.expect(steady, "due")["due"] = "fired"
	for fleet := range s.written.Items {
		s.written.Newest[fleet] = testkit.Must(s.Rig.Status(s.Context(), fleet)).Release
	}
}

func fleetFile(name string, nodes int, watch string) string {
	return fmt.Sprintf("name: %s\nnodes: %d\nrollout: {watch: %s}\npreviews: {maxTTL: 87600h}\n", name, nodes, watch)
}

// fill adds, changes and deletes an item in each of some cells, unless a bad release has the cell.
func (s *site) fill(fleet, round string) {
	for i := range 40 {
		cell := fmt.Sprint("cell-", i)
		if s.put(fleet, cell, round, strings.Repeat(cell, i*i)) && s.put(fleet, cell, "changed", round) && s.put(fleet, cell, "gone", cell) &&
			s.call(fleet, "DELETE /"+cell+"/items/gone", "", nil).Status == http.StatusOK {
			delete(s.expect(fleet, cell), "gone")
		}
	}
}

func (s *site) importFile(fleet, cell string) {
	path := filepath.Join(s.t.TempDir(), "import.db")
	db := testkit.Must(driver.Open("file:" + path))
	testkit.Must(db.Exec(`PRAGMA page_size = 8192; PRAGMA auto_vacuum = incremental; PRAGMA user_version = 1;
		CREATE TABLE items (key TEXT PRIMARY KEY, value TEXT NOT NULL); INSERT INTO items VALUES ('from', 'a file')`))
	s.Must(db.Close())
	s.Run("cell", "import", fleet, cell, path)
	s.expect(fleet, cell)["from"] = "a file"
	s.mustPut(fleet, cell, "after", "the import")
}

func (s *site) dial(fleet, path string) *websocket.Conn {
	socket, _, err := websocket.Dial(s.Context(), "ws://"+s.Rig.Gateway+path, &websocket.DialOptions{Host: fleet + ".localhost"})
	s.Must(err)
	return socket
}

// TestWriteFixture makes a fixture:
//
//	go test ./test/upgrade -run WriteFixture -write VERSION
func TestWriteFixture(t *testing.T) {
	if *write == "" {
		t.Skip("needs -write")
	}
	old := buildRelease(t, *write)
	s := newSite(t, old.sluice)
	s.write(old)
	store := s.Of("store")[0]
	for _, role := range []string{"controller", "supervisor", "gateway"} {
		for _, m := range s.Of(role) {
			m.Crash()
		}
	}
	// Programs are megabytes each, and no later build can run them.
	for _, program := range testkit.Must(s.Bucket.List(s.Context(), "programs/", "")) {
		s.Must(s.Bucket.Delete(s.Context(), program.Key))
	}
	store.Stop()
	s.Must(os.WriteFile(filepath.Join(s.Dir, writtenFile), testkit.Must(json.Marshal(s.written)), 0o600))
	pack := exec.Command("tar", "-czSf", filepath.Join("testdata", *write+".tar.gz"), "--owner=0", "--group=0", "--numeric-owner", "--exclude=programs", "-C", s.Dir, ".")
	if output, err := pack.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
}
