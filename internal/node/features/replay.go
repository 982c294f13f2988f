package features

import (
	"errors"

	"sluice.dev/sluice/internal/node/delivery"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/mail"
	"sluice.dev/sluice/internal/node/question"
	"sluice.dev/sluice/internal/node/reply"
	"sluice.dev/sluice/internal/protocol/link"
)

// NewForCopy returns a set for one trial on a copy, which knows of no restore.
func NewForCopy(history mail.History, answers *question.Transcript) *Set {
	s := New(history, func(restore int64) bool { return restore <= 0 })
	s.Answers = answers.Put
	return s
}

// Replay returns what runs a sampled letter, question, task's progress or socket's message again. Nil stands for the timer that is due.
func (s *Set) Replay(r *link.Request) (func(*kernel.Call) (reply.Answer, error), error) {
	switch {
	case r == nil:
		return func(c *kernel.Call) (reply.Answer, error) {
			_, err := s.Timers.Fire(c)
			return reply.Answer{}, err
		}, nil
	case r.Errand == link.Question:
		return question.Job(r).Run, nil
	case r.Errand == 0:
		return s.Hubs.MessageJob(r, nil).Run, nil
	}
	parcel, err := delivery.DecodeParcel(r.Body)
	if err != nil || len(parcel.Items) != 1 {
		return nil, kernel.VoidError{Cause: errors.New("the sample is malformed")}
	}
	return s.ItemJob(r.Errand, parcel.From, parcel.Items[0]).Run, nil
}
