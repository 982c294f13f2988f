package outflow_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"sluice.dev/sluice"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/node/overwrite"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/feed"
	"sluice.dev/sluice/internal/protocol/launch"
)

// emitter takes each line of a request's body for "emit TEXT", "delete", "purge", "fail" or SQL.
func emitter() App {
	return App{Migrations: []string{`CREATE TABLE t (n)`}, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ctx := r.Context()
		for line := range strings.SplitSeq(string(Must(io.ReadAll(r.Body))), "\n") {
			switch verb, text, _ := strings.Cut(line, " "); verb {
			case "emit":
				if err := sluice.Emit(ctx, []byte(text)); err != nil {
					fmt.Fprint(w, errors.Is(err, sluice.ErrFeedFull), ": ", err)
				}
			case "delete":
				Check(sluice.Delete(ctx))
			case "purge":
				Check(sluice.Purge(ctx))
			case "fail":
				w.WriteHeader(http.StatusInternalServerError)
			default:
				fmt.Fprint(w, RunScript(sluice.Tx(ctx), line))
			}
		}
		fmt.Fprint(w, ".")
	})}
}

// rig is a world and its consumer, which is the transport of its nodes.
type rig struct {
	*World
	mu sync.Mutex
	// status, unless zero, answers each POST that has an entry with the payload refused, or any POST if that is empty.
	status  int
	refused string
	posts   int
	taken   []feed.Entry
}

func inRig(t *testing.T, test func(*testing.T, *rig), adjust ...func(*launch.Limits)) {
	InWorld(t, emitter(), func(t *testing.T, w *World) {
		r := &rig{World: w}
		r.connect()
		test(t, r)
	}, adjust...)
}

// connect follows the start of a node.
func (r *rig) connect() {
	r.Outflow.Consumer.Transport = r
	r.tell("http://localhost/feed")
}

func (r *rig) tell(url string) control.Feed {
	return Must(r.Report(r.T.Context(), control.ReportOrder{Order: control.Order{Target: r.Kernel.Name}, FeedURL: &url})).Feed
}

func (r *rig) RoundTrip(post *http.Request) (*http.Response, error) {
	answer := &http.Response{StatusCode: http.StatusOK, Header: http.Header{"Location": {"/sign-in"}}, Body: http.NoBody}
	if post.Method != http.MethodPost {
		return answer, nil
	}
	entries := Must(feed.Decode(Must(io.ReadAll(post.Body))))
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.posts++; r.status != 0 && slices.ContainsFunc(entries, func(e feed.Entry) bool { return bytes.HasPrefix(e.Payload, []byte(r.refused)) }) {
		answer.StatusCode = r.status
	} else {
		r.taken = append(r.taken, entries...)
	}
	return answer, nil
}

func (r *rig) answer(status int, refused string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.status, r.refused = status, refused
}

func (r *rig) counts() (posts, entries int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.posts, len(r.taken)
}

func (r *rig) run(cell string, lines ...string) {
	r.T.Helper()
	r.Expect(r.Script(cell, lines...), "200 .")
}

// expect lets time pass, and compares a cell's entries, less those that a consumer would skip. Its epochs are lettered.
func (r *rig) expect(after time.Duration, cell, want string) {
	r.T.Helper()
	time.Sleep(after)
	r.mu.Lock()
	defer r.mu.Unlock()
	var got []string
	var last feed.Position
	letter := 'A' - 1
	for _, e := range r.taken {
		if e.Cell != cell || !e.After(last) {
			continue
		}
		if e.Epoch != last.Epoch {
			letter++
		}
		if last = e.Position; e.Kind != feed.Emit {
			e.Payload = []byte(e.Kind)
		}
		got = append(got, fmt.Sprintf("%c%d:%.8s", letter, e.Seq, e.Payload))
	}
	if strings.Join(got, " ") != want {
		r.T.Fatalf("the consumer has %q of %s, want %q", strings.Join(got, " "), cell, want)
	}
}

