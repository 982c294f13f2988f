package guests

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"sluice.dev/sluice/internal/base/proc"
	"sluice.dev/sluice/internal/protocol/broker"
	"sluice.dev/sluice/internal/protocol/launch"
	"sluice.dev/sluice/internal/supervisor/sandbox"
)

// V8 takes almost a mebibyte of stack for granted, and maps up to codeBytes for compiled code, which the kernel counts as data.
const stackBytes, codeBytes = 4 << 20, 512 << 20

// Tunnelled is in the environment of a guest whose node makes its connections.
const Tunnelled = "SLUICE_GUEST_TUNNEL=1"

// AsNode changes the command of a node, so that this very program runs as the node of a bundle, and listens for its guests
// at socket. The caller closes the result once the command has started.
func AsNode(cmd *exec.Cmd, socket string) (io.Closer, error) {
	listener, err := broker.Listen(socket)
	cmd.Path, cmd.Args = "/proc/self/exe", append(cmd.Args, launch.BundleCommand)
	launch.Pass(cmd, launch.GuestsFD, listener)
	return listener, err
}

// Server starts the guests of one node.
type Server struct {
	*Program
	// Node is the node's name.
	Node string
	// Allowance, if set, has each guest confined. Such a guest also ends with its context, and with this process.
	Allowance *sandbox.Allowance
	// Watcher, if set too, has guests sealed together with their node.
	Watcher *sandbox.Watcher
	// Count, if set, is kept at the number of running guests that are not confined.
	Count *atomic.Int64

	confined sync.WaitGroup
}

// Serve gives guests to the node that has pid and listens at socket. It returns once ctx and every confined guest have ended.
func (s *Server) Serve(ctx context.Context, socket string, pid int) {
	broker.ServeFiles(ctx, socket, func(ctx context.Context, _ string) ([]broker.File, error) {
		// A supervisor that has adopted the node has its secrets from nowhere else.
		env, err := proc.Environment(pid)
		if err != nil {
			return nil, err
		}
		guest, err := s.Start(ctx, env)
		var files []broker.File
		for _, f := range guest.Files() {
			files = append(files, f)
		}
		return files, err
	})
	s.confined.Wait()
}

// Start starts a guest, given its node's environment.
func (s *Server) Start(ctx context.Context, nodeEnv []string) (launch.Guest, error) {
	if digest, err := s.digest(); err != nil || digest != s.Digest {
		return launch.Guest{}, cmp.Or(err, errors.New("the host's disk has damaged its copy of the app"))
	}
	env := slices.DeleteFunc(slices.Clone(nodeEnv), func(variable string) bool { return strings.HasPrefix(variable, "SLUICE_NODE_") })
	cmd := &exec.Cmd{
		Path: s.NodeJS, Args: slices.Concat([]string{"sluice-guest-" + s.Node}, s.Flags, []string{s.script()}),
		Dir: s.workDir(), Env: append(env, "HOME="+s.workDir(), "TMPDIR="+s.workDir()), SysProcAttr: &syscall.SysProcAttr{Setsid: true},
	}
	pipes, err := connect(cmd)
	if err != nil {
		return launch.Guest{}, err
	}
	if s.Allowance == nil {
		guest, err := pipes.start(cmd)
		if err == nil {
			count := cmp.Or(s.Count, new(atomic.Int64))
			count.Add(1)
			go func() {
				defer count.Add(-1)
				_ = cmd.Wait() // Its node learns that it has ended.
			}()
		}
		return guest, err
	}
	answer, err := s.confine(cmd)
	if err != nil {
		pipes.close()
		return launch.Guest{}, err
	}
	guest, err := pipes.start(cmd)
	s.confined.Go(answer)
	if err == nil {
		s.confined.Go(func() { s.guard(ctx, cmd) })
	}
	return guest, err
}

// confine returns what is to run once cmd has started, or has failed to.
func (s *Server) confine(cmd *exec.Cmd) (answer func(), _ error) {
	limits := s.Allowance.Limits()
	limits.DataBytes += codeBytes
	limits.StackBytes = stackBytes
	// A Node.js that is not the system's has its shared libraries beside its own folder.
	limits.Code = []string{s.codeDir(), filepath.Join(filepath.Dir(s.NodeJS), "..", "lib")}
	limits.Files = s.Files
	// OpenSSL fails if it may not read its settings.
	cmd.Env, cmd.SysProcAttr = append(cmd.Env, "OPENSSL_CONF="+os.DevNull), proc.Tied(syscall.SIGKILL)
	if s.Watcher != nil {
		cmd.Env = append(cmd.Env, "SLUICE_SEAL_MARK="+s.sealMark())
		return s.Watcher.SealAnother(cmd, limits)
	}
	cmd.Env = append(cmd.Env, Tunnelled)
	return func() {}, sandbox.Confine(cmd, limits)
}

func (p *Program) sealMark() string { return filepath.Join(p.codeDir(), "sealed") }

// MarkSealed tells a sealed process's guests that they have no more network.
func (p *Program) MarkSealed() error { return os.MkdirAll(p.sealMark(), 0o700) }

// guard ends a confined guest if it takes too much, or when ctx ends. Its code could undo its leash.
func (s *Server) guard(ctx context.Context, cmd *exec.Cmd) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = cmd.Process.Kill() }) // It fails only if the guest has ended.
	go s.Allowance.Watch(ctx, cmd.Process.Pid, cmd.Dir, func(offence error) {
		slog.Warn("ending a guest", "node", s.Node, "why", offence)
		cancel()
	})
	_ = cmd.Wait() // Its node learns that it has ended.
}
