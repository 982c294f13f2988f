// Package audit checks Sluice's promises from outside: see README.md. This file is
// all that the check shares with its app, which is in ./ledger.
package audit

import "database/sql"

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

// Accounts is how many rows a Transfer chooses from.
const Accounts = 4

// An Entry that no request makes has as its ID one of these, and then the ID of its cause.
const (
	Fired  = "fired:"
	Ran    = "ran:"
	Closed = "closed:"
)

// Op is the body of a request. No two have the same ID.
type Op struct {
	ID     string
	Kind   Kind
	Ending Ending
	A, B   int
	Target string
	Data   []byte
	// ShowLog asks for the log, as Dump does.
	ShowLog bool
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
}

// View is a cell as a handler left it.
type View struct {
	Cell string
	// Generation and Secret come from the release's environment.
	Generation int
	Secret     string
	// N and Nonce are those of the newest Entry.
	N        int
	Nonce    int64
	Register int
	Balances [Accounts]int
	// Applied has a number from each run of a migration.
	Applied []int
	Blobs   map[int][]byte
	Log     []Entry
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
