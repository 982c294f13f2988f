package rig

import (
	"context"
	"errors"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"
)

// Usage is what a process had used at some time, by the kernel's count.
type Usage struct {
	At  time.Time
	CPU time.Duration
	// Memory is the most that it has had. From another machine it is what it has now.
	Memory int64
}

// Usage reads Linux's /proc.
func (p Process) Usage() (Usage, error) {
	process, err := procfs.NewProc(p.PID)
	if err != nil {
		return Usage{}, err
	}
	stat, statErr := process.Stat()
	status, statusErr := process.NewStatus()
	return Usage{time.Now(), seconds(stat.CPUTime()), int64(status.VmHWM)}, errors.Join(statErr, statusErr)
}

// Usage asks a process on any machine for its metrics, which takes the cluster file. A store does not answer.
func (c CLI) Usage(ctx context.Context, p Process) (Usage, error) {
	metrics, err := c.Run(ctx, "cluster", "metrics", p.Role+"/"+p.Name)
	if err != nil {
		return Usage{}, err
	}
	cpu, cpuErr := sample(string(metrics), "process_cpu_seconds_total")
	memory, memoryErr := sample(string(metrics), "process_resident_memory_bytes")
	guestsCPU, _ := sample(string(metrics), "guest_cpu_seconds_total") // Only the node of a bundle has it.
	return Usage{time.Now(), seconds(cpu + guestsCPU), int64(memory)}, errors.Join(cpuErr, memoryErr)
}

// sample finds a metric without labels in Prometheus's text format.
func sample(metrics, name string) (float64, error) {
	for line := range strings.Lines(metrics) {
		if value, ok := strings.CutPrefix(line, name+" "); ok {
			return strconv.ParseFloat(strings.TrimSpace(value), 64)
		}
	}
	return 0, errors.New("its metrics lack " + name)
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }
