package fleet

import (
	"math"
	"strconv"
)

// oldEpoch is a field in which controllers of earlier versions keep Progress.Epoch. Such a controller would drop from the record what it does not know,
// such as a setting that holds a release. But it steps down at a record that shows a later leader, so it is shown the last possible one.
// It would outbid any lower number in its next term. So each version keeps the true epoch in a new field.
type oldEpoch uint64

const lastEpoch oldEpoch = math.MaxUint64

func (oldEpoch) MarshalJSON() ([]byte, error) {
	return strconv.AppendUint(nil, uint64(lastEpoch), 10), nil
}

// takeOldEpoch completes a Progress that has just been read.
func (p *Progress) takeOldEpoch() {
	switch {
	case p.EpochOf4 != lastEpoch:
		p.Epoch = uint64(p.EpochOf4)
	case p.EpochOf5 != lastEpoch:
		p.Epoch = uint64(p.EpochOf5)
	case p.EpochOf6 != lastEpoch:
		p.Epoch = uint64(p.EpochOf6)
	}
	p.EpochOf4, p.EpochOf5, p.EpochOf6 = 0, 0, 0
}

// LastLeader reads from a fleet's record what it says of the last leader to work on it.
type LastLeader struct{ Progress Progress }

// Epoch returns that leader's.
func (l LastLeader) Epoch() uint64 {
	l.Progress.takeOldEpoch()
	return l.Progress.Epoch
}

// ShutsOutOlder reports whether no controller of an earlier version can work on the fleet.
func (l LastLeader) ShutsOutOlder() bool { return l.Progress.EpochOf6 == lastEpoch }
