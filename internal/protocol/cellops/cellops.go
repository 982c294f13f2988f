// Package cellops is what an operator may ask of a node about its cells.
//
// A refusal is an *rpc.Error: 421 if the node does not hold the cell, 404 if the
// cell is empty, 400 for bad input, 409 for a key that cannot be used again, 409 or 413 for an import that does not fit,
// and 503 if the node cannot do it now.
package cellops

import (
	"context"
	"encoding/json"
	"io"
	"net/url"
	"strconv"
	"time"

	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/migration"
)

// The paths on a node's port. An import's body is the file, so its arguments are in the query.
const (
	ListPath    = "/cells/list"
	InspectPath = "/cells/inspect"
	QueryPath   = "/cells/query"
	ExecPath    = "/cells/exec"
	ExportPath  = "/cells/export"
	ImportPath  = "/cells/import-once"
	DeletePath  = "/cells/delete-once"
)

// Info describes a cell.
type Info struct {
	Name   string `json:"name"`
	Bytes  int64  `json:"bytes"`
	Commit uint64 `json:"commit"`
	Wake   int64  `json:"wake,omitempty"`
	Schema Schema `json:"-"`
	// SchemaID is zero if the cell's last commit did not state one.
	SchemaID SchemaID `json:"-"`
	// OwesClose says that the cell has sockets whose end its app must hear of. So its next holder watches them although no gateway polls.
	OwesClose bool `json:"-"`
}

// SchemaID is equal for cells in which migrations that touch no row have the same effect. It is stored, and is never zero.
type SchemaID uint64

// OldNoWake is what format 2 has as the wake time of a cell that has OwesClose and no timer.
const OldNoWake int64 = 7_258_204_800_000/8192*8192 + 4097

// Filter picks, in order of name, the first Limit cells that have Prefix and sort above After.
type Filter struct {
	Prefix string `json:"prefix,omitempty"`
	After  string `json:"after,omitempty"`
	Limit  int    `json:"limit"`
}

// Listing has the cells of Ranges that pass a Filter.
type Listing struct {
	Cells  []Info           `json:"cells"`
	Ranges []keyspace.Range `json:"ranges"`
	// Damaged has the node's other ranges.
	Damaged Damaged `json:"damaged,omitempty"`
}

// Target names a cell and, for a query, the SQL.
type Target struct {
	Cell string `json:"cell"`
	SQL  string `json:"sql,omitempty"`
	// Past, unless zero, asks for the cell as it was.
	Past Point `json:"past,omitzero"`
	// These are as in a Question. The controller sets them.
	EarlierMigrations int                `json:"earlierMigrations,omitempty"`
	Repairs           []migration.Repair `json:"repairs,omitempty"`
	Withdrawn         []migration.Repair `json:"withdrawn,omitempty"`
	Through           int                `json:"through,omitempty"`
}

// numbers names a target's numbers as an export's query has them.
func (t *Target) numbers() map[string]*int {
	return map[string]*int{"beforeRelease": &t.Past.BeforeRelease, "through": &t.Through, "earlierMigrations": &t.EarlierMigrations}
}

// lists is the same for those that the query has in JSON.
func (t *Target) lists() map[string]*[]migration.Repair {
	return map[string]*[]migration.Repair{"repairs": &t.Repairs, "withdrawn": &t.Withdrawn}
}

// Statement is SQL that writes. A repeat with the same Key within ten minutes has no further effect.
type Statement struct {
	Target
	Key string `json:"key"`
	// MayRepeat says that an operator gave the key, so that an earlier command may have had it.
	MayRepeat bool `json:"mayRepeat,omitempty"`
}

// Effect is what a Statement did.
type Effect struct {
	// Rows counts those that it changed, with its triggers and cascades.
	Rows int64 `json:"rows"`
	// Repeated says that an earlier attempt did so.
	Repeated bool `json:"repeated,omitempty"`
}

// Details describes one cell.
type Details struct {
	Info
	Node       string `json:"node"`
	Migrations int    `json:"migrations"`
	Sockets    int    `json:"sockets"`
	Timers     int    `json:"timers"`
	// Tasks counts the started tasks whose results are owed, and Mail what the cell has yet to deliver.
	Tasks  int     `json:"tasks"`
	Mail   int     `json:"mail"`
	Tables []Table `json:"tables"`
}

// Table is one of the app's tables.
type Table struct {
	Name string `json:"name"`
	// Rows is Uncounted in a cell of over MostCountedBytes.
	Rows int64 `json:"rows"`
}

// Counting a table's rows reads all of it, which takes minutes in the largest cells.
const Uncounted, MostCountedBytes = -1, 4 << 30

// Result is the answer to a query. A value is null, a number or a string; a blob is the string x'HEX'.
type Result struct {
	Columns []string            `json:"columns"`
	Rows    [][]json.RawMessage `json:"rows"`
	// Truncated says that more rows were left out, to keep the answer small.
	Truncated bool `json:"truncated,omitempty"`
}

// Node is a node's port.
type Node struct {
	Client *rpc.Client
	Addr   string
}

// List returns cells that the node holds, other than empty ones.
func (n Node) List(ctx context.Context, f Filter) (Listing, error) {
	return rpc.Call[Listing](ctx, n.Client, n.Addr, ListPath, f)
}

