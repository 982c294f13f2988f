//go:build !linux

package hugepages

import "context"

// Merge does nothing but on Linux.
func Merge(context.Context) {}
