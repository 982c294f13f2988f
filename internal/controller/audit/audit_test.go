package audit

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/testkit"
)

var noon = time.Date(2027, 1, 1, 12, 0, 0, 0, time.UTC)

func newTrail() Trail { return Trail{record.Store{Bucket: bucket.NewMemory(), Clock: clock.System()}} }

func (t Trail) all(test *testing.T, fleet string, filter Filter) (entries []Entry) {
	for after, more := "", true; more; {
		page := testkit.Must(t.Read(test.Context(), fleet, filter, after))
		entries, after, more = append(entries, page.Entries...), page.Next, page.Next != ""
	}
	return entries
}

func (t Trail) refused(test *testing.T) (total int) {
	for _, e := range t.all(test, "", Filter{}) {
		total += e.Count
	}
	return total
}

func (t Trail) stored(test *testing.T) (objects int, data []byte) {
	for _, info := range testkit.Must(t.Store.List(test.Context(), "", "")) {
		objects, data = objects+1, append(append(data, info.Key...), testkit.Must(t.Store.Get(test.Context(), info.Key)).Data...)
	}
	return objects, data
}

func TestOnlyAgeTakesAnEntryOut(t *testing.T) {
	trail, ctx := newTrail(), t.Context()
	testkit.Must(0, trail.Add(ctx, []Entry{{Time: noon, By: "eve", Fleet: "notes", FleetID: "1", Action: "cell export", Cell: "alice"}}))
	const routine = 2*batchesInPage + 10
	for i := range routine {
		testkit.Must(0, trail.Add(ctx, []Entry{{Time: noon.Add(time.Duration(1+i) * time.Second), By: "job", Fleet: "notes", FleetID: "1", Action: "cell query", Cell: "bob"}}))
	}
	testkit.Must(0, trail.Expire(ctx, noon.Add(Retention)))
	if all := trail.all(t, "", Filter{}); len(all) != 1+routine || all[0].Cell != "alice" || !slices.IsSortedFunc(all, byTime) {
		t.Fatalf("%d entries, beginning with %+v", len(all), all[0])
	}
	testkit.Must(0, trail.Expire(ctx, noon.Add(Retention+routine*time.Second)))
	if all := trail.all(t, "", Filter{}); len(all) != 1 {
		t.Errorf("%d entries are left", len(all))
	}
}

func TestFilters(t *testing.T) {
	trail := newTrail()
	for i, e := range []Entry{{By: "root"}, {By: "ada (dashboard)", Fleet: "notes"}, {By: "ada", Fleet: "pr.notes", Cell: "a b"}, {By: "adam", Fleet: "my-notes"}} {
		e.Time, e.FleetID, e.Action = noon.Add(time.Duration(i)*time.Hour), e.Fleet, fmt.Sprint(i)
		testkit.Must(0, trail.Add(t.Context(), []Entry{e}))
	}
	refusals := NewRefusals(trail)
	refusals.Note(Entry{Time: noon.Add(4 * time.Hour), Fleet: "notes", Cell: "a b", Action: "4", Refused: "no"})
	refusals.Save()
	for want, c := range map[string]struct {
		fleet string
		Filter
	}{
		"01234": {}, "124": {fleet: "notes"}, "2": {fleet: "pr.notes"}, "12": {Filter: Filter{By: "ada"}}, "24": {Filter: Filter{Cell: "a b"}},
		"34": {Filter: Filter{Since: noon.Add(3 * time.Hour)}}, "4": {Filter: Filter{OnlyRefused: true}},
	} {
		got := ""
		for _, e := range trail.all(t, c.fleet, c.Filter) {
			got += e.Action
		}
		if got != want {
			t.Errorf("%+v picks %s, want %s", c, got, want)
		}
	}
}

