package celldb

import (
	"cmp"
	"encoding/binary"
	"errors"

	"sluice.dev/sluice/internal/engine/patch"
)

// The free pages are listed in a chain of trunk pages. Each has the next one's number, a count, and that many leaves' numbers:
// https://sqlite.org/fileformat2.html#the_freelist
const trunkHead = 8

var errFreelist = errors.New("the database's list of free pages is corrupt")

// scrub zeroes what a committed transaction has freed. It returns the offsets of the pages that
// were freed without being written, which it does not read. found is the header as it was before.
func (o *overlay) scrub(found *header) (freed []int64, err error) {
	first, written := o.pages[0]
	if !written {
		return nil, nil
	}
	h := (*header)(first)
	o.scrubTrees(h)
	if found.uint32(atFreePages) == 0 {
		h[atScrubbed] = 1
	}
	// SQLite lists a page that it frees in the first trunk, or makes it the first. So only the written start of the chain is news.
	var leaves []int64
	trunks := map[int64]bool{}
	rest := h.uint32(atFirstTrunk)
	for range len(o.pages) {
		trunk, written := o.pages[o.offsetOf(rest)]
		if !written {
			break
		}
		trunks[o.offsetOf(rest)] = true
		count := len(leaves)
		if rest, leaves, err = o.readTrunk(trunk, leaves); err != nil {
			return nil, err
		}
		clear(trunk[trunkHead+4*(len(leaves)-count):])
	}
	var wasFree map[int64]bool
	if len(leaves) > 0 {
		wasFree, err = o.formerLeaves(found.uint32(atFirstTrunk))
	}
	for _, leaf := range leaves {
		if page, written := o.pages[leaf]; written {
			clear(page)
		} else if !wasFree[leaf] {
			freed = append(freed, leaf)
		}
	}
	o.scrubSlack(h, trunks)
	return freed, err
}

// scrubAll returns the patch that zeroes all the free pages of a file that has not been written to.
func (o *overlay) scrubAll() (*patch.Patch, error) {
	for number, link := uint32(1), atFirstTrunk; number != 0; link = 0 {
		page, offset := make([]byte, o.pageSize), o.offsetOf(number)
		if _, seen := o.pages[offset]; seen || offset >= o.size {
			return nil, errFreelist
		}
		if err := o.readBase(page, offset); err != nil {
			return nil, err
		}
		if _, err := o.WriteAt(page, offset); err != nil {
			return nil, err
		}
		number = binary.BigEndian.Uint32(page[link:])
	}
	freed, err := o.scrub(new(header)) // As if they had all just been freed.
	if err != nil {
		return nil, err
	}
	p, err := o.patch(freed)
	return &p, err
}

func (o *overlay) offsetOf(page uint32) int64 { return (int64(page) - 1) * o.pageSize }

// readTrunk returns the next trunk's number, and appends the offsets of this one's leaves.
func (o *overlay) readTrunk(trunk []byte, leaves []int64) (uint32, []int64, error) {
	count := int64(binary.BigEndian.Uint32(trunk[4:]))
	if trunkHead+4*count > o.pageSize {
		return 0, nil, errFreelist
	}
	for i := range count {
		leaf := o.offsetOf(binary.BigEndian.Uint32(trunk[trunkHead+4*i:]))
		if leaf <= 0 || leaf >= o.size {
			return 0, nil, errFreelist
		}
		leaves = append(leaves, leaf)
	}
	return binary.BigEndian.Uint32(trunk), leaves, nil
}

// formerLeaves returns the leaves that the first trunk had in the base. Those are zero already.
func (o *overlay) formerLeaves(first uint32) (map[int64]bool, error) {
	if first == 0 {
		return nil, nil
	}
	trunk := make([]byte, o.pageSize)
	if err := o.readBase(trunk, o.offsetOf(first)); err != nil {
		return nil, err
	}
	_, leaves, _ := o.readTrunk(trunk, nil) // If the file has been cut since, they are only zeroed again.
	wasFree := make(map[int64]bool, len(leaves))
	for _, leaf := range leaves {
		wasFree[leaf] = true
	}
	return wasFree, nil
}

// scrubTrees zeroes the gap in the middle of each written b-tree page, where SQLite leaves copies of the rows that it moves:
// https://sqlite.org/fileformat2.html#b_tree_pages
func (o *overlay) scrubTrees(h *header) {
	if !o.hasTypedPages() {
		return
	}
	for offset, page := range o.pages {
		start := 0
		if offset == 0 {
			start = len(h)
		}
		tree := page[start:]
		switch tree[0] {
		case leafIndex, leafTable:
			start += 8
		case interiorIndex, interiorTable:
			start += 12
		default:
			continue
		}
		start += 2 * int(binary.BigEndian.Uint16(tree[3:]))
		end := cmp.Or(int(binary.BigEndian.Uint16(tree[5:])), 1<<16)
		if start < end && end <= len(page) && !h.isPointerMap(offset) {
			clear(page[start:end])
		}
	}
}

// hasTypedPages reports whether a page's first byte shows if it is a b-tree's.
func (o *overlay) hasTypedPages() bool {
	// Overflow and trunk pages begin with a page number, whose first byte could be a type's from here on.
	const fewestAmbiguous = 2 << 24
	return o.size/o.pageSize < fewestAmbiguous
}

// isPointerMap finds the pages that only a file with auto_vacuum has, and that have no type:
// https://sqlite.org/fileformat2.html#pointer_map_or_ptrmap_pages
func (h *header) isPointerMap(offset int64) bool {
	const lockByte = 1 << 30 // Its page is skipped.
	size := h.pageSize()
	period := (size-int64(h[atReservedBytes]))/5 + 1
	due := func(offset int64) bool { return offset/size%period == 1 }
	return h.uint32(atLargestRoot) != 0 && (due(offset) || offset == lockByte+size && due(lockByte))
}
