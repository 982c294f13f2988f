// Package checked gives small local files a checksum. Such a file is only a memory
// aid, and a process can do without it; but one wrong digit in it would be believed.
package checked

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
)

// ErrDamaged means that a file is not as it was written.
var ErrDamaged = errors.New("the file is damaged")

type envelope struct {
	Checksum uint32          `json:"crc32"`
	Content  json.RawMessage `json:"content"`
}

// WriteFile replaces a file with value as JSON. A reader sees the old file or the
// new one. With sync, a loss of power cannot leave a torn one either.
func WriteFile[T any](path string, value T, sync bool) error {
	content, err := json.Marshal(value)
	if err != nil {
		return err
	}
	file, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path)+"-*")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	if _, err = fmt.Fprintf(file, `{"crc32":%d,"content":%s}`, crc32.ChecksumIEEE(content), content); err == nil && sync {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), path)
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
