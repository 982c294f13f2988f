package celldb

import "github.com/ncruces/go-sqlite3"

// ForbidWrites has the app's first write fail the session with an error. The session must not have written since Migrate.
func (s *Session) ForbidWrites(refusal error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.writeRefusal = refusal
}

// checkReadOnly follows each of the app's calls. What a statement has written by then is only in the session's memory. It needs mu.
//
// PRAGMA query_only would have every statement compiled again, and the authorizer also sees the writes that virtual tables merely prepare.
func (s *Session) checkReadOnly(c *conn) error {
	// Safeguard: a read-only request cannot write.
	if s.writeRefusal != nil && s.run.running && c.raw.TxnState("") == sqlite3.TXN_WRITE {
		s.failure = s.writeRefusal
		return s.failure
	}
	return nil
}
