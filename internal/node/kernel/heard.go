package kernel

import (
	"slices"
	"sync"
)

// A view keeps its first mostHeard answers, while they and their questions have up to mostHeardBytes.
const mostHeard, mostHeardBytes = 32, 256 << 10

// Heard is what another cell has answered to a question of the app's.
type Heard struct {
	Cell             string
	Question, Answer []byte
	Status           int
}

// hearing has those of one view, so that a sample can be run on them again.
type hearing struct {
	mu    sync.Mutex
	all   []Heard
	bytes int
}

// NoteHeard keeps h, whose bytes must not change.
func (v *View) NoteHeard(h Heard) {
	heard := &v.hearing
	heard.mu.Lock()
	defer heard.mu.Unlock()
	if heard.bytes += len(h.Question) + len(h.Answer); len(heard.all) < mostHeard && heard.bytes <= mostHeardBytes {
		heard.all = append(heard.all, h)
	}
}

// Heard returns the answers that have been kept, in the order in which they came.
func (v *View) Heard() []Heard {
	v.hearing.mu.Lock()
	defer v.hearing.mu.Unlock()
	return slices.Clip(v.hearing.all)
}
