package courier

import (
	"crypto/rand"
	"strconv"
	"sync/atomic"

	"sluice.dev/sluice/internal/protocol/link"
)

// IDs names one process's requests. A cell keeps the names in an index, so they are short and rising.
type IDs struct {
	prefix string
	count  atomic.Uint64
}

// NewIDs returns a source whose names no other gives.
func NewIDs() *IDs { return &IDs{prefix: rand.Text()[:link.SenderBytes]} }

// Next returns a new link.Request.ID.
func (s *IDs) Next() string {
	const nineDigits = 1 << 42 // In base 36.
	var id [32]byte
	return string(strconv.AppendUint(append(id[:0], s.prefix...), nineDigits+s.count.Add(1), 36))
}
