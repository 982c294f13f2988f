package cellfile_test

import (
	"database/sql"
	"errors"
	"testing"
	"time"

	"sluice.dev/sluice/internal/node/celldb"
	"sluice.dev/sluice/internal/node/celldb/answerdb"
	"sluice.dev/sluice/internal/node/celldb/celltest"
	"sluice.dev/sluice/internal/node/celldb/maildb"
	"sluice.dev/sluice/internal/node/celldb/socketdb"
	"sluice.dev/sluice/internal/node/celldb/timerdb"
	"sluice.dev/sluice/internal/testkit"
)

func TestTimersAndMailCountOnlyIfTheAppSetThem(t *testing.T) {
	p := celltest.NewPool(t)
	forApp := func(f func(*celldb.Session) error) func(*celldb.Session) error {
		return func(s *celldb.Session) error { return s.ForApp(func() error { return f(s) }) }
	}
	for _, c := range []struct {
		name string
		do   func(*celldb.Session) error
		want celldb.Impact
	}{
		{"the app sets a timer", forApp(func(s *celldb.Session) error { return timerdb.Of(s).Set(timerdb.Timer{Name: "new", Due: 9}) }), celldb.Impact{Changed: true}},
		{"the app moves a timer", forApp(func(s *celldb.Session) error { return timerdb.Of(s).Set(timerdb.Timer{Name: "later", Due: 9}) }), celldb.Impact{Changed: true}},
		{"the app cancels a timer", forApp(func(s *celldb.Session) error { return timerdb.Of(s).Cancel("later") }), celldb.Impact{Changed: true}},
		{"the app cancels no timer", forApp(func(s *celldb.Session) error { return timerdb.Of(s).Cancel("none") }), celldb.Impact{}},
		{"the app sends a message", func(s *celldb.Session) error {
			return socketdb.OutboxOf(s).Send(socketdb.Message{Data: []byte("hello")})
		}, celldb.Impact{}},
		{"Sluice sets a timer", func(s *celldb.Session) error { return timerdb.Of(s).Hasten(timerdb.Own+"own", 1) }, celldb.Impact{}},
		{"a timer fails", func(s *celldb.Session) error {
			return timerdb.Of(s).Set(timerdb.Timer{Name: "later", Due: 9000, Failures: 1})
		}, celldb.Impact{}},
		{"the app sends a letter", func(s *celldb.Session) error {
			_, err := maildb.OutboxOf(s).Post("b", nil, 1, maildb.Era{})
			return err
		}, celldb.Impact{Changed: true, MovedMail: true}},
		{"a letter arrives", func(s *celldb.Session) error {
			return maildb.InboxOf(s).Receive("b", maildb.Postmark{Origin: 1, Seq: 1}, 0, time.Minute, maildb.Era{})
		}, celldb.Impact{MovedMail: true}},
	} {
		t.Run(c.name, func(t *testing.T) {
			cell := celltest.Cell{Migrations: []string{`CREATE TABLE t (v)`}}
			testkit.Must(0, cell.Transact(p, func(s *celldb.Session) error { return timerdb.Of(s).Set(timerdb.Timer{Name: "later", Due: 5000}) }))
			var session *celldb.Session
			testkit.Must(0, cell.Transact(p, func(s *celldb.Session) (err error) {
				session = s
				broken := s.RunApp(func(*sql.Tx) { err = c.do(s) })
				return errors.Join(broken, err, answerdb.Of(s).Remember([]byte("id"), []byte("an answer"), answerdb.Moment{Commit: 1}, time.Minute))
			}))
			if did := session.Impact(); did != c.want {
				t.Errorf("the session says %+v, want %+v", did, c.want)
			}
		})
	}
}
