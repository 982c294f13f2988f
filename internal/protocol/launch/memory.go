package launch

// SharedBytes is the part of a node's memory that its engine and its links divide. The rest is for what every node needs, whatever its size:
// its program's text, Go's own tables, and the coders of zstd. A node of 1 GiB has that much to spare anyway. journal/upload-memory.md has the figures.
func (l Limits) SharedBytes() int64 {
	const fixed, ample = 96 << 20, 1 << 30
	if l.MemoryBytes >= ample {
		return l.MemoryBytes
	}
	return Less(l.MemoryBytes, fixed)
}

// Less takes a fixed cost off some memory, but not off its first 128 MiB. Smaller shares than those would stall a node, and still not make it fit.
func Less(memoryBytes, fixed int64) int64 { return max(memoryBytes-fixed, min(memoryBytes, 128<<20)) }
