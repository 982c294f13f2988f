package routes

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/link"
	"sluice.dev/sluice/internal/protocol/paths"
	"sluice.dev/sluice/internal/testkit"
)

// laggingStore brings what it has read only after a delay, and nothing while it is cut off.
type laggingStore struct {
	bucket.Bucket
	delay      atomic.Int64
	isCutOff   atomic.Bool
	fleetReads atomic.Int64
}

func (b *laggingStore) Get(ctx context.Context, key string) (bucket.Object, error) {
	if b.isCutOff.Load() {
		return bucket.Object{}, errors.New("cut off")
	}
	if key == fleet.Key("pad") {
		b.fleetReads.Add(1)
	}
	found, err := b.Bucket.Get(ctx, key)
	return found, errors.Join(clock.Sleep(ctx, clock.System(), time.Duration(b.delay.Load())), err)
}

type wholeWindow struct{}

func (wholeWindow) Left() time.Duration { return link.RetryWindow }

// pad is a fleet whose gateways hear of it from a leader only when a test says so.
type pad struct {
	t *testing.T
	fleet.Fleet
	store    bucket.Bucket
	revision uint64
}

type testGateway struct {
	*Table
	store *laggingStore
}

func newPad(t *testing.T, first paths.Table) *pad {
	p := &pad{t: t, Fleet: fleet.Fleet{ID: "id", Name: "pad"}, store: bucket.NewMemory()}
	p.release(first)
	p.complete()
	return p
}

func roomsIn(prefix string) paths.Table {
	return paths.Table{{Path: "/rooms/{id}/*", Cell: prefix + ".{id}"}}
}

func (p *pad) save() {
	p.revision++
	testkit.Must(p.store.Put(p.t.Context(), fleet.Key(p.Name), testkit.Must(record.Encode(p.revision, p.Fleet)), bucket.Condition{}))
}

func (p *pad) release(table paths.Table) {
	p.Config.Routes = table
	p.Fleet = p.Deploy(fmt.Sprint("program ", p.Newest().Number), "", fleet.Options{}, time.Now())
	p.save()
}

func (p *pad) complete() {
	p.Progress = p.Progress.After(p.Newest().Number, fleet.Completed{}).EndTrial()
	p.save()
}

func (p *pad) startGateway() testGateway {
	store := &laggingStore{Bucket: p.store}
	slow := record.Store{Bucket: store, Clock: bubbleClock{clock.System(), time.Now()}}
	return testGateway{Follow(p.t.Context(), "gateway", slow, rpc.Credentials{}, slog.New(slog.DiscardHandler)), store}
}

func (g testGateway) hear(f fleet.Fleet) { g.apply(Delta{Fleets: []FleetDelta{{Fleet: Describe(f)}}}) }

// view does not have the record read again, as Table.Fleet would. So the gateway is like one that follows a deposed leader.
func (g testGateway) view() (*View, error) {
	g.mu.RLock()
	v := g.views["pad"]
	g.mu.RUnlock()
	if v != nil {
		return v, nil
	}
	return g.Fleet("pad")
}

// ask returns the cell that /rooms/a/notes reaches, if that is on a node of some release.
func (g testGateway) ask(ctx context.Context, release int) (Choice, error) {
	v, err := g.view()
	if err != nil {
		return Choice{}, err
	}
	choice, err := v.Choose(ctx, []string{"rooms", "a", "notes"})
	if err != nil {
		return choice, err
	}
	return choice, v.Confirm(ctx, &link.Request{Cell: choice.Cell, Routed: choice.Routed, URI: "/rooms/a/notes?b", Window: wholeWindow{}}, release)
}

// era is a time in which the record leads the path to one cell.
type era struct {
	cell  string
	began time.Time
}

