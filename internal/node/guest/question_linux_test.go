package guest_test

import (
	"context"
	"errors"
	"testing"

	"sluice.dev/sluice/internal/node/question"
)

func TestAGuestAsksAndAnswers(t *testing.T) {
	inRig(t, func(_ *testing.T, r *rig) {
		r.Expect(r.call("a", "ask", "b log"), "200 no-cell")
		r.Expect(r.call("b", "note", "saved"), "200")
		waiting := r.Attempt(r.call("b", "wait", r.gate))
		r.awaitOutput("waiting at the gate")
		r.Expect(r.call("a", "ask", "b log"), "200 b tells a [saved]")
		r.Expect(r.call("a", "start", "ask b"), "200")
		r.awaitLog("a", "[result ask b tells a [saved]]")
		r.Expect(r.call("a", "ask-briefly", "b"), "200 went on")
		r.openGate()
		r.ExpectFrom(waiting, "200")

		r.Expect(r.call("a", "ask", "b note"), "200 failed: SluiceError: OnAsk failed")
		r.Expect(r.call("a", "ask", "b riddle"), "200 failed: SluiceError: OnAsk failed: no such question")
		r.awaitOutput("index.ts:")
		r.Expect(r.call("a", "ask", "b log"), "200 b tells a [saved, before, after]")
	})
}

func TestAGuestThatRacesAQuestionGoesOnThoughThatIsRefused(t *testing.T) {
	inRig(t, func(_ *testing.T, r *rig) {
		r.Features.Answers = func(context.Context, question.Question) (question.Answer, error) {
			return question.Answer{}, errors.New("the cell has too many requests waiting")
		}
		r.Expect(r.call("a", "ask", "b log"), "refused: a question to another cell had no answer")
		r.Expect(r.call("a", "ask-for-a-while", "b"), "200 went on")
	})
}
