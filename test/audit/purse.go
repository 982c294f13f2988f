package audit

// Deed is what a request asks of the app in ./purse, or what a Line of its log records.
type Deed string

// The deeds that a request can ask for. All but Look, Stumble and Quit add a Line.
const (
	Look    Deed = "look"    // answers 404 in a cell without lines, and so makes no cell
	Stumble Deed = "stumble" // writes, and then answers StatusFailed
	Quit    Deed = "quit"    // deletes the cell
	Mark    Deed = "mark"    // also replaces the cell's padding, if the request has any
	Pay     Deed = "pay"     // sends a letter along the Route
	Promise Deed = "promise" // sets a timer that pays
)

// The deeds that no request asks for.
const (
	Receive Deed = "receive" // a letter has arrived
	Fire    Deed = "fire"    // the timer of a Promise has fired
)

// Ask is the body of a request to the app in ./purse.
type Ask struct {
	ID   string
	Deed Deed
	// Route has the cell that is paid, and those that each pays in turn.
	Route   []string
	DelayMS int
	Padding []byte
}

// Line is one effect on a cell of the app in ./purse.
type Line struct {
	// ID is new in each run of a handler. That of a Pay identifies its letter.
	ID   string
	Deed Deed
	// Cause is the ID of the request, of the Pay that was received, or of the Promise that fired.
	Cause string `json:",omitempty"`
	// Peer is the recipient of a Pay, or the sender of a Receive.
	Peer string `json:",omitempty"`
	// Label is the setting LABEL of the release that wrote the line.
	Label string
	// At is in Unix nanoseconds.
	At int64
}

// Statement is each answer of the app in ./purse.
type Statement struct {
	Label, Secret string
	Lines         []Line
}
