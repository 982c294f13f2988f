package restorer

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/controller/sweep"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
	"sluice.dev/sluice/internal/protocol/letters"
)

const secretName = "alice@example.com"

// stage is a fleet of one cell. The node "holder" has it, and the node "idle" has none.
type stage struct {
	t     *testing.T
	store *bucket.Memory
	addrs map[string]string
	work  sync.WaitGroup

	mu   sync.Mutex
	now  time.Time
	said map[string]cellops.Notice
	// stalled keeps the cell from being restored, deaf keeps the idle node from acknowledging, and stranded takes the holder away.
	stalled, deaf, stranded bool
	// unsettled makes the holder fail to settle mail.
	unsettled bool
	// unmatched says that no statement returns a row in the cell.
	unmatched bool
	// named says that the cell has not been purged.
	named  bool
	orders int
	// share is the last order's part of the byte budget.
	share int64
	// lastRestore, requeues and progress are those of the fleet's record.
	lastRestore, requeues int
	progress              fleet.Progress
	// queuedUnder has the count of requeues that the record had at each order to queue letters again.
	queuedUnder []int
	// releases follow the first three.
	releases []fleet.Release
}

func newStage(t *testing.T) *stage {
	s := &stage{t: t, store: bucket.NewMemory(), addrs: map[string]string{}, now: time.Now(), said: map[string]cellops.Notice{}, stalled: true}
	for _, name := range []string{"holder", "idle"} {
		server := httptest.NewServer(s.node(name))
		t.Cleanup(server.Close)
		s.addrs[name] = server.Listener.Addr().String()
	}
	t.Cleanup(s.work.Wait)
	return s
}

func (s *stage) locked(f func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f()
}

func (s *stage) node(name string) http.Handler {
	mux, notYet := http.NewServeMux(), errors.New("not yet")
	rpc.HandleCommand(mux, cellops.NoticePath, func(_ context.Context, notice cellops.Notice) (err error) {
		s.locked(func() {
			if s.deaf && name == "idle" {
				err = notYet
			} else {
				s.said[name] = notice
			}
		})
		return err
	})
	rpc.HandleCommand(mux, cellops.NarrowHoldPath, func(context.Context, cellops.NarrowHold) error { return nil })
	rpc.Handle(mux, cellops.FindPath, func(_ context.Context, o cellops.Find) (found cellops.Found, _ error) {
		s.locked(func() {
			if o.Where == "" || !s.unmatched {
				found.Findings = []cellops.Finding{{Cell: secretName, Decision: cellops.Decision{Verdict: cellops.Take}}}
			}
		})
		return found, nil
	})
	rpc.Handle(mux, cellops.TakeBackPath, func(_ context.Context, o cellops.TakeBack) (tally cellops.Tally, err error) {
		s.locked(func() {
			s.share = o.BytesPerSecond
			if s.orders++; !s.said["holder"].Restoring(o.ID) && !s.deaf {
				s.t.Error("a cell is to be restored before its node holds its mail")
			}
			if s.stalled {
				err = notYet
			}
		})
		return cellops.Tally{Restored: len(o.Moves)}, err
	})
	rpc.Handle(mux, letters.ChangesPath, func(_ context.Context, o letters.ChangesOrder) (_ letters.ChangesAnswer, err error) {
		s.locked(func() {
			if s.unsettled {
				err = notYet
			}
		})
		return letters.ChangesAnswer{Done: len(o.Moves)}, err
	})
	rpc.Handle(mux, letters.AgainPath, func(context.Context, letters.AgainOrder) (string, error) {
		s.locked(func() { s.queuedUnder = append(s.queuedUnder, s.requeues) })
		return "", nil
	})
	rpc.Handle(mux, cellops.NameCellsPath, func(context.Context, cellops.NameCells) (cells []cellops.NamedCell, _ error) {
		s.locked(func() {
			if s.named {
				cells = []cellops.NamedCell{{Name: secretName}}
			}
		})
		return cells, nil
	})
	return mux
}

func (s *stage) Record() (fleet.Fleet, uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	releases := append([]fleet.Release{{Number: 1}, {Number: 2}, {Number: 3, RollbackTo: 1}}, s.releases...)
	return fleet.Fleet{Name: "notes", LastRestore: s.lastRestore, Requeues: s.requeues, Spec: fleet.DefaultSpec(), Releases: releases, Progress: s.progress}, uint64(1 + s.requeues)
}

