package celldb

// Holder is a cell's file that bounds the memory of the sessions on it. Hold is called as SQLite reads, with how much its
// memory has grown. It may wait, and its error fails the session.
type Holder interface{ Hold(bytes int64) error }

// holdStep is how much SQLite reads between two calls of Hold.
const holdStep = 128 << 10

// memoryWatch tells a Holder how SQLite's memory grows in a session.
type memoryWatch struct {
	holder  Holder
	machine *machine
	// before is the size of that memory when the session began. read counts the file's bytes since, and told is what it was at the last call.
	before, read, told int64
}

// note precedes a read. SQLite sets aside all of a value's memory before it reads the value, and untouched memory costs nothing. So a session waits while it is still small.
func (w *memoryWatch) note(bytes int64) error {
	if w.read += bytes; w.holder == nil || w.read < w.told+holdStep {
		return nil
	}
	w.told = w.read
	// Safeguard: a large value takes a slot as it is read.
	return w.holder.Hold(int64(len(w.machine.memory())) - w.before)
}

// watchMemory lasts until the session ends.
func (o *overlay) watchMemory(m *machine) {
	holder, _ := o.base.(Holder)
	o.memory = memoryWatch{holder: holder, machine: m, before: int64(len(m.memory()))}
}
