//go:build !linux

package hostcpu

import "errors"

func read() (times, error) { return times{}, errors.ErrUnsupported }