func (s *stage) Nodes() (nodes Nodes) {
	s.locked(func() {
		nodes.Live = []Node{{Holder: sweep.Holder{Node: lease.Node{Name: "idle", Release: 3}}}}
		if s.stranded {
			nodes.Stranded = cellops.Damaged{keyspace.Root: "a pack is missing"}
		} else {
			nodes.Live = append(nodes.Live, Node{Holder: sweep.Holder{Node: lease.Node{Name: "holder", Release: 3}, Ranges: []keyspace.Range{keyspace.Root}}})
		}
	})
	return nodes
}

func (s *stage) Call(ctx context.Context, n Node, _ time.Duration, do func(context.Context, cellops.Node) error) error {
	client := rpc.NewClient(rpc.Credentials{})
	defer client.Close()
	return do(ctx, cellops.Node{Client: client, Addr: s.addrs[n.Name]})
}

func (s *stage) Amend(_ context.Context, change func(fleet.Fleet) fleet.Fleet) error {
	f, _ := s.Record()
	f = change(f)
	s.locked(func() { s.lastRestore, s.requeues = f.LastRestore, f.Requeues })
	return nil
}

func (*stage) Budget() int64    { return 1 }
func (*stage) Changed()         {}
func (*stage) Event(string)     {}
func (s *stage) Spawn(f func()) { s.work.Go(f) }

func (s *stage) lead(epoch uint64) *Restorer {
	r := New(s.t.Context(), Config{
		Fleet: s, Epoch: epoch, Store: record.Store{Bucket: s.store, Clock: clock.System()}, Log: slog.Default(),
		Now: func() (now time.Time) {
			s.locked(func() { now = s.now })
			return now
		},
	})
	s.Spawn(r.Run)
	return r
}

// begin returns once the restore has given an order to take the cell back.
func (s *stage) begin(r *Restorer) int {
	query := Query{Request: fleet.RestoreRequest{Scope: cellops.Scope{Point: cellops.Point{BeforeRelease: 2}}}, Names: []string{secretName}}
	return s.beginFor(r, query)
}

func (s *stage) beginFor(r *Restorer, query Query) int {
	id, err := r.Begin(s.t.Context(), Order{Query: query, Key: "key"})
	if err != nil {
		s.t.Fatal(err)
	}
	for ordered := false; !ordered; time.Sleep(time.Millisecond) {
		s.locked(func() { ordered = s.orders > 0 })
	}
	return id
}

// await returns the restore once its description has some words.
func (s *stage) await(r *Restorer, id int, words string) fleet.RestoreStatus {
	s.t.Helper()
	for deadline := time.Now().Add(20 * time.Second); ; time.Sleep(time.Millisecond) {
		status, err := r.Await(s.t.Context(), id, func(fleet.Restore) bool { return true })
		if strings.Contains(status.String(), words) {
			return status
		}
		if err != nil || time.Now().After(deadline) {
			s.t.Fatalf("got %v and %v, want %q", status, err, words)
		}
	}
}

func TestACancelEndsOnlyOnceEveryNodeRefusesOrders(t *testing.T) {
	s := newStage(t)
	first := s.lead(1)
	id := s.begin(first)
	s.locked(func() { s.deaf = true })
	if cancelled, err := first.Cancel(t.Context(), id, false); !cancelled || err != nil {
		t.Fatal(cancelled, err)
	}
	if status := s.await(first, id, "waiting for node idle"); status.Phase != fleet.RestoreSettling {
		t.Fatalf("a node may still take its orders, and it is %s", status.Phase)
	}
	first.Close()
	second := s.lead(2)
	s.await(second, id, "waiting for node idle")
	s.locked(func() { s.deaf = false })
	s.await(second, id, "cancelled after 0 of 1")
	for name, notice := range s.said {
		if notice.Over != id || len(notice.Holds) > 0 {
			t.Errorf("it has ended, and node %s knows only %+v", name, notice)
		}
	}
}

// The next leader may give cells to a new node before it has read that a restore is under way.
func TestANewNodeHoldsEveryCellUntilTheLeaderKnowsOfItsRestores(t *testing.T) {
	s := newStage(t)
	first := s.lead(1)
	s.begin(first)
	heard := first.Notice()
	first.Close()
	next := New(t.Context(), first.Config)
	next.Epoch = 2
	if early := next.Notice(); early == nil || !early.HoldsAll || early.Version == 0 || early.Version >= heard.Version {
		t.Fatalf("nodes are told %+v, and those of the last leader have heard %+v", early, heard)
	}
	s.Spawn(next.Run)
	s.await(next, 1, "restoring")
	if later := next.Notice(); later.HoldsAll || !later.Restoring(1) {
		t.Errorf("once the record is read, nodes are told %+v", later)
	}
}

