package replay

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/node/sealed"
	"sluice.dev/sluice/internal/protocol/bundle"
	"sluice.dev/sluice/internal/protocol/launch"
	"sluice.dev/sluice/internal/protocol/lease"
	"sluice.dev/sluice/internal/protocol/program"
	"sluice.dev/sluice/internal/supervisor/sandbox"
	seals "sluice.dev/sluice/internal/supervisor/sealed"
)

const (
	processName, anyLocalPort = "replay", "127.0.0.1:0"
	// usualInspector is where debuggers look for Node.js.
	usualInspector = "127.0.0.1:9229"
	// noLimit is a time that nobody spends in a debugger.
	noLimit = 365 * 24 * time.Hour
	// startPatience is how long an app may take to start, unless it is inspected.
	startPatience = time.Minute
	// A debugger is looked for after each tracerPoll, and has attachTime to stop every thread.
	tracerPoll, attachTime = 50 * time.Millisecond, time.Second
)

func programIn(home string) string { return filepath.Join(home, "app") }

func saveProgram(p program.Program, home string) error {
	file, err := os.OpenFile(programIn(home), os.O_CREATE|os.O_WRONLY, 0o700)
	if err != nil {
		return err
	}
	_, err = io.Copy(file, p.Contents())
	return errors.Join(err, file.Close())
}

// process is the app, once it takes trials. Patience is how long one may take.
type process struct {
	sealed.Process
	running  *seals.Process
	patience time.Duration
}

func (p process) end() { p.running.End(errors.New("the replay is over")) }

func start(ctx context.Context, o Options, home string, fixedTimes bool) (p process, err error) {
	limits, waitFor := o.File.Limits, startPatience
	spec := seals.Spec{Program: programIn(home), Home: filepath.Join(home, processName), Output: o.Log}
	if o.Inspect {
		limits.Handler, waitFor, spec.Inspect = noLimit, noLimit, inspectorAddress()
	} else if err := sandbox.CheckSeal(); err != nil {
		return p, fmt.Errorf("this machine cannot seal the app, and only --inspect runs it unsealed: %w", err)
	}
	spec.Env = environment(seals.DataDir(spec.Home), o.File.Env)
	spec.Allowance = sandbox.Allowance{MemoryBytes: 2*int64(limits.Memory) + 64<<20, DiskBytes: 2 * int64(limits.Disk)}
	spec.Config = launch.Config{
		Fleet: o.File.Name, FixedTimes: fixedTimes, Node: lease.Node{Name: processName}, Limits: limits.Launch(), Credentials: rpc.Credentials{Token: rand.Text()},
	}
	if err := bundle.PlaceFiles(spec.Program); err != nil {
		return p, err
	}
	if spec.Port, err = net.Listen("tcp", anyLocalPort); err != nil {
		return p, err
	}
	p.Process, p.patience = sealed.Process{Client: rpc.NewClient(spec.Config.Credentials), Addr: spec.Port.Addr().String() + "/" + processName}, limits.Handler
	if p.running, err = seals.Start(ctx, spec); err != nil {
		return p, err
	}
	ctx, cancel := context.WithTimeout(ctx, waitFor)
	defer cancel()
	isBundle := bundle.Is(spec.Program)
	if o.Inspect && isBundle {
		fmt.Fprintln(o.Log, "Waiting for a debugger: attach chrome://inspect, your editor or `node inspect` to the address that follows.")
	}
	if err = p.AwaitStart(ctx); err == nil && o.Inspect && !isBundle {
		fmt.Fprintf(o.Log, "Waiting for a debugger: run `dlv attach %d`, set your breakpoints, and continue.\n", p.running.PID)
		err = awaitTracer(ctx, p.running.PID)
	}
	if err != nil {
		p.end()
		return p, fmt.Errorf("the app has not started: %w", err)
	}
	return p, nil
}

// environment returns this command's, for the secrets that the app may need, with the fleet file's settings.
func environment(dir string, settings map[string]string) []string {
	values := map[string]string{"HOME": dir, "TMPDIR": filepath.Join(dir, "tmp")}
	maps.Copy(values, settings)
	maps.Copy(values, launch.Environment(record.CommitFormat))
	env := os.Environ()
	for name, value := range values {
		env = append(env, name+"="+value) // The last of a name counts.
	}
	return env
}

func inspectorAddress() string {
	if l, err := net.Listen("tcp", usualInspector); err != nil || l.Close() != nil {
		return anyLocalPort
	}
	return usualInspector
}

var untraced = regexp.MustCompile(`(?m)^TracerPid:\s*0$`)

// awaitTracer returns once a debugger has attached. That stops the process until the person lets it continue.
func awaitTracer(ctx context.Context, pid int) error {
	for {
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
		if err != nil {
			return err
		}
		if !untraced.Match(status) {
			return clock.Sleep(ctx, clock.System(), attachTime)
		}
		if err := clock.Sleep(ctx, clock.System(), tracerPoll); err != nil {
			return err
		}
	}
}