func TestOnlySavedEntriesLeaveAndManyCellsShareAPost(t *testing.T) {
	inRig(t, func(t *testing.T, r *rig) {
		r.run("a", "SAVEPOINT s", "emit undone", "ROLLBACK TO s", "emit one", "emit two")
		r.Expect(r.Script("a", "emit failed", "fail"), "500")
		once := r.Script("a", "emit three")
		r.Expect(once, "200")
		r.Expect(Retried(once), "200")
		r.Expect(r.Script("a", "emit "+strings.Repeat("x", 1<<20+1)), "200 false: an entry of 1048577 bytes is over the limit")
		r.expect(time.Second/2, "a", "A1:one A2:two A3:three")
		if wake := r.Info("a").Wake; wake != 0 {
			t.Errorf("the cell is still to be woken at %d", wake)
		}

		r.Store.Stalled.Store(true)
		before, _ := r.counts()
		for i := range 50 {
			r.Attempt(r.Script(CellName(i), "emit late"))
		}
		r.expect(time.Second/2, CellName(0), "")
		r.Store.Stalled.Store(false)
		r.expect(time.Second/4, CellName(0), "A1:late")
		if posts, entries := r.counts(); posts != before+1 || entries != 53 {
			t.Errorf("%d more POSTs have brought the entries to %d", posts-before, entries)
		}
	}, func(l *launch.Limits) { l.BodyBytes = 2 << 20 })
}

func TestEntriesOutlastTheConsumerAMoveAndACrash(t *testing.T) {
	inRig(t, func(t *testing.T, r *rig) {
		r.answer(http.StatusFound, "")
		r.run("a", "emit one")
		time.Sleep(time.Second)
		r.answer(http.StatusServiceUnavailable, "")
		r.RollOut()
		r.connect()
		r.run("a", "emit two")
		commits := r.Commits("a")
		time.Sleep(10 * time.Minute)
		if said := r.tell("http://localhost/feed"); said.Cells != 1 || said.Lag < 10*time.Minute || said.Failure != "the consumer answers 503 Service Unavailable" {
			t.Errorf("the node reports %+v", said)
		}
		if posts, _ := r.counts(); posts > 600 || r.Commits("a") > commits+20 {
			t.Errorf("the wait has cost %d POSTs and %d commits", posts, r.Commits("a")-commits)
		}
		r.Crash()
		r.connect()
		r.answer(0, "")
		r.expect(5*time.Minute, "a", "A1:one A2:two")
		if said := r.tell("http://localhost/feed"); said != (control.Feed{}) {
			t.Errorf("the node reports %+v", said)
		}
	})
}

func TestAnEntryThatIsRefusedHoldsUpOnlyItsCell(t *testing.T) {
	inRig(t, func(_ *testing.T, r *rig) {
		r.answer(http.StatusBadRequest, "poison")
		r.Attempt(r.Script("bad", "emit before", "emit poison", "emit after"))
		for i := range 100 {
			r.Attempt(r.Script(CellName(i), "emit beside"))
		}
		time.Sleep(5 * time.Second)
		for i := range 100 {
			r.expect(0, CellName(i), "A1:beside")
		}
		r.run("a", "emit later")
		r.expect(200*time.Millisecond, "a", "A1:later")
		r.expect(0, "bad", "A1:before")
		r.answer(0, "")
		r.expect(5*time.Second, "bad", "A1:before A2:poison A3:after")
	})
}

func TestARepeatDoesNotWaitOutTheRestOfEachRefusedCell(t *testing.T) {
	inRig(t, func(t *testing.T, r *rig) {
		r.answer(http.StatusServiceUnavailable, "")
		for i := range 15 {
			r.run(CellName(i), "emit poison")
		}
		time.Sleep(time.Minute)
		if posts, _ := r.counts(); posts > 620 {
			t.Errorf("a consumer that is away has had %d POSTs in a minute", posts)
		}
		r.run("a", "emit sound")
		time.Sleep(time.Second)
		r.answer(http.StatusBadRequest, "poison")
		r.expect(3*time.Second, "a", "A1:sound")
	})
}

