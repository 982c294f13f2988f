package compare

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"
)

func program(word string) bool {
	return strings.Contains("orders items id total at lines tags scores amount ship nightly session name bob link", word)
}

func answer(contentType, body string) Outcome {
	return Outcome{Ending: "200", Header: http.Header{"Content-Type": {contentType}}, Body: []byte(body)}
}

func jsonAnswer(body string) Outcome { return answer("application/json", body) }

func withHeader(name, value string) Outcome {
	return Outcome{Ending: "200", Header: http.Header{name: {value}}}
}

func wrote(columns string, rows ...[]any) Outcome {
	return Outcome{Ending: "200", Tables: map[string]Table{"orders": {Columns: strings.Fields(columns), Written: rows}}}
}

func gzipped(body string) Outcome {
	var data bytes.Buffer
	w := gzip.NewWriter(&data)
	_, _ = w.Write([]byte(body))
	_ = w.Close()
	o := jsonAnswer(data.String())
	o.Header.Set("Content-Encoding", "gzip")
	return o
}

func timer(name string, due int64, payload string) Outcome {
	return Outcome{Ending: "200", Timers: []Timer{{name, time.UnixMilli(1.8e12 + due), []byte(payload)}}}
}

func differences(o Observation) string {
	var found []string
	for _, c := range o.Counts {
		if c.Differed > 0 {
			found = append(found, strings.TrimSpace(fmt.Sprint(withoutTags(c.Path), ": ", c.Kind, " ", c.Old, " ", c.New)))
		}
	}
	slices.Sort(found)
	return strings.Join(found, "; ")
}

