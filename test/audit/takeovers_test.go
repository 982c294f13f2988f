package audit

import "net/http"

// warmth is the state of a cell's warm copy when its host is lost.
type warmth string

const (
	wholeCopy   warmth = "whole"
	staleCopy   warmth = "stale"
	damagedCopy warmth = "damaged"
)

// takeover lasts from when a cell's host is lost until a write to the cell has been answered elsewhere.
type takeover struct {
	span
	Cell, Fault string
	Copy        warmth
	// From is the lost host, To the new node's, and Keepers are those that had a copy.
	From, To string
	Keepers  []string
}

// takenOver returns the specimen's takeover, if it had a copy in some state.
func (s specimen) takenOver(state warmth) *takeover {
	return first(s.record.Takeovers, func(o takeover) bool { return o.Cell == s.Name && o.Copy == state })
}

// scans returns the first scan of a cell, which ended before its takeover, and the first that began after that.
func (s specimen) scans(o *takeover) (before, after *try) {
	scan := func(k *call, t try) bool { return k.Kind == Scan && t.Status == http.StatusOK }
	return s.tried(func(k *call, t try) bool { return scan(k, t) && t.End < o.Start }),
		s.tried(func(k *call, t try) bool { return scan(k, t) && t.Start > o.End })
}

var violationsOfCopies = []violation[specimen]{
	{"a lost node answers after its takeover", linearizable, func(s specimen) {
		before, after := s.scans(s.takenOver(wholeCopy))
		after.View = before.View
	}},
	{"a stale copy's blob is served", intact, func(s specimen) {
		before, after := s.scans(s.takenOver(staleCopy))
		after.View.Blobs = before.View.Blobs
	}},
	{"a damaged copy's blob is served", intact, func(s specimen) {
		_, after := s.scans(s.takenOver(damagedCopy))
		after.View.Blobs[0][0]++
	}},
}

func absent(r *record) *purge { return first(r.Purges, func(p purge) bool { return p.Absent != "" }) }

var violationsOfErasure = []violation[*record]{
	{"a purge that left a warm copy", erased, func(r *record) { r.Purges[0].After = r.Purges[0].Copied }},
	{"a purge that does not name a host that was away", erased, func(r *record) { absent(r).Away = nil }},
	{"a host that returns, and keeps its copy", erased, func(r *record) { p := absent(r); p.Later = p.Copied }},
}