func TestARepeatDoesNotWaitForCellsThatTheConsumerKeepsRefusing(t *testing.T) {
	inRig(t, func(_ *testing.T, r *rig) {
		const refused = 100
		r.answer(http.StatusBadRequest, "poison")
		for i := range refused {
			r.run(CellName(i), "emit poison")
		}
		for range 30 {
			r.run("busy", "emit sound")
			time.Sleep(time.Second)
		}
		r.answer(http.StatusServiceUnavailable, "")
		r.run("a", "emit sound")
		r.expect(250*time.Millisecond, "a", "")
		r.answer(http.StatusBadRequest, "poison")
		r.expect(time.Second/2, "a", "A1:sound")
		r.answer(0, "")
		time.Sleep(3 * time.Second)
		for i := range refused {
			r.expect(0, CellName(i), "A1:poison")
		}
	})
}

func TestAFullOutboxRefusesEntriesAndTellsOfAnyGap(t *testing.T) {
	inRig(t, func(t *testing.T, r *rig) {
		r.answer(http.StatusServiceUnavailable, "")
		large := "emit " + strings.Repeat("x", 150_000)
		for _, cell := range []string{"strict", "lax"} {
			r.run(cell, large, large)
		}
		for range 10 {
			r.Expect(r.Script("strict", "fail", large), "500 true")
			r.Expect(r.Script("lax", large), "200 true")
		}
		if size := r.BytesOf("lax"); size > 400_000 {
			t.Errorf("the cell has %d bytes", size)
		}
		r.answer(0, "")
		time.Sleep(5 * time.Second)
		r.run("strict", "emit more")
		r.run("lax", "emit more")
		r.expect(time.Second, "strict", "A1:xxxxxxxx A2:xxxxxxxx A3:more")
		r.expect(0, "lax", "A1:xxxxxxxx A2:xxxxxxxx A3:gap A4:more")
	}, func(l *launch.Limits) { l.CellBytes = 1 << 20 })
}

func TestEachReplacementIsAnEntryThatBeginsAnEpoch(t *testing.T) {
	inRig(t, func(t *testing.T, r *rig) {
		r.answer(http.StatusServiceUnavailable, "")
		r.run("a", "INSERT INTO t VALUES (1)", "emit one")
		file, past := r.RawFile("a"), Moment()
		r.run("a", "INSERT INTO t VALUES (2)", "emit two")
		if _, err := r.TryRestore("a", past); err != nil {
			t.Fatal(err)
		}
		r.run("a", "emit three")
		for _, cell := range []string{"a", "new"} {
			Check(r.Overwrite(cell, io.NewSectionReader(bytes.NewReader(file), 0, int64(len(file))), 0, overwrite.UnlessEmpty(true)))
		}
		r.run("a", "emit last", "delete")
		time.Sleep(3 * time.Minute)
		r.Crash()
		r.connect()
		r.answer(0, "")
		r.Announce(cellops.Notice{Over: math.MaxInt32})
		const all = "A1:one A2:two B1:restore B2:three C1:import C2:last D1:delete"
		r.expect(3*time.Minute, "a", all)
		r.expect(0, "new", "A1:import")
		if size := r.BytesOf("a"); size != 0 {
			t.Errorf("the deleted cell still has %d bytes", size)
		}
		r.run("a", "emit again")
		r.expect(time.Second, "a", all+" E1:again")
	})
}

