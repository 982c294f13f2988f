package observe

import "sluice.dev/sluice/internal/protocol/fleet"

// ahead is the last of a rollout's steps that began before its claim was saved.
type ahead struct {
	claim          *fleet.Claim
	release, steps int
}

// anticipate has the record show a step from the moment that it begins.
func (o *Fleet) anticipate(claim *fleet.Claim) {
	if rollout := o.Record.Progress.Rollout; claim != nil && claim != o.ahead.claim {
		o.ahead = ahead{claim, rollout.Release, rollout.Steps + 1}
		o.Recorded(o.Record)
	}
}

// over returns progress with the step, unless it has that already. If its own swap was lost or never begun, the next saves it.
func (a ahead) over(p fleet.Progress) fleet.Progress {
	if a.claim != nil && p.Rollout.Release == a.release && p.Rollout.Steps < a.steps {
		p.Claim, p.Rollout.Steps = a.claim, a.steps
	}
	return p
}

// foretell tells the nodes that the record names for the next steps who their successors are, once each. They then
// open their connections and ask their successors while earlier steps are under way, and not in their own.
func (o *Fleet) foretell() {
	for _, name := range o.Record.Progress.Next {
		n := o.Node(name)
		if n == nil || !n.Serving() || n.Involved > 0 {
			continue
		}
		if s := n.successor; s != nil && s != n.foretold && s.Idle() && s.Retiring == 0 && s.Copies[name].At != 0 {
			n.foretold, n.hint = s, new(s.Node)
			o.news.Ask = append(o.news.Ask, n)
		}
	}
}
