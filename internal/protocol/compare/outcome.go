package compare

import (
	"net/http"
	"strconv"
	"time"
)

// Ending is how an event ended: one of the constants, or a status below 500 such as "404".
type Ending string

const (
	// Admitted is the ending of App.Admit when it lets a request go on.
	Admitted Ending = "admitted"
	// Succeeds is that of an event that has no answer, such as a timer.
	Succeeds Ending = "succeeds"
	// Fails is a 5xx, a panic, a returned error or a handler that has run out of time.
	Fails Ending = "fails"
)

// EndingOf returns the ending of a request that was answered with a status.
func EndingOf(status int) Ending {
	if status >= http.StatusInternalServerError {
		return Fails
	}
	return Ending(strconv.Itoa(status))
}

// Refuses reports whether the ending is a 4xx.
func (e Ending) Refuses() bool { return len(e) == 3 && e[0] == '4' }

func (e Ending) serves() bool { return e == Admitted || len(e) == 3 && e[0] <= '2' }

// Outcome is what came of one run of a sample.
type Outcome struct {
	// Skip, if set, says why the run tells nothing of the release.
	Skip   Skip
	Ending Ending
	// ReachedOut says that the process tried to use the network, another process or a file.
	ReachedOut bool
	// Restless says that it had also tried since its last run, and so in the background.
	Restless bool
	Header   http.Header
	Body     []byte

	// Tables has those of the old schema in which rows have changed, by name.
	Tables map[string]Table
	// Timers are those that were set, and Cancelled names those that are gone.
	Timers    []Timer
	Cancelled []string
	Letters   []Letter
	// Entries has the payloads of those for the feed.
	Entries [][]byte
	// Sent has the messages for single sockets, and Broadcast those for all.
	Sent, Broadcast [][]byte
	// Tasks counts those that were started, and Closes the sockets that were closed.
	Tasks, Closes int
	Runs          RunOrders
	// Started, Signalled and Stopped have the orders that Runs counts. A program of Sluice 0.6.0 leaves them out.
	Started, Signalled, Stopped []RunOrder
	DeletesCell                 bool
	Work                        Work
	// Calls are those that would have changed something at another service.
	Calls []Call
}

// RunOrders counts what an event has asked of its cell's durable runs.
type RunOrders struct{ Started, Signalled, Cancelled int }

// RunOrder starts, signals or cancels a run. Name is the function or the event, and Payload the input or the signal.
type RunOrder struct {
	ID, Name string
	Payload  []byte
}

// Call is an HTTP request that the app has tried to send.
type Call struct {
	Method, URL, ContentType string
	Body                     []byte
}

// Table is what has become of a table's rows. A row that was updated is among both Written and Removed.
type Table struct {
	// Columns are those of the old schema that the table still has. Nil says that the table is gone.
	Columns []string
	// Dropped are those that it has lost.
	Dropped []string
	// Written has the rows that were not there before, in Columns. A value is nil, an int64, a float64, a string or a []byte.
	Written [][]any
	// Removed has the rows that are no longer there.
	Removed [][]any
	// Digests, if set, stand for Written and Removed.
	Digests []Digest
}

// Timer is one of the app's.
type Timer struct {
	Name    string
	Due     time.Time
	Payload []byte
}

// Letter is mail to another cell.
type Letter struct {
	To      string
	Payload []byte
}

// Work is what SQLite did for the app. Unlike time, it does not vary with load.
type Work struct{ Steps, Statements int64 }

// TimerKind returns the letters with which a timer's name begins. What follows them is often an id.
func TimerKind(name string) string {
	for i, r := range name {
		if (r < 'a' || r > 'z') && (r < 'A' || r > 'Z') {
			return name[:i]
		}
	}
	return name
}
