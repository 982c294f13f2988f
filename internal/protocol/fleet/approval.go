package fleet

import (
	"slices"
	"time"
)

// Approval says that a person has accepted a Report, which somebody else's deploy may then name.
type Approval struct {
	Report string    `json:"report"`
	Person string    `json:"person"`
	At     time.Time `json:"at"`
}

// A report is bound to no program, so an approval that lasted would let the same routes differ again in any later one.
const (
	approvalLife  = 7 * 24 * time.Hour
	mostApprovals = 64
)

// Approved returns the fleet with an approval as its newest.
func (f Fleet) Approved(a Approval) Fleet {
	kept := slices.DeleteFunc(slices.Clone(f.Approvals), func(old Approval) bool {
		return old.Report == a.Report && old.Person == a.Person || !old.standsAt(a.At)
	})
	f.Approvals = append(kept[max(len(kept)-mostApprovals+1, 0):], a)
	return f
}

func (a Approval) standsAt(now time.Time) bool { return now.Sub(a.At) < approvalLife }

func (f Fleet) approvedByAnother(report string, who Actor, now time.Time) bool {
	return slices.ContainsFunc(f.Approvals, func(a Approval) bool { return a.Report == report && a.Person != who.Person && a.standsAt(now) })
}
