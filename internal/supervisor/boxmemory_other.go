//go:build !linux

package supervisor

import "os"

func newBoxMemory() *os.File { return nil }
