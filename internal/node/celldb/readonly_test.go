package celldb

import (
	"database/sql"
	"errors"
	"testing"
)

// database/sql ends the app's transaction in the background, which may be after Sluice has recorded the request.
func TestSluicesOwnWriteAfterAReadIsNotTheApps(t *testing.T) {
	c := cell{migrations: table}
	err := c.transact(newPool(t), func(s *Session) error {
		s.ForbidWrites(errors.New("it only reads"))
		return errors.Join(s.RunApp(func(*sql.Tx) {}), s.Write(timesMark, func(SQL) error { return nil }), s.asApp(func(*conn) error { return nil }))
	})
	if err != nil {
		t.Error(err)
	}
}
