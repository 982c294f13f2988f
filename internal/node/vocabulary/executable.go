package vocabulary

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"iter"
	"os"
	"slices"
	"syscall"
	"unicode/utf8"
)

// A Go program's strings lie end to end, so a search of its bytes finds most short names: "/tim" is in "/time", and in "/t" before "image".
// A string begins where the code or the data points, and ends where the next begins.

// executableTexts yields this program's strings, and its fields' names and tags.
func executableTexts(yield func([]byte) bool) {
	path, _ := os.Executable()
	textsOfFile(path)(yield)
}

// textsOfFile yields texts that are valid only until it returns.
func textsOfFile(path string) iter.Seq[[]byte] { return partsOfFile(path, textsIn) }

func partsOfFile(path string, partsOf func(constant []byte) [2][]byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		image, err := mapFile(path)
		if err != nil {
			return
		}
		defer func() { _ = syscall.Munmap(image) }() // It fails only for what is not mapped.
		file, err := elf.NewFile(bytes.NewReader(image))
		if err != nil {
			return
		}
		for constant := range (executable{file, image}).constants {
			for _, text := range partsOf(constant) {
				if len(text) > 0 && !yield(text) {
					return
				}
			}
		}
	}
}

// mapFile costs no memory for a file that is running already.
func mapFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	return syscall.Mmap(int(file.Fd()), 0, int(info.Size()), syscall.PROT_READ, syscall.MAP_PRIVATE)
}

type executable struct {
	*elf.File
	image []byte
}

func (e executable) bytesOf(s *elf.Section) []byte { return e.image[s.Offset:][:s.Size] }

// constants cuts the read-only data at every place that is pointed to.
func (e executable) constants(yield func([]byte) bool) {
	for _, name := range [...]string{".rodata", ".data.rel.ro"} { // A position-independent program has its types in the second.
		if s := e.Section(name); s != nil && !e.cut(s, yield) {
			return
		}
	}
}

func (e executable) cut(readOnly *elf.Section, yield func([]byte) bool) (goOn bool) {
	begins := make([]bool, readOnly.Size+1)
	begins[readOnly.Size] = true
	e.eachAddress(func(address uint64) {
		if at := address - readOnly.Addr; at < readOnly.Size {
			begins[at] = true
		}
	})
	for data, at := e.bytesOf(readOnly), 0; at < len(data); {
		end := at + 1 + slices.Index(begins[at+1:], true)
		if !yield(data[at:end]) {
			return false
		}
		at = end
	}
	return true
}

// eachAddress visits whatever looks like an address in the code and the data.
func (e executable) eachAddress(visit func(uint64)) {
	for _, s := range e.Sections {
		switch {
		case s.Name == ".text" && e.Machine == elf.EM_X86_64:
			eachLEA(e.bytesOf(s), s.Addr, visit)
		case s.Name == ".text" && e.Machine == elf.EM_AARCH64:
			eachADRP(e.bytesOf(s), s.Addr, visit)
		case s.Name == ".rodata", s.Name == ".data", s.Name == ".data.rel.ro":
			for data := e.bytesOf(s); len(data) >= 8; data = data[8:] {
				visit(binary.LittleEndian.Uint64(data))
			}
		}
	}
}

// eachLEA finds amd64's LEA of an address that is relative to the next instruction: REX.W, 0x8D, ModRM and 32 bits.
func eachLEA(code []byte, base uint64, visit func(uint64)) {
	const length = 7
	for at := 0; at+length <= len(code); at++ {
		if code[at+1] == 0x8d && code[at]&0xfb == 0x48 && code[at+2]&0xc7 == 0x05 {
			visit(base + uint64(at+length) + uint64(int32(binary.LittleEndian.Uint32(code[at+3:]))))
		}
	}
}

// eachADRP finds arm64's ADRP, which names a page, followed by the ADD of a place in that page.
func eachADRP(code []byte, base uint64, visit func(uint64)) {
	for at := 0; at+8 <= len(code); at += 4 {
		adrp, add := binary.LittleEndian.Uint32(code[at:]), binary.LittleEndian.Uint32(code[at+4:])
		if adrp&0x9f000000 == 0x90000000 && add&0xffc00000 == 0x91000000 {
			pages := int64(int32(adrp<<8)>>13)<<2 | int64(adrp>>29&3)
			visit((base+uint64(at))&^0xfff + uint64(pages<<12) + uint64(add>>10&0xfff))
		}
	}
}

// textsIn returns a constant that is a string, or the name and the tag of one that describes a field. Tables of numbers have neither.
func textsIn(constant []byte) (texts [2][]byte) {
	const exported, tagged = 1, 2 // These are flags of the runtime's abi.Name.
	if flags := constant[0]; flags&^tagged == exported {
		var rest []byte
		if texts[0], rest = cutCounted(constant[1:]); flags&tagged != 0 {
			texts[1], _ = cutCounted(rest)
		}
	} else {
		texts[0] = bytes.TrimRight(constant, "\x00")
	}
	for i, text := range texts {
		if bytes.ContainsFunc(text, func(r rune) bool { return r < '\t' || r == utf8.RuneError }) {
			texts[i] = nil
		}
	}
	return texts
}

// cutCounted returns the text that follows its length.
func cutCounted(data []byte) (text, rest []byte) {
	length, n := binary.Uvarint(data)
	if n <= 0 || length > uint64(len(data)-n) {
		return nil, nil
	}
	return data[n:][:length], data[n:][length:]
}
