package controller

import (
	"slices"

	"sluice.dev/sluice/internal/protocol/cutoff"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// readCutOffGateways comes before a term's first plan, which must not take a gateway for well because its note is unread.
func (t *term) readCutOffGateways(board *cutoff.Leader) error {
	_, err := board.Notes(t.ctx)
	t.routes.SetCutOff(nil, board.InUse())
	return err
}

// followCutOffGateways names the gateways that reach no node while others do, and makes them unready.
func (t *term) followCutOffGateways(board *cutoff.Leader) {
	for answered := false; t.sleep(t.ctx, cutoff.Pace, nil); {
		judges := len(t.routes.Following()) > 0 || answered // Otherwise no gateway is known to do better than another.
		if !judges && len(board.InUse()) == 0 {
			continue
		}
		notes, err := board.Notes(t.ctx)
		following := t.routes.Following()
		alone := cutoff.Alone(notes, t.nodeAnswers, following)
		t.nameCutOff(alone, cutoff.Failing(board.InUse(), alone, following))
		if answered = judges && len(notes) > 0; answered {
			err = board.Answer(t.ctx, alone)
		}
		if err != nil && t.ctx.Err() == nil {
			t.config.Log.Error("cannot hear or answer the gateways that are cut off", "error", err)
		}
	}
}

func (t *term) nameCutOff(alone []cutoff.Note, failing []string) {
	var names []string
	before := t.routes.Reach().CutOff
	for _, n := range alone {
		if names = append(names, n.Gateway); !slices.Contains(before, n.Gateway) {
			t.events.add(fleet.Event{Kind: "cut-off", Message: "gateway " + n.Gateway + " reaches no node, while others do"})
		}
	}
	t.routes.SetCutOff(names, failing)
}

// nodeAnswers reports whether a node of any fleet answers this leader.
func (t *term) nodeAnswers(name string) bool {
	return slices.ContainsFunc(t.runners(), func(r *runner) bool { return r.answers(name) })
}
