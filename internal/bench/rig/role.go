package rig

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"
)

// role is a process of a cluster that `sluice up` does not keep.
type role struct {
	name    string
	process *exec.Cmd
	exited  context.Context
	stop    syscall.Signal
}

// startRole runs a command of sluice, which the signal stop ends, and returns once ready succeeds.
func startRole(ctx context.Context, command *exec.Cmd, logFile string, stop syscall.Signal, ready func(context.Context) error) (*role, error) {
	log, err := os.Create(logFile)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	command.Stdout, command.Stderr, command.SysProcAttr = log, log, tiedToParent()
	if err := command.Start(); err != nil {
		return nil, err
	}
	exited, exit := context.WithCancelCause(context.WithoutCancel(ctx))
	go func() { exit(command.Wait()) }()
	r := &role{"sluice " + command.Args[1], command, exited, stop}

	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(exited, cancel)()
	if _, err := Poll(ctx, func() (struct{}, error) { return struct{}{}, ready(ctx) }, func(struct{}) bool { return true }); err != nil {
		output, _ := os.ReadFile(logFile)
		return nil, errors.Join(fmt.Errorf("%s did not get ready: %w\n%s", r.name, err, output), r.Stop())
	}
	return r, nil
}

// PID is that of the process.
func (r *role) PID() int { return r.process.Process.Pid }

// Stop returns once the process has ended.
func (r *role) Stop() error {
	_ = r.process.Process.Signal(r.stop) // It fails only if the process has exited.
	<-r.exited.Done()
	if err := context.Cause(r.exited); !errors.Is(err, context.Canceled) {
		return fmt.Errorf("%s: %w", r.name, err)
	}
	return nil
}
