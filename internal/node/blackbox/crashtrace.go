package blackbox

import (
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"runtime/debug"
	"strconv"

	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/launch"
)

const (
	// TaskLabel marks the goroutines of a task, and those that it starts, with the hash of its cell.
	TaskLabel = "sluice_task"
)

var (
	// The first goroutine of a trace is the one that failed. Number 0 is the runtime's own.
	failedGoroutine = regexp.MustCompile(`(?m)^goroutine [1-9].*$`)
	labelledTask    = regexp.MustCompile(TaskLabel + `"?: "?(\d+)`)
	// Code 0 means that a process sent the signal, as kill -QUIT does.
	sentSignal = regexp.MustCompile(`\ASIG\w+: .*\nPC=.* sigcode=0\b`)
)

// TraceCrashes has the runtime leave its last words beside the black box, with the goroutines' labels.
func TraceCrashes(dir string) {
	f, err := os.OpenFile(filepath.Join(dir, launch.CrashTraceFile), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err == nil {
		defer f.Close()
		err = debug.SetCrashOutput(f, debug.CrashOptions{})
	}
	if err == nil {
		err = os.Setenv("GODEBUG", os.Getenv("GODEBUG")+",tracebacklabels=1")
	}
	if err != nil {
		slog.Warn("a task that crashes this node will not be told from the others", "error", err)
	}
}

// Death is what is known of how a node ended.
type Death struct {
	// killed says that, for all that is known, it was ended from outside.
	killed bool
	// traced says that the runtime named a goroutine. task is that goroutine's cell if it belonged to a task.
	traced bool
	task   keyspace.Hash
}

// blame picks, from the cells in which code was running, those that may have caused the death.
func (d Death) blame(handlers, tasks map[keyspace.Hash]EventID, overMemory bool) map[keyspace.Hash]EventID {
	switch {
	case d.killed && !overMemory:
		return nil
	case d.task != 0:
		return map[keyspace.Hash]EventID{d.task: 0} // No event takes this strike back.
	case d.traced:
		return handlers
	}
	all := maps.Clone(tasks)
	maps.Copy(all, handlers)
	return all
}

// ReadDeath adds what a node's trace shows, if it left one, to what its supervisor saw.
func ReadDeath(dir string, killed bool) Death { return deathOf(launch.ReadRemains(dir, killed)) }

func deathOf(r launch.Remains) Death {
	failed := failedGoroutine.Find(r.Trace)
	if sent := sentSignal.Match(r.Trace); sent || failed == nil {
		return Death{killed: r.Killed || sent}
	}
	d := Death{traced: true}
	if label := labelledTask.FindSubmatch(failed); label != nil {
		hash, _ := strconv.ParseUint(string(label[1]), 10, 64) // A wrong label blames no real cell.
		d.task = keyspace.Hash(hash)
	}
	return d
}
