//go:build !linux || !(amd64 || arm64)

package sandbox

import (
	"errors"
	"os"
)

var errUnsupported = errors.New("confinement needs Linux on amd64 or arm64")

func become(plan) error { return errUnsupported }

func socketPair() (ours, theirs *os.File, err error) { return nil, nil, errUnsupported }

func (*Watcher) answerAll(*os.File) error { return errUnsupported }
