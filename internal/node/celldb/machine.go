package celldb

import (
	"encoding/binary"
	"errors"
	"os"
	"runtime/debug"

	"github.com/ncruces/go-sqlite3"
	"golang.org/x/sys/unix"
)

// machine is a connection as an extension of SQLite sees it. The library runs each as a module with a memory of its own.
type machine struct {
	env *sqlite3.ExtEnv
	// handle is the address of SQLite's record of the connection, and changesAt that of its count for changes().
	handle, changesAt uint32
	stackTop          int32
}

const (
	// stackBytes is enough for SQLite's own limits: 500 terms of a compound query, and an expression 1,000 deep.
	// The library's stack has 64 KiB. Only the pages that are reached take memory.
	stackBytes = 256 << 10
	// guardBytes is several times SQLite's largest frame, so that no call can step over the guard.
	guardBytes = 16 << 10
)

func attachMachine(raw *sqlite3.Conn) (*machine, error) {
	m := new(machine)
	// Below the stack is its guard, and below that as much that is unused, since a search for a text's end may read a little past it.
	guard := max(guardBytes, os.Getpagesize())
	//nolint:staticcheck // What replaces it needs Go 1.27.
	err := sqlite3.ExtensionInit(raw, func(env *sqlite3.ExtEnv) *machine {
		m.env = env
		return m
	}, func() (size, alignment, _, _ int64) {
		return int64(2*guard + stackBytes), int64(os.Getpagesize()), 0, 0
	})
	if err != nil {
		return nil, err
	}
	bottom := int(*m.env.X__memory_base()) + 2*guard
	m.stackTop = int32(bottom + stackBytes)
	return m, errors.Join(unix.Mprotect(m.memory()[bottom-guard:bottom], unix.PROT_NONE), m.findChanges(raw))
}

// Xsqlite3_extension_init implements sqlite3.ExtensionLibrary.
func (m *machine) Xsqlite3_extension_init(db, _, _ int32) int32 {
	m.handle = uint32(db)
	return 0
}

func (m *machine) memory() []byte { return *m.env.Xmemory().Slice() }

// findChanges looks for the one word that SQLite reports as the count, since another version may keep it elsewhere.
// Each word is changed only for that one call, which reads nothing else but whether the connection is open.
func (m *machine) findChanges(raw *sqlite3.Conn) error {
	const mark, within = 0x5151_5151_5151, 256
	for m.changesAt = m.handle; m.changesAt < m.handle+within; m.changesAt += 8 {
		was := int64(binary.LittleEndian.Uint64(m.memory()[m.changesAt:]))
		if was != raw.Changes() {
			continue
		}
		m.setChanges(mark)
		found := raw.Changes() == mark
		m.setChanges(was)
		if found {
			return nil
		}
	}
	return errors.New("this version of the SQLite library keeps its count of changes where Sluice cannot find it")
}

// setChanges sets what changes() returns. SQLite has no call for that, as it has for last_insert_rowid().
func (m *machine) setChanges(rows int64) {
	binary.LittleEndian.PutUint64(m.memory()[m.changesAt:], uint64(rows))
}

// onLargeStack runs f, whose calls to SQLite panic with a runtime.Error if they overflow that stack. It must not be called from within SQLite.
func (m *machine) onLargeStack(f func() error) error {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	pointer := m.env.X__stack_pointer()
	small := *pointer
	*pointer = m.stackTop
	// A pointer that a panic has left elsewhere tells the library that the connection is wrecked.
	defer func() {
		if *pointer == m.stackTop {
			*pointer = small
		}
	}()
	return f()
}
