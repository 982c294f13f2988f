package kernel

// NoteLogNext lets the node's successor notice if the store loses the end of its log.
func (r *Running) NoteLogNext(node string, next uint64) {
	r.mu.Lock()
	await := r.box.SetLogNext(node, next)
	r.mu.Unlock()
	await()
}
