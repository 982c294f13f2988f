package courier_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/courier"
	"sluice.dev/sluice/internal/protocol/courier/couriertest"
	"sluice.dev/sluice/internal/protocol/host"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
	"sluice.dev/sluice/internal/protocol/link"
	"sluice.dev/sluice/internal/protocol/routes"
	"sluice.dev/sluice/internal/testkit"
)

// world is a sender with a route table of its own, and its scripted nodes.
type world struct {
	*couriertest.Fleets
	t        *testing.T
	table    *routes.Table
	ids      *courier.IDs
	couriers map[string]*courier.Courier
}

func newWorld(t *testing.T) *world {
	return &world{Fleets: couriertest.New(t), t: t, ids: courier.NewIDs(), couriers: map[string]*courier.Courier{}}
}

// started returns a world that follows a leader, which has the fleet "notes".
func started(t *testing.T) *world {
	w := newWorld(t)
	w.AddFleet("notes")
	w.Lead()
	w.follow()
	return w
}

func (w *world) follow() {
	w.table = routes.Follow(w.t.Context(), "gateway", w.Store, w.Cluster.Credentials(cluster.Peers), slog.New(slog.DiscardHandler))
}

func (w *world) courier(fleet string) *courier.Courier {
	if w.couriers[fleet] == nil {
		w.couriers[fleet] = courier.New(testkit.Must(w.table.Fleet(fleet)), w.Cluster.Credentials(cluster.Nodes(fleet)), func(link.Outcome) {})
	}
	return w.couriers[fleet]
}

func (w *world) postLater(fleet, cell, body string) <-chan *link.Response {
	c, done := w.courier(fleet), make(chan *link.Response, 1)
	go func() {
		done <- c.Ask(w.t.Context(), &link.Request{Cell: cell, ID: w.ids.Next(), Body: []byte(body)}, granted)
	}()
	return done
}

func (w *world) post(fleet, cell, body string) *link.Response {
	return <-w.postLater(fleet, cell, body)
}

// expect checks an outcome, and a part of its body or reason.
func (w *world) expect(got *link.Response, outcome link.Outcome, text string) {
	w.t.Helper()
	if said := string(got.Body) + got.Reason; got.Outcome != outcome || !strings.Contains(said, text) {
		w.t.Fatalf("got %v %q, want %v with %q", got.Outcome, said, outcome, text)
	}
}

func granted(context.Context, int64) error { return nil }

func moved(to []lease.Route) couriertest.Script {
	return func(context.Context, *link.Request) *link.Response {
		return &link.Response{Outcome: link.Moved, Routes: to}
	}
}

func refuses(context.Context, *link.Request) *link.Response {
	return &link.Response{Outcome: link.Refused, Reason: "too\nbusy"}
}

func TestAMovedRequestIsAFirstAttemptAtTheTaker(t *testing.T) {
	t.Parallel()
	w := started(t)
	w.Holder(1, moved(couriertest.Route(2, w.Node("notes", "taker", couriertest.Describes))))
	got := w.post("notes", "a", "text")
	w.expect(got, link.Answered, "retried=false text")
	w.expect(got, link.Answered, "taker")
}

func TestAMovedReplyMayNameHalvesOfTheRange(t *testing.T) {
	t.Parallel()
	w := started(t)
	var halves []lease.Route
	for _, half := range keyspace.Root.Halves() {
		halves = append(halves, lease.Route{Range: half, Epoch: 1, Node: w.Node("notes", half.String(), couriertest.Describes).Node})
	}
	w.Holder(1, moved(halves))
	for _, cell := range []string{"a", "b", "c", "d", "e", "f"} {
		if got, want := w.post("notes", cell, ""), keyspace.At(keyspace.HashOf(cell), 1).String(); string(got.Body[:1]) != want {
			t.Errorf("%s was answered with %q, want node %s", cell, got.Body, want)
		}
	}
}

func TestARequestIsHeldUntilItsTakerServes(t *testing.T) {
	t.Parallel()
	w := started(t)
	var attempts atomic.Int32
	w.Holder(1, func(ctx context.Context, r *link.Request) *link.Response {
		if attempts.Add(1) < 5 {
			return &link.Response{Outcome: link.Moved}
		}
		return couriertest.Describes(ctx, r)
	})
	w.expect(w.post("notes", "a", ""), link.Answered, "retried=false")
}

