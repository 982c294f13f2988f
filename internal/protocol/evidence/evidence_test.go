package evidence

import (
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/keyspace"
)

func request(cell, route string, ending Ending) *Call {
	return &Call{Cell: cell, Route: route, Method: "GET", Path: "/", Ending: ending, Took: time.Millisecond}
}

func (t *Tally) repeat(times int, c *Call) {
	for range times {
		t.Add(c)
		c.At += time.Second
	}
}

func (t *Tally) find(route string) *Series {
	r := t.Report(0, nil)
	if i := slices.IndexFunc(r.Series, func(s Series) bool { return s.Key == Key{Requests, route} }); i >= 0 {
		return &r.Series[i]
	}
	return &Series{}
}

func (t *Tally) successor() *Tally {
	next := NewTally()
	next.Inherit(t.History([]keyspace.Range{keyspace.Root}, false))
	return next
}

type pathWords []string

func (w pathWords) BeginsPath(word string) bool { return slices.Contains(w, word) }

func (w pathWords) Follows(segments int, word string) bool {
	return slices.Contains(w, fmt.Sprint(segments, word))
}

func TestRoutesBelowAMountAreToldApartByTheRestOfThePath(t *testing.T) {
	const rooms = "/rooms/{id}"
	for _, c := range [][4]string{
		{rooms, "", "/rooms/a/notes/7", "GET /rooms/{id}/notes/"},
		{rooms, "", "/rooms/a%2Fb/api/tags", "GET /rooms/{id}/api/tags"},
		{rooms, "", "/rooms/a/ada", "GET /rooms/{id}/*"},
		{rooms, "", "/rooms/notes", "GET /rooms/{id}"},
		{rooms, "", "/rooms/a/7", "GET /rooms/{id}"},
		{rooms, "/rooms/", "/rooms/a/notes", "GET /rooms/{id}/notes"},
		{rooms, "GET /rooms/{room}/", "/rooms/a/notes", "GET /rooms/{id}/notes"},
		{rooms, "GET /rooms/{room}/files/", "/rooms/a/files/x", "GET /rooms/{room}/files/"},
		{"/mcp", "", "/mcp", "GET /mcp"},
		{"", "", "/tags", "GET /*"},
	} {
		call := Call{Method: "GET", Mount: c[0], Route: c[1], Path: c[2], Vocabulary: pathWords{"notes", "2tags"}}
		if got := WithoutTag(call.RouteName()); got != c[3] {
			t.Errorf("%q is called %q", c, got)
		}
	}
}

func TestRouteNames(t *testing.T) {
	for _, c := range [][4]string{
		{"GET /notes/{id}", "HEAD", "/notes/7", "GET /notes/{id}"},
		{"/notes/{id}", "PUT", "/notes/7", "PUT /notes/{id}"},
		{"listNotes", "GET", "/notes", "listNotes"},
		{"", "GET", "/notes", "GET /notes"},
		{"/", "POST", "/notes/7/likes", "POST /notes/"},
		{"GET /", "GET", "/search", "GET /search"},
		{"", "GET", "/api/v2/notes/7", "GET /api/v2/notes/"},
		{"", "GET", "/Zq81xT0ken/notes", "GET /"},
		{"", "GET", "/alice/profile", "GET /*#49/"},
		{"", "GET", "/api/bob", "GET /api/*#3b"},
		{"", "BREW", "", "OTHER /"},
	} {
		if got := (&Call{Route: c[0], Method: c[1], Path: c[2], Vocabulary: pathWords{"notes", "search"}}).RouteName(); got != c[3] {
			t.Errorf("%q is named %q", c, got)
		}
	}
}

func TestARouteThatIsGoneKeepsItsName(t *testing.T) {
	old := NewTally()
	for _, route := range []string{"GET /notes/", "GET /notes/{id}", "GET /notes/{id}/likes", "POST /notes/{id}", "GET /files/{path...}", "GET /{$}"} {
		old.Add(request("a", route, Success))
	}
	for path, want := range map[string]string{
		"/notes/7": "GET /notes/{id}", "/notes/7/likes": "GET /notes/{id}/likes", "/notes/7/8": "GET /notes/", "/files/a/b": "GET /files/{path...}", "/": "GET /{$}",
		"/unknown": "",
	} {
		next := old.successor()
		next.Add(&Call{Cell: "a", Method: "GET", Path: path, Ending: Rejection})
		if r := next.Report(0, nil); next.find(want).Faults[Rejected].Hits != 1 || want == "" && len(r.Series) != 1 {
			t.Errorf("%s does not count under %q: %+v", path, want, r)
		}
	}
}

