package slowhost

// This file is for a leader to which most hosts answer late. The fault is then likelier to be its own.

// showing counts the hosts that show any of some symptoms, and those that were heard.
func showing(readings []Reading, some ...int) (shown, heard int) {
	for i := range readings {
		if readings[i].heard() {
			heard++
		}
		for _, s := range some {
			if symptoms[s].shownBy(&readings[i]) {
				shown++
				break
			}
		}
	}
	return shown, heard
}

func mostShow(s int, readings []Reading) bool {
	shown, heard := showing(readings, s)
	return shown > 1 && 2*shown > heard
}

// DoubtsLeader reports whether most hosts keep answering so late that a node's silence proves little.
func (j Judge) DoubtsLeader() bool { return j.mostLate.recurs() }

// BlamesLeader reports whether most hosts have been late for so long that another controller should lead, if one does better.
func (j Judge) BlamesLeader() bool { return j.mostLate.persists() || j.mostFar.persists() }

// Prompt reports whether a standby's readings of some hosts show that it would do better: most have answered, and hardly any late.
func Prompt(readings []Reading) bool {
	late, heard := showing(readings, oftenLate, alwaysLate)
	return 2*heard > len(readings) && manyParts*late <= heard
}
