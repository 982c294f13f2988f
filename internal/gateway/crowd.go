package gateway

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/protocol/link"
)

// crowdFrom is how many sockets and streams a gateway must have on a cell before they share a poll. journal/crowds.md has the reasons.
const crowdFrom = 8

// audiences has one for each of a fleet's cells on which the gateway has a socket or a stream.
type audiences struct {
	mu     sync.Mutex
	byCell map[string]*audience
}

// audience is a gateway's sockets and streams on one cell.
type audience struct {
	size atomic.Int64
	mu   sync.Mutex
	// crowd is the latest.
	crowd *crowd
}

func (as *audiences) enter(cell string) (_ *audience, leave func()) {
	as.mu.Lock()
	defer as.mu.Unlock()
	if as.byCell == nil {
		as.byCell = map[string]*audience{}
	}
	a := as.byCell[cell]
	if a == nil {
		a = &audience{}
		as.byCell[cell] = a
	}
	a.size.Add(1)
	return a, func() {
		as.mu.Lock()
		defer as.mu.Unlock()
		if a.size.Add(-1) == 0 {
			delete(as.byCell, cell)
		}
	}
}

// sit returns nil if the crowd has already let go of a message that the socket lacks.
func (a *audience) sit(l *line, offered link.Seat) *seat {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.crowd != nil && a.crowd.life == offered.Life {
		if s, over := a.crowd.add(l.id, offered.Seq); !over {
			return s
		}
	}
	ctx, end := context.WithCancel(l.gateway.life)
	a.crowd = &crowd{
		line: line{l.gateway, l.tenant, l.who, l.gateway.ids.Next()}, life: offered.Life, end: end, hungry: clock.NewBell(),
		seats: map[string]*seat{}, feed: feed{from: offered.Seq, through: offered.Seq},
	}
	s, _ := a.crowd.add(l.id, offered.Seq)
	go a.crowd.run(ctx)
	return s
}

// crowd polls a cell once for many sockets, as package link describes it, and wakes those for which something has come.
// It goes at the pace of the quickest. One that falls too far behind rises, and polls for itself.
type crowd struct {
	line
	life uint64
	end  context.CancelFunc
	// hungry rings when a seat has had all that the feed has, or the cell would otherwise forget the crowd.
	hungry clock.Bell

	// mu guards the seats' fields too. A seat's own goroutine may change those under the read lock.
	mu    sync.RWMutex
	seats map[string]*seat
	feed  feed
	over  bool
	// toldFloor is the Floor of the last poll, which interrupt ends.
	toldFloor uint64
	interrupt context.CancelFunc
	// sweeping says that a sweep is due.
	sweeping bool
}

func (c *crowd) add(socket string, had uint64) (_ *seat, over bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	// Safeguard: a socket joins a crowd only where the feed has all that it lacks.
	if c.over || had < c.feed.from {
		return nil, c.over
	}
	s := &seat{crowd: c, bell: clock.NewBell(), cursor: c.feed.join(socket, had)}
	c.seats[socket] = s
	return s, false
}

func (c *crowd) run(ctx context.Context) {
	defer c.disperse()
	for {
		select {
		case <-c.hungry:
		case <-ctx.Done():
			return
		}
		if !c.fetch(ctx) {
			return
		}
	}
}

// fetch makes one poll, and reports whether the crowd goes on.
func (c *crowd) fetch(ctx context.Context) bool {
	ctx, interrupt := context.WithCancel(ctx)
	defer interrupt()
	c.mu.Lock()
	c.toldFloor, _ = c.hindmost()
	c.interrupt = interrupt
	poll := link.Socket{Op: link.SocketReceive, Seq: c.feed.through, Crowding: link.Crowding{Crowd: c.id, Seat: link.Seat{Life: c.life}, Floor: c.toldFloor}}
	c.mu.Unlock()

	memory := c.gateway.answerBytes.Share(c.who)
	defer memory.Release()
	response := c.step(ctx, &link.Request{Socket: poll}, receivePatience, &memory)
	if code, _ := closeCode(response); code != 0 {
		c.hungry.Ring()
		return ctx.Err() != nil
	}
	ringInTurn(c.publish(newParcel(response.Messages, memory.Move())))
	return true
}

// ringInTurn wakes a few seats at a time. Go looks at the network only when a thread has nothing
// to run, so thousands of seats that were woken together would keep every request unread until they had all written.
func ringInTurn(seats []*seat) {
	// On a gateway that requests keep busy, a broadcast gives way to them only for longestYield.
	const ringsAtOnce, longestYield = 8, 100 * time.Millisecond
	began := time.Now()
	for i, s := range seats {
		if s.bell.Ring(); (i+1)%ringsAtOnce == 0 && time.Since(began) < longestYield {
			runtime.Gosched()
		}
	}
}

// publish returns the seats whose bells are to be rung.
func (c *crowd) publish(p *parcel) (roused []*seat) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if p.isForAll() {
		select {
		case <-c.hungry:
		default:
		}
		for _, s := range c.seats {
			if s.rouse() {
				roused = append(roused, s)
			}
		}
	} else {
		c.hungry.Ring()
		for i := range p.pieces {
			if s := c.seats[p.pieces[i].To]; s != nil && s.rouse() {
				roused = append(roused, s)
			}
		}
	}
	c.feed.add(p)
	c.sweepSoon()
	return roused
}

// hindmost returns the crowd's Floor, and the number of the first parcel that a seat still reads.
func (c *crowd) hindmost() (floor uint64, parcel int) {
	floor, parcel = c.feed.from, c.feed.end()
	for _, s := range c.seats {
		// Safeguard: a crowd's floor is its slowest socket's.
		if s.state != waiting {
			floor = min(floor, s.cursor.had)
		}
		if s.state == reading {
			parcel = min(parcel, s.cursor.parcel)
		}
	}
	return floor, parcel
}

func (c *crowd) sweepSoon() {
	if !c.sweeping {
		c.sweeping = true
		time.AfterFunc(yieldTime, c.sweep)
	}
}

// sweep lets go of old parcels. After the last, it tells the cell, which can then do the same.
func (c *crowd) sweep() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.sweeping = false
	_, read := c.hindmost()
	if c.feed.expire(read); len(c.feed.parcels) > 0 {
		c.sweepSoon()
	} else if floor, _ := c.hindmost(); floor > c.toldFloor && c.interrupt != nil {
		c.interrupt()
	}
	if c.feed.lingers() {
		c.hungry.Ring()
	}
	for _, s := range c.seats {
		if s.state == reading && c.feed.hasDropped(s.cursor) { // It is stalled in a write, and must hold on to no later parcel.
			s.state = risen
		}
	}
}

func (c *crowd) disperse() {
	c.end()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.over = true
	for _, s := range c.seats {
		s.wake()
		s.state = risen
	}
	c.feed.clear()
}
