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

// checkAcross adds what the record of no one cell can show.
func checkAcross(r *record, found findings) findings {
	checkMail(r, found)
	checkCopiedMail(r, found)
	checkRewinds(r, found)
	checkPurges(r, found)
	checkUses(r, found)
	checkHeirs(r, found)
	return found
}

func first[T any](in []T, match func(T) bool) *T {
	i := slices.IndexFunc(in, match)
	if i < 0 {
		panic(lacking{})
	}
	return &in[i]
}

// past returns one that has some of the log and lacks much.
func (s specimen) past(ofRelease bool) *past {
	return *first(s.Pasts, func(p *past) bool {
		return p.Release > 0 == ofRelease && p.View != nil && p.View.N > 20 && p.View.N < s.Final.N-20
	})
}

// outgrown returns a past before a release, to which an answer had shown a later write by the time that it was asked for.
// One that was asked for just as the release arrived is also the past before any later release.
func (s specimen) outgrown() *past {
	return *first(s.Pasts, func(p *past) bool {
		return p.Release > 0 && p.View != nil && slices.ContainsFunc(s.Calls, func(k *call) bool {
			return k.writes() && slices.ContainsFunc(k.Tries, func(t try) bool {
				return t.Status == http.StatusOK && t.Release > 0 && t.End < p.Start && t.View.N > p.View.N
			})
		})
	})
}

func (s specimen) copied() *copied {
	return first(s.Copies, func(o copied) bool { return o.View.N > 0 && o.View.N < s.Final.N-20 })
}

func (s specimen) stream() *socket {
	return *first(s.Sockets, func(o *socket) bool { return o.Hangup != "" && o.Broke == "" && len(o.Got) > 1 })
}

// letters returns the entries of all the mail that the first busy cell has sent to itself.
func letters(r *record) (got []*Entry) {
	at := *first(r.Cells, func(at *cell) bool { return at.Fleet == fleet && at.Name == oddNames[0] })
	for i, e := range at.Final.Log {
		if strings.HasPrefix(e.ID, Mailed) && strings.HasSuffix(e.ID, " "+at.Name) {
			got = append(got, &at.Final.Log[i])
		}
	}
	return got
}

// copiedLetters is letters for the newest backup.
func copiedLetters(r *record) []*Entry {
	at := *first(r.Cells, func(at *cell) bool { return at.Name == oddNames[0] && len(at.Copies) > 0 })
	return letters(copiesOf(map[*cell]View{at: at.Copies[len(at.Copies)-1].View}))
}

// rewoundPage returns the page of a diary that shows the first restore, and those after it.
func rewoundPage(r *record) (earlier page, rest []page) {
	pages := r.Diaries["diary-0"]
	for i, p := range pages[1:] {
		if p.Before != pages[i].After {
			return pages[i], pages[i+1:]
		}
	}
	panic(lacking{})
}

var violationsAcross = []violation[*record]{
	{"mail out of order", mailed, func(r *record) { l := letters(r); l[0].ID, l[1].ID = l[1].ID, l[0].ID }},
	{"mail that came twice", mailed, func(r *record) { l := letters(r); l[1].ID = l[0].ID }},
	{"mail that nobody sent", mailed, func(r *record) { letters(r)[0].ID = Mailed + "0 nobody" }},
	{"mail that never came", finished, func(r *record) { l := letters(r); l[len(l)-1].ID = "lost" }},
	{"mail that a backup lost", backedUp, func(r *record) { l := copiedLetters(r); l[len(l)-1].ID = "lost" }},
	{"mail that a backup repeats", backedUp, func(r *record) { l := copiedLetters(r); l[1].ID = l[0].ID }},
	{"mail that a backup had and never sent", backedUp, func(r *record) { copiedLetters(r)[0].ID = Mailed + "0 nobody" }},
	{"a cell that a restore left out", rewound, func(r *record) { earlier, rest := rewoundPage(r); rest[0].Before = earlier.After }},
	{"a cell that was restored twice", rewound, func(r *record) {
		_, rest := rewoundPage(r)
		rest[1].Before, rest[1].End, r.Rewinds[0].Times = rest[0].Before, rest[0].End, 1
	}},
	{"a restore to another time", rewound, func(r *record) { w := &r.Rewinds[0]; w.Point = span{w.End, w.End} }},
	{"a restore to another release", rewound, func(r *record) { r.Rewinds[3].Release = 1000 }},
	{"a restore of a cell that reached others", rewound, func(r *record) { r.Rewinds[0].Cell = "diary-0" }},
	{"a restore that went on after its end", rewound, func(r *record) { r.Rewinds[0].End = r.Rewinds[0].Start + time.Nanosecond }},
	{"a purge that left the bytes", erased, func(r *record) { r.Purges[0].After = r.Purges[0].Before }},
	{"a purge that left the history", erased, func(r *record) { r.Purges[0].Past.Exit = 0 }},
	{"a purge that left a history which cannot be read", erased, func(r *record) { r.Purges[0].Past.Stderr = "stored data is damaged" }},
	{"a revoked token that works", revoked, func(r *record) { first(r.Uses, func(u use) bool { return u.Revoked }).Exit = 0 }},
	{"a token for another fleet", limited, func(r *record) { r.Uses[1].Exit = 0 }},
	{"a good token that is refused", limited, func(r *record) { r.Uses[0].Exit, r.Uses[0].Stderr = 1, "token" }},
}

// plantAcross is plantViolations for checkAcross.
func plantAcross(t *testing.T, passed *record, violations []violation[*record]) {
	slim := record{FaultsBegan: passed.FaultsBegan, Rewinds: passed.Rewinds, Diaries: passed.Diaries, Purges: passed.Purges, Uses: passed.Uses, Heirs: passed.Heirs}
	for _, at := range passed.Cells {
		mail := slices.DeleteFunc(slices.Clone(at.Calls), func(k *call) bool { return k.Kind != Mail })
		slim.Cells = append(slim.Cells, &cell{Fleet: at.Fleet, Name: at.Name, Calls: mail, Copies: at.Copies, Final: View{Log: at.Final.Log}})
	}
	text, _ := json.Marshal(slim)
	for _, v := range violations {
		t.Run(v.name, func(t *testing.T) {
			var r record
			if err := json.Unmarshal(text, &r); err != nil || len(checkAcross(&r, findings{})) > 0 {
				t.Fatalf("the copy fails before it is spoiled: %v", err)
			}
			if !(specimen{}).spoil(func(specimen) { v.plant(&r) }) {
				t.Fatal("the run did nothing of this kind")
			}
			if found := checkAcross(&r, findings{}); len(found[v.rule]) == 0 {
				t.Errorf("the checker found %v broken, and not %q", slices.Sorted(maps.Keys(found)), v.rule)
			}
		})
	}
}
