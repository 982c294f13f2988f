package blackbox

import "sluice.dev/sluice/internal/protocol/keyspace"

// SetLogNext notes that every slot of a node's log below next is saved. The store's own record of that is up to two seconds behind.
// The caller calls await, which needs no lock, before it answers anybody.
func (b *Box) SetLogNext(node string, next uint64) (await func()) {
	b.put(logWord, uint64(keyspace.HashOf(node)), next)
	if b.mirror == nil {
		return func() {}
	}
	return b.mirror.saveLogEnd(b.words[8*logWord : 8*firstSuspect])
}
