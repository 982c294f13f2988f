// Package audit checks Sluice's promises from outside: see README.md. This file and purse.go are
// all that the check shares with its apps, which are in ./ledger and ./purse.
package audit

import (
	"cmp"
	"crypto/sha256"
	"database/sql"
	"math/rand/v2"
	"net/http"
	"strings"
)

// Kind is what an operation does. All but Read, Scan and Dump add an Entry to the cell's log.
type Kind string

// The kinds of operation.
const (
	Read     Kind = "read"
	Scan     Kind = "scan"     // also returns the blobs
	Dump     Kind = "dump"     // also returns the blobs and the log
	Set      Kind = "set"      // the register becomes B
	Swap     Kind = "swap"     // the register becomes B, if it is A
	Transfer Kind = "transfer" // one unit goes from account A to account B
	Put      Kind = "put"      // blob A becomes Data
	Delete   Kind = "delete"   // blob A goes
	Arm      Kind = "arm"      // a timer, named as the operation is, is due in A ms
	Disarm   Kind = "disarm"   // the timer named Target goes
	Task     Kind = "task"     // a task starts
	Start    Kind = "start"    // a recorded task sends its Parts, A ms apart, and then its result
	Mail     Kind = "mail"     // the operation's ID goes to the cell named Target
	Hangup   Kind = "hangup"   // the stream named Target ends
)

// Ending is how a handler ends, after it has done its work.
type Ending string

// The endings. Every one but Succeed and Dawdle must undo the work.
const (
	Succeed Ending = ""
	Dawdle  Ending = "dawdle" // succeeds late, and ignores its context meanwhile
	Fail    Ending = "fail"   // answers StatusFailed, with the View from before its work
	Panic   Ending = "panic"
	Hang    Ending = "hang" // tries to succeed once its time has run out
)

// StatusFailed is a 5xx that Sluice never sends by itself.
const StatusFailed = 555

// App.Admit names the caller whose token is its name, a dot and anything. It names nobody if there is no token.
// These tokens it rejects.
const (
	Expired  = "expired"  // with 401
	Unknown  = "unknown"  // without a word
	Poisoned = "poisoned" // by a panic
)

// Crumb begins the value of the cookie that each answer sets.
const Crumb = "crumb-"

// Flaw is what is wrong with a release. The setting FLAW has one, a slash and a label. A build may have one too.
type Flaw string

// The flaws.
const (
	Sound        Flaw = "sound"
	BadReads     Flaw = "reads"     // every GET answers StatusFailed
	BadRoute     Flaw = "route"     // GET /rare answers 404
	BadCells     Flaw = "cells"     // GETs fail in the cells whose names end in 00, 33 or 66
	Crashes      Flaw = "crash"     // a GET ends the process
	BadMigration Flaw = "migration" // a migration fails in a cell that has two equal blobs
	Rewritten    Flaw = "rewritten" // the first migration is not the one that cells have applied
	BadData      Flaw = "data"      // every write succeeds, and leaves what App.Check forbids
	BadWrites    Flaw = "writes"    // every write answers StatusFailed
	Dry          Flaw = "dry"       // a migration succeeds, and leaves a mark
)

// The app notes these in the file that the setting WITNESS names, a line each, since no answer can show them.
const (
	// SawRehearsal is followed by what was rehearsed: a method, "timer" or "message".
	SawRehearsal = "rehearsed "
	// SawTask is noted by a task that a rehearsal started.
	SawTask = "task"
)

// Accounts is how many rows a Transfer chooses from.
const Accounts = 4

// An Entry that no request makes has as its ID one of these, and then the ID of its cause.
const (
	Fired  = "fired:"
	Ran    = "ran:"
	Closed = "closed:"
	Result = "result:"
	Lost   = "lost:"
	Failed = "failed:"
	// Mailed is followed by the ID, a space and the name of the cell that OnMail was told it came from.
	Mailed = "mailed:"
)