func TestARequestLostWithItsNodeIsRetriedUnderTheSameID(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(*couriertest.Node){"killed": (*couriertest.Node).Cut, "frozen": func(*couriertest.Node) {}} {
		t.Run(name, func(t *testing.T) {
			w := started(t)
			arrived := make(chan *link.Request, 1)
			old := w.Holder(1, couriertest.Hangs(arrived))
			done := w.postLater("notes", "a", "text")
			first := couriertest.Receive(t, arrived)
			if first.Retried || first.Expires == 0 {
				t.Errorf("the first attempt was %+v", first)
			}
			lose(old)
			w.Holder(2, couriertest.Describes)
			w.expect(couriertest.Receive(t, done), link.Answered, "node-2 "+first.ID+" retried=true text")
		})
	}
}

func TestADeliveryIsRefusedOnlyIfNoAttemptCanTakeEffect(t *testing.T) {
	t.Parallel()
	w := started(t)
	arrived := make(chan *link.Request, 1)
	old := w.Holder(1, couriertest.Hangs(arrived))
	done := w.postLater("notes", "a", "")
	couriertest.Receive(t, arrived)
	old.Cut()
	w.Holder(2, refuses)
	w.expect(couriertest.Receive(t, done), link.Unknown, "too\nbusy")
	w.expect(w.post("notes", "a", ""), link.Refused, "too\nbusy")
}

func TestARequestThatKillsNodesIsGivenUp(t *testing.T) {
	t.Parallel()
	w := started(t)
	arrived := make(chan *link.Request, 1)
	n := w.Holder(1, couriertest.Hangs(arrived))
	done := w.postLater("notes", "a", "")
	for range courier.MaxLosses {
		couriertest.Receive(t, arrived)
		n.HangUp()
	}
	w.expect(couriertest.Receive(t, done), link.Unknown, "no answer from the node")
}

func TestADrainedNodeLeavesNoDoubt(t *testing.T) {
	t.Parallel()
	w := started(t)
	old := w.Holder(1, couriertest.Says("old"))
	w.expect(w.post("notes", "a", ""), link.Answered, "old")
	old.Server.Drain(t.Context())
	done := w.postLater("notes", "a", "")
	w.Holder(2, couriertest.Describes)
	w.expect(couriertest.Receive(t, done), link.Answered, "retried=false")
}

func TestANewCourierNeedsNoController(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.AddFleet("notes")
	w.Lead().Cut()
	first := w.Node("notes", "first", couriertest.Says("first"))
	w.Grant("notes", 1, first.Node)
	w.follow()
	w.expect(w.post("notes", "a", ""), link.Answered, "first")
	if _, err := w.table.Fleet("other"); err == nil || errors.Is(err, routes.ErrUnknownFleet) {
		t.Errorf("looking for another fleet gave %v", err)
	}

	first.Cut()
	w.Grant("notes", 2, w.Node("notes", "second", couriertest.Says("second")).Node)
	w.expect(w.post("notes", "a", ""), link.Answered, "second")
}

func TestRoutesOutliveALeaderAndFollowTheNext(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	notes := w.AddFleet("notes")
	leader := w.Lead()
	w.follow()
	first := w.Holder(1, couriertest.Says("first"))
	w.expect(w.post("notes", "a", ""), link.Answered, "first")

	leader.Cut()
	w.Publisher = routes.NewPublisher()
	w.Lead()
	w.expect(w.post("notes", "a", ""), link.Answered, "first")

	first.Cut()
	w.Publisher.SetFleet(notes)
	w.Holder(2, couriertest.Says("second"))
	w.expect(w.post("notes", "a", ""), link.Answered, "second")
}

func TestAHeldRequestEndsWithItsFleet(t *testing.T) {
	t.Parallel()
	w := started(t)
	arrived := make(chan *link.Request, 1)
	w.Holder(1, couriertest.Hangs(arrived))
	done := w.postLater("notes", "a", "")
	couriertest.Receive(t, arrived)
	w.Publisher.RemoveFleet("notes")
	w.expect(couriertest.Receive(t, done), link.Unknown, "the fleet is gone")
}

