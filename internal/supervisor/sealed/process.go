// Package sealed runs a program that can reach nothing once it has started, and passes it calls from the fleet's nodes.
//
// Its output stays in memory, and its directory goes when it ends, since both may hold users' data.
package sealed

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"

	"sluice.dev/sluice/internal/base/proc"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/base/unixsocket"
	"sluice.dev/sluice/internal/protocol/launch"
	"sluice.dev/sluice/internal/supervisor/guests"
	"sluice.dev/sluice/internal/supervisor/sandbox"
)

// Spec describes a process to run.
type Spec struct {
	Program string
	// Home is made for the process, and deleted after it. Its own directory is DataDir(Home).
	Home string
	Env  []string
	// Config is cut down to what a sealed process may know. Its Credentials guard Port.
	Config    launch.Config
	Allowance sandbox.Allowance
	// Port takes calls under the path /NAME. It is closed when the process has ended, or could not start.
	Port net.Listener
	// KeptOutput is how many of its last bytes of output are kept.
	KeptOutput int
	// Offline takes the network away before the program starts, and so from each twin too.
	Offline bool
	// Output and Inspect are for a replay on a person's own machine. Output, if set, takes all that the process prints. Inspect, if set, leaves
	// the sandbox out, since that would keep a debugger out too. It is the address at which a bundle's guest waits for one.
	Output  io.Writer
	Inspect string
}

// DataDir is the one directory that a process can use.
func DataDir(home string) string { return filepath.Join(home, "data") }

func socketPath(home string) string { return filepath.Join(home, "calls") }

func guestsPath(home string) string { return filepath.Join(home, "guests") }

// Process is a program that has been started.
type Process struct {
	PID     int
	watcher *sandbox.Watcher
	calls   *relay
	// guests is set if the program is a bundle.
	guests *guests.Program
	output tail
	// dismiss ends wanted, and so the process. end is for what the process itself has done.
	wanted, life context.Context
	dismiss, end context.CancelCauseFunc
	// done is closed once exit is set, and nothing is left of the process.
	done chan struct{}
	exit string
}

// Start runs a program until it exits, End is called or ctx ends.
func Start(ctx context.Context, spec Spec) (*Process, error) {
	p, err := start(ctx, spec, "/"+spec.Config.Node.Name)
	if err != nil {
		return nil, errors.Join(err, spec.Port.Close())
	}
	return p, nil
}

// start runs a process that takes calls under a prefix. A twin has no Port.
func start(ctx context.Context, spec Spec, prefix string) (*Process, error) {
	wanted, dismiss := context.WithCancelCause(ctx)
	ctx, end := context.WithCancelCause(wanted)
	p := &Process{output: tail{keep: spec.KeptOutput}, wanted: wanted, life: ctx, dismiss: dismiss, end: end, done: make(chan struct{})}
	cmd, err := p.spawn(ctx, spec)
	if err != nil {
		dismiss(err)
		return nil, errors.Join(err, sandbox.RemoveTree(spec.Home))
	}
	p.PID, p.calls = cmd.Process.Pid, newRelay(prefix, socketPath(spec.Home), p.watcher, p.guests)
	go p.run(ctx, cmd, spec)
	return p, nil
}

func (p *Process) spawn(ctx context.Context, spec Spec) (*exec.Cmd, error) {
	dir, c := DataDir(spec.Home), spec.Config
	if err := os.MkdirAll(filepath.Join(dir, "tmp"), 0o700); err != nil {
		return nil, err
	}
	config, err := pipeOf(launch.Config{FleetID: c.FleetID, Fleet: c.Fleet, Depth: c.Depth, FixedTimes: c.FixedTimes, Node: c.Node, Limits: c.Limits, Dir: dir})
	if err != nil {
		return nil, err
	}
	defer config.Close()
	socket, err := unixsocket.ListenFile("unix", socketPath(spec.Home))
	if err != nil {
		return nil, err
	}
	defer socket.Close()
	cmd := exec.CommandContext(ctx, spec.Program)
	cmd.Args, cmd.Dir, cmd.Env = []string{"sluice-sealed-" + c.Node.Name}, dir, append(spec.Env, launch.EnvSealed+"=1")
	cmd.Stdout, cmd.Stderr, cmd.ExtraFiles = &p.output, &p.output, []*os.File{config, socket}
	if spec.Output != nil {
		cmd.Stdout, cmd.Stderr = spec.Output, spec.Output
	}
	cmd.SysProcAttr = proc.Tied(syscall.SIGKILL)
	if p.guests, err = guests.Prepare(spec.Program, dir, c.Limits); err != nil {
		return nil, err
	}
	if p.guests != nil {
		listener, err := guests.AsNode(cmd, guestsPath(spec.Home))
		if err != nil {
			return nil, err
		}
		defer listener.Close()
	}
	if spec.Inspect != "" {
		p.leaveOpen(cmd, spec.Inspect)
	} else if p.watcher, err = sandbox.Seal(cmd, spec.Allowance.Limits()); err != nil {
		return nil, err
	}
	if spec.Offline {
		if p.watcher.Shut(); p.guests != nil {
			err = p.guests.MarkSealed()
		}
	}
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		p.watcher.Close()
		return nil, err
	}
	return cmd, nil
}