func TestARestoreWaitsForADamagedRangeToBePutBack(t *testing.T) {
	s := newStage(t)
	r := s.lead(1)
	id := s.begin(r)
	s.locked(func() { s.stranded = true })
	s.await(r, id, "until a damaged object is put back")
	s.locked(func() { s.stranded, s.stalled = false, false })
	if status := s.await(r, id, "1 cells restored"); !status.Complete() {
		t.Errorf("it ended as %v", status)
	}
}

func TestSavedPlansHaveNoNamesAndGoWithTheHistory(t *testing.T) {
	s := newStage(t)
	first := s.lead(1)
	id := s.begin(first)
	first.Close()
	s.locked(func() { s.stalled = false })
	r := s.lead(2)
	s.await(r, id, "1 cells restored")
	stored := func(prefix string) int {
		listed, _ := s.store.List(t.Context(), prefix, "")
		for _, info := range listed {
			if object, _ := s.store.Get(t.Context(), info.Key); strings.Contains(string(object.Data), "alice") {
				t.Errorf("%s has the cell's name", info.Key)
			}
		}
		return len(listed)
	}
	if r.tidy(0); stored("") != 4 {
		t.Fatalf("%d objects are stored, want the record, its copy, the selection and the plan", stored(""))
	}
	s.locked(func() { s.now = s.now.Add(fleet.DefaultSpec().History + time.Minute) })
	r.tidy(0)
	if list, _ := r.List(t.Context()); len(list) > 0 || stored(listsPrefix) > 0 {
		t.Errorf("past the history, there are %v and %d lists", list, stored(listsPrefix))
	}
}

func TestOnlyForceEndsARestoreWhoseMailCannotBeSettled(t *testing.T) {
	s := newStage(t)
	r := s.lead(1)
	id := s.begin(r)
	s.locked(func() { s.unsettled = true })
	for _, c := range []struct {
		force bool
		want  string
	}{{false, "being cancelled; trying again after node holder"}, {true, "cancelled after 0 of 1 cells (its mail is not settled"}} {
		if _, err := r.Cancel(t.Context(), id, c.force); err != nil {
			t.Fatal(err)
		}
		s.await(r, id, c.want)
	}
}

func TestNoIDIsGivenAgainOnceTheRecordIsLost(t *testing.T) {
	s := newStage(t)
	first := s.lead(1)
	id := s.begin(first)
	first.Close()
	s.work.Wait()
	if err := s.store.Delete(t.Context(), recordKey, copyKey); err != nil {
		t.Fatal(err)
	}
	if next := s.begin(s.lead(2)); next <= id {
		t.Errorf("restore %d follows restore %d", next, id)
	}
}

func TestARestoreKeepsItsHistoryAndFailsIfThatIsGone(t *testing.T) {
	s := newStage(t)
	s.locked(func() { s.named = true })
	r := s.lead(1)
	id := s.begin(r)
	if kept := r.Notice().History(time.Minute); kept < 24*time.Hour {
		t.Errorf("nodes keep %v during the restore", kept)
	}
	s.locked(func() { s.stalled = false }) // The holder then reports no changes to the mail of the cell that it has restored.
	s.await(r, id, "1 cells restored (the mail of 1 restored cells is not settled")
	if kept := r.Notice().History(time.Minute); kept != time.Minute {
		t.Errorf("nodes keep %v after the restore", kept)
	}
}

func TestAResumedRestoreTakesACellThatItsStatementNoLongerFinds(t *testing.T) {
	s := newStage(t)
	r := s.lead(1)
	query := Query{Request: fleet.RestoreRequest{Scope: cellops.Scope{Point: cellops.Point{BeforeRelease: 2}}}, Where: "SELECT 1 FROM harm"}
	id := s.beginFor(r, query)
	if _, err := r.Cancel(t.Context(), id, false); err != nil {
		t.Fatal(err)
	}
	s.await(r, id, "cancelled after 0 of 1")
	s.locked(func() { s.unmatched = true })
	query.Request.Resume = id
	if p, err := r.Preview(t.Context(), query, false); err != nil || len(p.Plan.Moves()) != 1 {
		t.Errorf("the plan is %+v: %v", p.Plan, err)
	}
}