func TestWhatIsADifference(t *testing.T) {
	ok := Outcome{Ending: "200"}
	for _, c := range []struct {
		name     string
		old, new Outcome
		want     string
	}{
		{"an added key", jsonAnswer(`{"id":1}`), jsonAnswer(`{"id":1,"total":2}`), ""},
		{"another spelling", jsonAnswer(`{"id":1,"total":100,"name":"é"}`), jsonAnswer("{ \"name\":\"\\u00e9\",\n\"total\": 1e2, \"id\": 1.0}"), ""},
		{"a sum in another order", jsonAnswer(`0.6000000000000001`), jsonAnswer(`0.6`), ""},
		{"a large id that loses its last digit", jsonAnswer(`9007199254740993`), jsonAnswer(`9007199254740992`), "body: value"},
		{"compression", jsonAnswer(`{"id":1}`), gzipped(`{"id":1}`), ""},
		{"a compressed value", gzipped(`{"id":1}`), gzipped(`{"id":2}`), "body.id: value"},
		{"a missing key", jsonAnswer(`{"items":[{"id":1,"total":2}]}`), jsonAnswer(`{"items":[{"id":1,"sum":2}]}`), "body.items[].total: missing"},
		{"null for a list", jsonAnswer(`{"lines":[]}`), jsonAnswer(`{"lines":null}`), "body.lines: type a list null"},
		{"a longer list", jsonAnswer(`[{"id":1}]`), jsonAnswer(`[{"id":2},{"id":1}]`), "body: length 1 2"},
		{"another order", jsonAnswer(`[{"id":1,"total":5},{"id":2,"total":6}]`), jsonAnswer(`[{"id":2,"total":6},{"id":1,"total":5}]`), "body: order"},
		{"broken JSON", jsonAnswer(`{"id":1}`), jsonAnswer(`{"id":1`), "body: type JSON text"},
		{"lines of JSON", jsonAnswer("{\"id\":1}\n{\"id\":2}\n"), jsonAnswer("{\"id\":1}\n{\"id\":3}\n"), "body[].id: value"},
		{"a body where there was none", ok, jsonAnswer(`{}`), ""},
		{"a CSV's added column", answer("text/csv", "id\n1\n"), answer("text/csv", "\ufeffname,id\r\na,1\r\n"), ""},
		{"a CSV's added row", answer("text/csv", "id\n1\n"), answer("text/csv", "id\n1\n2\n"), "body.rows: length 1 2"},
		{"new markup and words", answer("text/html", `<p>Total 5<script src=a>one()</script>`), answer("text/html", `<h1>Your</h1><b>Total</b> 5<script>two()</script>`), ""},
		{"a page's number", answer("text/html", `<p>Total 5`), answer("text/html", `<p>Total 6`), "body.words: missing"},
		{"a text's order", answer("text/plain", "ann\nbob"), answer("text/plain", "bob\nann"), "body.words: order"},
		{"the words of a 4xx", Outcome{Ending: "422", Body: []byte("bad")}, Outcome{Ending: "422", Body: []byte("{}")}, ""},
		{"an added header", ok, withHeader("X-Request-Id", "1"), ""},
		{"a version in a header", withHeader("X-Version", "1"), withHeader("X-Version", "2"), ""},
		{"a missing header", withHeader("Link", "next"), ok, "header.Link: missing"},
		{"a user in a header's name", withHeader("X-Carol", "1"), ok, "header.*: missing"},
		{"another way to cache", withHeader("Cache-Control", "private"), withHeader("Cache-Control", "public"), "header.Cache-Control: value"},
		{"a cookie that scripts can read", withHeader("Set-Cookie", "session=a; HttpOnly"), withHeader("Set-Cookie", "session=b"), "header.Set-Cookie.session.HttpOnly: value"},
		{"a refusal", ok, Outcome{Ending: "404"}, "status: status 200 404"},
		{"who is let in", Outcome{Ending: "403"}, Outcome{Ending: Admitted}, "status: lets in 403 admitted"},
		{"a column's value", wrote("id total", []any{"a", int64(5)}), wrote("id total", []any{"a", int64(6)}), "rows.orders.written[].total: value"},
		{"a cleared column", wrote("name", []any{"ann"}), wrote("name", []any{nil}), "rows.orders.written[].name: type a string null"},
		{"rows in another order", wrote("name", []any{"ann"}, []any{nil}), wrote("name", []any{nil}, []any{"ann"}), ""},
		{"a key added to JSON in a column", wrote("tags", []any{`{"id":1}`}), wrote("tags", []any{`{"at":2, "id":1}`}), ""},
		{"a lost write", wrote("id", []any{"a"}), ok, "rows.orders.written: length 1 0"},
		{"an added write", ok, wrote("id", []any{"a"}), "rows.orders.written: length 0 1"},
		{"a dropped table", ok, Outcome{Ending: "200", Tables: map[string]Table{"orders": {}}}, "rows.orders: missing"},
		{"a timer of a new kind", ok, timer("nightly", 0, ""), ""},
		{"a lost timer", timer("ship:1", 0, ""), ok, "timers.set.ship: missing"},
		{"a timer's payload", timer("ship:1", 0, "a"), timer("ship:1", 0, `{"id":"a"}`), "timers.set.ship[].payload: type a string an object"},
		{"a cancelled timer", ok, Outcome{Ending: "200", Cancelled: []string{"ship:1"}}, "timers.cancelled.ship: length 0 1"},
		{"a letter's key", Outcome{Letters: []Letter{{"a", []byte(`{"amount":1}`)}}}, Outcome{Letters: []Letter{{"a", []byte(`{"cents":1}`)}}}, "mail[].payload.amount: missing"},
		{"a second broadcast", Outcome{Broadcast: [][]byte{nil}}, Outcome{Broadcast: [][]byte{nil, nil}}, "sockets.broadcast: length 1 2"},
		{"a lost run", Outcome{Runs: RunOrders{Started: 1}}, Outcome{}, "runs.started: length 1 0"},
		{"the opposite signal", signal("approval", `false`), signal("approval", `true`), "runs.signalled[].payload: value"},
		{"another event", signal("approval", `1`), signal("refusal", `1`), "runs.signalled[].event: value"},
		{"a signal that is only counted", Outcome{Runs: RunOrders{Signalled: 1}}, signal("approval", `1`), ""},
		{"a lost task", Outcome{Tasks: 1}, Outcome{}, "tasks: length 1 0"},
		{"a little more work", Outcome{Work: Work{100, 1}}, Outcome{Work: Work{2000, 4}}, ""},
		{"a scan for a lookup", Outcome{Work: Work{100, 1}}, Outcome{Work: Work{20000, 1}}, "sqlite.steps: more work 100 20000"},
		{"a query for each row", Outcome{Work: Work{100, 1}}, Outcome{Work: Work{400, 21}}, "sqlite.statements: more work 1 21"},
		{"a new call", ok, Outcome{Ending: Fails, ReachedOut: true}, "network: calls out"},
		{"users as keys", jsonAnswer(`{"scores":{"ann@example.com":1,"bob":2,"carol":3}}`), jsonAnswer(`{"scores":{"bob":3,"carol":3}}`), "body.scores.*: missing; body.scores.*: value"},
	} {
		if got := differences(Runs{Old: c.old, New: c.new, Again: c.old}.Compare(program)); got != c.want {
			t.Errorf("%s: got %q, want %q", c.name, got, c.want)
		}
	}
}

