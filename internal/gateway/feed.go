package gateway

import (
	"bytes"
	"slices"
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/base/quota"
	"sluice.dev/sluice/internal/protocol/link"
)

const (
	// A feed keeps what no seat reads any more for joinTime, up to joinBytes, so that a socket can join a busy crowd.
	joinTime  = time.Second
	joinBytes = 4 << 20
	// unpaidBytes is how much a feed may hold while the gateway has no memory to spare. Its sockets' slots cover that.
	unpaidBytes = 4 * link.ShortBytes
	// repollTime is well within the time after which a cell forgets a crowd that does not poll.
	repollTime = link.OrphanAfter / 24
	// pieceOverhead is what a piece weighs besides its data.
	pieceOverhead = 64
)

// parcel is one answer to a crowd's poll.
type parcel struct {
	// pieces are never changed. None keeps more than link.ShortBytes in memory, since a write that is stalled holds on to one.
	pieces []link.Message
	came   time.Time
	// taken says that a seat has taken a piece since the last sweep. used is when a sweep last found that of a long parcel, or else when it came.
	taken  atomic.Bool
	used   time.Time
	memory quota.Share
	weight int64
	// signals has the weight of its signals by their To, and signalsThrough the feed's signals for those once it had come.
	signals, signalsThrough map[string]int64
	// through is the number of the last saved message, or zero.
	through uint64
}

// newParcel takes over memory, which is empty if the answer was short.
func newParcel(messages []link.Message, memory quota.Share) *parcel {
	p := &parcel{pieces: messages, came: time.Now(), used: time.Now(), memory: memory, signals: map[string]int64{}, signalsThrough: map[string]int64{}}
	for _, m := range messages {
		weight := int64(len(m.Data) + len(m.To) + pieceOverhead)
		if p.weight, p.through = p.weight+weight, max(p.through, m.Seq); m.Seq == 0 {
			p.signals[m.To] += weight
		}
	}
	if p.weight > link.ShortBytes {
		p.pieces = cutUp(messages)
	}
	p.memory.Grow(p.weight) // If that fails, a short answer is unpaid.
	return p
}

func cutUp(messages []link.Message) (pieces []link.Message) {
	for _, m := range messages {
		for len(m.Data) > link.ShortBytes {
			piece := m
			piece.Data, piece.More, m.Data = bytes.Clone(m.Data[:link.ShortBytes]), true, m.Data[link.ShortBytes:]
			pieces = append(pieces, piece)
		}
		m.Data = bytes.Clone(m.Data)
		pieces = append(pieces, m)
	}
	return pieces
}

func (p *parcel) isForAll() bool {
	return slices.ContainsFunc(p.pieces, func(m link.Message) bool { return m.To == "" })
}

// isLong reports whether the parcel is so long that it is kept while seats work through it. Each would otherwise fetch the rest for itself.
func (p *parcel) isLong() bool { return p.weight > link.BatchBytes }

func (p *parcel) unpaid() int64 {
	if p.memory.Held() == 0 {
		return p.weight
	}
	return 0
}

// feed has a crowd's recent parcels. The cell's outbox has the same messages, so the feed may drop its oldest at any moment. It does no I/O.
type feed struct {
	// parcels are numbered from first. They have all the saved messages above from, up to through.
	parcels       []*parcel
	first         int
	from, through uint64
	// weight and unpaid are those of the parcels.
	weight, unpaid int64
	// signals has a running total of the weight of signals, for each To that a parcel has.
	signals map[string]int64
}

// cursor is a socket's place in a feed.
type cursor struct {
	socket string
	// had is how far the socket has had its saved messages.
	had           uint64
	parcel, piece int
	// joined is the first parcel that came after the socket did. It has had earlier signals by itself.
	joined int
}

func (f *feed) end() int { return f.first + len(f.parcels) }

func (f *feed) join(socket string, had uint64) cursor {
	lacked := slices.IndexFunc(f.parcels, func(p *parcel) bool { return p.through > had })
	if lacked < 0 {
		lacked = len(f.parcels)
	}
	return cursor{socket: socket, had: had, parcel: f.first + lacked, joined: f.end()}
}

// skipAll is for a socket that lacks nothing of what the feed has had.
func (f *feed) skipAll(c *cursor) { c.had, c.parcel, c.piece = max(c.had, f.through), f.end(), 0 }

func (f *feed) hasDropped(c cursor) bool { return c.parcel < f.first }

// next moves a cursor past the piece that it returns.
func (f *feed) next(c *cursor) (link.Message, seatState) {
	if f.hasDropped(*c) {
		return link.Message{}, risen
	}
	for ; c.parcel < f.end(); c.parcel, c.piece = c.parcel+1, 0 {
		p := f.parcels[c.parcel-f.first]
		for c.piece < len(p.pieces) {
			piece := &p.pieces[c.piece]
			c.piece++
			switch {
			// Safeguard: a crowd's message for one socket reaches no other.
			case piece.To != "" && piece.To != c.socket:
			case piece.Seq > c.had && piece.IsSummons():
				return link.Message{}, risen
			case piece.Seq > c.had || piece.Seq == 0 && c.parcel >= c.joined && !f.isStale(p, piece.To):
				if p.isLong() {
					p.taken.Store(true)
				}
				return *piece, reading
			}
		}
	}
	return link.Message{}, waiting
}

// isStale reports whether too many signals with the same To have followed a parcel's. A socket that is behind loses its oldest, as it would at the node.
func (f *feed) isStale(p *parcel, to string) bool {
	return f.signals[to]-p.signalsThrough[to] > link.ShortBytes
}

func (f *feed) add(p *parcel) {
	for f.unpaid > 0 && f.unpaid+p.unpaid() > unpaidBytes {
		f.dropOldest()
	}
	if f.signals == nil {
		f.signals = map[string]int64{}
	}
	for to, weight := range p.signals {
		f.signals[to] += weight
		p.signalsThrough[to] = f.signals[to]
	}
	f.parcels, f.through = append(f.parcels, p), max(f.through, p.through)
	f.weight, f.unpaid = f.weight+p.weight, f.unpaid+p.unpaid()
}

// expire drops the parcels that have had their time. No seat reads one that is numbered below read.
func (f *feed) expire(read int) {
	for len(f.parcels) > 0 {
		p := f.parcels[0]
		if p.taken.Swap(false) {
			p.used = time.Now()
		}
		age := time.Since(p.came)
		spent := f.first < read && (age > joinTime || f.weight > joinBytes)
		if yields := time.Since(p.used) > stallTime || age > yieldTime && p.memory.Wanted(); !spent && !yields {
			return
		}
		f.dropOldest()
	}
}

// lingers reports whether seats are still in a long parcel, and none has come for a while.
func (f *feed) lingers() bool {
	return len(f.parcels) > 0 && f.parcels[0].isLong() && time.Since(f.parcels[len(f.parcels)-1].came) > repollTime
}

func (f *feed) clear() {
	for len(f.parcels) > 0 {
		f.dropOldest()
	}
}

func (f *feed) dropOldest() {
	p := f.parcels[0]
	f.parcels[0], f.parcels, f.first = nil, f.parcels[1:], f.first+1
	f.from, f.weight, f.unpaid = max(f.from, p.through), f.weight-p.weight, f.unpaid-p.unpaid()
	p.memory.Release()
	for to, through := range p.signalsThrough {
		if f.signals[to] == through {
			delete(f.signals, to)
		}
	}
}
