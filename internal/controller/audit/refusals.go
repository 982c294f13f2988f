package audit

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"sluice.dev/sluice/internal/base/record"
)

const (
	// A refusal begins a batch. After batchBurst in quick succession for one pace, only one in each batchEvery does, and the rest are added to the latest.
	batchBurst = 20
	batchEvery = time.Minute
	// batchSpan is how long a batch can be added to.
	batchSpan = 2 * batchEvery
	// After saveBurst saves in quick succession, the refusals of each saveEvery are saved together. One within its allowance does not wait for that.
	saveBurst = 2000
	saveEvery = 200 * time.Millisecond
	// linesEach bounds one token's entries in a batch. Callers without a token count as one.
	linesEach     = 16
	savePatience  = 10 * time.Minute
	closePatience = 2 * time.Second

	// Others is the Action of the entry that counts a caller's refusals beyond linesEach.
	Others = "other calls"
)

// isLike reports whether two refusals are of one kind.
func (e Entry) isLike(other Entry) bool {
	other.Time, other.Count, other.Last = e.Time, e.Count, e.Last
	return e == other
}

// tally counts refusals that are alike. A caller who floods it hides only the details of its own.
type tally map[string][]Entry

func (t tally) add(e Entry) {
	lines := t[e.By]
	for i, line := range lines {
		if e.isLike(line) || i == linesEach {
			lines[i].Count++
			if e.Time.After(line.Last) {
				lines[i].Last = e.Time
			}
			return
		}
	}
	if len(lines) == linesEach {
		e = Entry{Time: e.Time, By: e.By, Action: Others, Refused: "too many to list"}
	}
	e.Count = 1
	t[e.By] = append(lines, e)
}

// batch is one object of the trail.
type batch struct {
	key string
	// began is the time of its first refusal. The key has that of the last that it can take.
	began time.Time
	lines tally
	// stored belongs to whoever saves.
	stored record.Record[[]Entry]
	// noted counts its refusals, and kept those that have been written to its file.
	noted, kept int
}

func (b *batch) entries() []Entry { return slices.Concat(slices.Collect(maps.Values(b.lines))...) }

func (b *batch) takes(e Entry) bool { return b != nil && e.Time.Sub(b.began).Abs() < batchSpan }

// allowance is one token's. Repeats have a pace of their own, so that a job with a revoked token does not hide the details of other callers without one.
type allowance struct {
	news, repeats *rate.Limiter
	// kinds has the latest that were new.
	kinds []Entry
}

func newAllowance() *allowance {
	fresh := func() *rate.Limiter { return rate.NewLimiter(rate.Every(batchEvery), batchBurst) }
	return &allowance{news: fresh(), repeats: fresh()}
}

func (a *allowance) paceOf(e Entry) *rate.Limiter {
	if slices.ContainsFunc(a.kinds, e.isLike) {
		return a.repeats
	}
	a.kinds = append(a.kinds[max(len(a.kinds)-linesEach+1, 0):], e)
	return a.news
}

// Refusals saves them in a trail, at a cost that is bounded however many there are. It stores no cell's name, since a stranger could make up any number.
type Refusals struct {
	trail Trail
	// ctx ends when no save may wait any longer.
	ctx    context.Context
	giveUp context.CancelFunc
	// saving is held for a save, so that a store that is away has only one waiting.
	saving sync.Mutex
	// keeping is held while files are written or removed, and guards dir.
	keeping sync.Mutex
	dir     string

	mu     sync.Mutex
	pace   *rate.Limiter
	latest *batch
	// pending has the batches of which the store lacks something, whether or not a save is under way. Each save tries them all.
	pending map[*batch]bool
	// due, unless nil, is closed by a save that has yet to begin.
	due chan struct{}
	// delay is how long the pace has put that save off.
	delay time.Duration
	// allowances is by Entry.By.
	allowances map[string]*allowance
}

// NewRefusals returns those of one controller.
func NewRefusals(t Trail) *Refusals {
	ctx, giveUp := context.WithCancel(context.Background())
	return &Refusals{trail: t, ctx: ctx, giveUp: giveUp, pace: rate.NewLimiter(rate.Every(saveEvery), saveBurst), pending: map[*batch]bool{}, allowances: map[string]*allowance{}}
}

// Note does not wait for the store. It closes saved once the refusal is there, or else in the log.
func (r *Refusals) Note(e Entry) (saved <-chan struct{}) {
	e = e.withoutName()
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.allowances[e.By] == nil {
		r.allowances[e.By] = newAllowance()
	}
	allowed := r.allowances[e.By].paceOf(e).Allow()
	// Safeguard: refusals take a bounded number of objects.
	if allowed || !r.latest.takes(e) {
		r.latest = &batch{key: newBatchKey(e.Time.Add(batchSpan), refusalsTopic), began: e.Time, lines: tally{}}
	}
	r.latest.lines.add(e)
	r.latest.noted++
	if r.pending[r.latest] = true; r.due == nil {
		r.due = make(chan struct{})
		// Safeguard: refusals are saved at a bounded pace.
		r.delay = r.pace.Reserve().Delay()
		time.AfterFunc(r.delay, r.save)
	}
	if allowed && r.delay > 0 {
		r.delay = 0
		go r.save()
	}
	return r.due
}

// Close is Save for a controller that ends, and cannot wait long for the store.
func (r *Refusals) Close() {
	defer time.AfterFunc(closePatience, r.giveUp).Stop()
	r.Save()
}

// Save returns once all that have been noted are in the store, or else in the log.
// Later ones begin a new batch, so the entries that a reader then finds do not change.
func (r *Refusals) Save() {
	r.mu.Lock()
	r.latest = nil
	r.mu.Unlock()
	r.save()
}

func (r *Refusals) save() {
	r.saving.Lock()
	defer r.saving.Unlock()
	r.mu.Lock()
	batches, due := maps.Clone(r.pending), r.due
	r.due = nil
	r.mu.Unlock()
	if due != nil {
		defer close(due)
	}
	var writes sync.WaitGroup
	for b := range batches {
		writes.Go(func() { r.write(b) })
	}
	writes.Wait()
}

func (r *Refusals) write(b *batch) {
	r.mu.Lock()
	entries, noted := b.entries(), b.noted
	r.mu.Unlock()
	ctx, cancel := context.WithTimeout(r.ctx, savePatience)
	defer cancel()
	err := record.ErrConflict
	for errors.Is(err, record.ErrConflict) { // An earlier write may have landed after it was given up.
		b.stored, err = record.Swap(ctx, r.trail.Store, b.key, b.stored, entries)
	}
	if err == nil {
		r.release(b, noted)
	} else {
		for _, e := range entries {
			slog.Error("a refusal may not be in the audit trail", "by", e.By, "from", e.From, "action", e.Action, "count", e.Count, "err", err)
		}
	}
}