func TestOneCellAddsLittleToTheFairSample(t *testing.T) {
	tally := NewTally()
	tally.repeat(1000, request("broken", "a", Failure))
	tally.repeat(1000, request("well", "a", Success))
	for i := range 1000 {
		tally.Add(request("flaky", "a", []Ending{Failure, Success, Success}[i%3]))
	}
	s := tally.find("a")
	if s.Fair(Failed) != (Share{2, 1002}) || s.Raw(Failed) != (Share{1334, 3000}) || s.Cells() != 3 || s.Faults[Failed].Spread != 1 {
		t.Errorf("%+v", s)
	}
}

func TestMovedCellsBringTheirRecord(t *testing.T) {
	old := NewTally()
	slowly := request("large", "a", Success)
	slowly.Took = time.Second
	old.repeat(5, request("always", "a", Failure))
	old.repeat(5, request("since", "a", Success))
	old.repeat(5, request("grown", "a", Success))
	old.repeat(5, slowly)

	next := old.successor()
	next.repeat(5, request("always", "a", Failure))
	next.repeat(5, request("since", "a", Failure))
	next.repeat(5, slowly)
	slowly.Cell = "grown"
	next.repeat(5, slowly)
	s := next.find("a")
	if f := s.Faults[Failed]; f.Chronic != (Share{5, 5}) || f.Broken != (Share{1, 3}) || !slices.Equal(s.Examples[Failed].Cells, []string{"since"}) {
		t.Errorf("%+v, with %+v", f, s.Examples)
	}
	if slowed := s.Slowed[BucketOf(time.Second)]; slowed != 4 || s.Repeats != 16 {
		t.Errorf("%d of %d calls were slower than before", slowed, s.Repeats)
	}
	home := keyspace.At(keyspace.HashOf("since"), 40)
	if h := old.History([]keyspace.Range{home}, false); len(h.Cells) != 2*pastBytes {
		t.Errorf("one cell's history has %d bytes", len(h.Cells))
	}
}

func TestAReportHasOnlyWhatHasChanged(t *testing.T) {
	tally := NewTally()
	failure := request("x", "a", Failure)
	failure.Line = "it broke"
	tally.Add(failure)
	tally.Add(request("x", "b", Success))
	first := tally.Report(0, nil)
	if quiet := tally.Report(first.Version, nil); len(first.Series) != 3 || len(quiet.Series) != 0 {
		t.Errorf("%+v, and then %+v", first, quiet)
	}
	tally.Add(request("x", "a", Success))
	tally.Report(first.Version, nil) // It is lost.
	again := tally.Report(first.Version, nil)
	if len(again.Series) != 2 || again.Series[0].Examples[Failed].Line != "" {
		t.Errorf("%+v", again)
	}
}

func TestAReportIsBounded(t *testing.T) {
	tally := NewTally()
	for i := range 1000 {
		word := string([]byte{'a' + byte(i%26), 'a' + byte(i/26%26)})
		tally.Add(&Call{Cell: "a", Method: "GET", Path: "/" + word})
	}
	if got := len(tally.Report(0, nil).Series); got != 1+maxGuessed {
		t.Errorf("clients made %d series", got)
	}
	long := strings.Repeat("\x01 ", 5000)
	for i := range 5000 {
		tally.Add(&Call{Cell: fmt.Sprint(i, long[:250]), Route: fmt.Sprint(i%200, long), Ending: Ending(i % 3), Line: long, Took: Bound(i % Buckets)})
	}
	r := tally.Report(0, nil)
	text, err := json.Marshal(r)
	if t.Logf("%d series in %d bytes", len(r.Series), len(text)); err != nil || len(r.Series) > MaxSeries || len(text) > 128<<10 {
		t.Fail()
	}
}

