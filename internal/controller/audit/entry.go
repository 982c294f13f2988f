// Package audit keeps the trail of who asked what of a cluster, and who was refused.
//
// Entries are saved in batches, each an object that loses no entry, and is deleted only for its age. So no command can push another out.
// An entry has only the hash of a cell's name. The name is an object of its own, which a purge can empty without touching the trail.
package audit

import (
	"strings"
	"time"

	"sluice.dev/sluice/internal/protocol/fleet"
)

// Entry is one call that was let through, or some alike that were refused.
type Entry struct {
	Time time.Time `json:"time"`
	// By is empty if the caller had no token that the cluster knows.
	By    string `json:"by,omitempty"`
	Fleet string `json:"fleet,omitempty"`
	// FleetID tells a fleet from its namesakes. It is empty for a refusal about a fleet that did not exist.
	FleetID string `json:"fleetId,omitempty"`
	// Action is the command, or else the call's path. It has no secret, no SQL and no cell's data.
	Action string `json:"action"`
	// Cell is not stored in the entry, and is empty once the cell has been purged or its fleet deleted.
	Cell     string `json:"cell,omitempty"`
	CellHash string `json:"cellHash,omitempty"`
	// Call is the same in each copy of an entry.
	Call string `json:"call,omitempty"`

	// Refused, if set, says why. Count such calls came From one address, the first of them at Time.
	Refused string `json:"refused,omitempty"`
	From    string `json:"from,omitempty"`
	Count   int    `json:"count,omitempty"`
	// Last is when the latest of them came, if there are several.
	Last time.Time `json:"last,omitzero"`
}

// EntryOf returns the entry for one of a fleet's events that tells of a call.
func EntryOf(name, id string, e fleet.Event) Entry {
	action := strings.TrimPrefix(e.Message, e.By+": ")
	return Entry{Time: e.Time.UTC(), By: e.By, Fleet: name, FleetID: id, Action: action, Cell: e.Cell, CellHash: e.CellHash, Call: e.Call}
}

func (e Entry) withoutName() Entry {
	if e.Cell != "" {
		// Safeguard: an audit entry has no cell's name.
		e.Cell, e.CellHash = "", HashOf(e.Cell)
	}
	return e
}

// Filter picks entries. The zero Filter picks all.
type Filter struct {
	Since time.Time `json:"since,omitzero"`
	// By is a token's name.
	By          string `json:"by,omitempty"`
	Cell        string `json:"cell,omitempty"`
	OnlyRefused bool   `json:"onlyRefused,omitempty"`
}

func (f Filter) picks(e Entry) bool {
	token, _, _ := strings.Cut(e.By, " ")
	recent := !e.Time.Before(f.Since) || !e.Last.Before(f.Since)
	return recent && (f.By == "" || f.By == token) && (f.Cell == "" || HashOf(f.Cell) == e.CellHash) && (!f.OnlyRefused || e.Refused != "")
}

// isWithin reports whether name is that of a fleet or of one of its previews. Every name is within the empty one.
func isWithin(name, fleet string) bool {
	return fleet == "" || name == fleet || strings.HasSuffix(name, "."+fleet)
}
