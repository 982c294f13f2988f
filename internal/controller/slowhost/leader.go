package slowhost

import "slices"

// This file is for a leader to which most hosts answer late. The fault is then likelier to be its own.

func (r *Reading) late() bool {
	return symptoms[oftenLate].shownBy(r) || r.Overslept >= symptoms[oftenLate].floor
}

func (r *Reading) amiss() bool { return r.late() || symptoms[alwaysLate].shownBy(r) }

// among counts the hosts that were heard, and those of them that fit.
func among(readings []Reading, fits func(*Reading) bool) (fitting, heard int) {
	for i := range readings {
		if !readings[i].heard() {
			continue
		}
		if heard++; fits(&readings[i]) {
			fitting++
		}
	}
	return fitting, heard
}

func most(readings []Reading, fits func(*Reading) bool) bool {
	fitting, heard := among(readings, fits)
	return fitting > 1 && 2*fitting > heard
}

// mostAmiss reports whether some hosts have answered late, and fewer than half promptly. A leader that loses many packets hears nothing from some.
func mostAmiss(readings []Reading) bool {
	late, heard := among(readings, (*Reading).amiss)
	return len(readings) > 1 && late > 0 && 2*(heard-late) < len(readings)
}

// DoubtsLeader reports whether most hosts keep answering so late that a node's silence proves little.
func (j Judge) DoubtsLeader() bool { return j.mostLate.recurs() }

// BlamesLeader reports whether most hosts have been late or silent for so long that another controller should lead, if one does better.
func (j Judge) BlamesLeader() bool { return j.mostAmiss.persists() }

// Prompt reports whether a standby's readings of some hosts show that it would do better: most have answered, and hardly any late.
func Prompt(readings []Reading) bool {
	late, heard := among(readings, (*Reading).amiss)
	return 2*heard > len(readings) && manyParts*late <= heard
}

// Strain is what a controller's processors have done in some time. The zero Strain is none, or one that is not known.
type Strain struct {
	// Own is the share of its cores that the process has used. Busy says that its machine had hardly any time to spare.
	Own  float64
	Busy bool
}

// Follows reports whether what strains a leader would strain the standby that took some readings too, once that led.
// A process that has nothing to do is prompt on the busiest machine.
func (leader Strain) Follows(standby []Reading) bool {
	// Safeguard: no stepping down for a standby that only has less to do.
	return 2*leader.Own > 1 || leader.Busy && slices.ContainsFunc(standby, func(r Reading) bool { return r.Sender.Busy })
}
