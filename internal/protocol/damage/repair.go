package damage

import (
	"bufio"
	"context"
	"encoding/json"
	"io"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/letters"
)

// The paths that a node serves.
const (
	RangesPath = "/damage/ranges"
	LossPath   = "/damage/loss"
	RepairPath = "/damage/repair"
)

// Loss is what a repair of a range gives up. It is never stored, since it names cells.
type Loss struct {
	Range keyspace.Range `json:"range"`
	// Objects has the keys of the damaged packs. There are none if the range is sound.
	Objects []string `json:"objects"`
	// Whole says that nobody knows which cells those had. So any cell of the range may have lost writes, and some may be gone without a trace.
	Whole bool `json:"whole,omitempty"`
	// AllHistory says that the range's history begins afresh. Otherwise it loses only what needs those packs.
	AllHistory bool `json:"allHistory,omitempty"`
	// Cells has those that may lose writes, and Pasts names those that lose only some of their history. Both are in order.
	Cells []Cell   `json:"cells,omitempty"`
	Pasts []string `json:"pasts,omitempty"`
	// Deleted has, for each cell whose last whole state is that of its deletion, the Unix second of that. Merged is
	// the second up to which a Whole range has lost nothing, if that is known. Only the holder needs them.
	Deleted map[string]int64 `json:"-"`
	Merged  int64            `json:"-"`
	// LostSince is as in cellops.Origin, for every cell of a Whole range. Only the holder needs it too.
	LostSince int64 `json:"-"`
}

// Find returns the place of a cell in Cells, or where it belongs.
func (l Loss) Find(cell string) (at int, listed bool) {
	return slices.BinarySearchFunc(l.Cells, cell, func(c Cell, name string) int { return strings.Compare(c.Name, name) })
}

// Cell is one that a repair overwrites.
type Cell struct {
	Name string `json:"name"`
	// Left is when its last whole state was written. It is zero if there is none, and the cell is then deleted.
	Left time.Time `json:"left,omitzero"`
	// Commit is the number of that state's last commit.
	Commit uint64 `json:"commit,omitempty"`
	// FromBackup says that it has got a backup's state instead.
	FromBackup bool `json:"fromBackup,omitempty"`
	// Purged says that a purge has yet to erase it. It then gets no backup's state, and keeps its last whole one only if that is from after the purge's deletion.
	Purged bool `json:"purged,omitempty"`
}

// Terms says what a repair of a range may give up.
type Terms struct {
	// Objects is that of the Loss which the operator has been shown. The repair is refused if any other is damaged.
	Objects []string
	// AsOf is the Unix second in which the backup began, if one comes with the order.
	AsOf int64
	// Hold, unless empty, is the token of a MailHold that must still be in force.
	Hold string
	// Setbacks has those of all ranges that are being repaired. They are too long for a URL, so they begin the order's body.
	Setbacks letters.Setbacks
}

// WriteSetbacks begins an order's body.
func (t Terms) WriteSetbacks(w io.Writer) error { return json.NewEncoder(w).Encode(t.Setbacks) }

// ReadSetbacks undoes that, and returns the rest of the body.
func (t *Terms) ReadSetbacks(body io.Reader) (io.Reader, error) {
	rest := bufio.NewReader(body)
	line, err := rest.ReadBytes('\n')
	if err != nil {
		return nil, err
	}
	return rest, json.Unmarshal(line, &t.Setbacks)
}

// Query puts the other terms in a URL.
func (t Terms) Query() url.Values {
	return url.Values{"object": t.Objects, "asOf": {strconv.FormatInt(t.AsOf, 10)}, "hold": {t.Hold}}
}

// ParseTerms undoes Query, and finds the range that the caller has added to it.
func ParseTerms(query url.Values) (keyspace.Range, Terms) {
	span, _ := strconv.ParseUint(query.Get("range"), 10, 64) // Zero is no range.
	asOf, _ := strconv.ParseInt(query.Get("asOf"), 10, 64)
	return keyspace.Range(span), Terms{Objects: query["object"], AsOf: asOf, Hold: query.Get("hold")}
}

// Ranges lists the damaged ones that a node holds.
func Ranges(ctx context.Context, n cellops.Node) ([]keyspace.Range, error) {
	return rpc.Call[[]keyspace.Range](ctx, n.Client, n.Addr, RangesPath, struct{}{})
}

// LossOf changes nothing.
func LossOf(ctx context.Context, n cellops.Node, span keyspace.Range) (Loss, error) {
	return rpc.Call[Loss](ctx, n.Client, n.Addr, LossPath, span)
}

// Repair gives up what a range has lost. The body has the setbacks, and then a backup's cells of the range, or none. The answer is the Loss, as JSON.
func Repair(ctx context.Context, n cellops.Node, span keyspace.Range, terms Terms, body io.Reader) (io.ReadCloser, error) {
	query := terms.Query()
	query.Set("range", strconv.FormatUint(uint64(span), 10))
	return n.Client.Stream(ctx, n.Addr, RepairPath+"?"+query.Encode(), body)
}
