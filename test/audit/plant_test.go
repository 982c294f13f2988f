package audit

import (
	"encoding/json"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"
)

// specimen is a copy of one cell's true record, to be spoiled.
type specimen struct {
	*cell
	record *record
	// toured names the cell of the auditor's tour.
	toured string
}

// lacking is the panic of a specimen that has nothing of the kind to spoil.
type lacking struct{}

// acked returns a call that took one request and got 200.
func (s specimen) acked(kind Kind, keyed bool) (*call, *try) {
	for _, k := range s.Calls {
		if !s.Churned && k.Kind == kind && k.Keyed == keyed && k.Key == "" && len(k.Tries) == 1 && k.Tries[0].Status == http.StatusOK {
			return k, &k.Tries[0]
		}
	}
	panic(lacking{})
}

func (s specimen) write() *try {
	_, t := s.acked(Set, false)
	return t
}

// repeat adds a later, faithful replay to a call, for the caller to spoil.
func (s specimen) repeat() (original, replay *try) {
	k, t := s.acked(Set, true)
	k.Tries = append(k.Tries, *t)
	replay = &k.Tries[1]
	replay.span, replay.Replay, replay.Release = span{t.End + 1, t.End + 2}, "true", 0
	return &k.Tries[0], replay
}

// late moves a request or a command to after all others.
func (s specimen) late(during *span) {
	*during = span{s.FirstDump + time.Hour, s.FirstDump + 2*time.Hour}
}

func (s specimen) entry(match func(id string) bool) *Entry {
	for i, e := range s.Final.Log {
		if !s.Churned && match(e.ID) {
			return &s.Final.Log[i]
		}
	}
	panic(lacking{})
}

func (s specimen) prefixed(prefix string) *Entry {
	return s.entry(func(id string) bool { return strings.HasPrefix(id, prefix) })
}

// firedUncancelled passes over timers that were cancelled too late: without its firing, such a one was cancelled in time.
func (s specimen) firedUncancelled() *Entry {
	return s.entry(func(id string) bool {
		timer, fired := strings.CutPrefix(id, Fired)
		return fired && !slices.ContainsFunc(s.Calls, func(k *call) bool { return k.Kind == Disarm && k.Target == timer })
	})
}

func (s specimen) add(id string) {
	last := s.Final.Log[len(s.Final.Log)-1]
	last.N, last.ID = last.N+1, id
	s.Final.Log = append(s.Final.Log, last)
}

func (s specimen) socket() *socket {
	for _, socket := range s.Sockets {
		if len(socket.Got) > 3 && socket.Sent > 0 {
			return socket
		}
	}
	panic(lacking{})
}

// visited returns a command that found data in a cell that is never replaced, and that the cell has since outgrown.
func (s specimen) visited(verb string) *visit {
	for _, v := range s.Visits {
		if !s.Churned && v.Verb == verb && v.Exit == 0 && v.View.N > 0 && v.View.N < s.Final.N {
			return v
		}
	}
	panic(lacking{})
}

// toured is the record of the auditor's tour.
type toured struct {
	export, restore, query, remove *visit
	// afterImport and afterDelete repeat the key of the first write.
	afterImport, afterDelete *try
	full, empty              *listing
}

func (s specimen) tour() toured {
	if s.Name != s.toured {
		panic(lacking{})
	}
	v, t, l := s.Visits, s.Calls[0].Tries, s.record.Listings
	return toured{v[0], v[1], v[2], v[3], &t[1], &t[2], &l[0], &l[1]}
}

// runAnew makes a replay look like a first answer.
func (t *try) runAnew() { t.Replay, t.Release = "", 1 }

func (s specimen) lastListing() *listing {
	s.write()
	return &s.record.Listings[len(s.record.Listings)-1]
}

// unmask shows the secret where a command has hidden it.
func (s specimen) unmask() {
	i := slices.IndexFunc(s.record.Commands, func(c command) bool { return strings.Contains(c.Stdout, "[secret]") })
	if i < 0 {
		panic(lacking{})
	}
	s.record.Commands[i].Stdout = strings.ReplaceAll(s.record.Commands[i].Stdout, "[secret]", secret)
}

