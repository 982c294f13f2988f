package audit

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	// A refusal is saved at once. After saveBurst saves in quick succession, those of each saveEvery are saved together.
	saveBurst = 20
	saveEvery = time.Minute
	// linesEach bounds one token's entries in a batch. Callers without a token count as one.
	linesEach    = 16
	savePatience = 10 * time.Minute

	// Others is the Action of the entry that counts a caller's refusals beyond linesEach.
	Others = "other calls"
)

// tally counts refusals that are alike. A caller who floods it hides only the details of its own.
type tally map[string][]Entry

func (t tally) add(e Entry) {
	lines := t[e.By]
	for i, line := range lines {
		line.Time, line.Count = e.Time, 0
		if line == e || i == linesEach {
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

// Refusals saves them in a trail, at a cost that is bounded however many there are. It stores no cell's name, since a stranger could make up any number.
type Refusals struct {
	trail Trail
	pace  *rate.Limiter
	// saving is held for a save, so that a store that is away has only one waiting.
	saving sync.Mutex

	mu      sync.Mutex
	unsaved tally
}

// NewRefusals returns those of one controller.
func NewRefusals(t Trail) *Refusals {
	return &Refusals{trail: t, pace: rate.NewLimiter(rate.Every(saveEvery), saveBurst), unsaved: tally{}}
}

// Note does not wait for the store.
func (r *Refusals) Note(e Entry) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.unsaved) == 0 {
		// Safeguard: refusals are saved at a bounded pace.
		time.AfterFunc(r.pace.Reserve().Delay(), r.Save)
	}
	r.unsaved.add(e)
}

// Save returns once all that have been noted are in the store, or else in the log.
func (r *Refusals) Save() {
	r.saving.Lock()
	defer r.saving.Unlock()
	var entries []Entry
	r.mu.Lock()
	for _, lines := range r.unsaved {
		entries = append(entries, lines...)
	}
	clear(r.unsaved)
	r.mu.Unlock()
	if len(entries) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), savePatience)
	defer cancel()
	if err := r.trail.saveBatch(ctx, refusalsTopic, entries); err != nil {
		for _, e := range entries {
			slog.Error("a refusal is not in the audit trail", "by", e.By, "from", e.From, "action", e.Action, "count", e.Count, "err", err)
		}
	}
}
