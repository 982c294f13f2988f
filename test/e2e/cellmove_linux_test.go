package e2e

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/testkit"
)

// followers add notes to one cell, each under a key, and go wherever they are sent.
type followers struct {
	t *testing.T
	// clusters has each by the end of its fleet's URL.
	clusters map[string]*testcluster.Cluster
	stop     atomic.Bool
	running  sync.WaitGroup

	mu sync.Mutex
	// acked has the text of each acknowledged note, by its number.
	acked   map[int]string
	longest time.Duration
}

func portOf(address string) string { return address[strings.LastIndex(address, ":"):] }

func (f *followers) write(at *testcluster.Cluster, text string) *testcluster.Cluster {
	for began := time.Now(); time.Since(began) < testcluster.Patience; {
		request := testkit.Must(http.NewRequestWithContext(f.t.Context(), http.MethodPost, "http://"+at.Rig.Gateway+"/alice/notes", strings.NewReader(text)))
		request.Host, request.Header["Idempotency-Key"] = rig.Host(fleet), []string{text}
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			f.t.Error(err)
			return at
		}
		body, _ := io.ReadAll(response.Body) // A cut answer is no JSON.
		response.Body.Close()
		var note struct{ Seq int }
		switch status := response.StatusCode; {
		case status == http.StatusGone:
			at = f.clusters[portOf(response.Header.Get("Sluice-Moved-To"))]
		case status == http.StatusServiceUnavailable, status == http.StatusGatewayTimeout:
		case status != http.StatusCreated || json.Unmarshal(body, &note) != nil:
			f.t.Errorf("a note got %d %s", status, body)
			return at
		default:
			f.mu.Lock()
			defer f.mu.Unlock()
			if other, taken := f.acked[note.Seq]; taken && other != text {
				f.t.Errorf("%s and %s are both note %d", other, text, note.Seq)
			}
			f.acked[note.Seq], f.longest = text, max(f.longest, time.Since(began))
			return at
		}
	}
	f.t.Errorf("%s was never acknowledged", text)
	return at
}

// awaitMore returns the longest wait for a note since it was last called.
func (f *followers) awaitMore() (longest time.Duration) {
	count := func() int {
		f.mu.Lock()
		defer f.mu.Unlock()
		longest, f.longest = max(longest, f.longest), 0
		return len(f.acked)
	}
	want := count() + 40
	testkit.Eventually(f.t, "more notes are acknowledged", func() bool { return count() >= want })
	return longest
}

func TestACellMovesToAnotherClusterAndBackUnderTraffic(t *testing.T) {
	east := testcluster.Start(t, rig.Options{Hosts: 1})
	west := east.Beside()
	east.ServeNotes(1)
	west.ServeNotes(1)
	move := func(to *testcluster.Cluster, more ...string) []string {
		return append([]string{"cell", "move", fleet, "alice", "--to-context", to.Rig.Context}, more...)
	}
	f := &followers{t: t, acked: map[int]string{}, clusters: map[string]*testcluster.Cluster{portOf(east.Rig.Gateway): east, portOf(west.Rig.Gateway): west}}
	f.write(east, "first")
	for client := range 4 {
		f.running.Go(func() {
			for i, at := 0, east; !f.stop.Load() && !t.Failed(); i++ {
				at = f.write(at, fmt.Sprint("note-", client, "-", i))
			}
		})
	}
	stop := func() {
		f.stop.Store(true)
		f.running.Wait()
	}
	defer stop()
	f.awaitMore()
	before, after := filepath.Join(t.TempDir(), "before"), filepath.Join(t.TempDir(), "after")
	east.Run("backup", "create", fleet, before)
	east.Run(move(west)...)
	t.Logf("the longest wait in the move was %v", f.awaitMore())
	f.write(east, "first")
	wantRefusal(t, east, "too late", move(west, "--cancel")...)
	wantRefusal(t, east, "has moved", "cell", "delete", fleet, "alice", "--purge", "--yes")

	east.Run("backup", "create", fleet, after)
	east.Run("backup", "restore", fleet, before, "--replace")
	wantAnswer(t, east, get("/alice/notes"), http.StatusGone, "the cell has moved to")
	east.Apply("name: copy\nnodes: 1\nrollout: {watch: 0s}\n")
	east.Run("deploy", "copy", testcluster.Notes(t, "v2"), "--wait")
	east.Run("backup", "restore", "copy", after)
	wantAnswer(t, east, testcluster.Request{Fleet: "copy", Method: http.MethodGet, Path: "/alice/notes"}, http.StatusGone, "the cell has moved to")
	wantRefusal(t, west, "different programs", move(east, "--to-fleet", "copy")...)

	// The way back loses the new place's node, the old place's leader and then the command, while the cell is frozen.
	node := east.AwaitProcess(func(p rig.Process) bool { return p.Role == "node" && p.Fleet == fleet })
	back := west.Rig.Command(west.Context(), move(east)...)
	west.Must(back.Start())
	testkit.Eventually(t, "the cell is frozen", func() bool { return strings.Contains(west.Run("events", fleet), "cell move freeze") })
	west.Must(node.Kill(west.Context()))
	west.Must(west.AwaitProcess(func(p rig.Process) bool { return p.Leader }).Kill(west.Context()))
	_ = back.Process.Kill() // It may have ended.
	_ = back.Wait()
	west.Run(move(east)...)
	f.awaitMore()
	stop()

	var stored struct{ Rows [][]any }
	east.Must(json.Unmarshal([]byte(east.Run("cell", "query", fleet, "alice", "SELECT seq, text FROM notes", "--json")), &stored))
	if len(stored.Rows) != len(f.acked) {
		t.Errorf("the cell has %d notes, and %d were acknowledged", len(stored.Rows), len(f.acked))
	}
	for _, row := range stored.Rows {
		if seq := int(row[0].(float64)); f.acked[seq] != row[1] {
			t.Fatalf("note %d is %v, and was acknowledged as %q", seq, row[1], f.acked[seq])
		}
	}
	t.Logf("%d notes were acknowledged", len(f.acked))
	wantAnswer(t, west, get("/alice/notes"), http.StatusGone, "the cell has moved to")
}