func TestAllGatewaysLeadAPathToOneCell(t *testing.T) {
	answered, changes := 0, 0
	for seed := range uint64(60) {
		synctest.Test(t, func(t *testing.T) {
			draw := rand.New(rand.NewPCG(seed, 0))
			tables := []paths.Table{nil, roomsIn("room"), roomsIn("hall"), roomsIn("hut"), append(roomsIn("room"), paths.Route{Path: "/mcp", Cell: "tools"})}
			p := newPad(t, tables[draw.IntN(2)])
			gateways := []testGateway{p.startGateway(), p.startGateway(), p.startGateway()}
			var eras []era
			var records []fleet.Fleet
			// seen is the earliest era that the last answer can have been of.
			seen := 0
			for range 80 {
				if cell, _ := p.Routing().Routes.CellOf([]string{"rooms", "a"}); len(eras) == 0 || cell != eras[len(eras)-1].cell {
					eras = append(eras, era{cell, time.Now()})
				}
				records = append(records, p.Fleet)
				i := draw.IntN(len(gateways))
				switch g := gateways[i]; draw.IntN(16) {
				case 0, 1:
					p.release(tables[draw.IntN(len(tables))])
				case 2, 3, 4:
					p.complete()
				case 5:
					p.Fleet, _ = p.Rollback(1+draw.IntN(p.Newest().Number), time.Now())
					p.save()
				case 6:
					g.hear(records[max(len(records)-1-draw.IntN(3)*draw.IntN(9), 0)])
				case 7:
					g.store.isCutOff.Store(draw.IntN(4) == 0)
					g.store.delay.Store(int64(draw.IntN(3)) * draw.Int64N(int64(2*time.Second)))
				case 8:
					gateways[i] = p.startGateway()
				case 9:
					time.Sleep(time.Duration(draw.Int64N(int64(4 * time.Second))))
				default:
					began := time.Now()
					choice, err := g.ask(t.Context(), []int{p.Progress.LastCompleted(), p.Newest().Number}[draw.IntN(2)])
					if err != nil {
						continue
					}
					for seen < len(eras) && (eras[seen].cell != choice.Cell || seen+1 < len(eras) && began.Sub(eras[seen+1].began) >= fleet.DomainLease) {
						seen++
					}
					if answered++; seen == len(eras) {
						t.Fatalf("seed %d: at %v the path reached %q, which is out of date or has been left. The record said %v", seed, began, choice.Cell, eras)
					}
				}
			}
			changes += len(eras) - 1
		})
	}
	if answered < 800 || changes < 120 {
		t.Errorf("only %d requests were answered, through %d changes", answered, changes)
	}
}

func TestAFleetWithoutRoutesNeedsNoStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPad(t, nil)
		g := p.startGateway()
		g.hear(p.Fleet)
		if choice, err := g.ask(t.Context(), 1); choice.Cell != "rooms" || err != nil || g.store.fleetReads.Load() > 0 {
			t.Errorf("got %+v, %v, after %d reads", choice, err, g.store.fleetReads.Load())
		}
	})
}

func TestAFleetWhoseRecordIsDamagedKeepsItsRoutes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPad(t, roomsIn("room"))
		g := p.startGateway()
		g.hear(p.Fleet)
		testkit.Must(p.store.Put(t.Context(), fleet.Key(p.Name), []byte("damaged"), bucket.Condition{}))
		if choice, err := g.ask(t.Context(), 1); choice.Cell != "room.a" || err != nil {
			t.Errorf("got %+v, %v", choice, err)
		}
	})
}

func TestAPathsFormerCellIsNamedForAsLongAsItHasKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPad(t, roomsIn("room"))
		g := p.startGateway()
		p.release(roomsIn("hall"))
		p.complete()
		g.hear(p.Fleet)
		for _, want := range [][]string{{"room.a"}, {"room.a"}, nil} {
			if choice, err := g.ask(t.Context(), 2); choice.Cell != "hall.a" || !slices.Equal(choice.FormerCells, want) || err != nil {
				t.Errorf("got %+v, %v, want the former cells %q", choice, err, want)
			}
			time.Sleep(10 * time.Minute)
		}
	})
}

