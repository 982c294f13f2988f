// Package sandbox runs a program that nobody has reviewed. It needs no privilege.
//
// Landlock confines the program to its own directory. A seccomp filter lets through
// only the system calls that a server needs, which leaves it no way to make a socket
// or a process, or to touch another process. It keeps the descriptors that it is given.
//
// Both must be applied between fork and exec, where Go runs no code. So the calling
// program runs itself as a helper, which this package's init turns into the target.
package sandbox

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync"
)

const (
	helperName = "sluice-confine"
	planEnv    = "SLUICE_CONFINE"
	// disguise goes before the name of each of the program's variables. They are not in the plan, since the kernel bounds each variable's size.
	disguise = "SLUICE_FOR_PROGRAM_"
)

// Limits are those that the kernel enforces. Zero is no limit.
type Limits struct {
	// DataBytes bounds private writable memory, whether or not it is in use.
	DataBytes uint64
	// FileBytes bounds each file.
	FileBytes uint64
	// StackBytes, unless zero, replaces a bound that suits Go.
	StackBytes uint64
	// Code has further folders that the program may read and load, if they exist.
	Code []string
	// Files, unless empty, is such a folder that it may also list.
	Files string
	// KeepPriority leaves the program its parent's claim on the processors. Otherwise it gets about a tenth of that.
	KeepPriority bool
}

// plan is what the helper is told. With no Path it confines itself and exits.
type plan struct {
	Limits
	Path, Dir string
	Args      []string
	Env       []string `json:"-"`
	// WatcherFD, unless zero, is a socket on which the helper sends the descriptor that reports attempts to reach out.
	WatcherFD int
}

func init() {
	if len(os.Args) != 1 || os.Args[0] != helperName {
		return
	}
	// During init this goroutine is locked to the main thread, the one that survives exec.
	var p plan
	err := json.Unmarshal([]byte(os.Getenv(planEnv)), &p)
	for _, variable := range os.Environ() {
		if variable, disguised := strings.CutPrefix(variable, disguise); disguised {
			p.Env = append(p.Env, variable)
		}
	}
	if err == nil {
		err = become(p)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(126)
	}
	os.Exit(0)
}

// Confine changes cmd so that its program can use only cmd.Dir. The environment
// reaches only the confined program: in the helper it could load code.
func Confine(cmd *exec.Cmd, limits Limits) error { return confine(cmd, limits, 0) }

func confine(cmd *exec.Cmd, limits Limits, watcherFD int) error {
	encoded, err := json.Marshal(plan{Limits: limits, Path: cmd.Path, Dir: cmd.Dir, Args: cmd.Args, WatcherFD: watcherFD})
	env := []string{planEnv + "=" + string(encoded)}
	for _, variable := range cmd.Env {
		env = append(env, disguise+variable)
	}
	cmd.Path, cmd.Args, cmd.Env = "/proc/self/exe", []string{helperName}, env
	return err
}

// Check says why this machine cannot confine a program, if it cannot. It finds out by trying.
func Check() error { return check() }

var check = sync.OnceValue(func() error {
	var cmd exec.Cmd
	if err := Confine(&cmd, Limits{}); err != nil {
		return err
	}
	return try(&cmd)
})

// try runs a helper that has no program.
func try(cmd *exec.Cmd) error {
	output, err := cmd.CombinedOutput()
	if err != nil && len(output) > 0 {
		return fmt.Errorf("%s", bytes.TrimSpace(output))
	}
	return err
}
