package e2e

import (
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/controller/admin"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/lease"
)

// A running cluster of this version must upgrade unnoticed.
const lastRelease = "0.6.0"

// The fleet "notes" is under checked traffic from beginning to end, and has enough nodes to use relays.
// The fleet "past" has a history that the version wrote, with a bad release in it.
func TestTheLastReleaseIsUpgradedUnnoticed(t *testing.T) {
	t.Parallel()
	released, ours := buildOfVersion(t, lastRelease), thisBuild(t)
	harmful := filepath.Join(t.TempDir(), "notes")
	if err := rig.BuildNotes(t.Context(), filepath.Dir(released.sluice), harmful, rig.Notes{Version: "bad", Fault: "overwrite"}); err != nil {
		t.Fatal(err)
	}
	s := serveSite(t, released)
	s.Apply("name: notes\nnodes: 4\nrollout: {watch: 0s}\n")
	s.Await(fleet, func(status rig.Status) bool { return status.Ready() && status.Nodes == 4 })
	past := writePast(s, released, harmful)

	s.upgradeRoles(ours)
	past.wantHistory("with the roles upgraded")
	past.write("later", "by the old app under the new roles")

	s.rebuildApp(ours)
	s.Run("deploy", pastFleet, ours.notes, "--wait")
	past.wantHistory("with the app rebuilt")
	past.write("later", "by the rebuilt app")

	s.subscribed(func() { s.Run("rollback", fleet, "--wait") })
	s.wantVersion(released.name)
	s.subscribed(func() { s.Run("deploy", fleet, ours.notes, "--wait") })
	s.subscribed(func() { s.Run("env", "set", fleet, "A=1", "--wait") })
	s.subscribed(func() { s.Run("rollback", fleet, "--wait") })
	s.wantVersion(ours.name)
	if s.willedLeases() == 0 {
		t.Error("no rollout has made a will")
	}
	s.subscribed(func() { s.Run("rollback", fleet, "--to", "1", "--wait") })
	s.wantVersion(released.name)
	s.Run("env", "set", pastFleet, "A=1", "--wait")
	past.wantHistory("after another rollout")
	s.wantNoFailure()
}

// willedLeases counts those of the fleet that name their holders only through wills.
func (s servingSite) willedLeases() (n int) {
	described, err := admin.Describe.Call(s.Context(), s.Admin, admin.Ref{Fleet: fleet})
	s.Must(err)
	leases, err := lease.All(s.Context(), record.Store{Bucket: bucket.Within(s.Bucket, cluster.DataPrefix(described.ID)), Clock: clock.System()})
	s.Must(err)
	for _, l := range leases {
		if l.Value.Wills > 0 {
			n++
		}
	}
	return n
}

const pastFleet = "past"

// recordedPast is what the cells of a fleet held at some moments.
type recordedPast struct {
	site    servingSite
	moments []moment
}

type moment struct {
	at time.Time
	// notes has the answer to a query of each cell.
	notes map[string]string
}

var pastCells = []string{"harmed", "only-read", "untouched", "later"}

const allNotes = "SELECT group_concat(text, '|') FROM notes"

// writePast has release 2 blank one cell's notes and only read another's. Release 3 is the rollback.
func writePast(s servingSite, good build, harmful string) *recordedPast {
	p := &recordedPast{site: s}
	s.Apply("name: past\nnodes: 2\nrollout: {watch: 0s}\n")
	s.Run("deploy", pastFleet, good.notes, "--wait")
	for _, cell := range pastCells {
		p.post(cell, "first")
	}
	p.record()
	s.Run("deploy", pastFleet, harmful, "--wait", "--accept", "all")
	p.post("harmed", "second")
	// The answer to a request with a key is saved in its cell, though the app changed nothing.
	s.Do(testcluster.Request{Fleet: pastFleet, Method: http.MethodPut, Path: "/only-read/notes", Header: http.Header{"Idempotency-Key": {"k"}}})
	p.record()
	s.Run("rollback", pastFleet, "--wait")
	p.post("only-read", "after the rollback")
	p.write("untouched", "after the rollback")
	return p
}

func (p *recordedPast) post(cell, text string) {
	p.site.t.Helper()
	if a := p.site.Do(testcluster.Request{Fleet: pastFleet, Method: http.MethodPost, Path: "/" + cell + "/notes", Body: text}); a.Status != http.StatusCreated {
		p.site.t.Fatalf("a write to %s got %+v", cell, a)
	}
}

func (p *recordedPast) write(cell, text string) {
	p.post(cell, text)
	p.record()
}

// record notes the next whole second as a moment, and waits for it.
func (p *recordedPast) record() {
	m := moment{time.Now().Truncate(time.Second).Add(time.Second), map[string]string{}}
	for _, cell := range pastCells {
		m.notes[cell] = p.query(cell)
	}
	p.moments = append(p.moments, m)
	time.Sleep(time.Until(m.at))
}

func (p *recordedPast) query(cell string, flags ...string) string {
	return strings.TrimSpace(p.site.Run(append([]string{"cell", "query", pastFleet, cell, allNotes}, flags...)...))
}

func (p *recordedPast) wantHistory(when string) {
	p.site.t.Helper()
	want := func(cell, which, got, want string) {
		if got != want {
			p.site.t.Errorf("%s, the cell %s %s has %q, want %q", when, cell, which, got, want)
		}
	}
	for _, cell := range pastCells {
		for i, m := range p.moments {
			want(cell, fmt.Sprint("at moment ", i), p.query(cell, "--at", m.at.UTC().Format(time.RFC3339)), m.notes[cell])
		}
		want(cell, "now", p.query(cell), p.moments[len(p.moments)-1].notes[cell])
	}
	want("harmed", "before release 2", p.query("harmed", "--before-release", "2"), p.moments[0].notes["harmed"])
}
