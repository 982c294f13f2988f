package celldb

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/ncruces/go-sqlite3"
)

// dropTransient removes what has no meaning away from the running cell. Timers do have one.
const dropTransient = `DROP TABLE IF EXISTS _sluice_requests; DROP TABLE IF EXISTS _sluice_sockets;
	DROP TABLE IF EXISTS _sluice_outbox`

// Export ends the session and writes the cell as an ordinary SQLite file.
func (s *Session) Export(w io.Writer) error {
	err := s.use(func(c *conn) error {
		// Without secure_delete, the dropped rows would stay in the file's free pages.
		c.policy.tainted = true
		return c.raw.Exec(`PRAGMA secure_delete = ON;` + dropTransient)
	})
	if err = errors.Join(err, s.commit()); err != nil {
		return err
	}
	return s.use(func(*conn) error {
		h, err := s.content.header()
		if err != nil {
			return err
		}
		h.clearStamp()
		return s.content.writeTo(w)
	})
}

// Import checks an ordinary SQLite file and migrates it. It returns it as
// a cell's content, and when its first timer is due. It takes over image.
func (p *Pool) Import(ctx context.Context, image []byte, migrations []string) ([]byte, int64, error) {
	if len(image) < len(header{}) {
		return nil, 0, errors.New("not a SQLite database")
	}
	h := (*header)(image)
	h.clearStamp()
	if err := h.check(int64(len(image))); err != nil { // Open would take an odd size for a remnant's.
		return nil, 0, err
	}
	h[atWriteVersion], h[atReadVersion] = 1, 1 // 2 would ask for a write-ahead log.
	s, err := p.Open(ctx, bytes.NewReader(image), int64(len(image)))
	if err != nil {
		return nil, 0, err
	}
	defer s.Close()
	timer, err := s.adopt(migrations)
	if err != nil {
		return nil, 0, err
	}
	changes, err := s.Finish()
	if err != nil || changes == nil {
		return nil, 0, errors.Join(errors.New("the database could not be written to"), err)
	}
	image = changes.Apply(image)
	// Some damage to a schema shows only once it has been changed and read again.
	result, err := p.Open(ctx, bytes.NewReader(image), int64(len(image)))
	if err != nil {
		return nil, 0, err
	}
	defer result.Close()
	if err := result.checkIntegrity(); err != nil {
		return nil, 0, err
	}
	return image, timer.Due, nil
}

func (s *Session) checkIntegrity() error {
	return s.use(func(c *conn) error {
		c.policy.tainted = true
		if err := c.switchTo(fingerprint{}); err != nil {
			return err
		}
		var verdict string
		err := c.run(`PRAGMA integrity_check(1)`, func(row *sqlite3.Stmt) bool {
			verdict = row.ColumnText(0)
			return false
		})
		if err == nil && verdict != "ok" {
			return fmt.Errorf("the database is corrupt: %s", verdict)
		}
		return err
	})
}

func (s *Session) adopt(migrations []string) (Timer, error) {
	s.added = timers | requests
	if err := s.checkIntegrity(); err != nil {
		return Timer{}, err
	}
	if err := s.Migrate(migrations); err != nil {
		return Timer{}, fmt.Errorf("%w (the file's PRAGMA user_version, now %d, must count the app's migrations that it already has)",
			err, s.Migrations())
	}
	if err := s.use(func(c *conn) error { return c.raw.Exec(dropTransient + ";" + createRequests) }); err != nil {
		return Timer{}, err
	}
	return s.NextTimer()
}
