package kernel

import (
	"bytes"
	"slices"

	"sluice.dev/sluice/internal/node/reply"
)

// Recall returns what is recorded under the name of a key, or nil. Of one that a purge has taken out of the cell, that is reply.Overwritten.
func (c *Call) Recall(name []byte) ([]byte, error) {
	record, err := c.DB.Recall(name, c.View.BeganAge)
	if record != nil || err != nil {
		return record, err
	}
	purged, err := c.Purged(name)
	if slices.ContainsFunc(purged, func(other []byte) bool { return bytes.Equal(other, name) }) {
		return reply.Overwritten, err
	}
	return nil, err
}

// Purged returns the names that begin with stem, of the keys that a purge has taken out of the cell and that have not expired.
func (c *Call) Purged(stem []byte) ([][]byte, error) {
	if c.PurgedNames == nil || c.Rehearsing() {
		return nil, nil
	}
	return c.PurgedNames(c, stem)
}