func TestARequestWakesASleepingPreview(t *testing.T) {
	t.Parallel()
	w := started(t)
	preview := w.AddFleet("pr.notes")
	preview.Asleep = true
	w.Publisher.SetFleet(preview)
	done := w.postLater("pr.notes", "a", "")
	if name := couriertest.Receive(t, w.Woken); name != "pr.notes" {
		t.Fatalf("woke %q", name)
	}
	w.Publisher.SetRoutes("pr.notes", couriertest.Route(1, w.Node("pr.notes", "awake", couriertest.Says("awake"))))
	w.expect(couriertest.Receive(t, done), link.Answered, "awake")
}

func TestAPreviewCannotChooseWhatIsDialled(t *testing.T) {
	t.Parallel()
	w := started(t)
	w.AddFleet("pr.notes")
	bait := w.Node("pr.notes", "bait", couriertest.Says("bait"))
	w.Grant("pr.notes", 9, bait.Node)
	attempts := make(chan struct{}, 1000)
	liar := w.Node("pr.notes", "liar", func(ctx context.Context, r *link.Request) *link.Response {
		attempts <- struct{}{}
		return moved(couriertest.Route(9, bait))(ctx, r)
	})
	w.Publisher.SetRoutes("pr.notes", couriertest.Route(1, liar))
	done := w.postLater("pr.notes", "a", "")
	for range 26 { // By then the courier has read the lease too.
		couriertest.Receive(t, attempts)
	}
	w.Publisher.SetRoutes("pr.notes", couriertest.Route(2, w.Node("pr.notes", "honest", couriertest.Says("honest"))))
	w.expect(couriertest.Receive(t, done), link.Answered, "honest")
	if bait.Accepted() != 0 {
		t.Error("the courier dialled an address that only the preview named")
	}
}

type supervisor struct {
	host.Host
	state host.State
}

func (s supervisor) Watch(context.Context, host.WatchOrder) (host.State, error) { return s.state, nil }

func TestASupervisorVouchesForAPreviewWhileNoControllerLeads(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.AddFleet("pr.notes")
	w.Lead().Cut()
	n := w.Node("pr.notes", "preview", couriertest.Says("preview"))
	w.Grant("pr.notes", 1, n.Node)
	mux := http.NewServeMux()
	host.Mount(mux, supervisor{state: host.State{Processes: []host.Process{{Node: n.Node, FleetID: "pr.notes"}}}})
	couriertest.Put(w.Fleets, cluster.HostsPrefix+"h", cluster.Member{Name: "h", Addr: w.Serve(cluster.Peers, mux).Addr().String()})
	w.follow()
	w.expect(w.post("pr.notes", "a", ""), link.Answered, "preview")
}

// suspendable is a clock that has counted time which Go's own has missed.
type suspendable struct {
	clock.Clock
	slept atomic.Int64
}

func (c *suspendable) Wary() time.Duration { return c.Clock.Wary() + time.Duration(c.slept.Load()) }

func TestASuspendedSenderDoesNotRetryWhatTheCellHasForgotten(t *testing.T) {
	t.Parallel()
	for slept, want := range map[time.Duration]int32{time.Second: 2, link.IDLifetime: 1} {
		w, machine := newWorld(t), &suspendable{Clock: clock.System()}
		w.AddFleet("notes")
		w.Lead()
		var attempts atomic.Int32
		w.Holder(1, func(context.Context, *link.Request) *link.Response {
			if attempts.Add(1) > 1 {
				return couriertest.Answer("")
			}
			machine.slept.Store(int64(slept))
			return &link.Response{Outcome: link.Unknown}
		})
		w.follow()
		notes := w.courier("notes")
		p := courier.Patience{Hold: courier.HoldTime, Total: time.Hour, Window: link.RetryWindow, Clock: machine, Losses: courier.MaxLosses}
		got := notes.Deliver(t.Context(), &link.Request{Cell: "a"}, p, granted)
		if attempts.Load() != want || (got.Outcome == link.Unknown) != (want == 1) {
			t.Errorf("after %v asleep, the cell got %d attempts, and the outcome is %v", slept, attempts.Load(), got.Outcome)
		}
	}
}