func TestWhatVariesAnywayHidesNothingElse(t *testing.T) {
	at := func(second string) Outcome { return jsonAnswer(`{"at":"` + second + `"}`) }
	for _, c := range []struct {
		name string
		runs Runs
		want string
	}{
		{"a value beside an id", Runs{Old: jsonAnswer(`{"id":"a","total":1}`), New: jsonAnswer(`{"id":"b","total":2}`), Again: jsonAnswer(`{"id":"c","total":1}`)}, "body.total: value"},
		{"an id's type", Runs{Old: jsonAnswer(`{"id":"a"}`), New: jsonAnswer(`{"id":2}`), Again: jsonAnswer(`{"id":"c"}`)}, "body.id: type a string a number"},
		{"a value in a shuffled list", Runs{Old: jsonAnswer(`[1,2,3]`), New: jsonAnswer(`[3,1,4]`), Again: jsonAnswer(`[2,3,1]`)}, "body[]: value"},
		{"the clock", Runs{Old: timer("ship", 0, ""), New: timer("ship", 2, ""), Again: timer("ship", 5, "")}, ""},
		{"a deadline that has moved", Runs{Old: timer("ship", 0, ""), New: timer("ship", 60_002, ""), Again: timer("ship", 5, "")}, "timers.set.ship[].due: value"},
		{"a time's format", Runs{Old: at("2027-01-08T10:00:00.1Z"), New: at("2027-01-08 10:00:00"), Again: at("2027-01-08T10:00:00.3Z")}, "body.at: value"},
		{"a word beside a token", Runs{Old: answer("", "x1 paid"), New: answer("", "x2 due"), Again: answer("", "x3 paid")}, "body.words: missing"},
	} {
		if got := differences(c.runs.Compare(program)); got != c.want {
			t.Errorf("%s: got %q, want %q", c.name, got, c.want)
		}
	}
}