// Parts begin the IDs of the entries that a Start adds before its result.
var Parts = []string{"first:", "second:", "third:"}

// Cursor begins a message that is a signal.
const Cursor = "cursor "

// Op is the body of a request. No two have the same ID.
type Op struct {
	ID     string
	Kind   Kind
	Ending Ending
	// Status, if set, takes the place of 200.
	Status int
	A, B   int
	Target string
	Data   []byte
	// Size, if set, makes a Put store that many bytes, which follow from Data. A small request then makes a large commit.
	Size int
	// ShowLog asks for the log, as Dump does. ShowDigest asks for the View's Digest.
	ShowLog, ShowDigest bool
}

// Blob is what a Put stores.
func (op Op) Blob() []byte {
	if op.Size == 0 {
		return op.Data
	}
	blob := make([]byte, op.Size)
	_, _ = rand.NewChaCha8(sha256.Sum256(op.Data)).Read(blob) // It never fails.
	return blob
}

// Entry is one effect on a cell. Each is broadcast to the cell's sockets.
type Entry struct {
	N  int
	ID string
	// Nonce is new in each run of a handler, so it tells a run that was saved from one that was not.
	Nonce int64
	// At is in Unix milliseconds.
	At int64
	// Schema counts the migrations that the cell had.
	Schema int
	// Count is, for a socket's message, how many the socket's state has counted.
	Count int
	// Rehearsed is what sluice.Rehearsing said.
	Rehearsed bool
}

// View is a cell as a handler left it.
type View struct {
	Cell, Caller string
	Rehearsed    bool
	// Build is linked into the program. Generation, Secret and Flaw come from the release's environment.
	Build        Flaw
	Generation   int
	Secret, Flaw string
	// N and Nonce are those of the newest Entry.
	N        int
	Nonce    int64
	Register int
	Balances [Accounts]int
	// Applied has a number from each run of a migration.
	Applied []int
	Blobs   map[int][]byte
	Log     []Entry
	// Digest is the SHA-256 of blob 0, which is empty until it is put.
	Digest []byte
}

// Defect is the flaw of the release that showed the view.
func (v *View) Defect() Flaw {
	flaw, _, _ := strings.Cut(v.Flaw, "/")
	return cmp.Or(Flaw(flaw), v.Build)
}

// Spoils returns the wrong status that the release gives to a GET of a path in the view's cell, or 0.
func (v *View) Spoils(path string) int {
	unlucky := strings.HasSuffix(v.Cell, "00") || strings.HasSuffix(v.Cell, "33") || strings.HasSuffix(v.Cell, "66")
	switch flaw := v.Defect(); {
	case path != "" && (flaw == BadReads || flaw == BadCells && unlucky):
		return StatusFailed
	case path == "/rare" && flaw == BadRoute:
		return http.StatusNotFound
	}
	return 0
}

// StateQuery returns as JSON the parts of a View that every answer has, and LogQuery its Log.
const (
	StateQuery = `SELECT json_object(
		'N', (SELECT max(n) FROM log), 'Nonce', (SELECT nonce FROM log ORDER BY n DESC LIMIT 1),
		'Register', (SELECT value FROM register),
		'Balances', json((SELECT json_group_array(balance ORDER BY id) FROM accounts)),
		'Applied', json((SELECT json_group_array(n) FROM applied)))`
	LogQuery = `SELECT json_group_array(json(entry)) FROM log`
)

// ReadBlobs returns a View's Blobs.
func ReadBlobs(query func(string, ...any) (*sql.Rows, error)) (map[int][]byte, error) {
	rows, err := query(`SELECT id, data FROM blobs`)
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	all := map[int][]byte{}
	for rows.Next() {
		var id int
		var data []byte
		if err := rows.Scan(&id, &data); err != nil {
			return nil, err
		}
		all[id] = data
	}
	return all, rows.Err()
}
