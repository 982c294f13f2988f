package evidence

import (
	"testing"

	"sluice.dev/sluice/internal/protocol/keyspace"
)

func TestCellsThatComeWithARollbackAreCountedApart(t *testing.T) {
	const route = "GET /notes"
	only := func(cell string) []keyspace.Range { return []keyspace.Range{keyspace.At(keyspace.HashOf(cell), 16)} }
	calls := func(all []Series) (c Counts) {
		for _, s := range all {
			if s.Route == route {
				c = s.Counts
			}
		}
		return c
	}
	tally, giver := NewTally(), NewTally()
	tally.Add(request("kept", route, Success))
	giver.repeat(3, request("always failed", route, Failure))
	tally.Stay(3, only("kept"))
	tally.Inherit(giver.History(only("always failed"), true))
	for _, cell := range []string{"kept", "returned", "always failed"} {
		tally.Add(request(cell, route, Failure))
	}
	tally.Stay(3, []keyspace.Range{keyspace.Root}) // The order is repeated.
	r := tally.Report(0, []Call{*request("returned", route, Hang)})
	kept, returned := calls(r.Series), calls(r.Returned.Series)
	if kept.Raw(Failed) != (Share{1, 2}) || returned.Raw(Failed) != (Share{1, 1}) || returned.Calls != 2 || kept.Stuck != 0 || returned.Stuck != 1 {
		t.Errorf("the kept cells have %+v, and the others %+v", kept, returned)
	}
	tally.Add(request("returned", route, Success))
	if r = tally.Report(r.Version, nil); len(r.Series) != 0 || calls(r.Returned.Series).Calls != 3 {
		t.Errorf("the changes are %+v and %+v", r.Series, r.Returned)
	}

	// A second rollback keeps them all, and their pasts go on to the next node.
	tally.Stay(5, []keyspace.Range{keyspace.Root})
	tally.Add(request("returned", route, Success))
	if r = tally.Report(0, nil); calls(r.Series).Calls != 3 || r.Returned.Release != 5 || len(r.Returned.Series) != 0 {
		t.Errorf("after a second rollback there are %+v and %+v", r.Series, r.Returned)
	}
	next := tally.successor()
	next.Add(request("always failed", route, Failure))
	if got := next.find(route).Faults[Failed].Chronic.Of; got != 1 {
		t.Errorf("%d calls were in cells that came failing", got)
	}
}
