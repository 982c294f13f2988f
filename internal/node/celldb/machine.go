package celldb

import (
	"encoding/binary"
	"errors"

	"github.com/ncruces/go-sqlite3"
)

// machine is a connection as an extension of SQLite sees it. The library runs each as a module with a memory of its own.
type machine struct {
	env *sqlite3.ExtEnv
	// handle is the address of SQLite's record of the connection, and changesAt that of its count for changes().
	handle, changesAt uint32
}

func attachMachine(raw *sqlite3.Conn) (*machine, error) {
	m := new(machine)
	//nolint:staticcheck // What replaces it needs Go 1.27.
	err := sqlite3.ExtensionInit(raw, func(env *sqlite3.ExtEnv) *machine {
		m.env = env
		return m
	}, func() (_, _, _, _ int64) { return 0, 0, 0, 0 })
	if err != nil {
		return nil, err
	}
	return m, m.findChanges(raw)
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
