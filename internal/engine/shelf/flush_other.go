//go:build !linux

package shelf

// StartFlush implements Disk. Only Linux takes the hint.
func (Dir) StartFlush(string, int64, int64) {}
