package question

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"unicode"
)

// A transcript takes no further question once it has maxExchanges, or maxTranscriptBytes.
const maxExchanges, maxTranscriptBytes = 256, 8 << 20

// ErrTranscriptFull is the error for a further question.
var ErrTranscriptFull = errors.New("the sample asks too many questions")

// Exchange is a question with its answer. It travels in gob, between programs of different releases.
type Exchange struct {
	Question
	Answer
	// Varies says that the app words the question anew in each run, as with the time. So the answer stands for one other question to that cell.
	Varies bool
}

func (e Exchange) answers(q Question) bool {
	// Safeguard: each run of a trial gets the same answer.
	return e.To == q.To && bytes.Equal(e.Payload, q.Payload)
}

// resembles reports whether two questions are for one cell, and differ only in words that have a digit, as times and ids do.
func (e Exchange) resembles(q Question) bool {
	return e.To == q.To && slices.EqualFunc(plainWords(e.Payload), plainWords(q.Payload), bytes.Equal)
}

func plainWords(text []byte) [][]byte {
	words := bytes.FieldsFunc(text, func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) })
	return slices.DeleteFunc(words, func(word []byte) bool { return bytes.ContainsFunc(word, unicode.IsDigit) })
}

// Transcript gives each run of a trial the answer that the first has had. It is safe for concurrent use.
type Transcript struct {
	source Source
	// Reworded is for its user to note that the app has worded a question anew.
	Reworded atomic.Bool

	mu  sync.Mutex
	had []Exchange
	// used has the index of each exchange whose answer has been given.
	used map[int]bool
	// exact says that no answer may stand for another question any more, since it could go to the wrong one.
	exact bool
}

// NewTranscript returns one that begins with some exchanges, and has source answer any other question.
func NewTranscript(had []Exchange, source Source) *Transcript {
	return &Transcript{source: source, had: slices.Clip(had), used: map[int]bool{}}
}

// Exchanges returns all so far. The caller must not change them.
func (t *Transcript) Exchanges() []Exchange {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Clip(t.had)
}

// Put is a [Source]. It ignores who asks.
func (t *Transcript) Put(ctx context.Context, q Question) (Answer, error) {
	if answer, known := t.recall(q); known {
		return answer, nil
	}
	had, size := t.Exchanges(), 0
	for _, e := range had {
		size += len(e.Payload) + len(e.Data)
	}
	if len(had) >= maxExchanges || size >= maxTranscriptBytes {
		return Answer{}, ErrTranscriptFull
	}
	answer, err := t.source(ctx, q)
	if err == nil {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.used[len(t.had)] = true
		t.had = append(t.had, Exchange{Question: q, Answer: answer})
	}
	return answer, err
}

func (t *Transcript) recall(q Question) (_ Answer, known bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	found := -1
	for i, e := range t.had {
		if e.answers(q) {
			if e.Varies { // It does not, so another question may have had this answer.
				return Answer{}, false
			}
			found = i
			break
		}
		if found < 0 && e.Varies && e.To == q.To && !t.used[i] && (t.varyingTo(q.To) == 1 || e.resembles(q)) {
			found = i
		}
	}
	if found < 0 {
		return Answer{}, false
	}
	t.used[found] = true
	return t.had[found].Answer, true
}

// varyingTo counts the marked exchanges with a cell. It needs mu.
func (t *Transcript) varyingTo(cell string) (count int) {
	for _, e := range t.had {
		if e.Varies && e.To == cell {
			count++
		}
	}
	return count
}

// Used counts the exchanges whose answers have been given.
func (t *Transcript) Used() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(t.used)
}

// MarkVarying sets Varies in all but the first so many exchanges. Two that resemble each other could not be told apart, so it then marks none.
func (t *Transcript) MarkVarying(first int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.had = slices.Clone(t.had)
	for i := first; i < len(t.had) && !t.exact; i++ {
		t.had[i].Varies = true
		if slices.ContainsFunc(t.had[:i], func(e Exchange) bool { return e.Varies && e.resembles(t.had[i].Question) }) {
			t.stopVarying()
		}
	}
}

// NoteAsked takes back every mark if a question that had one has come again in the same words.
func (t *Transcript) NoteAsked(q Question) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if slices.ContainsFunc(t.had, func(e Exchange) bool { return e.Varies && e.answers(q) }) {
		t.stopVarying()
	}
}

// stopVarying needs mu.
func (t *Transcript) stopVarying() {
	t.exact, t.had = true, slices.Clone(t.had)
	for i := range t.had {
		t.had[i].Varies = false
	}
}

// DropVarying forgets the marked exchanges. The others count as used.
func (t *Transcript) DropVarying() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.had = slices.DeleteFunc(slices.Clone(t.had), func(e Exchange) bool { return e.Varies })
	clear(t.used)
	for i := range t.had {
		t.used[i] = true
	}
}
