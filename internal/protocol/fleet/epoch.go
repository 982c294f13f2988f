package fleet

import (
	"math"
	"strconv"
)

// oldEpoch is where a controller before protocol 6 keeps Progress.Epoch. Any earlier controller would drop from the record what it does not know,
// such as a setting that holds a release. But it steps down at a record that shows a later leader. So each version writes a huge number here, one below the last version's,
// and takes any lower one for the epoch.
type oldEpoch uint64

const lastEpoch oldEpoch = math.MaxUint64 - 1

func (oldEpoch) MarshalJSON() ([]byte, error) {
	return strconv.AppendUint(nil, uint64(lastEpoch), 10), nil
}

// takeOldEpoch completes a Progress that has just been read.
func (p *Progress) takeOldEpoch() {
	if p.OldEpoch < lastEpoch {
		p.Epoch = uint64(p.OldEpoch)
	}
	p.OldEpoch = 0
}

// LastLeader reads from a fleet's record what it says of the last leader to work on it.
type LastLeader struct{ Progress Progress }

// Epoch returns that leader's.
func (l LastLeader) Epoch() uint64 {
	l.Progress.takeOldEpoch()
	return l.Progress.Epoch
}

// ShutsOutOlder reports whether no controller of an earlier version can work on the fleet.
func (l LastLeader) ShutsOutOlder() bool { return l.Progress.OldEpoch == lastEpoch }
