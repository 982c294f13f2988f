package hostcpu

import (
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// Read returns the Times so far.
func Read() (sum Times, _ error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return sum, err
	}
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return sum, err
	}
	stat, err := proc.Stat()
	for number, core := range stat.CPU {
		if allowed.IsSet(int(number)) {
			idle := core.Idle + core.Iowait
			sum.idle += idle
			sum.all += idle + core.User + core.Nice + core.System + core.IRQ + core.SoftIRQ + core.Steal // User includes guests' time.
		}
	}
	return sum, err
}
