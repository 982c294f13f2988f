//go:build !linux

package supervisor

import "os"

func writeOut(file *os.File) error { return file.Sync() }