func TestADeletedCellOutlastsALongOutageOfTheConsumer(t *testing.T) {
	inRig(t, func(_ *testing.T, r *rig) {
		r.answer(http.StatusServiceUnavailable, "")
		r.run("a", "emit one", "delete")
		time.Sleep(time.Hour)
		r.answer(0, "")
		r.expect(time.Minute, "a", "A1:one B1:delete")
	})
}

func TestADeletionIsToldThoughItsCellIsMadeAgainAndMoves(t *testing.T) {
	inRig(t, func(_ *testing.T, r *rig) {
		r.answer(http.StatusServiceUnavailable, "")
		r.run("a", "emit one", "delete")
		time.Sleep(time.Second / 2)
		r.run("a", "INSERT INTO t VALUES (1)")
		r.Crash()
		r.connect()
		r.answer(0, "")
		r.expect(5*time.Second, "a", "A1:one B1:delete")
	})
}

func TestAPurgeErasesTheEntriesThatWaitAndEndsOnceTheConsumerHasHeard(t *testing.T) {
	inRig(t, func(t *testing.T, r *rig) {
		const cell, secret = "name-marker", "entry-marker"
		r.run(cell, "emit sent")
		time.Sleep(time.Second)
		r.answer(http.StatusServiceUnavailable, "")
		r.run(cell, "emit "+secret)
		r.run(cell, "purge")
		for range 3 {
			if time.Sleep(time.Minute); !r.PurgeRound() {
				t.Fatal("the purge has ended before the consumer has heard of it")
			}
		}
		r.ExpectGone(secret)
		r.answer(0, "")
		r.expect(5*time.Second, cell, "A1:sent B1:purge")
		if r.PurgeRound() {
			t.Error("the name lingers")
		}
		r.ExpectGone(cell, secret)
		r.run(cell, "emit reborn")
		r.expect(time.Second, cell, "A1:sent B1:purge C1:reborn")
	})
}

func TestEntriesAreDroppedOnlyOnceTheLeaderHasSaidThatThereIsNoConsumer(t *testing.T) {
	inRig(t, func(_ *testing.T, r *rig) {
		tellNone := func(times int) {
			for range times {
				time.Sleep(time.Second)
				r.tell("")
			}
			time.Sleep(time.Second)
		}
		tellNone(1)
		r.run("a", "emit dropped")
		tellNone(2)
		r.run("a", "emit kept") // The fleet has just got its URL, and an older order is still on its way.
		tellNone(1)
		r.tell("http://localhost/feed")
		r.expect(time.Second, "a", "A2:kept")
	})
}

func TestAPreviewDropsItsEntriesWithoutWaitingForTheLeader(t *testing.T) {
	InWorld(t, emitter(), func(_ *testing.T, w *World) {
		w.Outflow.Consumer.OfPreview = true
		for range 10 {
			w.Expect(w.Script("a", "emit "+strings.Repeat("x", 150_000)), "200 .")
			time.Sleep(150 * time.Millisecond)
		}
	}, func(l *launch.Limits) { l.CellBytes = 1 << 20 })
}

// The cells' timers are minutes away when they move.
func TestANewHolderReportsAndSendsWhatWaitsWithoutItsTimer(t *testing.T) {
	inRig(t, func(t *testing.T, r *rig) {
		r.answer(http.StatusServiceUnavailable, "")
		r.run("a", "emit one")
		r.run("gone", "emit one", "delete")
		time.Sleep(10 * time.Minute)
		for _, move := range []func(){r.RollOut, r.Crash} {
			move()
			r.connect()
			commits := r.Commits("a")
			time.Sleep(time.Second)
			if said := r.tell("http://localhost/feed"); said.Cells != 2 || said.Lag < 10*time.Minute || said.Failure == "" || r.Commits("a") != commits {
				t.Errorf("the node reports %+v, after %d commits", said, r.Commits("a")-commits)
			}
		}
		r.answer(0, "")
		r.expect(3*time.Second, "a", "A1:one")
		r.expect(0, "gone", "A1:one B1:delete")
	})
}
