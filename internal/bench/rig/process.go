package rig

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"sluice.dev/sluice/internal/base/proc"
)

// Process is an entry of `sluice ps`. Its methods work only on the machine that runs it.
type Process struct {
	Role    string `json:"role"`
	Name    string `json:"name"`
	Host    string `json:"host"`
	Zone    string `json:"zone"`
	PID     int    `json:"pid"`
	Fleet   string `json:"fleet"`
	Release int    `json:"release"`
	Cells   int    `json:"cells"`
	Dir     string `json:"dir"`
	Leader  bool   `json:"leader"`
	Relay   bool   `json:"relay"`
	// started tells the listed process from a later one that is given its PID.
	started uint64
}

// Processes lists every process of the cluster.
func (c CLI) Processes(ctx context.Context) ([]Process, error) {
	listed, err := JSON[[]Process](ctx, c, "ps")
	for i := range listed {
		stat, _ := proc.ReadStat(listed[i].PID) // It may have ended, or be on another machine.
		listed[i].started = max(stat.Started, 1)
	}
	return listed, err
}

// Nodes lists the nodes of a fleet.
func (c CLI) Nodes(ctx context.Context, fleet string) ([]Process, error) {
	all, err := c.Processes(ctx)
	return slices.DeleteFunc(all, func(p Process) bool { return p.Role != "node" || p.Fleet != fleet }), err
}

// Signal sends a signal to the process. After SIGSTOP it waits for every thread to stop, which on a busy machine takes a while.
func (p Process) Signal(signal syscall.Signal) error {
	if err := pauses.signal(p, signal); err != nil {
		return err
	}
	for deadline := time.Now().Add(stopPatience); signal == syscall.SIGSTOP && !p.stopped(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			return fmt.Errorf("%s %s does not stop", p.Role, p.Name)
		}
	}
	return nil
}

func (p Process) send(signal syscall.Signal) error {
	// To kill(2), lower numbers mean init or whole groups of processes.
	if p.PID <= 1 {
		return fmt.Errorf("%s %s is listed with pid %d", p.Role, p.Name, p.PID)
	}
	err := error(syscall.ESRCH)
	if stat, _ := proc.ReadStat(p.PID); p.started == 0 || p.started == stat.Started {
		err = syscall.Kill(p.PID, signal)
	}
	if err != nil {
		return fmt.Errorf("signal %s %s: %w", p.Role, p.Name, err)
	}
	return nil
}

// stopped reports whether every thread is stopped or has ended.
func (p Process) stopped() bool {
	return !slices.ContainsFunc(proc.Threads(p.PID), func(thread int) bool {
		stat, err := proc.ReadStat(thread)
		return err == nil && !stat.Stopped && !stat.Zombie
	})
}

// Running reports whether the process has yet to exit. A paused process is running.
func (p Process) Running() bool {
	if p.Signal(0) != nil {
		return false
	}
	// An orphan stays a zombie for good where init does not collect them, as in many containers.
	stat, _ := proc.ReadStat(p.PID)
	return !stat.Zombie
}

// AwaitExit returns once the process has exited.
func (p Process) AwaitExit(ctx context.Context) error {
	_, err := Poll(ctx, func() (Process, error) { return p, nil }, func(p Process) bool { return !p.Running() })
	return err
}

// Kill ends the process as a crash would, and returns once it has exited.
func (p Process) Kill(ctx context.Context) error {
	if err := p.Signal(syscall.SIGKILL); err != nil && !errors.Is(err, syscall.ESRCH) {
		return err
	}
	return p.AwaitExit(ctx)
}

// WipeWarmCopies deletes those of all hosts, so that whatever a new node finds has come from the store since.
func (c CLI) WipeWarmCopies(ctx context.Context) error {
	all, err := c.Processes(ctx)
	for _, p := range all {
		if p.Role == "supervisor" && p.Dir != "" {
			_ = os.RemoveAll(filepath.Join(p.Dir, "copies")) // It fails only if the supervisor has just added a file.
		}
	}
	return err
}

// KillAndWipe crashes nodes and destroys their local data. They are frozen
// meanwhile, so that no successor can start before the files are gone.
func KillAndWipe(ctx context.Context, nodes ...Process) error {
	var errs []error
	for _, node := range nodes {
		errs = append(errs, node.Signal(syscall.SIGSTOP))
	}
	for _, node := range nodes {
		_ = os.RemoveAll(node.Dir) // A last write can race with this pass, but not with the next.
	}
	for _, node := range nodes {
		_ = node.Signal(syscall.SIGKILL) // Kill repeats it below, and reports.
	}
	for _, node := range nodes {
		errs = append(errs, node.Kill(ctx), os.RemoveAll(node.Dir))
	}
	return errors.Join(errs...)
}
