package supervisor

import "sync"

// memoryKills tells the kernel's kills for lack of memory from an operator's, which have the same signal.
type memoryKills struct {
	// count is proc.MemoryKills, which does not say whom each kill hit.
	count func() int64

	mu        sync.Mutex
	explained int64
}

// explain reports whether one of the kills since a count was taken can be that of a node. Each explains only one exit.
func (k *memoryKills) explain(since int64) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	next := max(k.explained, since) + 1
	if next > k.count() {
		return false
	}
	k.explained = next
	return true
}
