package celldb

import (
	"encoding/binary"
	"errors"
	"io"

	"sluice.dev/sluice/internal/engine/patch"
)

// The types of b-tree page: https://sqlite.org/fileformat2.html#b_tree_pages
const interiorIndex, interiorTable, leafIndex, leafTable = 2, 5, 10, 13

var errMalformed = errors.New("the database's pages do not fit together")

// zeroUnused zeroes each byte of a database that is part of no row and of no structure, given the root pages of its tables and
// indexes. Every page keeps its place. It changes nothing in a file whose pages do not fit together, which may still be salvaged.
func zeroUnused(file Spool, size int64, roots []uint32) error {
	var h header
	if _, err := file.ReadAt(h[:], 0); err != nil {
		return err
	}
	pageBytes := int(h.pageSize())
	w := pageWalk{file: file, pageBytes: pageBytes, usable: pageBytes - int(h[atReservedBytes]), seen: make([]bool, size/int64(pageBytes)+1)}
	err := w.freelist(h.uint32(atFirstTrunk))
	for pending := append(roots, 1); len(pending) > 0 && err == nil; {
		var children []uint32
		children, err = w.treePage(pending[len(pending)-1])
		pending = append(pending[:len(pending)-1], children...)
	}
	if errors.Is(err, errMalformed) {
		return nil
	} else if err != nil {
		return err
	}
	zeros := make([]byte, pageBytes)
	for _, s := range w.stale {
		if _, err := file.WriteAt(zeros[:s.length], s.offset); err != nil {
			return err
		}
	}
	return nil
}

// pageWalk visits each page of a file once, and finds the unused stretches that are not zero.
type pageWalk struct {
	file              io.ReaderAt
	pageBytes, usable int
	seen              []bool
	stale             []stretch
}

type stretch struct {
	offset int64
	length int
}

// read returns the part of a page that SQLite uses.
func (w *pageWalk) read(number uint32) ([]byte, error) {
	if number == 0 || int64(number) >= int64(len(w.seen)) || w.seen[number] {
		return nil, errMalformed
	}
	w.seen[number] = true
	page := make([]byte, w.usable)
	_, err := w.file.ReadAt(page, int64(number-1)*int64(w.pageBytes))
	return page, err
}

func (w *pageWalk) unused(number uint32, page []byte, from, to int) {
	if !patch.IsZero(page[from:to]) {
		w.stale = append(w.stale, stretch{int64(number-1)*int64(w.pageBytes) + int64(from), to - from})
	}
}

func (w *pageWalk) freelist(number uint32) error {
	for number != 0 {
		trunk, err := w.read(number)
		if err != nil {
			return err
		}
		end := trunkHead + 4*int64(binary.BigEndian.Uint32(trunk[4:]))
		if end > int64(len(trunk)) {
			return errMalformed
		}
		w.unused(number, trunk, int(end), len(trunk))
		for at := int64(trunkHead); at < end; at += 4 {
			leaf := binary.BigEndian.Uint32(trunk[at:])
			page, err := w.read(leaf)
			if err != nil {
				return err
			}
			w.unused(leaf, page, 0, len(page))
		}
		number = binary.BigEndian.Uint32(trunk)
	}
	return nil
}

// treePage visits a b-tree page and its overflow pages, and returns its children.
func (w *pageWalk) treePage(number uint32) (children []uint32, _ error) {
	page, err := w.read(number)
	if err != nil {
		return nil, err
	}
	head := 0
	if number == 1 {
		head = len(header{})
	}
	kind, pointers := page[head], head+8
	switch kind {
	case interiorIndex, interiorTable:
		children, pointers = append(children, binary.BigEndian.Uint32(page[pointers:])), pointers+4
	case leafIndex, leafTable:
	default:
		return nil, errMalformed
	}
	used, pointersEnd := make(usedBytes, len(page)), pointers+2*int(binary.BigEndian.Uint16(page[head+3:]))
	if !used.take(0, pointersEnd) {
		return nil, errMalformed
	}
	// A free block begins with the offset of the next, and its own size.
	for at := int(binary.BigEndian.Uint16(page[head+1:])); at != 0; at = int(binary.BigEndian.Uint16(page[at:])) {
		if !used.take(at, 4) {
			return nil, errMalformed
		}
	}
	for pointer := pointers; pointer < pointersEnd; pointer += 2 {
		at := int(binary.BigEndian.Uint16(page[pointer:]))
		length, spilled := w.measure(kind, page[min(at, len(page)):])
		if length == 0 || !used.take(at, length) {
			return nil, errMalformed
		}
		if kind == interiorIndex || kind == interiorTable {
			children = append(children, binary.BigEndian.Uint32(page[at:]))
		}
		if spilled > 0 {
			if err := w.overflow(binary.BigEndian.Uint32(page[at+length-4:]), spilled); err != nil {
				return nil, err
			}
		}
	}
	used.eachGap(func(from, to int) { w.unused(number, page, from, to) })
	return children, nil
}

// measure returns the length of a b-tree cell in its page, or zero if it is cut short, and how many more bytes its overflow pages have.
func (w *pageWalk) measure(kind byte, cell []byte) (length int, spilled uint64) {
	r := varints{rest: cell}
	if kind == interiorIndex || kind == interiorTable {
		r.rest = cell[min(4, len(cell)):]
	}
	var payload uint64
	if kind != interiorTable {
		payload = r.next()
	}
	usable := uint64(w.usable)
	most, least := (usable-12)*64/255-23, (usable-12)*32/255-23
	if kind == interiorTable || kind == leafTable {
		r.next() // The rowid.
		most = usable - 35
	}
	if r.short {
		return 0, 0
	}
	length = len(cell) - len(r.rest)
	if payload <= most {
		return length + int(payload), 0
	}
	local := least + (payload-least)%(usable-4)
	if local > most {
		local = least
	}
	return length + int(local) + 4, payload - local
}

// overflow visits a chain of pages that have so many bytes, each after the number of the next.
func (w *pageWalk) overflow(number uint32, bytes uint64) error {
	for {
		page, err := w.read(number)
		if err != nil {
			return err
		}
		room := uint64(len(page) - 4)
		if bytes <= room {
			w.unused(number, page, 4+int(bytes), len(page))
			return nil
		}
		number, bytes = binary.BigEndian.Uint32(page), bytes-room
	}
}

// usedBytes is 1 for each byte of a page that is in use.
type usedBytes []byte

// take marks a stretch, and reports whether it lies in the page and was not in use.
func (u usedBytes) take(from, length int) bool {
	if from+length > len(u) || !patch.IsZero(u[from:from+length]) {
		return false
	}
	for i := range length {
		u[from+i] = 1
	}
	return true
}

func (u usedBytes) eachGap(f func(from, to int)) {
	for from := 0; from < len(u); from++ {
		to := from
		for to < len(u) && u[to] == 0 {
			to++
		}
		if to > from {
			f(from, to)
			from = to
		}
	}
}
