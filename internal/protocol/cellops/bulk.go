package cellops

import (
	"context"
	"crypto/sha256"
	"encoding/gob"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/url"
	"strconv"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"

	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

// The paths on a node's port that move many cells, as a stream of parcels.
const (
	ReadRangePath  = "/cells/read-range"
	WriteCellsPath = "/cells/write"
)

// ChunkBytes is the size of each piece of a cell's file but the last. SQLite's pages keep their places, so most pieces outlast a write.
const ChunkBytes = 256 << 10

// Sum is a SHA-256.
type Sum [sha256.Size]byte

func (s Sum) String() string { return hex.EncodeToString(s[:]) }

// MarshalText implements encoding.TextMarshaler.
func (s Sum) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Sum) UnmarshalText(text []byte) error {
	if len(text) != 2*len(s) {
		return fmt.Errorf("%.80q is not a SHA-256", text)
	}
	_, err := hex.Decode(s[:], text)
	return err
}

// RangeQuery asks for every cell of a range that the node holds.
type RangeQuery struct {
	Range keyspace.Range `json:"range"`
	// Known has what the caller kept of each cell, and need not be sent again.
	Known map[string]Known `json:"known,omitempty"`
	// Only, unless empty, leaves out all other cells.
	Only []string `json:"only,omitempty"`
	// KnowsWaiting says that the caller reads Parcel.Waiting. One that does not would save such a parcel as a file of no bytes.
	KnowsWaiting bool `json:"knowsWaiting,omitempty"`
}

// Known is what an earlier stream said of a cell.
type Known struct {
	Print  Sum   `json:"print"`
	Chunks []Sum `json:"chunks"`
}

// Parcel begins a cell in a stream. Its chunks follow.
type Parcel struct {
	Cell string
	// Print is of the file as the node had it. If it was known, Same is set and nothing follows.
	Print Sum
	Same  bool
	// Commit is as BackupCommit in Origin. It means nothing to another fleet.
	Commit uint64
	// Stamped is no later than the Unix second of the file's last commit.
	Stamped int64
	// Bytes is the size of the file as it is sent: without sockets, recorded answers or deleted rows.
	Bytes int64
	// Mail sums up the file's waiting mail, and its record of what it has sent and received.
	Mail MailPrint
	// Waiting, unless empty, says that the cell is deleted, and has no file. These entries of its feed are all that is left, as feed.Encode has them.
	Waiting string
	// Fence, unless empty, says likewise that the cell has moved to another fleet. It is a cellmove.Fence in JSON.
	Fence string
	// HasEntries says that some of the feed's wait in the file. It is not set with Same.
	HasEntries bool
	// Failure says why the cell could not be read.
	Failure string
}

// IsDeleted reports whether the parcel has only what a cell has left behind.
func (p Parcel) IsDeleted() bool { return p.Waiting != "" || p.Fence != "" }

// Chunks counts those that follow the parcel.
func (p Parcel) Chunks() int { return int((p.Bytes + ChunkBytes - 1) / ChunkBytes) }

// Unpack writes the parcel's file to w, from the chunks that next returns.
func (p Parcel) Unpack(w io.Writer, next func() (Chunk, error)) error {
	for range p.Chunks() {
		chunk, err := next()
		if err != nil {
			return err
		}
		data, err := chunk.Unpack()
		if err != nil {
			return err
		}
		if _, err := w.Write(data); err != nil {
			return err
		}
	}
	return nil
}

// Chunk is a piece of a file. Packed is empty if the same piece was known.
type Chunk struct {
	Sum    Sum
	Packed []byte
}

var (
	// Neither can fail with these options.
	encoder = sync.OnceValue(func() *zstd.Encoder {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(ChunkBytes))
		return e
	})
	decoder = sync.OnceValue(func() *zstd.Decoder {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(ChunkBytes))
		return d
	})
)

// Pack compresses up to ChunkBytes.
func Pack(data []byte) []byte { return encoder().EncodeAll(data, nil) }

// Unpack returns the chunk's bytes, if they match its sum.
func (c Chunk) Unpack() ([]byte, error) {
	data, err := decoder().DecodeAll(c.Packed, nil)
	if err == nil && sha256.Sum256(data) != c.Sum {
		err = errors.New("a chunk does not match its sum")
	}
	return data, err
}

