package proc

import "github.com/prometheus/procfs"

// Environment returns the one that a process was started with.
func Environment(pid int) ([]string, error) {
	p, err := procfs.NewProc(pid)
	if err != nil {
		return nil, err
	}
	return p.Environ()
}
