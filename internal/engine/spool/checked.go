package spool

import (
	"errors"
	"hash/crc32"
	"io"
	"io/fs"
)

// pageBytes is the unit in which a spool's file is verified. It divides pieceBytes.
const pageBytes = 4096

// ErrDamaged is in the error of a call that found the disk not to have what was written to it. It says nothing about the cell.
var ErrDamaged = errors.New("the node's disk has damaged a scratch file")

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	crcOfZeros = crc32.Checksum(make([]byte, pageBytes), castagnoli)
)

// sumOf is zero for a page of zeros, so one that was never written needs no entry.
func sumOf(page []byte) uint32 { return crc32.Checksum(page, castagnoli) ^ crcOfZeros }

// checked is a local file that is read and written in whole pages, and returns only what it was given. Beyond its end are zeros.
type checked struct {
	local Local
	sums  []uint32
}

func (c *checked) sumAt(offset int64) uint32 {
	if number := offset / pageBytes; number < int64(len(c.sums)) {
		return c.sums[number]
	}
	return 0
}

func (c *checked) read(pages []byte, at int64) error {
	n, err := c.local.ReadAt(pages, at)
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	clear(pages[n:])
	for i := 0; i < len(pages); i += pageBytes {
		if sumOf(pages[i:i+pageBytes]) != c.sumAt(at+int64(i)) {
			return &fs.PathError{Op: "read", Path: "spool", Err: ErrDamaged}
		}
	}
	return nil
}

// write leaves the pages unreadable if it fails.
func (c *checked) write(pages []byte, at int64) error {
	if _, err := c.local.WriteAt(pages, at); err != nil {
		return err
	}
	first, count := int(at/pageBytes), len(pages)/pageBytes
	c.sums = append(c.sums, make([]uint32, max(first+count-len(c.sums), 0))...)
	for i := range count {
		c.sums[first+i] = sumOf(pages[i*pageBytes:][:pageBytes])
	}
	return nil
}

// cut drops the pages from an offset on.
func (c *checked) cut(at int64) error {
	if kept := at / pageBytes; kept < int64(len(c.sums)) {
		c.sums = c.sums[:kept]
	}
	return c.local.Truncate(at)
}

// pagesAround returns the bounds of the pages that have some bytes.
func pagesAround(at int64, length int) (from, to int64) {
	return at - at%pageBytes, (at + int64(length) + pageBytes - 1) / pageBytes * pageBytes
}

// widen returns the whole pages that a write would leave, and where they begin. It verifies what it keeps of them, or damage would get a fresh sum.
func (c *checked) widen(part []byte, at int64) (pages []byte, from int64, err error) {
	from, to := pagesAround(at, len(part))
	if to-from == int64(len(part)) {
		return part, from, nil
	}
	pages = make([]byte, to-from)
	if from < at {
		err = c.read(pages[:pageBytes], from)
	}
	if err == nil && at+int64(len(part)) < to {
		err = c.read(pages[len(pages)-pageBytes:], to-pageBytes)
	}
	copy(pages[at-from:], part)
	return pages, from, err
}
