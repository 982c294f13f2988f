package celldb

// WrittenBytes is the size of the pages that Migrate has written. The patch from Finish is seldom larger.
func (s *Session) WrittenBytes() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return int64(len(s.content.pages)) * s.content.pageSize
}
