package fleet

import "time"

// A store can be copied, or go back to an earlier state. Its fleets then go on in another history, in which positions and IDs must not pass for the first one's.

// Lineage tells a fleet from every other, its forks included. A backup's destination and a cell's move go by it.
func Lineage(id, fork string) string {
	if fork == "" {
		return id
	}
	return id + "~" + fork
}

// Forked returns the fleet as a copy of its store is to run it. The original's consumer and receivers hear nothing of the copy.
func (f Fleet) Forked() Fleet {
	f.Fork, f.Spec.Feed, f.Spec.Notify = NewID(), Feed{}, nil
	return f
}

// DatedLoss says when a leader first knew of the last of so many Fleet.Losses, by the cluster's clock.
type DatedLoss struct {
	Count int       `json:"count"`
	At    time.Time `json:"at"`
}

// After returns the date for a fleet that has had so many losses by now.
func (l DatedLoss) After(losses int, now time.Time) DatedLoss {
	if l.Count == losses {
		return l
	}
	return DatedLoss{losses, now}
}

// LeastEpoch is that in which cells may add to the feed. The consumer may have had later entries of any lower one, which the store has lost.
func (f Fleet) LeastEpoch() int64 {
	if f.Progress.Loss.At.IsZero() {
		return 0
	}
	return f.Progress.Loss.At.UnixMilli()
}
