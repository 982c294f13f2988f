//go:build !linux

package hostcpu

import "errors"

// Read returns the Times so far.
func Read() (Times, error) { return Times{}, errors.ErrUnsupported }
