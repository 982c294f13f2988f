// Package cli is the sluice command. Results go to stdout, and all else to stderr.
package cli

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/controller/admin"
	"sluice.dev/sluice/internal/protocol/launch"
)

const (
	exitFailed   = 1
	exitBadInput = 2
)

const (
	clusterGroup = "Run a cluster:"
	benchGroup   = "Try and measure:"
)

// Main runs the command line and returns its exit code. The first interrupt ends
// the command's context, and the second the process.
func Main() int {
	if len(os.Args) == 2 && os.Args[1] == launch.BundleCommand {
		return runBundleNode()
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop)

	root := newRoot()
	ran := false
	noteRun(root, &ran)
	cmd, err := root.ExecuteContextC(ctx)
	if err == nil {
		return 0
	}
	for line := range strings.Lines("sluice: " + err.Error()) {
		fmt.Fprintln(os.Stderr, printableLine(line))
	}
	if !ran {
		fmt.Fprintf(os.Stderr, "Usage: %s\nSee '%s --help'.\n", cmd.UseLine(), cmd.CommandPath())
	}
	if !ran || isBadInput(err) {
		return exitBadInput
	}
	return exitFailed
}

// globals are the flags that every command takes. They are set by the time that a command runs.
type globals struct {
	json    bool
	context string
}

func newRoot() *cobra.Command {
	var g globals
	cobra.EnableCommandSorting = false
	root := &cobra.Command{
		Use:           "sluice",
		Short:         "Run fleets of SQLite cells, and roll releases over them under traffic",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.PersistentFlags().BoolVar(&g.json, "json", false, "print the result as JSON")
	root.PersistentFlags().StringVar(&g.context, "context", "", "the `file` that names the cluster (default $SLUICE_CONTEXT, else .sluice/context.json)")
	addGroup(root, "Release:", []*cobra.Command{
		initCommand(&g), devCommand(&g), applyCommand(&g), deployCommand(&g), rollbackCommand(&g), rolloutCommand(&g),
		groupCommand(&g), previewCommand(&g), envCommand(&g), secretCommand(&g), freezeCommand(&g), unfreezeCommand(&g),
	})
	addGroup(root, "Look:", []*cobra.Command{
		statusCommand(&g, "Show a fleet", printStatus), eventsCommand(&g), logsCommand(&g), psCommand(&g), hostsCommand(&g), dashboardCommand(&g),
	})
	addGroup(root, "Operate:", []*cobra.Command{fleetCommand(&g), cellCommand(&g), runCommand(&g), backupCommand(&g), drainCommand(&g), undrainCommand(&g), tokenCommand(&g), auditCommand(&g)})
	addGroup(root, clusterGroup, clusterCommands(&g))
	addGroup(root, benchGroup, benchCommands(&g))
	root.AddCommand(versionCommand(&g))
	readNumbersPlainly(root)
	return root
}

func addGroup(root *cobra.Command, title string, commands []*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, cmd := range commands {
		cmd.GroupID = title
		root.AddCommand(cmd)
	}
}

// noteRun sets ran when a command gets past its flags and arguments: any error before that is wrong usage.
func noteRun(cmd *cobra.Command, ran *bool) {
	switch run := cmd.RunE; {
	case run != nil:
		cmd.RunE = func(cmd *cobra.Command, args []string) error {
			*ran = true
			return run(cmd, args)
		}
	case cmd.HasParent():
		// Left alone, cobra answers a misspelt subcommand with help and success.
		cmd.RunE = func(cmd *cobra.Command, _ []string) error {
			var names []string
			for _, sub := range cmd.Commands() {
				names = append(names, sub.Name())
			}
			return fmt.Errorf("%s needs one of: %s", cmd.Name(), strings.Join(names, ", "))
		}
	}
	for _, sub := range cmd.Commands() {
		noteRun(sub, ran)
	}
}

// contextPath is the file that names the cluster.
func (g *globals) contextPath() string {
	return cmp.Or(g.context, os.Getenv("SLUICE_CONTEXT"), localContext())
}

// report prints a command's result: as JSON if that was asked for, else through text.
func report[T any](cmd *cobra.Command, g *globals, result T, text func(io.Writer)) error {
	if !g.json {
		// A table is written a column at a time.
		out := bufio.NewWriter(cmd.OutOrStdout())
		text(out)
		return out.Flush()
	}
	encoder := json.NewEncoder(cmd.OutOrStdout())
	encoder.SetEscapeHTML(false)
	encoder.SetIndent("", "  ")
	return encoder.Encode(result)
}

type inputError struct{ error }

func (e inputError) Unwrap() error { return e.error }

// badInput is fmt.Errorf for a mistake of the user's, which exits with 2.
func badInput(format string, args ...any) error { return inputError{fmt.Errorf(format, args...)} }

func isBadInput(err error) bool {
	if admin.InDoubt(err) {
		return false
	}
	switch refusalStatus(err) {
	case http.StatusBadRequest, http.StatusNotFound, http.StatusRequestEntityTooLarge:
		return true
	}
	return errors.As(err, &inputError{})
}

func isNotFound(err error) bool { return refusalStatus(err) == http.StatusNotFound }

// refusalStatus is the status with which the cluster refused a call, or zero.
func refusalStatus(err error) int {
	if refusal, ok := errors.AsType[*rpc.Error](err); ok {
		return refusal.Status
	}
	return 0
}
