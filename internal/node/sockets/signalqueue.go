package sockets

import (
	"slices"

	"sluice.dev/sluice/internal/protocol/link"
)

// signalOverhead is what a waiting signal weighs besides its data.
const signalOverhead = 64

func signalWeight(m link.Message) int { return len(m.Data) + signalOverhead }

// signalQueue has the signals that wait for a poll. Of those with the same To, it gives out only the newest link.ShortBytes.
type signalQueue struct {
	waiting []link.Message
	// trimmed is what weight was after the last trim. The next waits for it to double, since a crowd's queue can be long.
	weight, trimmed int
}

func (q *signalQueue) add(m link.Message) {
	q.waiting, q.weight = append(q.waiting, m), q.weight+signalWeight(m)
	if q.weight > 2*q.trimmed {
		q.trim()
	}
}

func (q *signalQueue) trim() {
	if q.weight <= link.ShortBytes {
		return
	}
	newer, first := map[string]int{}, len(q.waiting)
	for _, m := range slices.Backward(q.waiting) {
		if newer[m.To] += signalWeight(m); newer[m.To] > link.ShortBytes {
			q.weight -= signalWeight(m)
		} else {
			first--
			q.waiting[first] = m
		}
	}
	q.waiting, q.trimmed = slices.Delete(q.waiting, 0, first), q.weight
}

// take removes as many of the oldest as fit in one answer.
func (q *signalQueue) take() []link.Message {
	q.trim()
	all, weight := q.waiting, 0
	for i, m := range all {
		if i == link.BatchMessages || weight+signalWeight(m) > link.BatchBytes {
			q.waiting, q.weight = all[i:], q.weight-weight
			return all[:i:i]
		}
		weight += signalWeight(m)
	}
	*q = signalQueue{}
	return all
}
