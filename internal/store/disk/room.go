package disk

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// CheckRoom fails with ErrFull if a store in dir would refuse every write.
func CheckRoom(dir string) error {
	usage, err := vfs.Default.GetDiskUsage(dir)
	if err == nil && usage.AvailBytes < reserveBytes {
		return fmt.Errorf("%w: %s has %d MiB free, and the store writes nothing with under %d MiB", ErrFull, dir, usage.AvailBytes>>20, reserveBytes>>20)
	}
	return err
}
