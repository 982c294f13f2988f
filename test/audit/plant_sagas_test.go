package audit

import (
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"
)

// trader is a cell of every crowd, and of the half that is restored apart.
const trader = "purse-0"

// turnWith returns the first turn whose name has some text.
func (s *saga) turnWith(text string) *turn {
	return first(s.Turns, func(t turn) bool { return strings.Contains(t.Name, text) })
}

// from returns a cell's answers from the one that shows a turn.
func (s *saga) from(t *turn, name string) []glimpse {
	j := first(s.jumpsOf(*t, name), func(jump) bool { return true })
	return s.Glimpses[name][slices.Index(s.Glimpses[name], j.To):]
}

// takeElsewhere has a turn leave a cell with another log, which is chosen from the one that the cell had and the right one.
func (s *saga) takeElsewhere(t *turn, name string, choose func(had, right logID) logID) {
	j := first(s.jumpsOf(*t, name), func(jump) bool { return true })
	s.from(t, name)[0].Log = choose(j.From.Log, s.asOf(j.To.Log, t.Start))
}

// lose has a cell lose its last line, in its first answer after some time.
func (s *saga) lose(name string, after time.Duration) {
	g := first(s.Glimpses[name], func(g glimpse) bool { return g.Start > after })
	g.Log = s.Logs[s.lastBefore(name, g.Start)].Before
}

// rewrite returns a log like another, with some change to its lines.
func (s *saga) rewrite(log logID, change func([]Line) []Line) (changed logID) {
	for _, l := range change(s.Logs.lines(log)) {
		s.Logs = append(s.Logs, branch{l, changed})
		changed = logID(len(s.Logs) - 1)
	}
	return changed
}

// spoilLogs changes the first of some logs that a change can spoil.
func (s *saga) spoilLogs(logs map[string]logID, change func([]Line) []Line) {
	for _, name := range slices.Sorted(maps.Keys(logs)) {
		if (specimen{}).spoil(func(specimen) { logs[name] = s.rewrite(logs[name], change) }) {
			return
		}
	}
	panic(lacking{})
}

func without(deed Deed) func([]Line) []Line {
	return func(lines []Line) []Line {
		first(lines, func(l Line) bool { return l.Deed == deed }).Deed = Mark
		return lines
	}
}

func receivedTwice(lines []Line) []Line {
	return append(lines, *first(lines, func(l Line) bool { return l.Deed == Receive }))
}

func receivedOutOfOrder(lines []Line) []Line {
	a := first(lines, func(l Line) bool { return l.Deed == Receive })
	b := first(lines, func(l Line) bool { return l.Deed == Receive && l.Peer == a.Peer && l != *a })
	*a, *b = *b, *a
	return lines
}

// broke returns the first restore that lists letters.
func (s *saga) broke() *plan {
	return &first(s.Tallies, func(t tally) bool { return len(countLetters(t.Restores)) > 0 }).Restores[0]
}

func entryOf(p *plan, name string) *planned {
	return first(p.List, func(p planned) bool { return p.Cell == name })
}

// ruledBy returns the first ruling on a command that has some argument.
func (s *saga) ruledBy(arg string) *ruling {
	return first(s.Rulings, func(r ruling) bool { return slices.Contains(r.Args, arg) })
}

