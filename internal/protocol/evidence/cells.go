package evidence

import (
	"encoding/binary"
	"sync"
	"time"

	"sluice.dev/sluice/internal/protocol/keyspace"
)

const (
	// Each fault puts a cell faultDebt good calls in debt, so one with more than one fault in 13 calls seldom gets out.
	faultDebt, mostDebt = 12, 60
	// fewCells is too few to tell a fault by how many of them have it.
	fewCells = 8
	// A cell is broken by brokenCalls faults over brokenAfter.
	brokenCalls, brokenAfter = 3, 3 * time.Second
)

// past is what is remembered of one series in one cell. The zero past is an empty place.
type past struct {
	cell   keyspace.Hash
	series uint32
	// came is the tally's time, in tenths of a second, at the first call here. calls counts them up to brokenCalls.
	came  uint32
	calls uint8
	// pace is the bucket of a slow call among the last few, and before what that was on the last node. Both count from 1.
	pace, before uint8
	records      [Faults]record
}

// record is a cell's past with one fault.
type record struct {
	// debt is how many good calls would clear it, and worked says that some call did not have the fault.
	debt   uint8
	worked bool
	here   stay
	// It came trusted or chronic, or neither if nothing was known. A trusted cell is untried until a call goes well or it is broken.
	trusted, chronic, untried bool
	// undone says that the debt it came with arose under a release that has been rolled back.
	undone bool
}

// stay is how a cell's calls have gone since it came to the node.
type stay uint8

const (
	uncalled stay = iota
	spotless
	// A cell is failing if its last call had the fault, and has recovered if only an earlier one did.
	recovered
	failing
)

// handedOn is the record as the next node is told of it. rollsBack says that a rollback takes the cell there.
// An earlier release's faults excuse those of the next only if this node has seen nothing against that, and no rollback lies between.
func (r *record) handedOn(rollsBack bool) (packed byte) {
	if r.worked {
		packed = workedBit
	}
	switch {
	case r.here == spotless:
		return packed
	// Safeguard: the faults of a release that was rolled back excuse only the rollback.
	case r.undone && r.here == uncalled && !rollsBack:
		return 0
	case rollsBack && r.debt > 0 && (!r.chronic || r.undone && r.here == uncalled):
		packed |= undoneBit
	}
	return packed | r.debt
}

// sorting says how one call counts towards FaultCounts.
type sorting struct{ chronic, echo, tried, broken bool }

// sort decides how a call counts from the cell's past alone, whatever the outcome, so that what it keeps is an
// unbiased sample. Then it notes the outcome. few says that the series has fewCells at most, and works in none.
func (r *record) sort(hit, few bool) sorting {
	s := sorting{chronic: r.chronic, echo: r.debt > 0 && (!r.trusted || r.here == failing && !few)}
	if hit {
		r.debt, r.here = min(r.debt+faultDebt, mostDebt), failing
		return s
	}
	r.here = min(max(r.here, spotless), recovered)
	r.debt, r.worked, r.untried = r.debt-min(r.debt, 1), true, false
	r.chronic = r.chronic && r.debt > 0
	return s
}

// timing says how one call counts towards the histograms.
type timing int

const (
	first timing = iota
	asBefore
	slowed
	timings
)

// note takes in one call, which ended at a time since the tally began.
func (p *past) note(hits [Faults]bool, bucket int, at time.Duration, few bool) (sorted [Faults]sorting, t timing) {
	now, pace := uint32(at/(time.Second/10)), uint8(bucket+1)
	switch {
	case p.calls == 0:
		p.came = now
	case p.before != 0 && pace <= p.before+1:
		t = asBefore
	default:
		t = slowed
	}
	p.pace = max(pace, p.pace-min(p.pace, 1))
	third := p.calls == brokenCalls-1
	p.calls = min(p.calls+1, brokenCalls)
	for f := range Faults {
		r := &p.records[f]
		sorted[f] = r.sort(hits[f], few)
		sorted[f].tried = third && r.trusted
		if r.untried && p.calls == brokenCalls && time.Duration(now-p.came)*(time.Second/10) >= brokenAfter {
			r.untried, sorted[f].broken = false, true
		}
	}
	return sorted, t
}

// pasts remembers the most recently used, in half a megabyte. Calls in one cell seldom overlap, so its locks are seldom contended.
type pasts [4096]shelf

type shelf struct {
	sync.Mutex
	pasts [4]past
}

// lock returns a past, which it begins if there is none, and the shelf to unlock.
func (t *pasts) lock(cell keyspace.Hash, series uint32) (*past, *shelf) {
	s := &t[(uint32(cell)^series)%uint32(len(t))]
	s.Lock()
	found, i := past{cell: cell, series: series}, len(s.pasts)-1
	for j := range s.pasts {
		if p := &s.pasts[j]; p.cell == cell && p.series == series {
			found, i = *p, j
			break
		}
	}
	copy(s.pasts[1:], s.pasts[:i])
	s.pasts[0] = found
	return &s.pasts[0], s
}

// A past travels as its cell, its series, its pace, and a byte for each record: the debt, whether it has worked, and whether it is undone.
const (
	pastBytes = 8 + 4 + 1 + int(Faults)
	workedBit = 0x80
	undoneBit = 0x40
)

func (t *pasts) export(leaves func(keyspace.Hash) bool, rollsBack bool) (packed []byte) {
	for i := range t {
		t[i].Lock()
		shelved := t[i].pasts
		t[i].Unlock()
		for _, p := range shelved {
			if p == (past{}) || !leaves(p.cell) {
				continue
			}
			packed = binary.LittleEndian.AppendUint64(packed, uint64(p.cell))
			packed = append(binary.LittleEndian.AppendUint32(packed, p.series), p.pace)
			for _, r := range p.records {
				packed = append(packed, r.handedOn(rollsBack))
			}
		}
	}
	return packed
}

// inherit may come after a cell's first calls here.
func (t *pasts) inherit(packed []byte) {
	for ; len(packed) >= pastBytes; packed = packed[pastBytes:] {
		p, s := t.lock(keyspace.Hash(binary.LittleEndian.Uint64(packed)), binary.LittleEndian.Uint32(packed[8:]))
		p.before = min(packed[12], Buckets)
		p.pace = max(p.pace, p.before)
		for f, b := range packed[13:pastBytes] {
			r, debt, worked := &p.records[f], min(b&^(workedBit|undoneBit), mostDebt), b&workedBit != 0
			r.trusted, r.chronic = worked && debt < faultDebt, debt >= faultDebt
			r.untried, r.undone = r.trusted && !r.worked, b&undoneBit != 0
			r.debt, r.worked = max(r.debt, debt), r.worked || worked
			if r.here == spotless { // Those calls may have been in an earlier stay.
				r.here = uncalled
			}
		}
		s.Unlock()
	}
}