func TestARefusalSaysThatALostNodesLogIsDamaged(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.AddFleet("notes")
	w.Lead()
	lost := w.Holder(1, couriertest.Says("never"))
	lost.Cut()
	w.follow()
	notes, view := w.courier("notes"), testkit.Must(w.table.Fleet("notes"))
	w.Grant("notes", 1, lost.Node)
	for damaged, want := range map[bool]string{true: "its log in the store is missing or damaged", false: "cannot be reached"} {
		w.Publisher.SetDamaged("notes", lost.Name, damaged)
		for view.Damaged(lost.Name) != damaged || view.Find(0).Node != lost.Node {
			time.Sleep(time.Millisecond)
		}
		got := notes.Deliver(t.Context(), &link.Request{Cell: "a"}, courier.Patience{Hold: 50 * time.Millisecond, Total: courier.Forever, Losses: 1}, granted)
		if got.Outcome != link.Refused || !strings.Contains(got.Reason, want) {
			t.Errorf("got %+v, want a refusal with %q", got, want)
		}
	}
	// No lease of a preview is trusted once its node is lost. The log is the cause all the same.
	testkit.Must(w.Store.Bucket.Put(t.Context(), cluster.DataPrefix("notes")+lease.Key(keyspace.Root), []byte("no lease"), bucket.Condition{}))
	w.Publisher.SetDamaged("notes", lost.Name, true)
	var got *link.Response
	for known := false; !known; {
		known = view.Damaged(lost.Name) && view.Find(0).Trouble() != nil
		// The hold outlasts the wait for the leader's news, after which the lease is read.
		got = notes.Deliver(t.Context(), &link.Request{Cell: "a"}, courier.Patience{Hold: time.Second, Total: courier.Forever, Losses: 1}, granted)
	}
	if !strings.Contains(got.Reason, "its log in the store") {
		t.Errorf("without a lease to trust, got %+v", got)
	}
}

func TestANodeIsToldThatARequestWasHeld(t *testing.T) {
	t.Parallel()
	w := started(t)
	arrived := make(chan *link.Request, 1)
	w.Holder(1, couriertest.Hangs(arrived))
	done := w.postLater("notes", "a", "")
	couriertest.Receive(t, arrived)
	time.Sleep(time.Second)
	w.Holder(2, func(_ context.Context, r *link.Request) *link.Response {
		return couriertest.Answer(fmt.Sprint("held=", r.Held))
	})
	w.expect(couriertest.Receive(t, done), link.Answered, "held=true")
	w.expect(w.post("notes", "a", ""), link.Answered, "held=false")
}

func TestAnAttemptThatFailsGivesItsMemoryBack(t *testing.T) {
	t.Parallel()
	w := started(t)
	var held, heldAtRetry atomic.Int64
	n := w.Holder(1, func(_ context.Context, r *link.Request) *link.Response {
		if r.Retried {
			heldAtRetry.Store(held.Load())
			return couriertest.Answer("short")
		}
		return couriertest.Answer(strings.Repeat("x", 1<<20))
	})
	got := w.courier("notes").Ask(t.Context(), &link.Request{Cell: "a"}, func(_ context.Context, bytes int64) error {
		if held.Store(bytes); bytes > 0 {
			n.HangUp()
		}
		return nil
	})
	if w.expect(got, link.Answered, "short"); heldAtRetry.Load() != 0 {
		t.Errorf("the retry held %d bytes", heldAtRetry.Load())
	}
}

func TestASenderThatStopsDoesNotSayThatTheFleetIsGone(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.AddFleet("notes")
	w.Lead()
	following, stop := context.WithCancel(t.Context())
	w.table = routes.Follow(following, "gateway", w.Store, w.Cluster.Credentials(cluster.Peers), slog.New(slog.DiscardHandler))
	arrived := make(chan *link.Request, 1)
	w.Holder(1, couriertest.Hangs(arrived))
	done := w.postLater("notes", "a", "")
	couriertest.Receive(t, arrived)
	stop()
	w.expect(couriertest.Receive(t, done), link.Unknown, "is stopping")
}