func TestAnErasedNameLeavesTheStoreAndItsEntriesStay(t *testing.T) {
	for how, erase := range map[string]func(Trail) error{
		"a purge":          func(trail Trail) error { return trail.ForgetCells(t.Context(), "1", []string{"alice", "nobody"}) },
		"a fleet's delete": func(trail Trail) error { return trail.ForgetFleet(t.Context(), "1") },
	} {
		trail, export := newTrail(), []Entry{{Time: noon, By: "eve", Fleet: "notes", FleetID: "1", Action: "cell export", Cell: "alice"}}
		testkit.Must(0, trail.Add(t.Context(), export))
		testkit.Must(0, erase(trail))
		if _, data := trail.stored(t); bytes.Contains(data, []byte("alice")) {
			t.Errorf("after %s, the store has %s", how, data)
		}
		if found := trail.all(t, "notes", Filter{Cell: "alice"}); len(found) != 1 || found[0].By != "eve" || found[0].Cell != "" {
			t.Errorf("after %s, the trail has %+v", how, found)
		}
		testkit.Must(0, trail.Add(t.Context(), export))
		if found := trail.all(t, "", Filter{}); found[1].Cell != "alice" {
			t.Errorf("after %s, a new cell of that name is %+v", how, found[1])
		}
	}
}

func TestADamagedBatchIsNamedAndHidesNoOther(t *testing.T) {
	trail := newTrail()
	for range 2 {
		testkit.Must(0, trail.Add(t.Context(), []Entry{{Time: noon, By: "eve"}}))
	}
	key := testkit.Must(trail.list(t.Context(), batchesPrefix, ""))[0]
	testkit.Must(trail.Store.Bucket.Put(t.Context(), key, []byte("torn"), bucket.Condition{}))
	if page := testkit.Must(trail.Read(t.Context(), "", Filter{}, "")); len(page.Entries) != 1 || !slices.Equal(page.Damaged, []string{key}) {
		t.Errorf("got %+v", page)
	}
}

func TestAFloodOfRefusalsIsCountedAndHidesNobodyElses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const minutes, eachSecond = 60, 10
		trail := newTrail()
		refusals := NewRefusals(trail)
		for i := range minutes * 60 * eachSecond {
			refusals.Note(Entry{Time: time.Now(), Action: "cell export", Cell: fmt.Sprint("cell-", i), From: fmt.Sprint("address-", i), Refused: "no"})
			if i == 12345 {
				refusals.Note(Entry{Time: time.Now(), By: "eve", Action: "cell export", Cell: "alice", Refused: "no"})
			}
			time.Sleep(time.Second / eachSecond)
		}
		time.Sleep(saveEvery)
		synctest.Wait()
		if objects, data := trail.stored(t); objects > batchBurst+minutes+1 || len(data) > 4<<10*objects || bytes.Contains(data, []byte("cell-")) {
			t.Errorf("the flood took %d objects and %d bytes, or stored its names", objects, len(data))
		}
		var writes time.Duration
		for _, key := range testkit.Must(trail.list(t.Context(), batchesPrefix, "")) {
			writes += time.Duration(testkit.Must(record.Read[[]Entry](t.Context(), trail.Store, key)).Revision)
		}
		if writes > saveBurst+(minutes+1)*time.Minute/saveEvery {
			t.Errorf("the flood took %d writes", writes)
		}
		total := trail.refused(t)
		if found := trail.all(t, "", Filter{By: "eve", Cell: "alice"}); len(found) != 1 || total != minutes*60*eachSecond+1 {
			t.Errorf("%d refusals are counted, and eve's are %+v", total, found)
		}
	})
}

func TestARefusalIsSavedAtOnceBesideAJobThatIsRefusedAllTheTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		trail := newTrail()
		refusals := NewRefusals(trail)
		note := func(e Entry) {
			e.Time, e.Refused = time.Now(), "no"
			refusals.Note(e)
			time.Sleep(time.Millisecond)
		}
		for i := range 3 * saveBurst {
			note(Entry{Action: "/v1/status", From: "the job's"})
			note(Entry{By: "crawler", Action: "cell query", Cell: fmt.Sprint(i)})
		}
		for _, e := range []Entry{{By: "eve", Cell: "alice"}, {From: "a stranger's", Cell: "bob"}} {
			if note(e); len(trail.all(t, "", Filter{Cell: e.Cell})) != 1 {
				t.Errorf("%+v has to wait", e)
			}
		}
	})
}

