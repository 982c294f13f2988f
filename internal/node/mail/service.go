package mail

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/node/celldb/maildb"
	"sluice.dev/sluice/internal/node/celldb/timerdb"
	"sluice.dev/sluice/internal/node/delivery"
	"sluice.dev/sluice/internal/node/hold"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/redact"
	"sluice.dev/sluice/internal/node/sched"
	"sluice.dev/sluice/internal/node/timers"
	"sluice.dev/sluice/internal/protocol/link"
)

const (
	// A cell has parcels on their way to at most maxFlights recipients, and begins no more once they weigh maxFlightBytes.
	maxFlights     = 512
	maxFlightBytes = 8 << 20
)

// Service sends the mail of a node's cells, and takes in what is sent to them.
type Service struct {
	kernel  *kernel.Live
	post    *Post
	sender  *delivery.Sender
	holds   *hold.Holds
	sampler kernel.Sampler

	// bytes is the weight of the parcels on their way.
	bytes             atomic.Int64
	delivered, failed atomic.Uint64
	stall             stall

	mu       sync.Mutex
	carriers map[string]*carrier
}

// NewService returns one that works until the kernel stops.
func NewService(k *kernel.Live, post *Post, sender *delivery.Sender, holds *hold.Holds, sampler kernel.Sampler) *Service {
	return &Service{kernel: k, post: post, sender: sender, holds: holds, sampler: sampler, carriers: map[string]*carrier{}}
}

// Counts returns how many letters have been delivered, and how many tries have failed.
func (s *Service) Counts() (delivered, failed uint64) { return s.delivered.Load(), s.failed.Load() }

// Working reports whether any cell's letters are on their way.
func (s *Service) Working() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.carriers) > 0
}

// Committed has the letters that a transaction has left delivered.
func (s *Service) Committed(c *kernel.Call) {
	if kernel.StateIfAny[hasWork](c) != nil {
		s.notify(c.Cell)
	}
}

// VoidReceipts is for a transaction that replaces a cell or changes its queues. A recipient that has taken a
// parcel which is still on its way may have been restored since, so its receipt must not take the letters off the queue.
func (s *Service) VoidReceipts(cell string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if c := s.carriers[cell]; c != nil {
		c.voided.Add(1)
	}
}

// notify has a cell's carrier look for mail that is due.
func (s *Service) notify(cell string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if c := s.carriers[cell]; c != nil {
		c.notified.Ring()
		return
	}
	c := &carrier{mail: s, cell: cell, notified: clock.NewBell(), landed: make(chan *flight), flying: map[string]int{}}
	s.carriers[cell] = c
	go c.run()
}

// carrier delivers one cell's mail. Each recipient has one parcel on its way at a time.
type carrier struct {
	mail     *Service
	cell     string
	notified clock.Bell
	landed   chan *flight
	// flying has the weight of each recipient's parcel.
	flying map[string]int
	// voided counts the calls of VoidReceipts.
	voided atomic.Int64
}

// flight is a parcel, and then its receipt.
type flight struct {
	to      maildb.Recipient
	letters []maildb.Letter
	weight  int
	// ownPost says that this process has posted them.
	ownPost bool
	// stamped, tenure and voided are as the transaction that read the letters found them.
	stamped int64
	tenure  context.Context
	voided  int64
	delivery.Receipt
}

func (c *carrier) run() {
	for landed, more := []*flight(nil), true; more; landed, more = c.await() {
		s, flying := c.mail, maps.Clone(c.flying)
		// The window opens before the letters are read. So no attempt runs long after they have left the sender, even if this node is paused.
		w := s.sender.OpenWindow()
		s.kernel.Stats.Touch()
		flights, proof, err := kernel.Commit(s.kernel.Context(), s.kernel, sched.Due, c.cell, kernel.Job[[]*flight]{Run: func(call *kernel.Call) ([]*flight, error) { return c.dispatch(call, landed, flying) }})
		if err != nil { // The timer is still set, and recipients skip what they have had.
			if !kernel.IsMoved(err) {
				s.kernel.Complain("mail has to wait", c.cell, err)
			}
			continue
		}
		for _, f := range flights {
			c.flying[f.to.Name] = f.weight
			s.bytes.Add(int64(f.weight))
			go func() {
				if err := kernel.Prove(s.kernel.Context(), proof); err != nil {
					f.Reason = err.Error()
				} else {
					parcel := delivery.Parcel{From: c.cell, Items: f.letters, Stamped: f.stamped, Hastened: f.to.Hastened, Inherited: !f.ownPost}
					f.Receipt = s.sender.Send(s.kernel.Context(), f.to.Name, link.Mail, parcel, w)
				}
				s.bytes.Add(-int64(f.weight))
				s.delivered.Add(uint64(f.Taken))
				c.landed <- f
			}()
		}
	}
}

