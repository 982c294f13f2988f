package rig

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"
)

const pollInterval = 50 * time.Millisecond

// CLI runs client commands against one cluster.
type CLI struct {
	// Sluice is the program, and Context the cluster's context file.
	Sluice, Context string
}

// ExitError is a command that ran and did not exit with 0.
type ExitError struct {
	Args   []string
	Code   int
	Stderr string
}

func (e *ExitError) Error() string {
	return fmt.Sprintf("sluice %s: exit code %d: %s", strings.Join(e.Args, " "), e.Code, strings.TrimSpace(e.Stderr))
}

// Command prepares a command, for a caller that wants its output as it comes.
func (c CLI) Command(ctx context.Context, args ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, c.Sluice, args...)
	command.Env = append(os.Environ(), "SLUICE_CONTEXT="+c.Context)
	return command
}

// Run runs a command and returns its standard output, even with an *ExitError.
func (c CLI) Run(ctx context.Context, args ...string) ([]byte, error) {
	var stderr bytes.Buffer
	command := c.Command(ctx, args...)
	command.Stderr = &stderr
	stdout, err := command.Output()
	if err != nil && ctx.Err() != nil {
		return stdout, fmt.Errorf("sluice %s: %w: %s", strings.Join(args, " "), context.Cause(ctx), &stderr)
	}
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		return stdout, &ExitError{args, exit.ExitCode(), stderr.String()}
	}
	return stdout, err
}

// JSON runs a command with --json and decodes what it prints.
func JSON[T any](ctx context.Context, c CLI, args ...string) (T, error) {
	var out T
	stdout, err := c.Run(ctx, append(slices.Clone(args), "--json")...)
	if err != nil {
		return out, err
	}
	if err := json.Unmarshal(stdout, &out); err != nil {
		return out, fmt.Errorf("sluice %s printed %q: %w", strings.Join(args, " "), stdout, err)
	}
	return out, nil
}

// Apply creates or changes the fleet that fleetFile, the text of a fleet file, describes.
func (c CLI) Apply(ctx context.Context, fleetFile string) error {
	file, err := os.CreateTemp("", "fleet-*.yaml")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, err = file.WriteString(fleetFile)
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	_, err = c.Run(ctx, "apply", "-f", file.Name())
	return err
}

// Deploy makes a fleet's next release.
func (c CLI) Deploy(ctx context.Context, fleet, program string, flags ...string) error {
	_, err := c.Run(ctx, append([]string{"deploy", fleet, program}, flags...)...)
	return err
}

// Status is the part of `sluice status` that every version prints.
type Status struct {
	Release int    `json:"release"`
	Phase   string `json:"phase"`
	Reason  string `json:"reason"`
	Nodes   int    `json:"nodes"`
	// WarmCopies is nil in an earlier version, as in a fleet that has none.
	WarmCopies *struct {
		Covered float64 `json:"covered"`
	} `json:"warmCopies"`
}

// Ready reports whether the fleet is at rest on its newest release.
func (s Status) Ready() bool { return s.Phase == "Ready" }

// Status describes a fleet.
func (c CLI) Status(ctx context.Context, fleet string) (Status, error) {
	return JSON[Status](ctx, c, "status", fleet)
}

// Await returns a fleet's first status that satisfies done. It outlasts a cluster that does not answer.
func (c CLI) Await(ctx context.Context, fleet string, done func(Status) bool) (Status, error) {
	return Poll(ctx, func() (Status, error) { return c.Status(ctx, fleet) }, done)
}

// Poll repeats look until it succeeds with a value that satisfies done, or ctx ends.
func Poll[T any](ctx context.Context, look func() (T, error), done func(T) bool) (T, error) {
	var last T
	var lastErr error
	for {
		seen, err := look()
		if err == nil && done(seen) {
			return seen, nil
		}
		if ctx.Err() == nil {
			last, lastErr = seen, err
		}
		select {
		case <-time.After(pollInterval):
		case <-ctx.Done():
			return last, errors.Join(fmt.Errorf("%w, having last seen %+v", context.Cause(ctx), last), lastErr)
		}
	}
}
