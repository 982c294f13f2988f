package samples

import (
	"context"
	"net/http"
	"time"

	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/protocol/compare"
)

// A node remembers the last few samples that it has seen differ, with both results. They have users' data, and only an admin gets them.
const (
	ExamplesPath    = "/comparison/examples"
	ExampleCellPath = ExamplesPath + "/cell"
)

// Example is a sample that has differed.
type Example struct {
	// Node has it, under ID.
	Node string `json:"node"`
	ID   uint64 `json:"id"`
	// Differences are those of the ones asked for that it has shown.
	Differences []compare.Difference `json:"differences"`
	Cell        string               `json:"cell"`
	// At is when its event was. It is zero for a migration, or a timer that was fired early.
	At time.Time `json:"at,omitzero"`
	// Request is set for a client's, and Timer names one that was fired early.
	Request *Request `json:"request,omitempty"`
	Timer   string   `json:"timer,omitempty"`
	// Old and New are what the two releases did.
	Old compare.Account `json:"old"`
	New compare.Account `json:"new"`
}

// Request is as its client sent it. Caller is whom App.Admit took that for.
type Request struct {
	Method string      `json:"method"`
	URI    string      `json:"uri"`
	Host   string      `json:"host"`
	Header http.Header `json:"header"`
	Body   []byte      `json:"body,omitempty"`
	Caller string      `json:"caller,omitempty"`
}

// Wanted asks for one example of each of some differences of a release.
type Wanted struct {
	Release     int                  `json:"release"`
	Differences []compare.Difference `json:"differences"`
}

// AskExamples returns those that the node at addr has.
func AskExamples(ctx context.Context, client *rpc.Client, addr string, w Wanted) ([]Example, error) {
	return rpc.Call[[]Example](ctx, client, addr, ExamplesPath, w)
}

// ExampleCell is an example's SQLite file, which is empty if the event found no cell.
type ExampleCell struct {
	File []byte `json:"file"`
	// Cells are those that File and Replay have something of. A node of 0.6.0 names none.
	Cells []string `json:"cells,omitempty"`
	// Later says that it is the cell as it is now, since the state that the event found has gone.
	Later bool `json:"later,omitempty"`
	// Replay is an encoded one.
	Replay []byte `json:"replay,omitempty"`
}

// AskExampleCell returns that of one of the examples of the node at addr.
func AskExampleCell(ctx context.Context, client *rpc.Client, addr string, id uint64) (ExampleCell, error) {
	return rpc.Call[ExampleCell](ctx, client, addr, ExampleCellPath, id)
}
