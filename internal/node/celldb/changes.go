package celldb

// RowsChanged grows with each row that a statement inserts, updates or deletes, even if that is undone later.
func (s *Session) RowsChanged() (rows int64) {
	_ = s.use(func(c *conn) error { // A failure shows in Finish.
		rows = c.raw.TotalChanges()
		return nil
	})
	return rows
}

// ChangedSchema reports whether a statement has changed the schema since Migrate.
func (s *Session) ChangedSchema() bool {
	changed := true
	_ = s.use(func(c *conn) (err error) { // A failure shows in Finish.
		changed, err = s.changedSchema(c)
		return err
	})
	return changed
}

// changedSchema reports true if it fails.
func (s *Session) changedSchema(c *conn) (bool, error) {
	cookie, err := c.number(`PRAGMA schema_version`)
	return err != nil || uint32(cookie) != s.cookie, err
}
