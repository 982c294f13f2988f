//go:build !linux

package proc

import (
	"errors"
	"os"
)

// Leash needs Linux.
func Leash(*os.File, int) error { return errors.ErrUnsupported }
