package blackbox

import (
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/launch"
)

// SetLogNext notes that every slot of a node's log below next is saved. The store's own record of that is up to two seconds behind.
// The caller calls await, which needs no lock, before it answers anybody.
func (b *Box) SetLogNext(node string, next uint64) (await func()) {
	b.put(logWord, uint64(keyspace.HashOf(node)), next)
	if b.mirror == nil {
		return func() {}
	}
	return b.mirror.saveLogEnd(b.words[8*logWord : 8*firstSuspect])
}

// LogNext returns what SetLogNext has left, or zero if the remains are not that node's, or do not say.
func LogNext(r launch.Remains, node string) uint64 {
	if len(r.Box) < 8*firstSuspect || recordAt(r.Box, 0, 1)[0] != version {
		return 0
	}
	if end := recordAt(r.Box, logWord, 2); end[0] == uint64(keyspace.HashOf(node)) {
		return end[1]
	}
	return 0
}
