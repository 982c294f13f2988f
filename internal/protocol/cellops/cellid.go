package cellops

import (
	"cmp"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"errors"

	"sluice.dev/sluice/internal/protocol/keyspace"
)

// CellID stands for a cell in records that a purge does not rewrite, and that must therefore hold no names.
type CellID struct {
	// Hash places the cell in its range.
	Hash keyspace.Hash
	// Check is the start of the name's SHA-256. Anyone can choose names that share a Hash.
	Check [12]byte
}

// IDOf returns the ID of the cell with that name.
func IDOf(cell string) CellID {
	sum := sha256.Sum256([]byte(cell))
	return CellID{Hash: keyspace.HashOf(cell), Check: [12]byte(sum[:])}
}

// Compare orders IDs by their hashes, as keyspace.Within needs.
func (id CellID) Compare(other CellID) int {
	return cmp.Or(cmp.Compare(id.Hash, other.Hash), cmp.Compare(string(id.Check[:]), string(other.Check[:])))
}

// MarshalText implements encoding.TextMarshaler.
func (id CellID) MarshalText() ([]byte, error) {
	raw := append(binary.BigEndian.AppendUint64(nil, uint64(id.Hash)), id.Check[:]...)
	return base64.RawURLEncoding.AppendEncode(nil, raw), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *CellID) UnmarshalText(text []byte) error {
	const hashBytes = 8
	raw, err := base64.RawURLEncoding.AppendDecode(nil, text)
	if err != nil || len(raw) != hashBytes+len(id.Check) {
		return errors.New("this is no cell's ID")
	}
	*id = CellID{Hash: keyspace.Hash(binary.BigEndian.Uint64(raw)), Check: [12]byte(raw[hashBytes:])}
	return nil
}
