package sealed

import (
	"context"
	"crypto/rand"
	"sync"

	"sluice.dev/sluice/internal/node/question"
	"sluice.dev/sluice/internal/protocol/host"
)

// A question that has the time in it is never the same in the next run. So a run that asks such questions waits for each answer,
// while its holder fetches them in calls of their own.

const questionPath = host.OpenPrefix + "question"

// desk is where one run's questions meet their answers, one at a time.
type desk struct {
	asking    sync.Mutex
	questions chan question.Question
	answers   chan question.Answer
}

// desks has the desk of each run that waits, by its Trial.Desk. The run or its holder may be the first to come.
type desks struct{ byName sync.Map }

func (all *desks) at(name string) *desk {
	d, _ := all.byName.LoadOrStore(name, &desk{questions: make(chan question.Question), answers: make(chan question.Answer, 1)})
	return d.(*desk)
}

// sourceFor returns where a trial's questions go if it has brought no answer. The trial ends with ctx.
func (all *desks) sourceFor(ctx context.Context, t Trial, open *openQuestions) question.Source {
	if t.Desk == "" {
		return open.note
	}
	d := all.at(t.Desk)
	context.AfterFunc(ctx, func() { all.byName.Delete(t.Desk) })
	return func(_ context.Context, q question.Question) (answer question.Answer, _ error) {
		d.asking.Lock()
		defer d.asking.Unlock()
		select {
		case d.questions <- q:
		case <-ctx.Done():
		}
		select { // Only the trial's end breaks the wait off, or the answer would go to the next question.
		case answer = <-d.answers:
		case <-ctx.Done():
		}
		return answer, context.Cause(ctx)
	}
}

// visit is a holder's at a desk. It brings the answer to the last question, if there was one.
type visit struct {
	Desk    string
	Answers []question.Answer
}

// nextQuestion waits for one.
func (all *desks) nextQuestion(ctx context.Context, v visit) (q question.Question, _ error) {
	d := all.at(v.Desk)
	for _, answer := range v.Answers {
		select {
		case d.answers <- answer:
		case <-ctx.Done():
		}
	}
	select {
	case q = <-d.questions:
	case <-ctx.Done():
		all.byName.Delete(v.Desk)
	}
	return q, context.Cause(ctx)
}

// tryWaiting runs a trial once, and answers its questions as they come.
func (p Process) tryWaiting(ctx context.Context, t Trial, answers *question.Transcript) (Result, error) {
	t.Desk = rand.Text()
	trial, end := context.WithCancelCause(ctx)
	var answering sync.WaitGroup
	defer answering.Wait()
	defer end(nil)
	answering.Go(func() {
		for v := (visit{Desk: t.Desk}); trial.Err() == nil; {
			q, _, err := ask[question.Question](trial, p, questionPath, v)
			if v.Answers = make([]question.Answer, 1); err == nil {
				v.Answers[0], err = answers.Put(trial, q)
			}
			if err != nil {
				end(err)
			}
		}
	})
	result, err := p.Try(trial, t)
	if err != nil && trial.Err() != nil {
		return unanswered(context.Cause(trial)), context.Cause(ctx)
	}
	return result, err
}
