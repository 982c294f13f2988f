package nodelog

// A large batch waits while mostBulk batches are on their way, or bulkWindow times its least size: each has a compressed copy in memory.
const mostBulk, bulkWindow = 32, 128

// Pipeline lets a batch of at least so many bytes leave for the node's own slot without waiting for those before it.
// Such a batch is worth a request of its own. It fails as Renumber does.
func (w *Writer) Pipeline(bulk int) error {
	w.mu.Lock()
	known := w.bulk > 0
	w.mu.Unlock()
	if known {
		return nil
	}
	// A fencer must know first, or it would take a slot that is still on its way for a lost one.
	// Safeguard: saying that slots are pipelined.
	if err := w.advance(w.ctx, func(s *State) { s.Pipelined = true }); err != nil {
		w.fail(err)
		return err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.bulk = max(bulk, 1)
	return nil
}

// isBulk needs mu.
func (w *Writer) isBulk(b *batch) bool { return w.bulk > 0 && len(b.data) >= w.bulk }

func (w *Writer) roomForBulk(away []*batch) bool {
	bytes := 0
	for _, b := range away {
		bytes += len(b.data)
	}
	return len(away) < mostBulk && bytes < bulkWindow*w.bulk
}
