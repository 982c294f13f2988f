package bench

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"sluice.dev/sluice/internal/base/proc"
	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// sickness is how long a slow host stays so: past the time in which it must be emptied.
const sickness = 30 * time.Second

// slowHost stops the victim's host for four fifths of each second.
func slowHost(ctx context.Context, i injection) error {
	at := slices.IndexFunc(i.processes, func(p rig.Process) bool { return isSupervisor(p) && p.Host == i.victim.Host })
	if at < 0 {
		return fmt.Errorf("the supervisor of %s is not listed", i.victim.Host)
	}
	supervisor := i.processes[at]
	sick, cancel := context.WithTimeout(ctx, sickness)
	defer cancel()
	defer rig.Stutter(sick, func() []rig.Process {
		processes := []rig.Process{supervisor}
		for _, r := range proc.Residents(filepath.Dir(supervisor.Dir)) {
			processes = append(processes, rig.Process{Role: "node", PID: r.ID.PID})
		}
		return processes
	})()
	i.timeEmptying(sick)
	return ctx.Err()
}

// starvedHost leaves the victim's host one core, which it shares with twelve busy loops.
func starvedHost(ctx context.Context, i injection) error {
	const loops = 12
	sick, cancel := context.WithTimeout(ctx, sickness)
	defer cancel()
	processes := slices.Clone(i.processes)
	for range loops {
		loop := exec.CommandContext(sick, "sh", "-c", "while kill -0 $PPID; do :; done") // It ends with the benchmark.
		loop.SysProcAttr = &syscall.SysProcAttr{Setsid: true}                            // Linux may share a core out by sessions.
		if err := loop.Start(); err != nil {
			return err
		}
		go func() { _ = loop.Wait() }() // It is killed.
		processes = append(processes, rig.Process{PID: loop.Process.Pid, Host: i.victim.Host})
	}
	release, err := rig.ShareCore(processes, func(p rig.Process) bool { return p.Host == i.victim.Host })
	if err != nil {
		return err
	}
	i.timeEmptying(sick)
	return errors.Join(ctx.Err(), release())
}

// timeEmptying times how soon the victim's host is named and emptied, and returns when it is no longer sick.
func (i injection) timeEmptying(sick context.Context) {
	began := time.Now()
	_, err := rig.Poll(sick, func() ([]fleet.HostStatus, error) { return rig.JSON[[]fleet.HostStatus](sick, i.cli, "hosts") }, func(hosts []fleet.HostStatus) bool {
		return slices.ContainsFunc(hosts, func(h fleet.HostStatus) bool { return h.Name == i.victim.Host && h.Slow != "" })
	})
	if err == nil {
		i.result.add("named_s", "until the host was named", time.Since(began).Seconds())
	}
	_, err = rig.Poll(sick, func() ([]rig.Process, error) { return i.cli.Processes(sick) }, func(all []rig.Process) bool {
		return !slices.ContainsFunc(all, func(p rig.Process) bool { return p.Host == i.victim.Host && p.Cells > 0 })
	})
	if err == nil {
		i.result.headline("emptied_s", "until the host served nothing", time.Since(began).Seconds())
	} else {
		i.result.missf("%s was not named and emptied in %v", i.victim.Host, sickness)
	}
	<-sick.Done()
}
