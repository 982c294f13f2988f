package celldb

import (
	"encoding/binary"
	"slices"
)

// SQLite has no call that moves a parsed schema to another file. So this file changes the numbers of root pages in SQLite's own
// records, as its sqlite3RootPageMoved does, and in compiled statements.

// relocatableVersion is the one whose records these constants describe. With any other, only cells of the very same layout share a schema.
// TestRelocatedStatementsEqualFreshOnes checks them, and that no other operand names a root page.
const relocatableVersion = "3.54.1"

// These are the offsets of fields, by their names in SQLite's source.
const (
	atStatements, atDatabases = 4, 16  // sqlite3: pVdbe, aDb
	atSchema                  = 12     // Db: pSchema
	atCookie                  = 0      // Schema: schema_cookie
	atTables, atIndexes       = 16, 32 // Schema: tblHash.first, idxHash.first
	atNextElement, atElement  = 0, 8   // HashElem: next, data
	atTableRoot               = 20     // Table: tnum
	atIndexRoot               = 44     // Index: tnum

	atNextStatement, atOps, atSubprograms = 8, 104, 228     // Vdbe: pVNext, aOp and after that nOp, pProgram
	atSubprogramOps, atNextSubprogram     = 0, 24           // SubProgram: aOp and after that nOp, pNext
	atP5, atP1, atP2, atP3, opBytes       = 2, 4, 8, 12, 20 // VdbeOp
)

// These are opcodes: https://sqlite.org/opcode.html
const (
	opTransaction = 2
	opInit        = 8
	opReopenIdx   = 102
	opOpenRead    = 113
	opOpenWrite   = 114
	opClear       = 146

	p2IsRegister = 0x10
)

// relocation is the change from one layout to another of the same blueprint.
type relocation struct {
	memory   []byte
	from, to *layout
}

// relocate makes the parsed schema and the compiled statements, which are those of one layout, those of another.
// No statement may be running. If it reports false, the connection must forget its schema.
func (c *conn) relocate(from, to *layout) bool {
	if from.cookie == to.cookie && slices.Equal(from.roots, to.roots) {
		return true
	}
	if !c.relocatable || len(from.roots) != len(to.roots) {
		return false
	}
	m := c.machine
	r := relocation{m.memory(), from, to}
	schema := r.word(r.word(m.handle+atDatabases) + atSchema)
	if r.word(schema+atCookie) != from.cookie || !r.moveAll(schema+atTables, atTableRoot) || !r.moveAll(schema+atIndexes, atIndexRoot) {
		return false
	}
	r.setWord(schema+atCookie, to.cookie)
	for statement := r.word(m.handle + atStatements); statement != 0; statement = r.word(statement + atNextStatement) {
		if !r.moveProgram(statement + atOps) {
			return false
		}
		// Safeguard: relocating triggers and the actions of foreign keys.
		for sub := r.word(statement + atSubprograms); sub != 0; sub = r.word(sub + atNextSubprogram) {
			if !r.moveProgram(sub + atSubprogramOps) {
				return false
			}
		}
	}
	return true
}

func (r *relocation) word(at uint32) uint32    { return binary.LittleEndian.Uint32(r.memory[at:]) }
func (r *relocation) setWord(at, value uint32) { binary.LittleEndian.PutUint32(r.memory[at:], value) }

// moveRoot reports false if the word is no root of the old layout. A view has none, and sqlite_schema always has the first page.
func (r *relocation) moveRoot(at uint32) bool {
	root := r.word(at)
	i := slices.Index(r.from.roots, root)
	if i >= 0 {
		r.setWord(at, r.to.roots[i])
	}
	return i >= 0 || root <= 1
}

// moveAll moves each table or index in a list.
func (r *relocation) moveAll(list, atRoot uint32) bool {
	for element := r.word(list); element != 0; element = r.word(element + atNextElement) {
		if !r.moveRoot(r.word(element+atElement) + atRoot) {
			return false
		}
	}
	return true
}

// moveProgram is given the address of a program's aOp. One that was compiled for an earlier schema may
// name any page, but SQLite compiles that again before it runs.
func (r *relocation) moveProgram(at uint32) bool {
	first := r.word(at)
	if r.memory[first] != opInit {
		return false
	}
	for op, end := first, first+opBytes*r.word(at+4); op < end; op += opBytes {
		switch r.memory[op] {
		case opOpenRead, opOpenWrite, opReopenIdx:
			if r.word(op+atP3) == 0 && r.memory[op+atP5]&p2IsRegister == 0 {
				r.moveRoot(op + atP2)
			}
		case opClear:
			if r.word(op+atP2) == 0 {
				r.moveRoot(op + atP1)
			}
		case opTransaction:
			if r.word(op+atP1) == 0 && r.word(op+atP3) == r.from.cookie {
				r.setWord(op+atP3, r.to.cookie)
			}
		}
	}
	return true
}
