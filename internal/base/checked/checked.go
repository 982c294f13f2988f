// Package checked gives small local files a checksum. Such a file is only a memory
// aid, and a process can do without it; but one wrong digit in it would be believed.
package checked

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"os"

	"sluice.dev/sluice/internal/base/atomicfile"
)

// ErrDamaged means that a file is not as it was written.
var ErrDamaged = errors.New("the file is damaged")

type envelope struct {
	Checksum uint32          `json:"crc32"`
	Content  json.RawMessage `json:"content"`
}

// WriteFile replaces a file with value as JSON, as atomicfile.Write does.
func WriteFile[T any](path string, value T, sync bool) error {
	content, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return atomicfile.Write(path, fmt.Appendf(nil, `{"crc32":%d,"content":%s}`, crc32.ChecksumIEEE(content), content), sync)
}

// ReadFile returns what WriteFile wrote, or ErrDamaged.
func ReadFile[T any](path string) (value T, err error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return value, err
	}
	var e envelope
	if json.Unmarshal(data, &e) != nil || len(e.Content) == 0 || e.Checksum != crc32.ChecksumIEEE(e.Content) {
		return value, fmt.Errorf("%s: %w", path, ErrDamaged)
	}
	err = json.Unmarshal(e.Content, &value)
	return value, err
}
