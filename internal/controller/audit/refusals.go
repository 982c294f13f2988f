package audit

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	// A refusal is saved at once. After saveBurst saves in quick succession for one pace, those of each saveEvery are saved together.
	saveBurst = 20
	saveEvery = time.Minute
	// linesEach bounds one token's entries in a batch. Callers without a token count as one.
	linesEach     = 16
	savePatience  = 10 * time.Minute
	closePatience = 2 * time.Second

	// Others is the Action of the entry that counts a caller's refusals beyond linesEach.
	Others = "other calls"
)

// isLike reports whether two refusals are of one kind.
func (e Entry) isLike(other Entry) bool {
	other.Time, other.Count = e.Time, e.Count
	return e == other
}

// tally counts refusals that are alike. A caller who floods it hides only the details of its own.
type tally map[string][]Entry

func (t tally) add(e Entry) {
	lines := t[e.By]
	for i, line := range lines {
		if e.isLike(line) || i == linesEach {
			lines[i].Count++
			return
		}
	}
	if len(lines) == linesEach {
		e = Entry{Time: e.Time, By: e.By, Action: Others, Refused: "too many to list"}
	}
	e.Count = 1
	t[e.By] = append(lines, e)
}

// pace bounds the saves that some refusals can cause.
type pace struct {
	*rate.Limiter
	// due says that a save has yet to begin.
	due bool
}

// allowance is one token's. Repeats have a pace of their own, so that a job with a revoked token does not hold up the other callers without one.
type allowance struct {
	news, repeats pace
	// kinds has the latest that were new.
	kinds []Entry
}

func newAllowance() *allowance {
	fresh := func() pace { return pace{Limiter: rate.NewLimiter(rate.Every(saveEvery), saveBurst)} }
	return &allowance{news: fresh(), repeats: fresh()}
}

func (a *allowance) paceOf(e Entry) *pace {
	if slices.ContainsFunc(a.kinds, e.isLike) {
		return &a.repeats
	}
	a.kinds = append(a.kinds[max(len(a.kinds)-linesEach+1, 0):], e)
	return &a.news
}

// Refusals saves them in a trail, at a cost that is bounded however many there are. It stores no cell's name, since a stranger could make up any number.
type Refusals struct {
	trail Trail
	// ctx ends when no save may wait any longer.
	ctx    context.Context
	giveUp context.CancelFunc
	// saving is held for a save, so that a store that is away has only one waiting.
	saving sync.Mutex

	mu      sync.Mutex
	unsaved tally
	// allowances is by Entry.By.
	allowances map[string]*allowance
}

// NewRefusals returns those of one controller.
func NewRefusals(t Trail) *Refusals {
	ctx, giveUp := context.WithCancel(context.Background())
	return &Refusals{trail: t, ctx: ctx, giveUp: giveUp, unsaved: tally{}, allowances: map[string]*allowance{}}
}

// Note does not wait for the store.
func (r *Refusals) Note(e Entry) {
	e = e.withoutName()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.unsaved.add(e)
	if r.allowances[e.By] == nil {
		r.allowances[e.By] = newAllowance()
	}
	if p := r.allowances[e.By].paceOf(e); !p.due {
		p.due = true
		// Safeguard: refusals are saved at a bounded pace.
		time.AfterFunc(p.Reserve().Delay(), func() { r.save(p) })
	}
}

// Save returns once all that have been noted are in the store, or else in the log.
func (r *Refusals) Save() { r.save(new(pace)) }

// Close is Save for a controller that ends, and cannot wait long for the store.
func (r *Refusals) Close() {
	defer time.AfterFunc(closePatience, r.giveUp).Stop()
	r.Save()
}

func (r *Refusals) save(cause *pace) {
	r.saving.Lock()
	defer r.saving.Unlock()
	var entries []Entry
	r.mu.Lock()
	for _, lines := range r.unsaved {
		entries = append(entries, lines...)
	}
	clear(r.unsaved)
	cause.due = false
	r.mu.Unlock()
	if len(entries) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(r.ctx, savePatience)
	defer cancel()
	if err := r.trail.saveBatch(ctx, refusalsTopic, entries); err != nil {
		for _, e := range entries {
			slog.Error("a refusal is not in the audit trail", "by", e.By, "from", e.From, "action", e.Action, "count", e.Count, "err", err)
		}
	}
}
