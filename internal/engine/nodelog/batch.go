package nodelog

import (
	"encoding/binary"
	"errors"
	"hash/crc32"

	"sluice.dev/sluice/internal/base/codec"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/engine/patch"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

// A batch is the format, its slot's number, its entries and marks, perhaps some ages, and a checksum of all those.
const (
	headBytes     = 1 + 8
	checksumBytes = 4
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Entry is one commit.
type Entry struct {
	// Range and Epoch are those of the lease under which the commit was made.
	Range keyspace.Range
	Epoch uint64
	patch.Delta
}

// newBatch begins one without commits.
func newBatch(slot uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{record.SharedFormat}, slot)
}

// forCommits raises a batch's format to the one in which entries are appended.
func forCommits(batch []byte) []byte {
	batch[0] = max(batch[0], record.CommitFormat)
	return batch
}

func (e Entry) append(b []byte) []byte {
	b = codec.AppendInt(codec.AppendInt(b, uint64(e.Range)), e.Epoch)
	return patch.AppendSparse(e.AppendHead(b), e.Extents)
}

func finishBatch(b []byte) []byte {
	return binary.BigEndian.AppendUint32(b, crc32.Checksum(b, castagnoli))
}

// contents is a decoded batch.
type contents struct {
	entries []Entry
	ages    []Age
	marks   []Mark
}

// openBatch verifies a batch, and returns a reader of what is between its head and its checksum.
func openBatch(slot uint64, data []byte) (_ *codec.Reader, format int, _ error) {
	end := len(data) - checksumBytes
	switch {
	case end < headBytes || crc32.Checksum(data[:end], castagnoli) != binary.BigEndian.Uint32(data[end:]):
		return nil, 0, errors.New("wrong checksum")
	case binary.BigEndian.Uint64(data[1:]) != slot:
		return nil, 0, errors.New("it belongs in another slot")
	}
	return codec.NewReader(data[headBytes:end]), int(data[0]), record.CheckFormat(int(data[0]))
}

func decodeBatch(slot uint64, data []byte) (c contents, _ error) {
	r, format, err := openBatch(slot, data)
	if err != nil {
		return c, err
	}
	for r.More() {
		switch tag := r.Uint(); keyspace.Range(tag) {
		case ageTag:
			c.ages = append(c.ages, readAge(r))
		case markTag:
			m := readMark(r)
			c.marks, c.ages = append(c.marks, m), append(c.ages, m.Ranges...)
		default:
			c.entries = append(c.entries, readEntry(r, tag, format))
		}
	}
	return c, r.Finish()
}

// readEntry reads what follows an entry's range.
func readEntry(r *codec.Reader, span uint64, format int) Entry {
	e := Entry{Range: keyspace.Range(span), Epoch: r.Uint(), Delta: patch.ReadHead(r, format)}
	e.Extents = patch.ReadExtents(r, 0, e.Size)
	r.Require(e.Range.Valid())
	return e
}