// await returns once there is something to do, or else ends the carrier.
func (c *carrier) await() (landed []*flight, more bool) {
	if len(c.flying) == 0 {
		s := c.mail
		s.mu.Lock()
		defer s.mu.Unlock()
		if len(c.notified) == 0 {
			delete(s.carriers, c.cell)
			return nil, false
		}
	}
	select {
	case <-c.notified:
	case f := <-c.landed:
		landed = append(landed, f)
	}
	for more := true; more && len(landed) < len(c.flying); {
		more = c.take(&landed)
	}
	for _, f := range landed {
		delete(c.flying, f.to.Name)
		held := f.Reason == hold.ErrHeld.Error()
		c.mail.stall.note(c.cell, f.to.Name, f.Status != 0 || held)
		if f.Status != http.StatusOK && !held && c.mail.kernel.Context().Err() == nil {
			c.mail.failed.Add(1)
			c.mail.kernel.Complain("mail was not delivered", c.cell, errors.New(f.Reason), "to", f.to.Name)
		}
	}
	return landed, true
}

// take adds a flight that has landed, if one has.
func (c *carrier) take(landed *[]*flight) bool {
	select {
	case f := <-c.landed:
		*landed = append(*landed, f)
		return true
	default:
		return false
	}
}

// dispatch books the flights that have landed, and returns those that are to leave once it is saved.
func (c *carrier) dispatch(call *kernel.Call, landed []*flight, flying map[string]int) (flights []*flight, err error) {
	// Safeguard: a held cell sends no mail.
	if c.mail.holds.IsHeld(call.Cell) {
		return nil, nil
	}
	// Safeguard: a repaired cell sends its lost letters first.
	if c.mail.holds.Repairs.IsSilent(call.Cell) {
		return nil, nil
	}
	timer, err := timerdb.Of(call.DB).Find(Timer)
	if err != nil {
		return nil, err
	}
	now, kept, voided := call.Calendar.ForTimers(), KeptOf(timer), c.voided.Load()
	for _, f := range landed {
		// After another tenure, the cell may have been restored elsewhere. A letter whose receipt is void leaves again, and is not taken twice.
		// Safeguard: a receipt from before a restore is void.
		if f.voided != voided || f.tenure.Err() != nil {
			continue
		}
		if err := f.book(call, c.mail.post, &kept, now); err != nil {
			return nil, err
		}
	}
	// No wait is that long, unless version 0.3.0 set it by a clock that was ahead.
	if err := maildb.OutboxOf(call.DB).HastenAfter(now.Add(timers.Retry.Most + clock.Tolerance).UnixMilli()); err != nil {
		return nil, err
	}
	due, err := maildb.OutboxOf(call.DB).Recipients(now.UnixMilli(), maxFlights+len(flying))
	due = slices.DeleteFunc(due, func(to maildb.Recipient) bool { return flying[to.Name] > 0 })
	room := maxFlightBytes
	for _, weight := range flying {
		room -= weight
	}
	room = min(room, int(c.mail.kernel.Limits.MemoryBytes/16-c.mail.bytes.Load()))
	for i := 0; i < min(len(due), maxFlights-len(flying)) && room > 0 && err == nil; i++ {
		f := &flight{to: due[i], stamped: call.View.Stamped(), tenure: call.View.Tenure(), voided: voided}
		f.letters, f.weight, err = maildb.OutboxOf(call.DB).Letters(f.to.Name, min(room, delivery.ParcelWeight))
		if err == nil && len(f.letters) > 0 {
			f.ownPost, err = maildb.OutboxOf(call.DB).PostedBy(c.mail.post.process, f.to.Name, f.letters[0].Postmark)
		}
		f.weight += sched.RequestBytes
		flights, room = append(flights, f), room-f.weight
	}
	if err != nil {
		return nil, err
	}
	recheck := now.Add(Recheck).UnixMilli()
	return flights, Schedule(call, kept, min(cmp.Or(timer.Due, recheck), recheck), now)
}

func (f *flight) book(c *kernel.Call, post *Post, kept *Kept, now time.Time) error {
	to, wait := f.to, Recheck
	if f.Taken > 0 {
		weight, err := maildb.OutboxOf(c.DB).Delivered(to.Name, f.letters[f.Taken-1].Postmark, post.history.Keeps() > 0)
		if err != nil {
			return err
		}
		kept.Add(weight, now)
		to.Failures = 0
	}
	switch f.Status {
	case http.StatusOK:
		return nil
	case http.StatusInternalServerError:
		to.Failures, wait = to.Failures+1, timers.RetryAfter(to.Failures)
	}
	return maildb.OutboxOf(c.DB).Undelivered(to, now.Add(wait).UnixMilli(), redact.OneLine(f.Reason))
}
