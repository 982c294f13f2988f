package logs

import (
	"context"
	"log/slog"
	"slices"
	"strings"
	"time"

	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/protocol/evidence"
)

// Filter picks lines. Its zero value picks all.
type Filter struct {
	Cell string `json:"cell,omitempty"`
	// Request is a request's ID, the ID of its trace, or its X-Request-Id.
	Request string    `json:"request,omitempty"`
	Since   time.Time `json:"since,omitzero"`
	// Errors picks only lines of the level ERROR or above, and those of requests that Sluice refused.
	Errors bool `json:"errors,omitempty"`
}

// Matches reports whether a line is about the filter's cell and request, and has its level. It does not look at the time.
func (f Filter) Matches(text string) bool {
	if f.Cell == "" && f.Request == "" && !f.Errors {
		return true
	}
	if !mayHave(text, f.Cell) || !mayHave(text, f.Request) || f.Errors && !strings.Contains(strings.ToUpper(text), "ERROR") && !strings.Contains(text, "refused") {
		return false
	}
	line := Parse(text)
	has := func(value string, keys ...string) bool {
		return value == "" || slices.ContainsFunc(line.Fields, func(a slog.Attr) bool { return slices.Contains(keys, a.Key) && a.Value.String() == value })
	}
	return has(f.Cell, CellKey) && has(f.Request, RequestKey, TraceKey, AliasKey) && (!f.Errors || line.isFailure())
}

// The messages for a request that a node or a gateway has refused with a 4xx. Its client is at fault, so their level is INFO.
const RefusedByNode, RefusedByGateway = "a request was refused", "the gateway refused a request"

func (l Line) isFailure() bool {
	return l.Level >= slog.LevelError || l.Message == RefusedByNode || l.Message == RefusedByGateway
}

// mayHave spares most lines their parsing. It looks for the beginning of a value, up to the first character that a format may escape.
func mayHave(text, value string) bool {
	if end := strings.IndexFunc(value, func(r rune) bool { return r < ' ' || r > '~' || strings.ContainsRune(`"\/<>&`, r) }); end >= 0 {
		value = value[:end]
	}
	return strings.Contains(text, value)
}

// Entry is a line that a search has found.
type Entry struct {
	// Time is the line's own. A line that has none gets that of the next line that does, or of the log's last write.
	Time time.Time `json:"time"`
	// Node, Host and Release are set for a node's line, and Gateway for a gateway's.
	Node    string `json:"node,omitempty"`
	Host    string `json:"host,omitempty"`
	Release int    `json:"release,omitempty"`
	Gateway string `json:"gateway,omitempty"`
	Line    string `json:"line"`
	// These are the line's parts, once Explain has set them.
	Level   string            `json:"level,omitempty"`
	Message string            `json:"message,omitempty"`
	Fields  map[string]string `json:"fields,omitempty"`
	// Failure says that Filter.Errors picks the line.
	Failure bool `json:"failure,omitempty"`
}

// Explain hides the secrets in the entry's line, and takes it apart.
func (e *Entry) Explain(mask *evidence.Masker) {
	e.Line = mask.Replace(e.Line)
	line := Parse(e.Line).Masked(mask)
	if e.Message = line.Message; line.Time.IsZero() {
		return
	}
	e.Level, e.Fields, e.Failure = line.Level.String(), map[string]string{}, line.isFailure()
	for _, field := range slices.Backward(line.Fields) {
		e.Fields[field.Key] = field.Value.String()
	}
}

// A search returns at most MostLines entries, whose lines add up to at most MostBytes.
const MostLines, MostBytes = 10_000, 4 << 20

// Found is the newest entries of a search, oldest first.
type Found struct {
	Entries []Entry `json:"entries"`
	// More says that older lines match too.
	More bool `json:"more,omitempty"`
}

// Merge adds what another search has found, and keeps the newest count entries. A count of zero is MostLines.
func (f *Found) Merge(other Found, count int) {
	all := append(f.Entries, other.Entries...)
	slices.SortStableFunc(all, func(a, b Entry) int { return a.Time.Compare(b.Time) })
	first := len(all)
	for room := RoomFor(count); first > 0 && room.Take(all[first-1].Line); {
		first--
	}
	f.Entries, f.More = slices.Delete(all, 0, first), f.More || other.More || first > 0
}

// Room is what a search may still return.
type Room struct{ lines, bytes int }

// RoomFor returns the room of a search for count lines. A count of zero is MostLines.
func RoomFor(count int) *Room {
	if count <= 0 || count > MostLines {
		count = MostLines
	}
	return &Room{count, MostBytes}
}

// Take counts a line, and reports whether it fits.
func (r *Room) Take(line string) bool {
	r.lines, r.bytes = r.lines-1, r.bytes-len(line)
	return r.lines >= 0 && r.bytes >= 0
}

// Order asks a supervisor or a gateway for the newest of a fleet's lines that a filter picks.
type Order struct {
	Filter
	FleetID string `json:"fleetId"`
	// Lines is as for Found.Merge.
	Lines int `json:"lines,omitempty"`
}

// SearchPath is where an Order is answered.
const SearchPath = "/logs/search"

// Search gives an order to the supervisor or the gateway at addr.
func Search(ctx context.Context, client *rpc.Client, addr string, o Order) (Found, error) {
	return rpc.Call[Found](ctx, client, addr, SearchPath, o)
}