// Inspect describes a cell.
func (n Node) Inspect(ctx context.Context, cell string) (Details, error) {
	return rpc.Call[Details](ctx, n.Client, n.Addr, InspectPath, Target{Cell: cell})
}

// Query runs one statement that writes nothing.
func (n Node) Query(ctx context.Context, cell, sql string) (Result, error) {
	return n.QueryAt(ctx, Target{Cell: cell, SQL: sql})
}

// QueryAt is Query for a target that may be in the past.
func (n Node) QueryAt(ctx context.Context, t Target) (Result, error) {
	return rpc.Call[Result](ctx, n.Client, n.Addr, QueryPath, t)
}

// Exec runs one statement that writes, in a cell that is not empty. It does not migrate the cell.
func (n Node) Exec(ctx context.Context, s Statement) (Effect, error) {
	return rpc.Call[Effect](ctx, n.Client, n.Addr, ExecPath, s)
}

// Export streams a cell as an ordinary SQLite file. A cut stream ends with an error.
func (n Node) Export(ctx context.Context, cell string) (io.ReadCloser, error) {
	return n.ExportAt(ctx, Target{Cell: cell})
}

// ExportAt is Export for a target that may be in the past.
func (n Node) ExportAt(ctx context.Context, t Target) (io.ReadCloser, error) {
	query := url.Values{"cell": {t.Cell}, "at": {t.Past.At.Format(time.RFC3339)}}
	for name, number := range t.numbers() {
		query.Set(name, strconv.Itoa(*number))
	}
	for name, list := range t.lists() {
		text, _ := json.Marshal(list) // It cannot fail for this type.
		query.Set(name, string(text))
	}
	return n.Client.Stream(ctx, n.Addr, ExportPath+"?"+query.Encode(), nil)
}

// ParseExport reads the target from an export's query.
func ParseExport(query url.Values) Target {
	t := Target{Cell: query.Get("cell")}
	for name, number := range t.numbers() {
		*number, _ = strconv.Atoi(query.Get(name)) // What is absent is zero.
	}
	for name, list := range t.lists() {
		_ = json.Unmarshal([]byte(query.Get(name)), list)
	}
	t.Past.At, _ = time.Parse(time.RFC3339, query.Get("at"))
	return t
}

// ImportTerms says where a file may go.
type ImportTerms struct {
	// Cell must be empty, unless Replace is set.
	Cell    string
	Replace bool
	// Force takes a sound file although it does not fit the app.
	Force bool
	// Migrations is the most that any release of the fleet has had. In a rollout or after a rollback, the node's own may be fewer.
	Migrations int
	// Guide, unless it is empty, is the address of the node with the most of those. It says what a file that is ahead must have.
	Guide string
	// Schemas has the digest of the schema that each of the Migrations leaves, or zero. A file that has just that needs no guide.
	Schemas []migration.Digest
	// AwaitsGuide says that a release which has all the Migrations is rolling out. So a file that cannot be checked yet is to be sent again.
	AwaitsGuide bool
	// Key, unless it is empty, keeps a repeat within ten minutes from having any effect. MayRepeat is as in a Statement.
	Key       string
	MayRepeat bool
}

// ParseImport reads the terms from an import's query.
func ParseImport(query url.Values) ImportTerms {
	migrations, _ := strconv.Atoi(query.Get("migrations")) // Without a number, the node goes by its own.
	var schemas []migration.Digest
	_ = json.Unmarshal([]byte(query.Get("schemas")), &schemas) // Without them, no file is known by its digest.
	return ImportTerms{
		Cell: query.Get("cell"), Replace: query.Get("replace") == "true", Force: query.Get("force") == "true", Migrations: migrations, Key: query.Get("key"),
		MayRepeat: query.Get("mayRepeat") == "true", Guide: query.Get("guide"), Schemas: schemas, AwaitsGuide: query.Get("awaitsGuide") == "true",
	}
}

// Query undoes ParseImport.
func (t ImportTerms) Query() url.Values {
	schemas, _ := json.Marshal(t.Schemas) // Numbers cannot fail.
	return url.Values{
		"cell": {t.Cell}, "replace": {strconv.FormatBool(t.Replace)}, "force": {strconv.FormatBool(t.Force)}, "migrations": {strconv.Itoa(t.Migrations)},
		"key": {t.Key}, "mayRepeat": {strconv.FormatBool(t.MayRepeat)}, "guide": {t.Guide}, "schemas": {string(schemas)}, "awaitsGuide": {strconv.FormatBool(t.AwaitsGuide)},
	}
}

// Import makes a SQLite file the content of a cell.
func (n Node) Import(ctx context.Context, terms ImportTerms, file io.Reader) error {
	answer, err := n.Client.Stream(ctx, n.Addr, ImportPath+"?"+terms.Query().Encode(), file)
	if err != nil {
		return err
	}
	return answer.Close()
}

// Delete empties a cell, and ends its timers and sockets.
func (n Node) Delete(ctx context.Context, d Deletion) error {
	return rpc.Command(ctx, n.Client, n.Addr, DeletePath, d)
}

// Deletion names a cell to empty. A repeat with the same Key within ten minutes has no effect.
type Deletion struct {
	Cell string `json:"cell"`
	Key  string `json:"key"`
	// MayRepeat is as in a Statement.
	MayRepeat bool `json:"mayRepeat,omitempty"`
}