// called returns a call that has a request which matches, and tried that request.
func (s specimen) called(match func(*call, try) bool) *call {
	for _, k := range s.Calls {
		if !s.Churned && slices.ContainsFunc(k.Tries, func(t try) bool { return match(k, t) }) {
			return k
		}
	}
	panic(lacking{})
}

func (s specimen) tried(match func(*call, try) bool) *try {
	k := s.called(match)
	return &k.Tries[slices.IndexFunc(k.Tries, func(t try) bool { return match(k, t) })]
}

func badToken(_ *call, t try) bool      { return t.BadToken != "" && t.answered() }
func onlyBadTokens(k *call, t try) bool { return badToken(k, t) && len(k.Tries) == 1 }
func impostor(_ *call, t try) bool      { return t.Impostor && t.answered() }
func sharedKey(k *call, t try) bool {
	return k.Key != "" && k.Caller != "" && k.writes() && t.View != nil
}
func keyedGet(k *call, t try) bool     { return k.Keyed && k.Get != "" && t.View != nil }
func denial(k *call, t try) bool       { return k.Keyed && k.denied() && t.View != nil }
func writeWith4xx(k *call, t try) bool { return k.writes() && k.Status != 0 && t.View != nil }

func (s specimen) inUnmade(*call, try) bool { return s.Unmade }

// executed returns an exec that ended with an exit code.
func (s specimen) executed(exit int) *visit {
	for _, v := range s.Visits {
		if v.Verb == "exec" && v.Exit == exit {
			return v
		}
	}
	panic(lacking{})
}

// violation spoils a record of some kind, so that it breaks a rule.
type violation[T any] struct {
	name  string
	rule  rule
	plant func(T)
}

