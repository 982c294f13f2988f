// Package rig drives a real cluster from outside, through the public interface
// alone, so that benchmarks and tests see what a user sees.
package rig

import (
	"context"
	"fmt"
	"os/exec"
)

// Build compiles the package pkg of the tree at source into the file out, an absolute path.
func Build(ctx context.Context, source, pkg, out, ldflags string, flags ...string) error {
	args := append([]string{"build", "-buildvcs=false", "-ldflags", "-s -w " + ldflags, "-o", out}, flags...)
	build := exec.CommandContext(ctx, "go", append(args, pkg)...)
	build.Dir = source
	if output, err := build.CombinedOutput(); err != nil {
		return fmt.Errorf("build %s: %w\n%s", pkg, err, output)
	}
	return nil
}

// BuildSluice compiles the sluice program.
func BuildSluice(ctx context.Context, source, out string) error {
	return Build(ctx, source, "./cmd/sluice", out, "")
}

// Notes is one build of the example app.
type Notes struct {
	// Version is what it answers in Notes-Version.
	Version string
	// Fault, unless empty, makes it a bad release.
	Fault string
	// Migration, unless empty, is a further one. It has no single quote.
	Migration string
}

// LinkerFlags returns the flags that select the build.
func (n Notes) LinkerFlags() string {
	flags := fmt.Sprintf("-X main.version=%s -X main.fault=%s", n.Version, n.Fault)
	if n.Migration != "" {
		flags += fmt.Sprintf(" -X 'main.migration=%s'", n.Migration)
	}
	return flags
}

// BuildNotes compiles the example app.
func BuildNotes(ctx context.Context, source, out string, n Notes) error {
	return Build(ctx, source, "./examples/notes", out, n.LinkerFlags())
}
