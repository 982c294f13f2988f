package rig

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"time"
)

const (
	listPatience = 3 * time.Second
	stopPatience = 30 * time.Second
)

// Options describe a cluster on this machine.
type Options struct {
	// Sluice is the program, and Dir the cluster's data: new, or that of a stopped cluster.
	Sluice, Dir  string
	Hosts        int
	StoreLatency time.Duration
	// Listen is the gateway's address. The default is a free port on loopback.
	Listen string
	// Args are further arguments of `sluice up`, and Env adds to its environment.
	Args, Env []string
}

// Cluster is a running `sluice up`.
type Cluster struct {
	CLI
	Dir string
	// Gateway is the address that clients send their requests to.
	Gateway string

	up      *exec.Cmd
	exited  chan struct{}
	exitErr error // set before exited is closed
}

// Up starts a cluster and returns once it is ready. The caller must Stop it: ctx bounds only the start.
func Up(ctx context.Context, o Options) (*Cluster, error) {
	dir, err := filepath.Abs(o.Dir)
	if err != nil {
		return nil, err
	}
	c := &Cluster{CLI: CLI{o.Sluice, filepath.Join(dir, "context.json")}, Dir: dir, Gateway: o.Listen, exited: make(chan struct{})}
	if c.Gateway == "" {
		if c.Gateway, err = ReserveAddress(); err != nil {
			return nil, err
		}
	}
	if err := c.start(o); err != nil {
		return nil, err
	}
	written := func() (os.FileInfo, error) { return os.Stat(c.Context) }
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		<-c.exited
		cancel(errors.New("it exited"))
	}()
	if _, err := Poll(ctx, written, func(os.FileInfo) bool { return true }); err != nil {
		stopErr := c.Stop()
		output, _ := os.ReadFile(c.LogFile())
		return nil, errors.Join(fmt.Errorf("sluice up did not get ready: %w\n%s", context.Cause(ctx), output), stopErr)
	}
	return c, nil
}

func (c *Cluster) start(o Options) error {
	if err := os.MkdirAll(c.Dir, 0o700); err != nil {
		return err
	}
	// The context file appearing is the sign that the cluster is ready.
	if err := os.Remove(c.Context); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	log, err := os.OpenFile(c.LogFile(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	c.up = exec.Command(o.Sluice, append([]string{
		"up", "--dir", c.Dir, "--hosts", strconv.Itoa(o.Hosts), "--listen", c.Gateway, "--store-latency", o.StoreLatency.String(),
	}, o.Args...)...)
	c.up.Env, c.up.Stdout, c.up.Stderr = append(os.Environ(), o.Env...), log, log
	c.up.SysProcAttr = tiedToParent()
	if err := c.up.Start(); err != nil {
		return err
	}
	go func() {
		c.exitErr = c.up.Wait()
		close(c.exited)
	}()
	return nil
}

// LogFile has all that `sluice up` has printed.
func (c *Cluster) LogFile() string { return filepath.Join(c.Dir, "up.log") }

// Stop interrupts the cluster, and returns once none of its processes is left.
// One that `sluice up` fails to end is killed, and reported.
func (c *Cluster) Stop() error {
	var listed []Process
	select {
	case <-c.exited:
		return c.exitErr
	default:
		ctx, cancel := context.WithTimeout(context.Background(), listPatience)
		listed, _ = c.Processes(ctx) // A cluster too broken to answer must still stop.
		cancel()
	}
	ctx, cancel := context.WithTimeout(context.Background(), stopPatience)
	defer cancel()
	var errs []error
	_ = c.up.Process.Signal(syscall.SIGTERM) // It fails only if the process has just exited.
	select {
	case <-c.exited:
	case <-ctx.Done():
		errs = append(errs, c.up.Process.Kill())
		<-c.exited
	}
	if c.exitErr != nil {
		errs = append(errs, fmt.Errorf("sluice up: %w", c.exitErr))
	}
	for _, p := range listed {
		if p.Running() {
			errs = append(errs, fmt.Errorf("sluice up left %s %s running", p.Role, p.Name), p.Kill(ctx))
		}
	}
	return errors.Join(errs...)
}