var violations = []violation[specimen]{
	{"a lost write", durable, func(s specimen) { s.Final.Log = s.Final.Log[:s.write().View.N-1] }},
	{"a read of a run that was not saved", saved, func(s specimen) { _, t := s.acked(Read, false); t.View.Nonce++ }},
	{"a write applied twice", once, func(s specimen) { k, _ := s.acked(Set, true); s.add(k.ID) }},
	{"a timer that fires twice", once, func(s specimen) { s.add(s.prefixed(Fired).ID) }},
	{"a 503 that took effect", refused, func(s specimen) { s.write().Status = http.StatusServiceUnavailable }},
	{"a 5xx that took effect", undone, func(s specimen) { s.write().Status = StatusFailed }},
	{"a timer of an undone handler", undone, func(s specimen) { s.write(); s.add(Fired + "0") }},
	{"half a transfer", intact, func(s specimen) { s.write().View.Balances[0]-- }},
	{"a blob that came back", intact, func(s specimen) { _, t := s.acked(Dump, false); t.View.Blobs = map[int][]byte{9: nil} }},
	{"a stale read", linearizable, func(s specimen) { _, t := s.acked(Read, false); s.late(&t.span) }},
	{"a replay that differs", replayed, func(s specimen) { _, t := s.repeat(); t.Of = "other" }},
	{"a replay with no mark", replayed, func(s specimen) { _, t := s.repeat(); t.Replay = "" }},
	{"a replay with a release", replayed, func(s specimen) { _, t := s.repeat(); t.Release = 1 }},
	{"a replay of a refused request", replayed, func(s specimen) { t, _ := s.repeat(); t.Status = http.StatusServiceUnavailable }},
	{"a misused key", replayed, func(s specimen) { _, t := s.repeat(); t.Misuse = true }},
	{"an older release", released, func(s specimen) { _, t := s.acked(Dump, false); t.Release, t.View = 1, nil }},
	{"a migration applied twice", migrated, func(s specimen) { v := s.write().View; v.Applied = append(v.Applied, 1) }},
	{"a migration left out", migrated, func(s specimen) { s.write().View.Applied = nil }},
	{"a 503 without its headers", labelled, func(s specimen) { s.write().Status = http.StatusServiceUnavailable }},
	{"a connection that broke when another gateway was killed", labelled, func(s specimen) {
		_, t := s.acked(Read, false)
		t.Status, t.View, s.record.Kills = 0, nil, map[int][]span{1 - t.Gateway: {t.span}}
	}},
	{"the answer to another request", paired, func(s specimen) { s.write().Echo += "0" }},
	{"a 504 in a rollout without faults", unnoticed, func(s specimen) { t := s.write(); t.Status, t.End = http.StatusGatewayTimeout, 0 }},
	{"a lost message", messages, func(s specimen) { o := s.socket(); o.Got = slices.Delete(o.Got, 1, 2) }},
	{"a repeated message", messages, func(s specimen) { o := s.socket(); o.Got = slices.Insert(o.Got, 1, o.Got[1]) }},
	{"a message that was not saved", messages, func(s specimen) { s.socket().Got[1].Nonce++ }},
	{"a client's message that was skipped", messages, func(s specimen) { s.prefixed(s.socket().ID + "/").ID += "0" }},
	{"a socket's state that was lost", messages, func(s specimen) { s.prefixed(s.socket().ID + "/").Count = 0 }},
	{"a dropped socket", keptOpen, func(s specimen) { s.socket().Broke, s.record.Kills = "EOF", nil }},
	{"an early timer", timers, func(s specimen) { s.prefixed(Fired).At = 0 }},
	{"a timer that slept", timers, func(s specimen) { s.prefixed(Fired).At += 1e8; s.FirstDump += time.Hour }},
	{"a lost timer", finished, func(s specimen) { s.firedUncancelled().ID = "lost" }},
	{"a close that the app missed", finished, func(s specimen) { s.prefixed(Closed+s.socket().ID).ID, s.record.Kills = "lost", nil }},
	{"a preview's write in its parent", isolated, func(s specimen) { s.write(); s.add("0") }},
	{"a secret in a preview", isolated, func(s specimen) { s.write(); s.Fleet = preview }},
	{"another cell's answer", isolated, func(s specimen) { s.write().View.Cell += "x" }},
	{"an export of what was not saved", saved, func(s specimen) { s.visited("export").View.Nonce++ }},
	{"an inspection of what was not saved", saved, func(s specimen) { s.visited("inspect").View.N = s.Final.N + 1 }},
	{"a query that saw half a transfer", intact, func(s specimen) { s.visited("query").View.Balances[0]-- }},
	{"an export with a torn blob", intact, func(s specimen) { s.visited("export").View.Blobs[0] = nil }},
	{"an export that SQLite rejects", intact, func(s specimen) { s.visited("export").Flaw = "malformed" }},
	{"a stale export", linearizable, func(s specimen) { s.late(&s.visited("export").span) }},
	{"a stale inspection", linearizable, func(s specimen) { s.late(&s.visited("inspect").span) }},
	{"a query that found a full cell empty", linearizable, func(s specimen) { v := s.visited("query"); v.View = &View{}; s.late(&v.span) }},
	{"a command that blames its input for a fault", labelled, func(s specimen) { s.visited("query").Exit = 2 }},
	{"a command that fails in a rollout without faults", unnoticed, func(s specimen) { s.tour().query.Exit = 1 }},
	{"an import that did not hold", replaced, func(s specimen) { t := s.tour(); t.query.View = t.export.View }},
	{"an import over data, without --replace", replaced, func(s specimen) { s.tour().restore.Args = nil }},
	{"a delete that did not hold", replaced, func(s specimen) { s.tour(); s.Final = *s.Calls[1].Tries[0].View }},
	{"a delete that was applied again", replaced, func(s specimen) { s.tour(); s.Final = View{} }},
	{"a key that an import ended", replaced, func(s specimen) { s.tour().afterImport.runAnew() }},
	{"a key that a delete ended", replaced, func(s specimen) { s.tour().afterDelete.runAnew() }},
	{"a replay of another answer", replaced, func(s specimen) { s.tour().afterImport.View = s.Calls[1].Tries[0].View }},
	{"a timer that outlived a delete", replaced, func(s specimen) { s.tour(); s.add(Fired + "0") }},
	{"a blob that outlived a delete", replaced, func(s specimen) { s.Final.Blobs = s.tour().restore.View.Blobs }},
	{"a timer lost in a cell that was replaced", finished, func(s specimen) { s.tour(); s.Final.Log = s.Final.Log[:1] }},
	{"a failed import that took effect", truthful, func(s specimen) { s.tour().restore.Exit = 1 }},
	{"a failed delete that took effect", truthful, func(s specimen) { s.tour().remove.Exit = 1 }},
	{"a listing that misses a cell", listed, func(s specimen) { s.lastListing().Names = nil }},
	{"a listing that misses an imported cell", listed, func(s specimen) { s.tour().full.Names = nil }},
	{"a listing of a deleted cell", listed, func(s specimen) { s.tour().empty.Names = []string{s.Name} }},
	{"a cell listed twice", listed, func(s specimen) { s.lastListing().Names = []string{s.Name, s.Name} }},
	{"a bad token that was let in", admitted, func(s specimen) { s.write().BadToken = Expired }},
	{"a replay to a bad token", admitted, func(s specimen) { s.tried(badToken).Replay = "true" }},
	{"a rejected request that took effect", admitted, func(s specimen) { s.add(s.called(onlyBadTokens).ID) }},
	{"another caller's answer", owned, func(s specimen) { s.write().View.Caller = "eve" }},
	{"a key that another caller had used up", owned, func(s specimen) { s.tried(sharedKey).Status = http.StatusUnprocessableEntity }},
	{"a replay to other credentials", owned, func(s specimen) { s.tried(impostor).Status = http.StatusOK }},
	{"a GET that was replayed", rerun, func(s specimen) { s.tried(keyedGet).Replay = "true" }},
	{"a 401 that was replayed", rerun, func(s specimen) { s.tried(denial).Replay = "true" }},
	{"a write that was lost because it answered 4xx", durable, func(s specimen) {
		s.Final.Log = s.Final.Log[:s.tried(writeWith4xx).View.N-1]
	}},
	{"a listed cell that a 4xx made", unmade, func(s specimen) { s.tried(s.inUnmade); s.record.Listings[0].Names = []string{s.Name} }},
	{"a rejected request in the store", unmade, func(s specimen) { s.record.Stored = []string{"a slot"} }},
	{"a cell that exec made", unmade, func(s specimen) { s.tried(s.inUnmade); s.executed(2).Exit = 0 }},
	{"an export with a deleted row", live, func(s specimen) { s.visited("export").Remnants = []string{Crumb} }},
	{"a request that a stalled client failed", unharmed, func(s specimen) { s.record.Bystanders[0].Failure = "504" }},
	{"a request that a stalled client held up", unharmed, func(s specimen) { s.record.Bystanders[0].End += 29 * time.Second }},
	{"a lost exec", durable, func(s specimen) { s.prefixed(s.executed(0).Adds).ID = "lost" }},
	{"an exec applied twice", once, func(s specimen) { s.add(s.executed(0).Adds) }},
	{"an exec that came into effect after it ended", linearizable, func(s specimen) { s.executed(0).End = 0 }},
	{"a failed exec that took effect", truthful, func(s specimen) {
		s.executed(0)
		for _, v := range s.Visits {
			v.Exit, v.Stderr = 1, ""
		}
	}},
	{"a rehearsal's answer", contained, func(s specimen) { s.write().View.Rehearsed = true }},
	{"a rehearsal's write", contained, func(s specimen) { s.Final.Log[s.write().View.N-1].Rehearsed = true }},
	{"a rehearsal's timer", contained, func(s specimen) { s.prefixed(Fired).Rehearsed = true }},
	{"a rehearsal's message", contained, func(s specimen) { s.socket().Got[1].Rehearsed = true }},
	{"a rehearsal's task", contained, func(s specimen) { s.record.Witnessed = map[string]int{SawTask: 1} }},
	{"a past that lacks an earlier write", remembered, func(s specimen) { s.past(false).At += time.Hour }},
	{"a past with a later write", remembered, func(s specimen) { s.past(false).At = 0 }},
	{"a past that lacks an earlier release's write", remembered, func(s specimen) { s.outgrown().Release = 1000 }},
	{"a past with the release's own write", remembered, func(s specimen) { s.past(true).Release = 1 }},
	{"a past that never was", saved, func(s specimen) { s.past(false).View.Nonce++ }},
	{"a past with half a transfer", intact, func(s specimen) { s.past(false).View.Balances[0]-- }},
	{"a backup that lacks an earlier write", backedUp, func(s specimen) { s.late(&s.copied().span) }},
	{"a backup with a write that was not saved", backedUp, func(s specimen) { s.copied().View.Log[0].Nonce++ }},
	{"a backup with half a transfer", intact, func(s specimen) { s.copied().View.Balances[0]-- }},
	{"a result that came twice", once, func(s specimen) { s.add(s.prefixed(Result).ID) }},
	{"a task that was lost, and had a result", reported, func(s specimen) { s.add(Lost + s.prefixed(Result).ID[len(Result):]) }},
	{"a result that passed a part", reported, func(s specimen) { s.prefixed(Parts[1] + s.prefixed(Result).ID[len(Result):]).ID = "lost" }},
	{"a task that a rollout cut off", reported, func(s specimen) { e := s.prefixed(Result); e.ID, e.At = Lost+e.ID[len(Result):], 0 }},
	{"a task that never reported", finished, func(s specimen) { s.prefixed(Result).ID = "lost" }},
	{"a stream that skipped an event", messages, func(s specimen) { o := s.stream(); o.Got = o.Got[1:] }},
	{"a stream that was cut short, and looked whole", messages, func(s specimen) { o := s.stream(); o.Got = o.Got[:len(o.Got)-1] }},
	{"a dropped stream", keptOpen, func(s specimen) { s.stream().Broke, s.record.Kills = "unexpected EOF", nil }},
	{"a clean close before the last message was saved", closedClean, func(s specimen) {
		first(s.Farewells, func(f farewell) bool { return f.Code == normalClosure }).Sent++
	}},
	{"another cell's signal", signalled, func(s specimen) { s.socket().Signals = []string{Cursor} }},
	{"a signal that was saved", signalled, func(s specimen) { s.write(); s.add(Cursor) }},
	{"a secret in the logs", discreet, specimen.unmask},
}

