//go:build !linux

package direct

import "os"

// ReadCached reads nothing. Only Linux can say what it has in memory.
func ReadCached(*os.File, []byte, int64) bool { return false }

// NoReadAhead does nothing.
func NoReadAhead(*os.File) {}

// ReadAhead does nothing.
func ReadAhead(*os.File, int64, int64) {}
