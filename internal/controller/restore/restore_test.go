package restore

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/controller/sweep"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
	"sluice.dev/sluice/internal/protocol/letters"
)

var began = time.Unix(1e9, 0).UTC()

// Ranges split and move, orders fail, leaders are lost and so are saves. Every cell must be counted, and only once.
func TestEveryCellIsCountedOnceWhateverHappens(t *testing.T) {
	for seed := range uint64(600) {
		random := rand.New(rand.NewPCG(seed, 0))
		// Half of the plans have 4,096 cells, spread evenly. The others have a few of them, so most ranges get no order.
		var cells []keyspace.Hash
		for _, span := range keyspace.Level(12) {
			if seed < 300 || random.IntN(500) == 0 {
				cells = append(cells, span.First())
			}
		}
		itself := func(h keyspace.Hash) keyspace.Hash { return h }
		wanted := sweep.Around(cells, itself)
		held := map[keyspace.Range]int{}
		for _, span := range keyspace.Level(random.IntN(5)) {
			held[span] = random.IntN(3)
		}
		record := fleet.Restore{Number: 1, Phase: fleet.RestoreRestoring}
		start, swept, now := record, sweep.New(sweep.Plan{Wanted: wanted}), time.Duration(0)
		var underWay []sweep.Order
		tallies := new(Tallies)
		var reached []keyspace.Range
		for step := 0; record.Phase == fleet.RestoreRestoring; step++ {
			calm := step > 200
			if now += 100 * time.Millisecond; step > 5000 {
				t.Fatalf("seed %d: stuck at %+v", seed, swept.Progress(nil))
			}
			holders := []sweep.Holder{{Node: lease.Node{Name: "0"}}, {Node: lease.Node{Name: "1"}}, {Node: lease.Node{Name: "2"}}}
			for span := keyspace.Root; span < 1<<9; span++ {
				node, ok := held[span]
				if !ok {
					continue
				}
				holders[node].Ranges = append(holders[node].Ranges, span)
				if fate := random.IntN(40); fate == 0 && !calm && span.Depth() < 8 { // The leader sees both for now.
					delete(held, span)
					held[span.Halves()[0]], held[span.Halves()[1]] = node, node
				} else if fate == 1 && !calm {
					held[span] = random.IntN(3)
				}
			}
			underWay = append(underWay, swept.Begin(holders, now)...)
			p := tallies.At(swept.Progress(nil))
			if len(underWay) > 3*sweep.OrdersPerNode || p.Share > 1 || start.Restored+p.Total.Restored > len(cells) {
				t.Fatalf("seed %d: %d orders are under way, and the progress is %+v", seed, len(underWay), p)
			}
			if random.IntN(4) > 0 {
				record = Advanced(start, p)
			}
			underWay = slices.DeleteFunc(underWay, func(o sweep.Order) bool {
				if !wanted(o.Range) {
					t.Fatalf("seed %d: range %v has no cell of the plan, and got an order", seed, o.Range)
				}
				if random.IntN(2) == 0 {
					return false
				}
				if node, ok := held[o.Range]; !ok || fmt.Sprint(node) != o.Node.Name || !calm && random.IntN(5) == 0 {
					swept.End(o, nil, errors.New("lost"), now)
				} else {
					tallies.Note(o.Range, cellops.Tally{Restored: len(keyspace.Within(cells, o.Range, itself))})
					swept.End(o, nil, nil, now)
					reached = append(reached, o.Range)
				}
				return true
			})
			if !calm && random.IntN(30) == 0 {
				start, swept, tallies, underWay = record, sweep.New(sweep.Plan{Wanted: wanted, From: record.Next}), new(Tallies), nil
			}
		}
		missed := slices.ContainsFunc(cells, func(cell keyspace.Hash) bool {
			return !slices.ContainsFunc(reached, func(span keyspace.Range) bool { return span.Contains(cell) })
		})
		if record.Restored != len(cells) || missed || record.Status().Share != 1 {
			t.Fatalf("seed %d: it ended as %+v, and missed some cells: %v", seed, record, missed)
		}
	}
}

func TestARestoreWaitsForTheRollback(t *testing.T) {
	bad, good := sweep.Holder{Node: lease.Node{Name: "bad", Release: 2}, Ranges: []keyspace.Range{2}}, sweep.Holder{Node: lease.Node{Name: "good", Release: 3}, Ranges: []keyspace.Range{3}}
	upperHalf := func(span keyspace.Range) bool { return span.Covers(3) || keyspace.Range(3).Covers(span) }
	for name, c := range map[string]struct{ got, want string }{
		"in a rollback":              {Unserved([]sweep.Holder{bad, good}, nil, sweep.Everywhere, 3), "the cells of 1 nodes wait for release 3 or a later one"},
		"with no floor":              {Unserved([]sweep.Holder{bad, good}, nil, sweep.Everywhere, 0), ""},
		"after the loss of a node":   {Unserved([]sweep.Holder{good}, nil, sweep.Everywhere, 0), sweep.NoNode},
		"that held no wanted cell":   {Unserved([]sweep.Holder{good}, nil, upperHalf, 0), ""},
		"that cannot be recovered":   {Unserved([]sweep.Holder{good}, cellops.Damaged{2: "damaged"}, sweep.Everywhere, 3), ""},
		"before any node has spoken": {Unserved(nil, nil, sweep.Everywhere, 0), sweep.NoNode},
	} {
		if c.got != c.want {
			t.Errorf("%s: got %q, want %q", name, c.got, c.want)
		}
	}
}

