package sched

import (
	"context"
	"slices"
	"time"
)

// Wait is what a job inside the gate is waiting for. The zero Wait is for nothing that the node knows of.
type Wait struct {
	// Range is the tenure of the job's range, if it waits for its cell's data. Otherwise Cell is the one that it has asked.
	Range context.Context
	Cell  string
	Since time.Time
}

// Occupant is a job inside the gate. Its methods must not wait.
type Occupant interface {
	Awaits() Wait
	// Evict has the job refused with the error, so that it leaves.
	Evict(error)
}

// census charges the places of waiting jobs to what they wait for.
type census struct {
	taken time.Time
	// reading counts those that wait for data, by range.
	reading map[context.Context]int
	// excess has those that wait for a slow cell's answer and are beyond its share, the latest first.
	excess []waitingOccupant
}

type waitingOccupant struct {
	Occupant
	Wait
}

// newCensus takes a cell for slow if a question to it has been open for slowAfter, and it has answered none in that time.
// Its first askers, up to share, are no excess.
func newCensus(now time.Time, waiting []waitingOccupant, answered map[string]time.Time, share int, slowAfter time.Duration) census {
	c, askers := census{taken: now, reading: map[context.Context]int{}}, map[string][]waitingOccupant{}
	for _, w := range waiting {
		if w.Range != nil {
			c.reading[w.Range]++
		} else {
			askers[w.Cell] = append(askers[w.Cell], w)
		}
	}
	for cell, all := range askers {
		// Safeguard: a cell that keeps answering is only busy.
		if now.Sub(answered[cell]) < slowAfter {
			continue
		}
		if len(all) > share && now.Sub(slices.MinFunc(all, earlier).Since) >= slowAfter {
			slices.SortFunc(all, earlier)
			c.excess = append(c.excess, all[share:]...)
		}
	}
	slices.SortFunc(c.excess, later)
	return c
}

func earlier(a, b waitingOccupant) int { return a.Since.Compare(b.Since) }
func later(a, b waitingOccupant) int   { return earlier(b, a) }

// boundAskers adds to the excess, until only so many of the askers that have waited for jammedWait are left, whomever they ask.
func (c *census) boundAskers(waiting []waitingOccupant, share int) {
	known := map[Occupant]bool{}
	for _, w := range c.excess {
		known[w.Occupant] = true
	}
	rest := slices.DeleteFunc(slices.Clone(waiting), func(w waitingOccupant) bool {
		return w.Range != nil || known[w.Occupant] || c.taken.Sub(w.Since) < jammedWait
	})
	slices.SortFunc(rest, later)
	c.excess = append(c.excess, rest[:max(len(rest)-share, 0)]...)
}
