package celldb

import "encoding/binary"

// overflowHead is the number of the next page, with which an overflow page begins: https://sqlite.org/fileformat2.html#cell_payload_overflow_pages
const overflowHead = 4

// scrubSlack zeroes what follows a long value in its last overflow page. If the transaction freed that page
// before the value took it, SQLite has left the old bytes there. trunks has the written ones of the list of free pages.
//
// The written free pages must have been zeroed, lest they pass for b-tree pages. Should one be missed, it does no
// harm: a page that a value has taken is also found from that value's own cell, and keeps the most that any cell claims.
func (o *overlay) scrubSlack(h *header, trunks map[int64]bool) {
	if !o.hasTypedPages() {
		return
	}
	ends := map[int64]int{} // of the values, by their pages' offsets
	for offset, page := range o.pages {
		if binary.BigEndian.Uint32(page) == 0 && !trunks[offset] && !h.isPointerMap(offset) {
			ends[offset] = 0
		}
	}
	if len(ends) == 0 {
		return
	}
	layout := pageWalk{usable: int(o.pageSize) - int(h[atReservedBytes])}
	for offset, page := range o.pages {
		if h.isPointerMap(offset) {
			continue
		}
		layout.eachLongValue(page[:layout.usable], offset == 0, func(first uint32, spilled uint64) {
			last, end := o.endOfChain(first, spilled, uint64(layout.usable-overflowHead))
			if known, isLast := ends[last]; isLast {
				ends[last] = max(known, end)
			}
		})
	}
	for offset, end := range ends {
		if end > 0 {
			clear(o.pages[offset][end:layout.usable])
		}
	}
}

// endOfChain returns the offset of a value's last page, and where the value ends in that. The end is zero unless all pages before it are written.
func (o *overlay) endOfChain(number uint32, bytes, room uint64) (last int64, end int) {
	for range len(o.pages) {
		page, written := o.pages[o.offsetOf(number)]
		switch {
		case !written:
			return 0, 0
		case bytes <= room:
			return o.offsetOf(number), overflowHead + int(bytes)
		}
		number, bytes = binary.BigEndian.Uint32(page), bytes-room
	}
	return 0, 0
}

// eachLongValue visits the cells of a b-tree page that have overflow pages. It passes over any other page, and what does not fit.
func (w *pageWalk) eachLongValue(page []byte, isFirst bool, visit func(first uint32, spilled uint64)) {
	head := 0
	if isFirst {
		head = len(header{})
	}
	kind, pointer := page[head], head+8
	switch kind {
	case interiorIndex:
		pointer += 4
	case leafIndex, leafTable:
	default:
		return
	}
	for end := min(pointer+2*int(binary.BigEndian.Uint16(page[head+3:])), len(page)); pointer+2 <= end; pointer += 2 {
		at := min(int(binary.BigEndian.Uint16(page[pointer:])), len(page))
		if length, spilled := w.measure(kind, page[at:]); spilled > 0 && at+length <= len(page) {
			visit(binary.BigEndian.Uint32(page[at+length-4:]), spilled)
		}
	}
}
