package cellops

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/gob"
	"hash"
	"io"
	"strconv"
	"strings"
	"time"

	"sluice.dev/sluice/internal/protocol/keyspace"
)

// The paths on a node's port that do the same to many cells of one range. All but the first answer with a Page.
const (
	WeighPath       = "/cells/weigh"
	QueryRangePath  = "/cells/query-range"
	MailRangePath   = "/cells/mail-range"
	OfferFilesPath  = "/cells/offer-files"
	ImportFilesPath = "/cells/import-files"
)

// Batch picks the cells of a range that have Prefix and sort above After. A node takes them in order of name.
type Batch struct {
	Range  keyspace.Range `json:"range"`
	Prefix string         `json:"prefix,omitempty"`
	After  string         `json:"after,omitempty"`
}

// Has reports whether a cell of the range is in the batch.
func (b Batch) Has(cell string) bool { return cell > b.After && strings.HasPrefix(cell, b.Prefix) }

// MaxCellRows bounds the bytes of one cell's rows in a query of many.
const MaxCellRows = 16 << 20

// BatchQuery is a statement that only reads, for each cell of a batch.
type BatchQuery struct {
	Batch
	SQL string `json:"sql"`
	// At, unless zero, asks for the cells as they were stored then.
	At time.Time `json:"at,omitzero"`
	// AsStored leaves out the migrations that a cell has yet to get. Otherwise they are applied to the copy that is read.
	AsStored bool `json:"asStored,omitempty"`
	// ColdBytesPerSecond, unless zero, is the node's share of what queries may read of cold cells. The controller sets it.
	ColdBytesPerSecond int64 `json:"coldBytesPerSecond,omitempty"`
}

// Migrates reports whether the statement sees each cell with all of the app's migrations.
func (q BatchQuery) Migrates() bool { return !q.AsStored && q.At.IsZero() }

// Weighing checks a query, and asks what it would read in its own range and in those of Ranges that the node holds too.
type Weighing struct {
	BatchQuery
	Ranges []keyspace.Range `json:"ranges"`
}

// Weight answers a Weighing.
type Weight struct {
	Ranges []keyspace.Range `json:"ranges,omitempty"`
	Cells  int              `json:"cells"`
	Bytes  int64            `json:"bytes"`
	// ColdBytes is the size of the cells that are not wholly on their nodes' disks.
	ColdBytes int64 `json:"coldBytes"`
	// Columns are the query's, if they follow from the app's migrations.
	Columns []string `json:"columns,omitempty"`
	// Lacks says which of the query's names those migrations do not make. A handler or an imported file may have brought it.
	Lacks string `json:"lacks,omitempty"`
}

// Mark is what a cell keeps of a letter or a file that came to many cells, so that a repeat passes it over.
type Mark [16]byte

// FileHash returns the hash whose sum begins with the Mark of a file that is imported under a key.
func FileHash(key string) hash.Hash {
	sum := sha256.New()
	sum.Write([]byte(strconv.Quote(key)))
	return sum
}

// Circular is one letter for each cell of a batch.
type Circular struct {
	Batch
	Payload []byte `json:"payload"`
	Mark    Mark   `json:"mark"`
	// BytesPerSecond is the node's share of what the job may write. The controller sets it.
	BytesPerSecond int64 `json:"bytesPerSecond,omitempty"`
}

// Offer asks which cells of a range need their files. The Page names those, and the ones that cannot take theirs.
type Offer struct {
	Range   keyspace.Range  `json:"range"`
	Files   map[string]Mark `json:"files"`
	Replace bool            `json:"replace,omitempty"`
	// Key is the one of the ImportTerms under which the files will come. Only the leader reads it.
	Key string `json:"key,omitempty"`
}

// Occupied is the Failure of a cell that would need its file if the offer were to Replace.
const Occupied = "the cell is not empty, and has not had this file: --replace overwrites it"

// Page is what a node has done with the first cells of a batch. All that it tells of is saved.
type Page struct {
	// Done counts the cells for which the work succeeded, and Had those that had had it before.
	Done, Had int
	// Cells has those of which there is more to say.
	Cells []CellOutcome
	// Forgotten names those of Had that have only a receipt for their files, as after a deletion. The controller sets it.
	Forgotten []string
	// Next, unless empty, is the After of the rest of the batch.
	Next string
	// Damage says why the range's cells cannot even be named.
	Damage string
}

// CellOutcome has one cell's rows, or why it has failed.
type CellOutcome struct {
	Cell    string
	Columns []string
	Rows    Rows
	Failure string
}

// Send writes the page after its length, so that the reader can wait for memory first.
func (p Page) Send(w io.Writer) error {
	const lengthBytes = 4
	frame := bytes.NewBuffer(make([]byte, lengthBytes))
	if err := gob.NewEncoder(frame).Encode(p); err != nil {
		return err
	}
	binary.BigEndian.PutUint32(frame.Bytes(), uint32(frame.Len()-lengthBytes))
	_, err := frame.WriteTo(w)
	return err
}

// ReceivePage undoes Send. It calls reserve with the page's length before it reads the rest.
func ReceivePage(r io.Reader, reserve func(bytes int64) error) (p Page, _ error) {
	var length uint32
	if err := binary.Read(r, binary.BigEndian, &length); err != nil {
		return p, err
	}
	if err := reserve(int64(length)); err != nil {
		return p, err
	}
	err := gob.NewDecoder(r).Decode(&p)
	return p, err
}