var violationsInSagas = []struct {
	name, plot string
	rule       rule
	plant      func(*saga)
}{
	{"a cell that the release only read loses a write", "narrow", spared, func(s *saga) { s.lose("read", s.turnWith("--skip").End) }},
	{"an operator's repair is lost", "narrow", spared, func(s *saga) { s.lose("repaired", s.turnWith("--skip").End) }},
	{"a cell that the file does not name goes back", "narrow", spared, func(s *saga) { s.lose("purse-15", s.turnWith("--cells-from").End) }},
	{"a deleted cell comes back", "narrow", spared, func(s *saga) {
		all := s.Glimpses["hurt-quit"]
		first(all, func(g glimpse) bool { return g.Start > s.turnWith("--skip").End }).Log = all[0].Log
	}},
	{"a repeated restore takes a cell again", "time", spared, func(s *saga) { s.lose(trader, s.Tallies[0].At) }},
	{"a cell goes back after the cancel has returned", "cancel", spared, func(s *saga) { s.lose(trader, s.Tallies[0].At) }},
	{"a damaged backup changes a cell", "forgetful", spared, func(s *saga) { s.lose(trader, s.ruledBy("--replace").End) }},
	{"a restore leaves a cell out", "migrated", taken, func(s *saga) { t := s.turnWith("--include-migrated"); t.Must = append(t.Must, "idle") }},
	{"two restores take one cell", "race", taken, func(s *saga) {
		t := s.turnWith("race")
		after := s.from(t, trader)
		after[1].Log, t.End = 0, max(t.End, after[1].End)
	}},
	{"a restore keeps a bad write", "narrow", exact, func(s *saga) {
		s.takeElsewhere(s.turnWith("--cells-from"), trader, func(had, _ logID) logID { return s.Logs[had].Before })
	}},
	{"a restore loses a write from before the release", "narrow", exact, func(s *saga) {
		s.takeElsewhere(s.turnWith("--cells-from"), trader, func(_, right logID) logID { return s.Logs[right].Before })
	}},
	{"a restore goes back past an import", "narrow", exact, func(s *saga) {
		s.takeElsewhere(s.turnWith("--skip"), "imported-hurt", func(_, _ logID) logID { return s.Glimpses["imported-hurt"][0].Log })
	}},
	{"a restore to an earlier time", "time", exact, func(s *saga) { t := s.turnWith("--at"); t.Point = t.Start }},
	{"a restore to a later time", "time", exact, func(s *saga) { s.turnWith("--at").Point = s.Glimpses[trader][0].Start }},
	{"an undo that loses a write", "time", exact, func(s *saga) {
		found := s.jumpsOf(*s.turnWith("--at"), trader)[0].From.Log
		s.takeElsewhere(s.turnWith("--undo"), trader, func(_, _ logID) logID { return s.Logs[found].Before })
	}},
	{"a list that lacks a cell", "narrow", foretold, func(s *saga) { entryOf(s.turnWith("--skip").Foretold, "born").Action = "leave" }},
	{"a list that takes a deleted cell", "narrow", foretold, func(s *saga) { entryOf(s.turnWith("--skip").Foretold, "hurt-quit").Action = "restore" }},
	{"a list that lacks a mark", "migrated", foretold, func(s *saga) { entryOf(s.turnWith("--skip").Foretold, "read").Marks = nil }},
	{"a list that lacks letters", "narrow", foretold, func(s *saga) { t := s.turnWith("--cells-from"); t.AtRest, t.Foretold.Letters = true, nil }},
	{"a list that does not mark undone mail", "narrow", foretold, func(s *saga) {
		list := s.turnWith("--cells-from").Foretold
		entryOf(list, first(list.Letters, func(brokenLetters) bool { return true }).To).Marks = nil
	}},
	{"a list that gives up a letter", "narrow", foretold, func(s *saga) { s.turnWith("--cells-from").Foretold.Letters[0].Kind = "missing" }},
	{"a cancelled restore that names a cell which it never reached", "cancel", foretold, func(s *saga) {
		first(s.Tallies[0].Restores[0].List, func(p planned) bool { return p.Outcome != "restored" }).Outcome = "restored"
	}},
	{"a letter that a restore loses", "time", balanced, func(s *saga) { s.spoilLogs(s.Tallies[0].Logs, without(Receive)) }},
	{"a letter that a restore repeats", "time", balanced, func(s *saga) { s.spoilLogs(s.Tallies[0].Logs, receivedTwice) }},
	{"letters that a restore reorders", "time", balanced, func(s *saga) { s.spoilLogs(s.Tallies[0].Logs, receivedOutOfOrder) }},
	{"a timer that a restore loses", "time", balanced, func(s *saga) { s.spoilLogs(s.Tallies[0].Logs, without(Fire)) }},
	{"an extra letter that is not listed", "narrow", balanced, func(s *saga) { s.broke().Letters[0].Count-- }},
	{"a listed letter that is not extra", "narrow", balanced, func(s *saga) { s.broke().Letters[0].Count++ }},
	{"a letter that is given up", "narrow", balanced, func(s *saga) { s.broke().Letters[0].Kind = "missing" }},
	{"a letter that comes twice for a while", "time", once, func(s *saga) {
		g := &s.Glimpses[trader][len(s.Glimpses[trader])-1]
		g.Log = s.rewrite(g.Log, receivedTwice)
	}},
	{"a restore that brings back an older release", "time", released, func(s *saga) { s.Glimpses[trader][0].Release = 99 }},
	{"a time outside the history is accepted", "time", unmoved, func(s *saga) { s.ruledBy("--at=30d").Exit = 0 }},
	{"a damaged backup is verified", "forgetful", unmoved, func(s *saga) { s.ruledBy("verify").Exit = 0 }},
	{"a backup that lacks an earlier write", "forgetful", backedUp, func(s *saga) { s.Replicas[0].Start = s.Tallies[0].At }},
	{"a backup with a write that was not saved", "forgetful", backedUp, func(s *saga) {
		r := s.Replicas[0]
		s.Logs = append(s.Logs, branch{Line{Deed: Mark}, s.asOf(r.Logs[trader], r.Loaded)})
		r.Logs[trader] = logID(len(s.Logs) - 1)
	}},
	{"a backup that loses a letter", "backup", backedUp, func(s *saga) {
		s.Logs = append(s.Logs, branch{Line{ID: "lost", Deed: Pay, Peer: trader, At: time.Now().UnixNano()}, s.Replicas[0].Logs[trader]})
		s.Replicas[0].Logs[trader] = logID(len(s.Logs) - 1)
	}},
	{"a backup with a letter that was not sent", "backup", backedUp, func(s *saga) {
		s.Logs = append(s.Logs, branch{Line{Deed: Receive, Peer: trader, At: time.Now().UnixNano()}, s.Replicas[0].Logs[trader]})
		s.Replicas[0].Logs[trader] = logID(len(s.Logs) - 1)
	}},
	{"a backup with half of a restore", "backup", undivided, func(s *saga) {
		r, t := &s.Replicas[0], s.Turns[0]
		r.span, r.Logs[trader], r.Logs["purse-1"] = t.span, s.lastBefore(trader, t.Start), s.Tallies[0].Logs["purse-1"]
	}},
	{"a rollback that undoes a finished change of secrets", "rollback", ruled, func(s *saga) { s.ruledBy("--to=1").Served[0].Secret = "old" }},
	{"a dry run that rolls back", "rollback", ruled, func(s *saga) { s.ruledBy("--dry-run").Served[0].Label = "good" }},
	{"a rollback that fails its trial and exits 0", "rollback", ruled, func(s *saga) { s.Rulings[len(s.Rulings)-1].Exit = 0 }},
	{"a purged cell that an undo brings back", "purge", erased, func(s *saga) { s.Erasures[0].Log = 1 }},
	{"a purged cell that a plan keeps", "purge", erased, func(s *saga) { e := s.Erasures[0]; e.Lists[0].List[0].Cell = e.Cell }},
	{"a purge beside a restore leaves the bytes", "purge", erased, func(s *saga) { s.Erasures[0].After = s.Erasures[0].Before }},
	{"a purge beside a restore leaves the history", "purge", erased, func(s *saga) { s.Erasures[0].Past.Exit = 0 }},
}

// plantInSagas is plantViolations for checkSaga.
func plantInSagas(t *testing.T, passed map[string]*saga) {
	for _, v := range violationsInSagas {
		t.Run(v.name, func(t *testing.T) {
			if passed[v.plot] == nil {
				t.Skip("no round had that plot")
			}
			var s saga
			text, _ := json.Marshal(passed[v.plot])
			if err := json.Unmarshal(text, &s); err != nil || len(checkSaga(&s)) > 0 {
				t.Fatalf("the copy fails before it is spoiled: %v", err)
			}
			if !(specimen{}).spoil(func(specimen) { v.plant(&s) }) {
				t.Fatal("the run did nothing of this kind")
			}
			if found := checkSaga(&s); len(found[v.rule]) == 0 {
				t.Errorf("the checker found %v broken, and not %q", slices.Sorted(maps.Keys(found)), v.rule)
			}
		})
	}
}
