package controller

import (
	"slices"

	"sluice.dev/sluice/internal/protocol/cutoff"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// followCutOffGateways names the gateways that reach no node while others do, and makes them unready.
func (t *term) followCutOffGateways() {
	board := cutoff.Leader{Store: t.store}
	for answered := false; t.sleep(t.ctx, cutoff.Pace, nil); {
		if len(t.routes.Following()) == 0 && !answered { // No gateway is known to do better than another.
			continue
		}
		notes, err := board.Notes(t.ctx)
		alone := cutoff.Alone(notes, t.nodeAnswers, t.routes.Following())
		t.nameCutOff(alone)
		if answered = len(notes) > 0; answered {
			err = board.Answer(t.ctx, alone)
		}
		if err != nil && t.ctx.Err() == nil {
			t.config.Log.Error("cannot hear or answer the gateways that are cut off", "error", err)
		}
	}
}

func (t *term) nameCutOff(alone []cutoff.Note) {
	var names, failing []string
	before := t.routes.Reach().CutOff
	for _, n := range alone {
		if names = append(names, n.Gateway); !slices.Contains(before, n.Gateway) {
			t.events.add(fleet.Event{Kind: "cut-off", Message: "gateway " + n.Gateway + " reaches no node, while others do"})
		}
		if !n.Unused {
			failing = append(failing, n.Gateway)
		}
	}
	t.routes.SetCutOff(names, failing)
}

// nodeAnswers reports whether a node of any fleet answers this leader.
func (t *term) nodeAnswers(name string) bool {
	return slices.ContainsFunc(t.runners(), func(r *runner) bool { return r.answers(name) })
}
