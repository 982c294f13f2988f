package sim

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"sluice.dev/sluice/internal/protocol/fleet"
)

// observe carries out the commands of a transcript that let time pass or check something.
func (p *transcript) observe(verb, rest string) (known bool) {
	switch verb {
	case "run":
		p.Run(p.duration(rest))
	case "await":
		condition, limit, _ := strings.Cut(rest, " within ")
		p.await(condition, p.duration(limit), func() bool { return p.holds(condition) })
	case "keep":
		condition, span, _ := strings.Cut(rest, " for ")
		if p.RunUntil(p.duration(span), func() bool { return !p.holds(condition) }) {
			p.t.Fatalf("it is no longer so that %s", condition)
		}
	case "expect":
		if !p.holds(rest) {
			p.t.Fatalf("it is not so that %s", rest)
		}
		return true
	default:
		return false
	}
	s := p.status(fleetName)
	if s.Release == 0 {
		s = p.status(pr)
	}
	if s.Reason != "" {
		p.say("%-11s %s: %s", "(status)", s.Phase, s.Reason)
	} else if s.Phase != "" {
		p.say("%-11s %s", "(status)", s.Phase)
	}
	return true
}

// holds evaluates "done", "TEXT has WORDS" or "MEASURE OP NUMBER".
func (p *transcript) holds(condition string) bool {
	if condition == "done" {
		s := p.status(fleetName)
		return s.Done && s.Phase == fleet.Ready && s.Reason == ""
	}
	if subject, part, ok := strings.Cut(condition, " has "); ok {
		return strings.Contains(p.text(subject), part)
	}
	words := strings.Fields(condition)
	n := len(words) - 2
	got, want := p.measure(words[0], strings.Join(words[1:n], " ")), p.decimal(words[n+1])
	met, known := map[string]bool{"=": got == want, "<=": got <= want, ">=": got >= want}[words[n]]
	if !known {
		p.t.Fatalf("no such comparison: %s", condition)
	}
	return met
}

func (p *transcript) text(subject string) string {
	switch subject {
	case "reason":
		return p.status(fleetName).Reason
	case "health":
		s := p.status(fleetName)
		return fmt.Sprintf("%s: %s", s.Health, strings.Join(s.Problems, "; "))
	case "verdict":
		return p.status(fleetName).Verdict
	case "standing":
		f := p.record()
		return string(f.Progress.State(f.Newest().Number).Standing)
	case "advice":
		return p.status(fleetName).Advice
	case "preview-verdict":
		return p.status(pr).Verdict
	case "proof":
		return cmp.Or(p.status(fleetName).Rollout.Unproven, "no gap")
	case "stops":
		var states []string
		for _, stop := range p.status(fleetName).Stops {
			states = append(states, string(stop.State))
		}
		return "[" + strings.Join(states, " ") + "]"
	case "rehearsal":
		var routes []string
		for _, r := range cmp.Or(p.status(fleetName).Rehearsal, &fleet.Rehearsal{}).Routes {
			routes = append(routes, fmt.Sprintf("%s failed %d", r.Route, r.Failed))
		}
		return "[" + strings.Join(routes, ", ") + "]"
	case "dry-run":
		var d fleet.DryRun
		if p.set(func() { d = p.dry.result }); !d.Done {
			return d.Reason
		}
		return fmt.Sprintf("ended after %d cells and %d routes: %s", d.Cells.Tried, len(d.Routes), cmp.Or(d.Verdict, "nothing failed"))
	case "preview":
		if s := p.status(pr); s.Asleep {
			return "slept"
		} else if s.Nodes > 0 {
			return "a node"
		} else if s.Name == "" {
			return "gone"
		}
		return ""
	}
	p.t.Fatalf("no such text: %s", subject)
	return ""
}

func (p *transcript) measure(name, of string) float64 {
	var count int
	switch name {
	case "share":
		return p.shareOn(p.number(of))
	case "release":
		count = p.status(fleetName).Release
	case "started":
		count = len(p.allNodes())
	case "running":
		count = len(p.nodesWhere(func(n *node) bool { return !n.Dead() && (of == "" || of == n.Host) }))
	case "fullest-host":
		holders := p.holders()
		for _, h := range p.hosts {
			count = max(count, len(slices.DeleteFunc(slices.Clone(holders), func(n *node) bool { return n.on != h || n.Dead() })))
		}
	case "holders":
		count = len(slices.DeleteFunc(p.holders(), func(n *node) bool { return of != "" && of != n.Host }))
	case "lost-holders":
		count = len(slices.DeleteFunc(p.holders(), func(n *node) bool { return !n.Dead() && !n.Paused() }))
	case "moves":
		for _, l := range p.leases() {
			count = max(count, int(l.Epoch)-1)
		}
	case "copies":
		p.set(func() { count = p.sent["prepare"] })
	case "events":
		p.set(func() { count = p.events[of] })
	default:
		p.t.Fatalf("no such measure: %s", name)
	}
	return float64(count)
}