func TestCleanTrustsNothing(t *testing.T) {
	hostile := Series{Key: Key{Route: "\x1b[2J" + strings.Repeat("é", 1000)}, Counts: Counts{Calls: math.MaxUint64, Stuck: math.MaxUint64}}
	hostile.Examples[Failed] = Example{Cells: make([]string, 100), Line: strings.Repeat(".", shownLineBytes-5) + "hunter22\n\u202e"}
	r := Report{Series: append([]Series{{Key: Key{Work: 200}}}, slices.Repeat([]Series{hostile}, 1000)...)}
	r.Clean(strings.NewReplacer("hunter22", "*").Replace)
	s := r.Series[0]
	if e := s.Examples[Failed]; len(r.Series) != MaxSeries || s.Work != Requests || max(s.Calls, s.Stuck) > maxCount ||
		len(s.Route) > maxRouteBytes+3 || s.Route[0] != ' ' || len(e.Cells) != ExampleCells || !strings.HasSuffix(e.Line, ".*  ") {
		t.Errorf("%d series, such as %+v", len(r.Series), s)
	}
}

func TestACallThatGoesWellAllocatesNothing(t *testing.T) {
	tally := NewTally()
	for _, route := range []string{"GET /notes/{id}", "/notes/", ""} {
		if allocations := testing.AllocsPerRun(100, func() {
			tally.Add(&Call{Cell: "a", Route: route, Method: "GET", Path: "/notes/7"})
		}); allocations != 0 {
			t.Errorf("%q: %v", route, allocations)
		}
	}
}

func BenchmarkAdd(b *testing.B) {
	tally, cells := NewTally(), make([]string, 1<<14)
	for i := range cells {
		cells[i] = fmt.Sprint("cell-", i)
	}
	var workers atomic.Int64
	b.RunParallel(func(pb *testing.PB) {
		for i := int(workers.Add(1)) * 1000; pb.Next(); i++ {
			tally.Add(request(cells[i%len(cells)], "GET /notes", Success))
		}
	})
}

func TestAHistogramTravelsWithoutItsEmptyEnd(t *testing.T) {
	for want, h := range map[string]Histogram{"[]": {}, "[0,7,0,1]": {1: 7, 3: 1}, "[" + strings.Repeat("0,", Buckets-1) + "2]": {Buckets - 1: 2}} {
		back := Histogram{5: 5}
		data, err := json.Marshal(h)
		if err != nil || string(data) != want || json.Unmarshal(data, &back) != nil || back != h {
			t.Errorf("%v went as %s and came back as %v: %v", h, data, back, err)
		}
	}
}

// Every cell fails under a bad release, and is handed back to a sound one. Then a third release fails them all.
func TestTheFaultsOfAReleaseThatWasRolledBackExcuseOnlyTheRollback(t *testing.T) {
	for name, c := range map[string]struct {
		failedBefore  bool
		afterRollback []Ending
		excused       bool
	}{
		"has worked":        {false, []Ending{Success}, false},
		"has had no call":   {false, nil, false},
		"has always failed": {true, nil, true},
		"still fails":       {false, []Ending{Failure}, true},
		"fails at times":    {false, []Ending{Success, Failure, Success}, true},
	} {
		first, sound := NewTally(), NewTally()
		first.Add(request("cell", "a", Success))
		if c.failedBefore {
			first.repeat(3, request("cell", "a", Failure))
		}
		bad := first.successor()
		bad.repeat(10, request("cell", "a", Failure))
		sound.Stay(3, nil)
		sound.Inherit(bad.History([]keyspace.Range{keyspace.Root}, true))
		for _, ending := range c.afterRollback {
			sound.Add(request("cell", "a", ending))
		}
		for _, s := range sound.Report(0, nil).Returned.Series {
			if s.Raw(Failed).Hits > 0 {
				t.Errorf("a cell that %s counts against the rollback", name)
			}
		}
		next := sound.successor()
		next.repeat(5, request("cell", "a", Failure))
		if f := next.find("a").Faults[Failed]; (f.Chronic.Hits > 0) != c.excused {
			t.Errorf("a cell that %s: %+v", name, f)
		}
	}
}
