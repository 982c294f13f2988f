package bench

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"sluice.dev/sluice/internal/base/proc"
	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// sickness is how long a slow host stays so: past the time in which it must be emptied.
const sickness = 30 * time.Second

// slowHost stops the victim's host for four fifths of each second, and times how soon it is named and emptied.
func slowHost(ctx context.Context, i injection) error {
	at := slices.IndexFunc(i.processes, func(p rig.Process) bool { return isSupervisor(p) && p.Host == i.victim.Host })
	if at < 0 {
		return fmt.Errorf("the supervisor of %s is not listed", i.victim.Host)
	}
	supervisor, began := i.processes[at], time.Now()
	sick, cancel := context.WithTimeout(ctx, sickness)
	defer cancel()
	defer rig.Stutter(sick, func() []rig.Process {
		processes := []rig.Process{supervisor}
		for _, r := range proc.Residents(filepath.Dir(supervisor.Dir)) {
			processes = append(processes, rig.Process{Role: "node", PID: r.ID.PID})
		}
		return processes
	})()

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
	return ctx.Err()
}