// leaveOpen gives the process a watcher that sees nothing.
func (p *Process) leaveOpen(cmd *exec.Cmd, addr string) {
	p.watcher, cmd.Env = new(sandbox.Watcher), append(cmd.Env, launch.EnvInspected+"=1")
	if p.guests != nil {
		cmd.Env = append(cmd.Env, p.guests.Inspect(addr))
	}
}

// pipeOf returns a pipe that holds config. That is far smaller than a pipe's buffer.
func pipeOf(config launch.Config) (*os.File, error) {
	readEnd, writeEnd, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	if err := errors.Join(json.NewEncoder(writeEnd).Encode(config), writeEnd.Close()); err != nil {
		return nil, errors.Join(err, readEnd.Close())
	}
	return readEnd, nil
}

var errExited = errors.New("it has exited")

func (p *Process) run(ctx context.Context, cmd *exec.Cmd, spec Spec) {
	defer close(p.done)
	var work sync.WaitGroup
	server := &guests.Server{Program: p.guests, Node: spec.Config.Node.Name}
	if spec.Inspect == "" {
		server.Allowance, server.Watcher = &spec.Allowance, p.watcher
		work.Go(func() { _ = p.watcher.Run() }) // If it fails, so does each attempt. A helper that has failed says why in its output.
		work.Go(func() { spec.Allowance.Watch(ctx, p.PID, cmd.Dir, p.end) })
	}
	if spec.Port != nil {
		work.Go(func() {
			calls := &twins{life: ctx, spec: spec, own: p.calls, place: make(chan struct{}, 1)}
			p.end(rpc.Serve(ctx, spec.Port, spec.Config.Credentials, calls))
			calls.close()
			_ = spec.Port.Close() // Serve leaves it open if it could not begin.
		})
	}
	if p.guests != nil {
		work.Go(func() { server.Serve(ctx, guestsPath(spec.Home), p.PID) })
	}
	_ = cmd.Wait() // Its state says how it ended.
	p.end(errExited)
	p.exit = cmd.ProcessState.String()
	if cause := context.Cause(ctx); !errors.Is(cause, errExited) {
		p.exit = fmt.Sprint("ended by its host: ", cause)
	}
	work.Wait()
	p.calls.close()
	p.watcher.Close()
	if err := sandbox.RemoveTree(spec.Home); err != nil {
		p.exit += fmt.Sprint(", and its files are left: ", err)
	}
}

// End returns once nothing is left of the process. The cause goes into Exit.
func (p *Process) End(cause error) {
	p.dismiss(cause)
	<-p.done
}

// Dismissed reports whether End has been called, or the host is stopping.
func (p *Process) Dismissed() bool { return p.wanted.Err() != nil }

// Serves reports whether the process still has its port.
func (p *Process) Serves() bool { return p.life.Err() == nil }

// ReachedOut counts its attempts that were refused.
func (p *Process) ReachedOut() int64 { return p.watcher.Attempts() }

// Exit says how the process ended, and returns the end of its output. Both are empty while it runs.
// A process that has served may have printed users' data, so its output is not returned.
func (p *Process) Exit() (how string, output []byte) {
	select {
	case <-p.done:
		if p.calls.served.Load() {
			return p.exit, nil
		}
		return p.exit, p.output.last()
	default:
		return "", nil
	}
}

// tail keeps the end of what one goroutine writes to it.
type tail struct {
	keep  int
	bytes []byte
}

func (t *tail) Write(more []byte) (int, error) {
	if t.bytes = append(t.bytes, more...); len(t.bytes) > 2*t.keep {
		t.bytes = append(t.bytes[:0], t.last()...)
	}
	return len(more), nil
}

func (t *tail) last() []byte { return t.bytes[max(len(t.bytes)-t.keep, 0):] }
