package blackbox

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"syscall"
	"time"

	"sluice.dev/sluice/internal/base/backoff"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/launch"
)

// The black box is a file of records, each some 64-bit words and one more that checks them. The first four are its version, the release,
// whether the node was over its memory, and the hash of its name with the end of its log. Then come maxSuspects of a cell's hash, an event, strikes and the end of its suspension, and
// the slots, each a cell's hash and an event. The first TaskSlots are for cells that have tasks running, and the rest for handlers.
const (
	FileName       = launch.BlackBoxFile
	version        = launch.BoxVersion
	releaseWord    = 2
	overMemoryWord = 4
	logWord        = launch.BoxLogWord
	maxSuspects    = 256
	suspectWords   = 5
	slotWords      = 3
	TaskSlots      = 4096
	firstSuspect   = 9
	firstSlot      = firstSuspect + suspectWords*maxSuspects
	noBlackBox     = "a cell that crashes this node will not be known to its successor"

	// strikesLast is how long after its suspension a cell's strikes are passed on.
	strikesLast = 10 * time.Minute
)

// A cell gets a strike for each death of its node that it may have caused. One may be chance. Each further one suspends it.
var suspension = backoff.Policy{First: 15 * time.Second, Most: 8 * time.Minute}

// Box tells a node's successor which cells may have killed
// it. It is a shared mapping, so it costs no system call and outlives any death of the process.
//
// A cell may only have happened to run. Its strike is taken back once its event has been handled again without harm.
type Box struct {
	words []byte
	// mirror is set if words are not those of the file.
	mirror   *mirror
	release  int
	suspects map[keyspace.Hash]suspect
	// wasOver is what SetOverMemory was last told. A record that has never been written reads as false.
	wasOver bool
}

type suspect struct {
	Sighting
	// name is known once the cell has been refused.
	name string
	// acquitted says that the strike for event has been taken back.
	acquitted bool
}

// Sighting is what a dead node's black box says of a cell.
type Sighting struct {
	// strikes includes that death, if the cell was running. event earned the last of them.
	strikes uint64
	event   EventID
	running bool
	// twice says that the same event earned the strike before.
	twice bool
	// until is when its suspension ends, or when it got its only strike.
	until time.Time
}

// Open begins an empty box in dir, with so many slots for handlers. Without the file it still keeps its suspects in memory.
// It maps the file itself, so the whole process stands still if it notes something while the disk hangs.
func Open(dir string, release, slots int) *Box {
	b := newBox(release, slots)
	file, err := createFile(dir)
	if err == nil {
		defer file.Close()
		err = b.mapTo(file)
	}
	if err != nil {
		slog.Warn(noBlackBox, "error", err)
	}
	return b
}

// OpenInMemory is Open for a node that has a launch.BoxFD, which it closes. The box then never waits for the disk. Its file follows it until ctx ends.
func OpenInMemory(ctx context.Context, memory *os.File, dir string, release, slots int) *Box {
	defer memory.Close()
	b := newBox(release, slots)
	file, err := createFile(dir)
	if err == nil {
		_, err = file.Write(b.words)
		err = errors.Join(err, b.mapTo(memory))
		b.mirror = startMirror(ctx, b.words, file)
	}
	if err != nil {
		slog.Warn(noBlackBox, "error", err)
	}
	return b
}

func newBox(release, slots int) *Box {
	b := &Box{words: make([]byte, 8*(firstSlot+slotWords*(TaskSlots+slots))), release: release, suspects: map[keyspace.Hash]suspect{}}
	b.put(0, version)
	b.put(releaseWord, uint64(release))
	return b
}

func createFile(dir string) (*os.File, error) {
	return os.OpenFile(filepath.Join(dir, FileName), os.O_RDWR|os.O_CREATE, 0o600)
}

// mapTo moves the box's words into a shared mapping of a file.
func (b *Box) mapTo(f *os.File) error {
	if _, err := f.WriteAt(b.words, 0); err != nil {
		return err
	}
	mapped, err := syscall.Mmap(int(f.Fd()), 0, len(b.words), syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	if err == nil {
		b.words = mapped
	}
	return err
}

// put writes a record. It gives up the file if a damaged disk makes the mapping fault. The zero box notes nothing.
func (b *Box) put(word int, values ...uint64) {
	if b.words == nil {
		return
	}
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if fault := recover(); fault != nil {
			slog.Warn(noBlackBox, "error", fault)
			b.words = make([]byte, len(b.words))
		}
	}()
	for i, value := range values {
		binary.LittleEndian.PutUint64(b.words[8*(word+i):], value)
	}
	binary.LittleEndian.PutUint64(b.words[8*(word+len(values)):], launch.BoxCheck(values))
	b.mirror.noteChange()
}

// Set notes what runs in a slot, or a zero cell for nothing.
func (b *Box) Set(slot int, cell keyspace.Hash, event EventID) {
	b.put(firstSlot+slotWords*slot, uint64(cell), uint64(event))
}

// SetOverMemory notes whether the kernel would have cause to kill the node. It does that just as an operator would.
func (b *Box) SetOverMemory(over bool) {
	var word uint64
	if over {
		word = 1
	}
	if over || b.wasOver { // It is set many times a second, and each change is written to the disk.
		b.put(overMemoryWord, word)
	}
	b.wasOver = over
}