func TestAControllerThatStopsSavesTheRefusalsThatWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		trail := newTrail()
		refusals := NewRefusals(trail)
		for i := range saveBurst + 1 {
			refusals.Note(Entry{Time: time.Now(), By: "eve", Cell: fmt.Sprint(i), Refused: "no"})
			synctest.Wait()
		}
		before := trail.refused(t)
		if refusals.Close(); before != saveBurst || trail.refused(t) != before+1 {
			t.Errorf("%d refusals were saved at once, or the last never", before)
		}
	})
}

func TestAReadingSinceSomeTimeMissesNoLaterRefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		trail := newTrail()
		refusals := NewRefusals(trail)
		countedOf := func(refused int) (counted int) {
			time.Sleep(time.Second)
			since := time.Now()
			for range refused {
				<-refusals.Note(Entry{Time: time.Now(), By: "eve", Refused: "no"})
			}
			for _, e := range trail.all(t, "", Filter{Since: since}) {
				counted += e.Count
			}
			return counted
		}
		countedOf(2 * batchBurst)
		refusals.Save() // As a reading does.
		if got := countedOf(10); got != 10 {
			t.Errorf("since a reading, %d of 10 are counted", got)
		}
		if got := countedOf(5); got != 10+5 {
			t.Errorf("since the middle of an entry of 15, %d are counted", got)
		}
		if got := countedOf(0); got != 0 {
			t.Errorf("since the last, %d are counted", got)
		}
	})
}

func TestANameGoesWithTheLastEntryThatHasIt(t *testing.T) {
	trail, later := newTrail(), noon.AddDate(0, 0, 2)
	for _, e := range []Entry{{Time: noon, Cell: "alice"}, {Time: later, Cell: "bob"}, {Time: noon, Cell: "bob"}, {Time: noon, Cell: "carol"}, {Time: later, Cell: "carol"}} {
		e.By, e.Fleet, e.FleetID = "eve", "notes", "1"
		testkit.Must(0, trail.Add(t.Context(), []Entry{e}))
	}
	keptAfter := func(last time.Time) []string {
		testkit.Must(0, trail.Expire(t.Context(), last.Add(Retention+time.Second)))
		_, data := trail.stored(t)
		return slices.DeleteFunc([]string{"alice", "bob", "carol"}, func(name string) bool { return !bytes.Contains(data, []byte(name)) })
	}
	if first, second := keptAfter(noon), keptAfter(later); fmt.Sprint(first, second) != "[bob carol] []" {
		t.Errorf("the store has %v, and then %v", first, second)
	}
}

func TestANameWithoutADayOrWithoutAnEntryExpiresToo(t *testing.T) {
	trail, ctx, later := newTrail(), t.Context(), noon.AddDate(0, 0, 2)
	for _, e := range []Entry{{Time: noon, Cell: "alice"}, {Time: noon, Cell: "bob"}, {Time: later, Cell: "bob"}} {
		e.By, e.Fleet, e.FleetID = "eve", "notes", "1"
		testkit.Must(0, trail.saveBatch(ctx, []Entry{e}))
	}
	names := []named{{Cell: "alice"}, {Cell: "bob"}, {Cell: "carol"}, {Cell: "dave", Used: noon.Truncate(day)}}
	for i := range batchesInPage {
		names = append(names, named{Cell: fmt.Sprint("other", i)})
	}
	for _, n := range names {
		testkit.Must(record.Swap(ctx, trail.Store, namesPrefix("1")+HashOf(n.Cell), record.Record[named]{}, n))
	}
	for _, step := range []struct {
		now  time.Time
		want string
	}{
		{later, "[alice bob dave]"}, {noon.Add(Retention - time.Hour), "[alice bob dave]"}, {noon.Add(Retention + time.Hour), "[bob dave]"},
		{later.Add(Retention + time.Hour), "[dave]"}, {noon.Add(Retention + reviewEvery), "[]"},
	} {
		testkit.Must(0, trail.Expire(ctx, step.now))
		_, data := trail.stored(t)
		kept := slices.DeleteFunc([]string{"alice", "bob", "carol", "dave", "other"}, func(name string) bool { return !bytes.Contains(data, []byte(name)) })
		if fmt.Sprint(kept) != step.want {
			t.Errorf("at %v the store has %v, want %s", step.now, kept, step.want)
		}
	}
}