// ParcelWriter writes a stream.
type ParcelWriter struct{ encoder *gob.Encoder }

// NewParcelWriter begins a stream.
func NewParcelWriter(w io.Writer) ParcelWriter { return ParcelWriter{gob.NewEncoder(w)} }

// Parcel begins a cell.
func (w ParcelWriter) Parcel(p Parcel) error { return w.encoder.Encode(p) }

// Chunk continues it.
func (w ParcelWriter) Chunk(c Chunk) error { return w.encoder.Encode(c) }

// End shows the reader that the stream is whole.
func (w ParcelWriter) End() error { return w.Parcel(Parcel{}) }

// Damaged ends the stream of a range whose cells cannot even be listed.
func (w ParcelWriter) Damaged(cause string) error { return w.Parcel(Parcel{Failure: cause}) }

// RangeDamage is the error of ReadParcels for a stream that ParcelWriter.Damaged has ended.
type RangeDamage string

func (d RangeDamage) Error() string { return string(d) }

// ReadParcels calls see with each parcel of a stream, and fails unless that is whole. See must take each of the parcel's chunks from next.
func ReadParcels(r io.Reader, see func(p Parcel, next func() (Chunk, error)) error) error {
	decoder := gob.NewDecoder(r)
	next := func() (c Chunk, err error) {
		err = decoder.Decode(&c)
		return c, err
	}
	for {
		var p Parcel
		switch err := decoder.Decode(&p); {
		case err != nil, p.Cell == "" && p.Failure == "":
			return err
		case p.Cell == "":
			return RangeDamage(p.Failure)
		}
		if err := see(p, next); err != nil {
			return err
		}
	}
}

// ReadRange streams a range's cells, other than empty ones. Each is whole, and has every write that was acknowledged before the call.
func (n Node) ReadRange(ctx context.Context, q RangeQuery) (io.ReadCloser, error) {
	return rpc.Open(ctx, n.Client, n.Addr, ReadRangePath, q)
}

// WriteTerms says where a stream's cells may go.
type WriteTerms struct {
	// Key is random, and the same in each attempt. A cell that has taken a file under it takes no other for ten minutes.
	Key string
	// Replace allows for cells that are not empty.
	Replace bool
	// OfLoad says that Key is a load's. A cell then takes its file only while its node's Notice has that key, and takes no other for as long.
	OfLoad bool
	// Resumed says that an earlier command began the load, so a cell that is too damaged to tell may have had its file.
	Resumed bool
	// AsOf is the Unix second in which the backup began, or zero if that is not known.
	AsOf int64
	// KeepsEntries has the leader refuse the cells for a program that would drop their feed's waiting entries.
	KeepsEntries bool
}

// BackupAge is as in Origin. It is rounded up, since the commit is stamped a moment later.
func (t WriteTerms) BackupAge(now time.Time) int64 {
	if t.AsOf == 0 {
		return 1
	}
	return min(max(now.Unix()+1-t.AsOf, 1), MaxBackupAge)
}

// Query puts the terms in a URL.
func (t WriteTerms) Query() url.Values {
	return url.Values{
		"key": {t.Key}, "replace": {strconv.FormatBool(t.Replace)}, "load": {strconv.FormatBool(t.OfLoad)}, "asOf": {strconv.FormatInt(t.AsOf, 10)},
		"entries": {strconv.FormatBool(t.KeepsEntries)}, "resumed": {strconv.FormatBool(t.Resumed)},
	}
}

// ParseWrite undoes Query.
func ParseWrite(query url.Values) WriteTerms {
	asOf, _ := strconv.ParseInt(query.Get("asOf"), 10, 64)
	return WriteTerms{
		Key: query.Get("key"), Replace: query.Get("replace") == "true", OfLoad: query.Get("load") == "true", AsOf: asOf,
		KeepsEntries: query.Get("entries") == "true", Resumed: query.Get("resumed") == "true",
	}
}

// WriteCells makes each file of a stream the content of its cell, in a commit of its own.
func (n Node) WriteCells(ctx context.Context, terms WriteTerms, parcels io.Reader) error {
	answer, err := n.Client.Stream(ctx, n.Addr, WriteCellsPath+"?"+terms.Query().Encode(), parcels)
	if err != nil {
		return err
	}
	return answer.Close()
}