// Quarantine returns how much longer a cell is suspended.
func (b *Box) Quarantine(cell keyspace.Hash) time.Duration {
	s, ok := b.suspects[cell]
	if !ok {
		return 0
	}
	left := time.Until(s.until)
	if left < -strikesLast {
		delete(b.suspects, cell)
		b.writeSuspects()
	}
	return left
}

// Identify notes a suspect's name.
func (b *Box) Identify(cell string) {
	hash := keyspace.HashOf(cell)
	s := b.suspects[hash]
	s.name = cell
	b.suspects[hash] = s
}

// Fatal reports whether an event was being handled at both of its cell's last two deaths.
func (b *Box) Fatal(cell keyspace.Hash, event EventID) bool {
	s := b.suspects[cell]
	return s.twice && s.event == event
}

// Acquit notes that an event has been handled to the end.
func (b *Box) Acquit(cell keyspace.Hash, event EventID) {
	if s := b.suspects[cell]; event != 0 && s.event == event && !s.acquitted {
		s.strikes, s.twice, s.acquitted = s.strikes-1, false, true
		b.suspects[cell] = s
		b.writeSuspects()
	}
}

// Inherit is safe to repeat.
func (b *Box) Inherit(found map[keyspace.Hash]Sighting) {
	for cell, seen := range found {
		if known := b.suspects[cell]; seen.strikes <= known.strikes || known.acquitted && seen.event == known.event {
			continue
		}
		s, now := suspect{Sighting: seen}, time.Now()
		length := suspension.After(int(min(seen.strikes-1, 64)))
		if seen.running || seen.until.IsZero() || seen.until.Sub(now) > length {
			s.until = now.Add(length)
		}
		if seen.running && length > 0 {
			slog.Warn("suspending a cell whose code was running each time that its node died",
				"hash", uint64(cell), "deaths", seen.strikes, "until", s.until)
		}
		b.suspects[cell] = s
	}
	b.writeSuspects()
}

func (b *Box) writeSuspects() {
	worst := slices.SortedFunc(maps.Keys(b.suspects), func(x, y keyspace.Hash) int {
		return cmp.Compare(b.suspects[y].strikes, b.suspects[x].strikes)
	})
	for i, cell := range append(worst, make([]keyspace.Hash, maxSuspects)...)[:maxSuspects] {
		s := b.suspects[cell]
		if s.acquitted {
			s.event = 0
		}
		b.put(firstSuspect+suspectWords*i, uint64(cell), uint64(s.event), s.strikes, uint64(s.until.UnixMilli()))
	}
}

// Read finds nothing if the file is missing. Another release's suspects get one strike: this one may be their cure.
func Read(dir string, release int, d Death) map[keyspace.Hash]Sighting {
	return decode(launch.ReadRemains(dir, false).Box, release, d)
}

// Examine is Read, given all that a node has left.
func Examine(r launch.Remains, release int) map[keyspace.Hash]Sighting {
	return decode(r.Box, release, deathOf(r))
}

func decode(words []byte, release int, d Death) map[keyspace.Hash]Sighting {
	get := func(word int) uint64 { return launch.BoxRecord(words, word, 1)[0] }
	if len(words) < 8*firstSlot || get(0) != version {
		return nil
	}
	found := map[keyspace.Hash]Sighting{}
	for word := firstSuspect; word < firstSlot; word += suspectWords {
		if r := launch.BoxRecord(words, word, suspectWords-1); r[2] > 0 {
			found[keyspace.Hash(r[0])] = Sighting{event: EventID(r[1]), strikes: r[2], until: time.UnixMilli(int64(r[3]))}
		}
	}
	tasks, handlers := map[keyspace.Hash]EventID{}, map[keyspace.Hash]EventID{}
	for slot := range (len(words)/8 - firstSlot) / slotWords {
		r, kind := launch.BoxRecord(words, firstSlot+slotWords*slot, slotWords-1), handlers
		if slot < TaskSlots {
			kind = tasks
		}
		kind[keyspace.Hash(r[0])] = EventID(r[1])
	}
	for cell, event := range d.blame(handlers, tasks, get(overMemoryWord) != 0) {
		before := found[cell]
		found[cell] = Sighting{strikes: before.strikes + 1, event: event, running: true, twice: event != 0 && event == before.event}
	}
	delete(found, 0)
	if get(releaseWord) != uint64(release) {
		for cell := range found {
			found[cell] = Sighting{strikes: 1}
		}
	}
	return found
}

// EventID is the same in each attempt at an event, on any node. It is zero for an event that nobody repeats.
type EventID uint64

// Suspended lists the suspended cells whose names are known.
func (b *Box) Suspended() (all []control.Suspension) {
	for _, s := range b.suspects {
		if left := time.Until(s.until); left > 0 && s.name != "" {
			all = append(all, control.Suspension{Cell: s.name, Deaths: int(s.strikes), Left: left})
		}
	}
	slices.SortFunc(all, func(a, b control.Suspension) int { return strings.Compare(a.Cell, b.Cell) })
	return all
}

// Forget drops the names of purged suspects. Their strikes stay, under their hashes.
func (b *Box) Forget(purged func(cell string) bool) {
	for hash, s := range b.suspects {
		if purged(s.name) {
			s.name = ""
			b.suspects[hash] = s
		}
	}
}

// Release is the number under which a successor must start to inherit the suspects whole.
func (b *Box) Release() int { return b.release }

// Renumber raises that number.
func (b *Box) Renumber(release int) {
	b.release = max(b.release, release)
	b.put(releaseWord, uint64(b.release))
}
