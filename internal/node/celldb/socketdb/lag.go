package socketdb

import (
	"sort"

	"github.com/ncruces/go-sqlite3"

	"sluice.dev/sluice/internal/node/celldb"
)

// lag is what one socket lacks of the outbox.
type lag struct {
	// bytes is the weight of those messages, and from where the first begins.
	bytes, from int64
	// lost says that one of them has been trimmed.
	lost bool
}

// and returns the lag of a socket that lacks the messages of both.
func (l lag) and(other lag) lag {
	both := lag{l.bytes + other.bytes, min(l.from, other.from), l.lost || other.lost}
	if l.bytes == 0 || other.bytes == 0 {
		both.from = max(l.from, other.from)
	}
	return both
}

// neededBytes returns how much of the outbox's end is needed by the sockets that lack no more than most of their own messages.
func (o Outbox) neededBytes(position func(id string) int64, most int64) (needed int64, _ error) {
	all, err := Of(o.db).All()
	if err != nil {
		return 0, err
	}
	had := make(map[string]int64, len(all))
	for _, socket := range all {
		if socket.Receives() {
			had[socket.ID] = max(position(socket.ID), socket.Opened)
		}
	}
	// broadcast has the lag of a subscriber that lacks that one and all later ones.
	type broadcast struct {
		seq int64
		lag
	}
	var newestFirst []broadcast
	var end int64
	direct := map[string]lag{}
	err = o.db.Read(Tables, func(c celldb.SQL) error {
		return c.Run(`SELECT seq, socket, close, coalesce(length(data), 0) FROM _sluice_outbox ORDER BY seq DESC`, func(row *sqlite3.Stmt) bool {
			seq, to, weight := row.ColumnInt64(0), row.ColumnText(1), row.ColumnInt64(3)+messageOverhead
			end = max(end, seq)
			one := lag{weight, seq - weight, row.ColumnInt64(2) == Lost}
			switch at, open := had[to]; {
			case open && seq > at:
				direct[to] = direct[to].and(one)
			case to == "" && len(newestFirst) > 0:
				newestFirst = append(newestFirst, broadcast{seq, one.and(newestFirst[len(newestFirst)-1].lag)})
			case to == "":
				newestFirst = append(newestFirst, broadcast{seq, one})
			}
			return true
		})
	})
	for _, socket := range all {
		at, open := had[socket.ID]
		lacks := direct[socket.ID]
		count := sort.Search(len(newestFirst), func(i int) bool { return newestFirst[i].seq <= max(at, socket.Subscribed) })
		if open && socket.Subscribed >= 0 && count > 0 {
			lacks = lacks.and(newestFirst[count-1].lag)
		}
		if lacks.bytes > 0 && lacks.bytes <= most && !lacks.lost {
			needed = max(needed, end-lacks.from)
		}
	}
	return needed, err
}
