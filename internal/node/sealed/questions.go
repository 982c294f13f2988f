package sealed

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"

	"sluice.dev/sluice/internal/node/question"
	"sluice.dev/sluice/internal/node/reply"
	"sluice.dev/sluice/internal/protocol/compare"
)

// A sealed process can reach no cell. So a question that a trial has brought no answer to ends the run,
// and goes back in its Result. The holder puts it to the real cell, and sends the trial again.

var errNoAnswerYet = errors.New("the sample has no answer to it")

// openQuestions has those of one run.
type openQuestions struct {
	mu    sync.Mutex
	asked []question.Question
}

// note is a question.Source.
func (o *openQuestions) note(_ context.Context, q question.Question) (question.Answer, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.asked = append(o.asked, q)
	return question.Answer{}, errNoAnswerYet
}

func (o *openQuestions) list() []question.Question {
	o.mu.Lock()
	defer o.mu.Unlock()
	return slices.Clone(o.asked)
}

// noteAnswerToCell takes what a run of App.OnAsk has returned.
func (result *Result) noteAnswerToCell(a reply.Answer) {
	if result.Body = a.Body; a.Status != http.StatusOK {
		result.Ending = compare.Fails
	}
}

// TryAnswering is Try for an app that may ask questions. It runs the trial until the transcript has the answer to each.
func (p Process) TryAnswering(ctx context.Context, t Trial, answers *question.Transcript) (Result, error) {
	defer answers.DropVarying() // Another release, or another event, may mean something else by its question.
	// The answers from the index fresh on have just been got, for a run that had used so many others.
	for fresh, used := len(answers.Exchanges()), 0; ; {
		t.Answers = answers.Exchanges()
		result, err := p.Try(ctx, t)
		if err != nil || len(result.Questions) == 0 {
			return result, err
		}
		rewords := fresh < len(t.Answers) && result.Answered <= used // This run has asked for none of them.
		if result.CanWait && (rewords || answers.Reworded.Load()) {
			answers.Reworded.Store(true)
			return p.tryWaiting(ctx, t, answers)
		}
		for _, q := range result.Questions {
			answers.NoteAsked(q)
		}
		if rewords {
			answers.MarkVarying(fresh)
			fresh = len(t.Answers)
			continue
		}
		fresh, used = len(t.Answers), result.Answered
		for _, q := range result.Questions {
			if _, err := answers.Put(ctx, q); err != nil {
				return unanswered(err), context.Cause(ctx)
			}
		}
	}
}

// unanswered is the result of a trial whose question could not be put.
func unanswered(err error) Result {
	if errors.Is(err, question.ErrTranscriptFull) {
		return Result{Outcome: compare.Outcome{Skip: compare.AsksTooMuch}}
	}
	return Result{Outcome: compare.Outcome{Skip: compare.CellUnread}}
}
