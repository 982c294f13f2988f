package launch

import (
	"encoding/binary"
	"math/bits"
	"path/filepath"

	"sluice.dev/sluice/internal/protocol/keyspace"
)

// A black box is a file of records, each some 64-bit words and one more that checks them. A supervisor reads two:
// the version, which is the first, and the hash of the node's name with the end of its log, which is at BoxLogWord.
const BoxVersion, BoxLogWord = 4, 6

const boxHeadBytes = 8 * (BoxLogWord + 3)

// BoxCheck changes with any one value, since the factor is odd. It is zero for a record of zeros.
func BoxCheck(values []uint64) (check uint64) {
	for _, value := range values {
		check = bits.RotateLeft64((check^value)*0x9e3779b97f4a7c15, 31)
	}
	return check
}

// BoxRecord returns a record of so many values. One that the disk has damaged, or that the death cut short, is all zeros, and so blames nobody.
func BoxRecord(words []byte, word, count int) []uint64 {
	values := make([]uint64, count+1)
	for i := range values {
		values[i] = binary.LittleEndian.Uint64(words[8*(word+i):])
	}
	if values[count] != BoxCheck(values[:count]) {
		clear(values)
	}
	return values[:count]
}

// LogNext returns a slot below which a node's log was saved, or zero if the remains are not that node's, or do not say.
func (r Remains) LogNext(node string) uint64 {
	if len(r.Box) < boxHeadBytes || BoxRecord(r.Box, 0, 1)[0] != BoxVersion {
		return 0
	}
	if end := BoxRecord(r.Box, BoxLogWord, 2); end[0] == uint64(keyspace.HashOf(node)) {
		return end[1]
	}
	return 0
}

// ReadLogNext is LogNext for the directory of a node that may still run. A record that is just being written reads as zero.
func ReadLogNext(dir, node string) uint64 {
	return Remains{Box: readStart(filepath.Join(dir, BlackBoxFile), boxHeadBytes)}.LogNext(node)
}