func TestWhatIsNotComparedIsSaid(t *testing.T) {
	ok, down, traced := jsonAnswer(`1`), Outcome{Ending: Fails, ReachedOut: true}, jsonAnswer(`1`)
	traced.ReachedOut = true
	image, large := answer("image/png", "\x89PNG\x00"), jsonAnswer(strings.Repeat("1", MaxBodyBytes+1))
	found := Findings{}
	for route, runs := range map[string]Runs{
		"a service":      {down, down, down, "200"},
		"a tracer":       {traced, traced, traced, "200"},
		"a hidden error": {traced, traced, traced, "201"},
		"a new cache":    {down, ok, down, "200"},
		"a bug":          {Outcome{Ending: Fails}, ok, Outcome{Ending: Fails}, ""},
		"a stale token":  {Outcome{Ending: "401"}, Outcome{Ending: "401"}, Outcome{Ending: "401"}, "200"},
		"an image":       {image, image, image, "200"},
		"an export":      {large, large, large, "200"},
		"no bytes":       {ok, Outcome{Skip: CellUnread}, ok, "200"},
	} {
		if doubts := found.Note(route, runs.Compare(program)); doubts != nil {
			t.Errorf("%s: %v", route, doubts)
		}
	}
	found.Note("some large cells", Observation{Compared: true})
	found.Note("some large cells", Observation{Skip: CellTooLarge})
	want := []Gap{
		{"a bug", FailsAnyway, false}, {"a hidden error", NeedsNetwork, false}, {"a new cache", NeedsNetwork, false}, {"a service", NeedsNetwork, false},
		{"a stale token", OutOfDate, false}, {"an export", BodyTooLarge, false}, {"an image", BodyNotText, false}, {"no bytes", CellUnread, false},
		{"some large cells", CellTooLarge, true},
	}
	if got := found.Gaps(); !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestTheWayBack(t *testing.T) {
	works, fails := Outcome{Ending: Succeeds}, Outcome{Ending: Fails}
	if got := differences(Runs{Old: works, New: fails, Again: works}.WayBack("OnMail")); got != "OnMail: no way back succeeds fails" {
		t.Errorf("got %q", got)
	}
	for _, runs := range []Runs{{Old: fails, New: fails, Again: fails}, {Old: works, New: Outcome{Ending: Fails, ReachedOut: true}, Again: works}} {
		if got := differences(runs.WayBack("OnMail")); got != "" {
			t.Errorf("%v: got %q", runs, got)
		}
	}
}

// sample counts a sample as a holder does, and returns how many runs that took.
func sample(f Findings, run func() Runs) (runs int) {
	streaks := Streaks{}
	first := streaks.Mark(run().Compare(program))
	doubts := f.Note("GET /a", first)
	for runs = 1; len(doubts) > 0 && runs < MostRuns; runs++ {
		doubts = f.NoteRepeat("GET /a", first, streaks.Mark(run().Compare(program)), doubts)
	}
	return runs
}

func TestOneSampleThatAlwaysDiffersIsEnough(t *testing.T) {
	found := Findings{}
	differing := func() Runs {
		return Runs{Old: jsonAnswer(`{"lines":[]}`), New: jsonAnswer(`{"lines":null}`), Again: jsonAnswer(`{"lines":[]}`)}
	}
	sample(found, func() Runs { return Runs{Old: jsonAnswer(`{}`), New: jsonAnswer(`{}`), Again: jsonAnswer(`{}`)} })
	if first, second := sample(found, differing), sample(found, differing); first != Repeats || second != 1 {
		t.Errorf("the samples took %d and %d runs", first, second)
	}
	if got, want := fmt.Sprint(found.Differences()), "[GET /a: body.lines: type: a list, now null (2 of 3 samples)]"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestOneStrayDifferenceOfTheOldReleaseHidesNothing(t *testing.T) {
	found := Findings{}
	sample(found, func() Runs { return Runs{Old: jsonAnswer(`1`), New: jsonAnswer(`1`), Again: jsonAnswer(`2`)} })
	for range 3 {
		sample(found, func() Runs { return Runs{Old: jsonAnswer(`1`), New: jsonAnswer(`3`), Again: jsonAnswer(`1`)} })
	}
	if len(found.Differences()) != 1 {
		t.Errorf("got %v", found["GET /a"])
	}
}

func TestChanceIsNoDifference(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, percent := range []int{1, 10, 50} {
		coin := func() bool { return random.IntN(100) < percent }
		outcome := func() Outcome {
			tags := []int{1, 2}
			if coin() {
				tags = []int{2, 1}
			}
			o := jsonAnswer(spelling(object{"id": random.Int(), "total": coin(), "tags": tags, "lines": make([]int, random.IntN(2))}))
			o.ReachedOut = coin()
			return o
		}
		for range 30 {
			found := Findings{}
			for range 100 {
				sample(found, func() Runs { return Runs{outcome(), outcome(), outcome(), "200"} })
				if held := append(found.Differences(), found.Doubts()...); len(held) > 0 {
					t.Fatalf("at %d%%: %v", percent, held)
				}
			}
		}
	}
}

func TestCallsInTheBackgroundAreNoDifference(t *testing.T) {
	found, runs := Findings{}, 0
	for range 500 {
		sample(found, func() Runs {
			runs++
			return Runs{Old: jsonAnswer(`1`), New: Outcome{Ending: "200", ReachedOut: runs%5 == 0, Header: jsonAnswer("").Header, Body: []byte(`1`)}, Again: jsonAnswer(`1`)}
		})
	}
	if got := found.Differences(); got != nil {
		t.Errorf("got %v", got)
	}
}

// amidCalls returns runs of a release that answers with body where the old one has an id. A call in the background falls into percent of them.
func amidCalls(random *rand.Rand, percent int, body string) func() Runs {
	outcome := func(body string) Outcome {
		o := jsonAnswer(body)
		o.ReachedOut = random.IntN(100) < percent
		return o
	}
	return func() Runs { return Runs{outcome(`{"id":1}`), outcome(body), outcome(`{"id":1}`), "200"} }
}

func TestCallsInTheBackgroundHideNoDifference(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for percent := range 101 {
		found := Findings{}
		for range 10 {
			sample(found, amidCalls(random, percent, `{}`))
		}
		if got := found.Differences(); len(got) != 1 || got[0].Spot != (Spot{"body.id", Missing}) {
			t.Errorf("at %d%%: got %v", percent, got)
		}
	}
}

func TestADoubtThatCallsKeptFromBeingSettledStays(t *testing.T) {
	found, runs := Findings{}, 0
	sample(found, func() Runs {
		old := jsonAnswer(`{"id":1}`)
		old.ReachedOut = runs > 0
		runs++
		return Runs{old, jsonAnswer(`{}`), old, "200"}
	})
	if got, want := fmt.Sprint(found.Doubts()), "[GET /a: body.id: unfinished (1 of 1 samples)]"; got != want {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestASampleThatDiffersOnlyInSomeRunsIsADifferenceAndOneStrayRunIsNone(t *testing.T) {
	for every, want := range map[int]int{2: 1, 5: 1, 1000: 0} {
		found, runs := Findings{}, 0
		sample(found, func() Runs {
			runs++
			return Runs{Old: jsonAnswer(`false`), New: jsonAnswer(fmt.Sprint(runs%every == 1)), Again: jsonAnswer(`false`)}
		})
		if len(found.Differences()) != want || found.Doubts() != nil {
			t.Errorf("once in %d runs: got %+v", every, found["GET /a"])
		}
	}
}

func TestHoldersFindingsAddUpOverTheWire(t *testing.T) {
	one, all := Findings{}, Findings{}
	one.Note("GET /a", Runs{Old: jsonAnswer(`1`), New: jsonAnswer(`2`), Again: jsonAnswer(`1`)}.Compare(program))
	var sent Findings
	if err := json.Unmarshal([]byte(spelling(one)), &sent); err != nil || !reflect.DeepEqual(sent, one) {
		t.Fatalf("got %v, %v", sent, err)
	}
	for holders := range Repeats {
		if all.Differences() != nil {
			t.Fatalf("%d runs are taken for certain", holders)
		}
		all.Add(sent)
	}
	if got, want := fmt.Sprint(all.Differences()), "[GET /a: body: value (12 of 12 samples)]"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestFindingsAreBoundedAndKeepTheDifferences(t *testing.T) {
	found := Findings{}
	for i := range 2 * maxSpots {
		found.Note("GET /a", Observation{Counts: []Count{{Spot: Spot{fmt.Sprint(i), Value}, Noisy: 1}}})
	}
	sample(found, func() Runs { return Runs{Old: jsonAnswer(`1`), New: jsonAnswer(`2`), Again: jsonAnswer(`1`)} })
	for i := range 2 * MaxRoutes {
		found.Note(fmt.Sprint(i), Observation{Compared: true})
	}
	if len(found) != MaxRoutes || len(found["GET /a"].Counts) != maxSpots || len(found.Differences()) != 1 {
		t.Errorf("%d routes, %d spots, %v", len(found), len(found["GET /a"].Counts), found.Differences())
	}
}

func trees(depth int) *rapid.Generator[any] {
	secret := rapid.SampledFrom([]string{"secret", "secret-2", "id", items})
	all := []*rapid.Generator[any]{rapid.Just[any](nil), rapid.Bool().AsAny(), secret.AsAny(), rapid.IntRange(77770, 77772).AsAny()}
	if depth > 0 {
		all = append(all, rapid.SliceOfN(trees(depth-1), 0, 2).AsAny(), rapid.MapOfN(secret, trees(depth-1), 0, 3).AsAny())
	}
	return rapid.OneOf(all...)
}

func TestNoUsersKeyOrValueIsInTheFindings(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		outcome := func(label string) Outcome {
			document := spelling(trees(3).Draw(t, label))
			o := jsonAnswer(document)
			o.Tables = wrote("tags", []any{document}).Tables
			o.Letters, o.Timers = []Letter{{"secret-" + label, []byte(document)}}, []Timer{{Name: "secret", Payload: []byte(document)}}
			return o
		}
		old, other := outcome("old"), outcome("other")
		found := Findings{}
		found.Note("a", Runs{Old: old, New: other, Again: old}.Compare(program))
		found.Note("a", Runs{Old: old, New: old, Again: other}.Compare(program))
		if said := spelling(found); strings.Contains(said, "secret") || strings.Contains(said, "7777") {
			t.Fatal(said)
		}
		if same := (Runs{Old: old, New: old, Again: old}).Compare(program); same.Counts != nil {
			t.Fatal(same)
		}
	})
}

func signal(event, payload string) Outcome {
	return Outcome{Runs: RunOrders{Signalled: 1}, Signalled: []RunOrder{{"job", event, []byte(payload)}}}
}
