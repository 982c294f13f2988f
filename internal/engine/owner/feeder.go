package owner

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/lease"
)

const (
	// feedLasts is how long after an offer its heir is kept up to date. The heir remembers for longer.
	feedLasts = time.Minute
	// bequestPatience is for one message, with more for its bytes.
	bequestPatience = 2 * time.Second
)

// maxBequest keeps a message far below the limit, but for one large commit.
func (t Tuning) maxBequest() int { return 4 * int(t.ShortTail) }

// feeder streams tails to their heirs ahead of a handoff, so that little is left to send when the ranges close.
type feeder struct {
	*life
	table *table
}

// feed is how much of a tail its heir is thought to have. Its holding's mu guards it.
type feed struct {
	heir  lease.Node
	until time.Duration
	tail  Tail
	sent  int
}

// unsent returns the commits that an heir lacks, and how many come before them. The caller has mu.
func (h *holding) unsent(heir lease.Node, now time.Duration) (skip int, commits []logged) {
	// A will puts the inherited commits before these, under the same name.
	// Safeguard: streaming no tail that a will may lengthen at its start.
	if h.state == inheriting {
		return 0, nil
	}
	if f := h.feed; f.heir.Is(heir) && f.tail == tailOf(h.record.Value) && now < f.until {
		skip = min(f.sent, len(h.tail)) // A range that has gone has no tail left.
	}
	return skip, h.tail[skip:]
}

// begin makes a node the heir of some holdings, for a while.
func (f *feeder) begin(heir lease.Node, holdings []*holding) {
	now := f.clock.Now()
	for _, h := range holdings {
		h.mu.Lock()
		skip, _ := h.unsent(heir, now)
		h.feed = feed{heir, now + feedLasts, tailOf(h.record.Value), skip}
		h.mu.Unlock()
	}
}

// forget ends the feeding of holdings whose heir may have anything or nothing.
func (f *feeder) forget(holdings []*holding) {
	for _, h := range holdings {
		h.mu.Lock()
		h.feed = feed{}
		h.mu.Unlock()
	}
}

// behind reports whether an heir lacks more than a short tail.
func (f *feeder) behind(heir lease.Node, holdings []*holding) bool {
	var bytes int64
	for _, h := range holdings {
		h.mu.Lock()
		_, commits := h.unsent(heir, f.clock.Now())
		h.mu.Unlock()
		for _, c := range commits {
			if bytes += weight(c.Patch); bytes > f.ShortTail {
				return true
			}
		}
	}
	return false
}

// feedDue must not run twice at once.
func (f *feeder) feedDue() {
	byHeir := map[lease.Node][]*holding{}
	for _, h := range f.table.all() {
		h.mu.Lock()
		if f.clock.Now() < h.feed.until && h.rest.handoffs == 0 {
			byHeir[h.feed.heir] = append(byHeir[h.feed.heir], h)
		}
		h.mu.Unlock()
	}
	var feeds errgroup.Group
	for _, heir := range slices.SortedFunc(maps.Keys(byHeir), func(a, b lease.Node) int { return cmp.Compare(a.Name, b.Name) }) {
		if f.behind(heir, byHeir[heir]) {
			feeds.Go(func() error { return f.trickle(f.ctx, heir, byHeir[heir]) })
		}
	}
	_ = feeds.Wait() // The next offer, or the handoff, starts over.
}

// trickle is send within the rate for packs.
func (f *feeder) trickle(ctx context.Context, heir lease.Node, holdings []*holding) error {
	return f.send(ctx, heir, holdings, nil, f.governor.Send)
}

// catchUp is send at full speed, and starts over once if the heir has lost what it was sent.
func (f *feeder) catchUp(ctx context.Context, heir lease.Node, holdings []*holding, closed map[*holding]*lease.Record) error {
	unpaced := func(context.Context, int) error { return nil }
	err := f.send(ctx, heir, holdings, closed, unpaced)
	if err != nil && ctx.Err() == nil {
		f.begin(heir, holdings)
		err = f.send(ctx, heir, holdings, closed, unpaced)
	}
	return err
}

// send returns once the heir has the holdings' tails as they are now, and the leases of those that are closed.
func (f *feeder) send(ctx context.Context, heir lease.Node, holdings []*holding, closed map[*holding]*lease.Record, pace func(context.Context, int) error) error {
	var stretches []Stretch
	var reached []func()
	var size int
	flush := func() error {
		err := pace(ctx, size)
		if err == nil {
			ctx, cancel := clock.WithTimeout(ctx, f.clock, bequestPatience+time.Duration(size)*bucket.SlowestByte)
			defer cancel()
			err = f.Dial(heir).Bequeath(ctx, Bequest{f.Node, heir, stretches})
		}
		if err != nil {
			f.forget(holdings)
			return err
		}
		for _, note := range reached {
			note()
		}
		stretches, reached, size = nil, nil, 0
		return nil
	}
	for _, h := range holdings {
		h.mu.Lock()
		tail := tailOf(h.record.Value)
		skip, commits := h.unsent(heir, f.clock.Now())
		h.mu.Unlock()
		for more := true; more; {
			n := fitting(commits, f.maxBequest()-size)
			s := Stretch{Tail: tail, Skip: skip, Commits: encodeCommits(commits[:n]), Format: record.CommitFormat}
			if skip, commits, more = skip+n, commits[n:], n < len(commits); !more {
				s.Closed = closed[h]
			}
			sent := skip
			stretches, reached = append(stretches, s), append(reached, func() { h.fed(heir, tail, sent) })
			if size += len(s.Commits); more {
				if err := flush(); err != nil {
					return err
				}
			}
		}
	}
	return flush()
}

// fitting counts the first commits that have room, and one more.
func fitting(commits []logged, room int) int {
	for i, c := range commits {
		if room -= int(weight(c.Patch)); room < 0 {
			return i + 1
		}
	}
	return len(commits)
}

// fed notes that an heir has the first commits of a tail.
func (h *holding) fed(heir lease.Node, tail Tail, sent int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if f := &h.feed; f.heir.Is(heir) && (f.tail.before(tail) || f.tail == tail && f.sent < sent) {
		f.tail, f.sent = tail, sent
	}
}
