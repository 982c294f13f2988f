package question

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
)

// A transcript takes no further question once it has maxExchanges, or maxTranscriptBytes.
const maxExchanges, maxTranscriptBytes = 256, 8 << 20

// ErrTranscriptFull is the error for a further question.
var ErrTranscriptFull = errors.New("the trial asks too many questions")

// Exchange is a question with its answer. It travels in gob, between programs of different releases.
type Exchange struct {
	Question
	Answer
}

// Transcript gives each run of a trial the answer that the first has had. It is safe for concurrent use.
type Transcript struct {
	source Source

	mu  sync.Mutex
	had []Exchange
}

// NewTranscript returns one that begins with some exchanges, and has source answer any other question.
func NewTranscript(had []Exchange, source Source) *Transcript {
	return &Transcript{source: source, had: slices.Clip(had)}
}

// Exchanges returns all so far. The caller must not change them.
func (t *Transcript) Exchanges() []Exchange {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Clip(t.had)
}

// Put is a [Source]. It ignores who asks, since a comparison may run a trial under a made-up name.
func (t *Transcript) Put(ctx context.Context, q Question) (Answer, error) {
	had, size := t.Exchanges(), 0
	for _, e := range had {
		// Safeguard: each run of a trial gets the same answer.
		if e.To == q.To && bytes.Equal(e.Payload, q.Payload) {
			return e.Answer, nil
		}
		size += len(e.Payload) + len(e.Data)
	}
	if len(had) >= maxExchanges || size >= maxTranscriptBytes {
		return Answer{}, ErrTranscriptFull
	}
	answer, err := t.source(ctx, q)
	if err == nil {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.had = append(t.had, Exchange{q, answer})
	}
	return answer, err
}
