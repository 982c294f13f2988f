package fleet

import "sluice.dev/sluice/internal/protocol/evidence"

// This file has what follows from releases that have different limits.

// Squeezes reports whether a node has less memory, or fewer cores, than under earlier limits.
func (l Limits) Squeezes(earlier Limits) bool {
	return l.Memory < earlier.Memory || l.Cores != 0 && (earlier.Cores == 0 || l.Cores < earlier.Cores)
}

// Lowered returns the limits that refuse calls which earlier limits would have let through.
func (l Limits) Lowered(earlier Limits) (lowered evidence.Limits) {
	if l.Storage != 0 && (earlier.Storage == 0 || l.Storage < earlier.Storage) {
		lowered |= evidence.Storage
	}
	if l.Body < earlier.Body || l.Message < earlier.Message {
		lowered |= evidence.Body
	}
	if l.Sockets < earlier.Sockets {
		lowered |= evidence.Sockets
	}
	return lowered
}

// GatewayLimits returns the newest release's limits, with the largest body, message and handler's time of any release that may have cells or is a standard for one.
// A lower limit is then kept by the release's own nodes. So it reaches the canary first, and its refusals are evidence.
func (f Fleet) GatewayLimits() Limits {
	limits, first := f.Newest().Config.Limits, f.Progress.LastCompleted()
	if b := f.Progress.Baseline; b != nil {
		first = b.Release
	}
	for _, r := range f.Releases {
		if r.Number >= first || f.Progress.Keeps(r.Number) {
			limits.Body, limits.Message = max(limits.Body, r.Config.Limits.Body), max(limits.Message, r.Config.Limits.Message)
			limits.Handler = max(limits.Handler, r.Config.Limits.Handler)
		}
	}
	return limits
}
