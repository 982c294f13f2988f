package proc

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/prometheus/procfs"
)

// Quota returns how many cores' time this process's control groups allow, or zero if they set no limit. GOMAXPROCS rounds that up, to two at least.
func Quota() float64 { return quotaAt(procfs.DefaultMountPoint) }

func quotaAt(procDir string) (least float64) {
	fs, err := procfs.NewFS(procDir)
	if err != nil {
		return 0
	}
	for _, g := range groupsFor(fs, "cpu") {
		if cores := g.quota(); cores > 0 && (least == 0 || cores < least) {
			least = cores
		}
	}
	return least
}

// quota is not above zero for a group without one.
func (g group) quota() float64 {
	var quota, period int64
	if g.version1 {
		quota, period = g.number("cpu.cfs_quota_us", 0), g.number("cpu.cfs_period_us", 0)
	} else {
		text, _ := os.ReadFile(filepath.Join(g.dir, "cpu.max"))
		_, _ = fmt.Sscan(string(text), &quota, &period) // A file that is missing, or says "max", leaves both at zero.
	}
	return float64(quota) / float64(max(period, 1))
}