func TestARestoreToATimeFixesItsEndOnlyOnceMailIsHeld(t *testing.T) {
	q := fleet.RestoreRequest{Scope: cellops.Scope{Point: cellops.Point{At: began.Add(-time.Hour)}}}
	r := AfterWaiting(New(fleet.Fleet{}, q, "key", cellops.Reach{}, began), began)
	if r.Phase != fleet.RestoreHolding || !r.Scope.Until.IsZero() {
		t.Fatalf("it begins as %+v", r)
	}
	held := began.Add(3500 * time.Millisecond)
	if r = AfterHolding(r, held); r.Phase != fleet.RestorePlanning || !r.Scope.Until.Equal(began.Add(4*time.Second)) {
		t.Fatalf("it is planned as %+v", r)
	}
	written := Entry{Take: true, Decision: cellops.Decision{From: cellops.Position{At: began.Unix() + 4}}}
	if r = AfterPlanning(r, Plan{Entries: []Entry{written}}, fleet.SavedList{Tag: "plan"}, held.Add(time.Second)); !r.Began.Equal(began.Add(5 * time.Second)) {
		t.Errorf("a cell was written in the second of the plan, and it begins at %v", r.Began)
	}
}

func TestAPlanIsCountedAsItIsListed(t *testing.T) {
	found := cellops.Found{Spared: 5, Findings: []cellops.Finding{
		{Cell: "plain", Decision: cellops.Decision{Verdict: cellops.Take}},
		{Cell: "new", Decision: cellops.Decision{Verdict: cellops.Take, Deletes: true}},
		{Cell: "later", Decision: cellops.Decision{Verdict: cellops.Take, LosesLater: true}},
		{Cell: "migrated", Decision: cellops.Decision{Verdict: cellops.MigratedOnly}},
		{Cell: "deleted", Decision: cellops.Decision{Verdict: cellops.StaysDeleted, LosesLater: true}},
	}}
	breaks := []letters.Break{{Kind: letters.Extra, Recipient: "payee"}, {Kind: letters.Extra, Recipient: "migrated"}, {Kind: letters.Missing, Recipient: "plain"}}
	for skip, want := range map[bool]struct {
		later string
		reach cellops.Reach
	}{
		false: {"restore", cellops.Reach{Cells: 3, Later: 1, Deleted: 1, Spared: 5, MigratedOnly: 1, StayDeleted: 1}},
		true:  {"leave", cellops.Reach{Cells: 2, KeepLaterWrites: 1, Deleted: 1, Spared: 5, MigratedOnly: 1, StayDeleted: 1}},
	} {
		var plan Plan
		plan.Add(found, fleet.RestoreRequest{SkipLaterWrites: skip}, fleet.Precedents{})
		plan.Sort()
		rows := strings.Join([]string{
			"{deleted leave [stays-deleted] }", "{later " + want.later + " [loses-later-writes] }", "{migrated leave [schema-only got-undone-mail] }",
			"{new restore [deletes] }", "{payee leave [got-undone-mail] }", "{plain restore [] }",
		}, " ")
		if got := fmt.Sprint(plan.Rows(breaks)); got != "["+rows+"]" || plan.Reach() != want.reach || len(plan.Moves()) != want.reach.Cells {
			t.Errorf("skipping later writes: %v: %d moves, %+v, %s", skip, len(plan.Moves()), plan.Reach(), got)
		}
	}
}

func TestAListMarksACellThatComesBackForADeletionWithoutAnOrigin(t *testing.T) {
	var plan Plan
	decision := cellops.Decision{Verdict: cellops.Take, Revives: true, OriginUnknown: true}
	plan.Add(cellops.Found{Findings: []cellops.Finding{{Cell: "a", Decision: decision}}}, fleet.RestoreRequest{}, fleet.Precedents{})
	if got := fmt.Sprint(plan.Rows(nil)); got != "[{a restore [revives origin-unknown] }]" {
		t.Errorf("got %s", got)
	}
}

func TestAReleasesRestoreLeavesCommitsOfUnknownOriginUnlessAsked(t *testing.T) {
	found := cellops.Found{Findings: []cellops.Finding{{Cell: "a", Decision: cellops.Decision{Verdict: cellops.Take, OriginUnknown: true}}}}
	release, moment := cellops.Scope{Point: cellops.Point{BeforeRelease: 2}}, cellops.Scope{Point: cellops.Point{At: time.Unix(1, 0)}}
	for _, c := range []struct {
		request fleet.RestoreRequest
		want    string
		left    int
	}{
		{fleet.RestoreRequest{Scope: release}, "[{a leave [origin-unknown] }]", 1},
		{fleet.RestoreRequest{Scope: release, IncludeUnknown: true}, "[{a restore [origin-unknown] }]", 0},
		{fleet.RestoreRequest{Scope: moment}, "[{a restore [origin-unknown] }]", 0},
	} {
		var plan Plan
		plan.Add(found, c.request, fleet.Precedents{})
		if got := fmt.Sprint(plan.Rows(nil)); got != c.want || plan.Reach().OriginUnknown != c.left || len(plan.Moves()) != 1-c.left {
			t.Errorf("%+v: got %s and %+v", c.request, got, plan.Reach())
		}
	}
}
