package autoscale

import (
	"maps"
	"slices"
	"time"

	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/fleet"
)

const (
	// warmingFrom is how many times its requests' usual cost a young node must use, to count as warming up.
	warmingFrom = 1.5
	// warmAfter is how long a young node must have served without that. A warm-up only fades, so what comes later is load.
	warmAfter = 2 * time.Second
)

// warmth tells young nodes' warm-up from load. A new node would warm up too, so that is no reason to grow.
type warmth struct {
	// cost is the share of a node that one request a second has lately taken, or zero if that is not known.
	cost float64
	// calm has how long each node has served without warming up, while it was young.
	calm map[string]time.Duration
}

// discount returns the samples as they would be if no node were warming up, and whether any is.
func (w warmth) discount(samples []Sample, aim fleet.Autoscale, gone func(node string) bool) (_ []Sample, warming bool, next warmth) {
	samples, next = slices.Clone(samples), warmth{w.cost, map[string]time.Duration{}}
	maps.Copy(next.calm, w.calm)
	maps.DeleteFunc(next.calm, func(node string, _ time.Duration) bool { return gone(node) })
	var cpu, rate float64
	for i, s := range samples {
		if !s.sound() {
			continue
		}
		young, explained := s.After.Uptime < timing.WarmUp, w.cost*perSecond(s, s.requests()+s.shed())
		// While the cost is not known, only refusals show that the load is real.
		excess := s.cpu() > max(float64(aim.CPU), warmingFrom*explained) && (w.cost > 0 || s.shed() == 0)
		// Safeguard: no growth for warm-up.
		if !young || !excess || w.calm[s.Node] >= warmAfter {
			if cpu, rate = cpu+s.cpu(), rate+perSecond(s, s.requests()); young {
				next.calm[s.Node] = w.calm[s.Node] + s.interval()
			}
			continue
		}
		delete(next.calm, s.Node)
		before, after := s.Before.Usage, &samples[i].After.Usage
		after.CPU = before.CPU + time.Duration(float64(after.CPU-before.CPU)*explained/s.cpu())
		after.QueueTime, after.Shed, warming = before.QueueTime, before.Shed, true
	}
	if rate > 0 {
		next.cost = cpu / rate
	}
	return samples, warming, next
}

func perSecond(s Sample, requests float64) float64 { return max(requests, 1) / s.interval().Seconds() }