func TestAPathThatMovesAtTheEndOfAHoldWaitsAndNamesItsFormerCell(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPad(t, roomsIn("room"))
		p.Spec.Groups, p.Holds = fleet.Groups{"acme": fleet.Members("room.a")}, []fleet.Hold{{Group: "acme"}}
		p.release(roomsIn("hall"))
		p.Progress.Kept = []fleet.Kept{{Group: "acme", Release: 1}}
		p.complete()
		g := p.startGateway()
		g.hear(p.Fleet)
		time.Sleep(time.Hour)
		if choice, err := g.ask(t.Context(), 1); choice.Cell != "room.a" || err != nil {
			t.Errorf("during the hold, got %+v, %v", choice, err)
		}
		time.Sleep(time.Second)
		p.Holds = nil
		p.save()
		g.hear(p.Fleet)
		ended := time.Now()
		choice, err := g.ask(t.Context(), 2)
		if choice.Cell != "hall.a" || !slices.Equal(choice.FormerCells, []string{"room.a"}) || err != nil || time.Since(ended) < fleet.DomainLease {
			t.Errorf("got %+v, %v, after %v", choice, err, time.Since(ended))
		}
	})
}

func TestANewGatewayTimesAMoveFromWhenItsLeaderLearnedOfIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, leader := newPad(t, roomsIn("room")), NewPublisher()
		leader.SetFleet(Describe(p.Fleet))
		time.Sleep(time.Hour)
		p.release(roomsIn("hall"))
		p.complete()
		leader.SetFleet(Describe(p.Fleet))
		moved := time.Now()
		for _, c := range []struct {
			startsAfter, answersAfter time.Duration
			formerCells               int
		}{{time.Second, fleet.DomainWait, 1}, {10 * time.Minute, 10 * time.Minute, 1}, {time.Hour, time.Hour, 0}} {
			time.Sleep(c.startsAfter - time.Since(moved))
			p.release(roomsIn("hall"))
			leader.SetFleet(Describe(p.Fleet))
			g := p.startGateway()
			g.apply(leader.since(Version{}))
			if choice, err := g.ask(t.Context(), 2); len(choice.FormerCells) != c.formerCells || err != nil || time.Since(moved) != c.answersAfter {
				t.Errorf("%+v: got %+v, %v, after %v", c, choice, err, time.Since(moved))
			}
		}
	})
}

func TestAMessageOutlastsTheStoreAndThenGoesByTheNewRoutes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPad(t, roomsIn("room"))
		g := p.startGateway()
		g.hear(p.Fleet)
		g.store.isCutOff.Store(true)
		p.release(roomsIn("hall"))
		p.complete()
		time.AfterFunc(100*time.Second, func() { g.store.isCutOff.Store(false) })
		for _, want := range []error{errRoutingUnread, ErrPathMoved} {
			if err := testkit.Must(g.view()).ConfirmMessage(t.Context(), "/rooms/a", "room.a", 1, time.Now().Add(90*time.Second)); !errors.Is(err, want) {
				t.Errorf("got %v, want %v", err, want)
			}
		}
	})
}

func TestAGatewayThatHearsNothingStillEndsAWatchWhosePathHasMoved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPad(t, roomsIn("room"))
		g := p.startGateway()
		g.hear(p.Fleet)
		var moved atomic.Bool
		defer testkit.Must(g.view()).WatchPath("/rooms/a", "room.a", func() { moved.Store(true) })()
		p.release(roomsIn("hall"))
		if time.Sleep(time.Minute); moved.Load() {
			t.Error("it has ended before the rollout")
		}
		p.complete()
		if time.Sleep(fleet.DomainLease); !moved.Load() {
			t.Error("it has outlasted the lease")
		}
	})
}
