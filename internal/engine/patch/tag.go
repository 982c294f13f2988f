package patch

import (
	"cmp"
	"fmt"

	"sluice.dev/sluice/internal/protocol/cellops"
)

// Tag is a commit's origin as it is stored. From the lowest bit on, it has the maker, the impact, whether
// mail moved, and the ID of a restore, a migration's two sets of tails, or the age of the backup that an operator has put back.
// The zero Tag is the unknown origin.
//
// How many commits a restore undoes does not fit beside those. So the restore's commit follows a preface: a commit
// that changes nothing, and whose tag has that count in place of all but the maker. A count
// that is too large for it has its high bits in one more such commit, which comes first.
// A backup's file has the number of the commit that was copied in such a preface, if that is known.
type Tag uint32

const (
	makerBits   = 3
	impactShift = makerBits
	mailBit     = Tag(1) << 5
	idShift     = 6
	headsShift  = idShift + cellops.MaxMigrationTail
	countBits   = 32 - makerBits

	// No tail of one migration is among the changing heads, so that bit is free.
	longTailsBit = Tag(1) << headsShift

	// This is above a backup's age, and says that the commit has a preface.
	prefacedBit = Tag(cellops.MaxBackupAge+1) << idShift

	// These take the place of the maker in a preface.
	lowCount  Tag = 6
	highCount Tag = 7
)

// TagsOf returns the tags of a commit's preface, which only a restore or a backup's file has, and of the commit itself.
func TagsOf(o cellops.Origin) (preface []Tag, own Tag, _ error) {
	count := cmp.Or(o.Undoes, o.BackupCommit)
	if o.Maker > cellops.ByRestore || o.Impact > cellops.Replaced || o.Restore < 0 || o.Restore > cellops.MaxRestoreID || count >= 1<<(2*countBits) {
		return nil, 0, fmt.Errorf("the origin %+v cannot be stored", o)
	}
	own = Tag(o.Maker) | Tag(o.Impact)<<impactShift | Tag(o.Restore)<<idShift
	if o.MovedMail {
		own |= mailBit
	}
	if o.Maker == cellops.ByMigration {
		own |= Tag(o.OtherTails.Short())<<idShift | Tag(o.ChangingHeads.Short())<<headsShift
		if o.LongTails {
			own |= longTailsBit
		}
	}
	if o.Maker == cellops.ByOperator {
		own |= Tag(o.BackupAge) << idShift
	}
	if o.BackupCommit != 0 {
		own |= prefacedBit
	}
	if !own.hasPreface() {
		return nil, own, nil
	}
	if high := count >> countBits; high > 0 {
		preface = append(preface, highCount|Tag(high)<<makerBits)
	}
	return append(preface, lowCount|Tag(count)<<makerBits), own, nil
}

// OriginOf undoes TagsOf. A preface that no restore follows, because that failed, is upkeep.
func OriginOf(preface []Tag, own Tag) cellops.Origin {
	if own.IsPreface() {
		return cellops.Origin{Maker: cellops.ByUpkeep}
	}
	o := cellops.Origin{Maker: own.maker(), Impact: own.impact(), MovedMail: own&mailBit != 0, Restore: int(own >> idShift)}
	if o.Maker == cellops.ByMigration {
		o.Restore = 0
		o.OtherTails, o.ChangingHeads = cellops.TailsOf(uint32(own>>idShift)), cellops.TailsOf(uint32(own&^longTailsBit>>headsShift))
		o.LongTails = own&longTailsBit != 0
	}
	for _, t := range preface {
		o.Undoes = o.Undoes<<countBits | uint64(t>>makerBits)
	}
	if o.Maker == cellops.ByOperator {
		o.Restore, o.Undoes, o.BackupAge, o.BackupCommit = 0, 0, int64(own&^prefacedBit>>idShift), o.Undoes
	}
	return o
}

// PrefaceOf returns the end of before, the tags of the commits that precede own, that is its preface.
func PrefaceOf(before []Tag, own Tag) []Tag {
	n := len(before)
	switch {
	case !own.hasPreface() || n == 0 || before[n-1].kind() != lowCount:
		return nil
	case n > 1 && before[n-2].kind() == highCount:
		return before[n-2:]
	}
	return before[n-1:]
}

func (t Tag) hasPreface() bool {
	return t.maker() == cellops.ByRestore || t.maker() == cellops.ByOperator && t&prefacedBit != 0
}

// IsPreface reports whether the tag is part of a preface.
func (t Tag) IsPreface() bool { return t.kind() >= lowCount }

func (t Tag) kind() Tag              { return t & (1<<makerBits - 1) }
func (t Tag) maker() cellops.Maker   { return cellops.Maker(t.kind()) }
func (t Tag) impact() cellops.Impact { return cellops.Impact(t >> impactShift & 3) }

// Join returns the tag of a step with one more commit, unless a restore may need the state between the two.
//
// Upkeep joins the app's write or the migration before it. Otherwise a cell whose writes alternate
// with upkeep, as they do in one that sends mail, would have a step for each commit and not for each second.
func (t Tag) Join(next Tag) (joined Tag, ok bool) {
	switch t.maker() {
	case cellops.ByUnknown, cellops.ByUpkeep:
		ok = next.maker() == t.maker()
	case cellops.ByApp, cellops.ByMigration:
		// Safeguard: a step ends where the origin changes.
		ok = t.impact() != cellops.Replaced && (next.maker() == cellops.ByUpkeep || next&^mailBit == t&^mailBit)
	}
	return t | next&mailBit, ok
}