// plantViolations spoils a record that has passed, in one way at a time, and expects the checker to name each.
func plantViolations(t *testing.T, passed *record, violations []violation[specimen]) {
	for _, at := range passed.Cells[:2] {
		if found := check(newSpecimen(t, passed, at).record); len(found) > 0 {
			t.Fatalf("a specimen fails before it is spoiled: %v", found)
		}
	}
	for _, v := range violations {
		t.Run(v.name, func(t *testing.T) {
			for _, at := range passed.Cells {
				s := newSpecimen(t, passed, at)
				if !s.spoil(v.plant) {
					continue
				}
				if found := check(s.record); len(found[v.rule]) == 0 {
					t.Errorf("the checker found %v broken, and not %q", slices.Sorted(maps.Keys(found)), v.rule)
				}
				return
			}
			t.Error("the run did nothing of this kind")
		})
	}
}

// newSpecimen copies a record, as it would be if the fleet had only one cell.
func newSpecimen(t *testing.T, passed *record, at *cell) specimen {
	r := *passed
	s := specimen{&cell{}, &r, passed.Cells[0].Name}
	text, _ := json.Marshal(at)
	if err := json.Unmarshal(text, s.cell); err != nil {
		t.Fatal(err)
	}
	r.Cells, r.Commands, r.Listings = []*cell{s.cell}, slices.Clone(r.Commands), slices.Clone(r.Listings)
	r.Bystanders = slices.Clone(r.Bystanders)
	for i, l := range r.Listings {
		r.Listings[i].Names = slices.DeleteFunc(slices.Clone(l.Names), func(name string) bool { return name != at.Name })
	}
	return s
}

func (s specimen) spoil(plant func(specimen)) (planted bool) {
	defer func() {
		if r := recover(); r != nil && r != (lacking{}) {
			panic(r)
		}
	}()
	plant(s)
	return true
}
