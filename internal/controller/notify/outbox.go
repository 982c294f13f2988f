package notify

import (
	"slices"

	"sluice.dev/sluice/internal/protocol/fleet"
)

// MostWaiting bounds a receiver's queue. Past it, the oldest notices are dropped.
const MostWaiting = 1000

// Outbox has what each of a fleet's receivers has yet to take. Its methods leave their receiver unchanged.
type Outbox struct {
	// Taken is the Seq of the last notice that has been queued.
	Taken  uint64  `json:"taken"`
	Queues []Queue `json:"queues"`
}

// Queue is one receiver's, oldest first.
type Queue struct {
	Key     string         `json:"key"`
	Waiting []fleet.Notice `json:"waiting,omitempty"`
}

// Follow returns the outbox with a queue for each of the fleet's receivers, in their order, and with its fresh notices. It counts those that it drops.
func (o Outbox) Follow(f fleet.Fleet) (next Outbox, dropped int) {
	next.Taken = max(o.Taken, f.Notices.Last)
	for i, r := range f.Spec.Notify {
		waiting := slices.Clone(o.waitingFor(f.Spec.Notify, i))
		for _, n := range f.Notices.Fresh {
			if n.Seq > o.Taken {
				waiting = append(waiting, n)
			}
		}
		waiting = slices.DeleteFunc(waiting, func(n fleet.Notice) bool { return !r.Wants(n.Kind) })
		excess := max(len(waiting)-MostWaiting, 0)
		next.Queues, dropped = append(next.Queues, Queue{r.Key(), append([]fleet.Notice(nil), waiting[excess:]...)}), dropped+excess
	}
	return next, dropped
}

// waitingFor gives a URL that has taken another's place in the list, as when a mistake is mended, what waited for that one.
func (o Outbox) waitingFor(receivers []fleet.Receiver, i int) []fleet.Notice {
	if own := o.find(receivers[i].Key()); own >= 0 {
		return o.Queues[own].Waiting
	}
	if i < len(o.Queues) && !slices.ContainsFunc(receivers, func(r fleet.Receiver) bool { return r.Key() == o.Queues[i].Key }) {
		return o.Queues[i].Waiting
	}
	return nil
}

func (o Outbox) find(key string) int {
	return slices.IndexFunc(o.Queues, func(q Queue) bool { return q.Key == key })
}

// Next returns the oldest notice that waits for a receiver.
func (o Outbox) Next(key string) (fleet.Notice, bool) {
	if i := o.find(key); i >= 0 && len(o.Queues[i].Waiting) > 0 {
		return o.Queues[i].Waiting[0], true
	}
	return fleet.Notice{}, false
}

// Sent returns the outbox once a receiver has taken a notice.
func (o Outbox) Sent(key string, seq uint64) Outbox {
	if i := o.find(key); i >= 0 {
		o.Queues = slices.Clone(o.Queues)
		o.Queues[i].Waiting = slices.DeleteFunc(slices.Clone(o.Queues[i].Waiting), func(n fleet.Notice) bool { return n.Seq == seq })
	}
	return o
}
