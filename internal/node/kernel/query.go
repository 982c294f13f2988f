package kernel

import (
	"database/sql/driver"

	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/celldb"
)

// queries is the state of a call whose app has used Host.Query during the present event.
type queries struct{ direct *celldb.Direct }

func (h Host) Query(query string, args []driver.NamedValue, script bool) (rows app.Rows, _ error) {
	c := h.Call
	if c.Tx == nil {
		return nil, app.ErrNoTransaction
	}
	err := c.WhileAppRuns(func() (err error) {
		q := State[queries](c)
		if q.direct == nil {
			q.direct = c.DB.Direct()
		}
		rows, err = q.direct.Query(query, args, script)
		return err
	})
	return rows, err
}

// endQueries closes those that the event has left open.
func (c *Call) endQueries() {
	if q := StateIfAny[queries](c); q != nil && q.direct != nil {
		q.direct.End()
		q.direct = nil
	}
}
