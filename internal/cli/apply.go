package cli

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"sluice.dev/sluice/internal/controller/admin"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/fleet"
)

const maxFleetFileBytes = 1 << 20

func applyCommand(g *globals) *cobra.Command {
	var path string
	var w waiting
	var o ordering
	var dryRun bool
	cmd := clientCommand(g, "apply", "Create or change a fleet from a fleet file", func(ctx context.Context, s session, _ []string) error {
		file, err := readFleetFile(s.cmd, path)
		if err != nil {
			return err
		}
		order, err := o.forFile(ctx, s, file.Name)
		if err != nil {
			return err
		}
		receipt, err := admin.Apply.Call(ctx, s.Client, admin.NewChange(file.Name, file).Under(order))
		if err != nil {
			return err
		}
		for _, change := range receipt.Changes {
			s.note("The file %s.", change)
		}
		return w.conclude(ctx, s, receipt, "applied")
	})
	apply := cmd.RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if !dryRun {
			return apply(cmd, args)
		}
		file, err := readFleetFile(cmd, path)
		if err != nil {
			return err
		}
		return showDryApply(cmd, g, path, file)
	}
	cmd.Flags().StringVarP(&path, "file", "f", "fleet.yaml", "the fleet `file`, or - for standard input")
	cmd.Flags().BoolVar(&dryRun, "dry-run", false, "only check the file, and name what it would change if a cluster answers")
	return w.addFlags(o.addSettings(cmd), "the release that a change of env or limits makes is on every cell")
}

func readFleetFile(cmd *cobra.Command, path string) (fleet.File, error) {
	data, err := readInput(cmd, path, maxFleetFileBytes)
	if err != nil {
		return fleet.File{}, err
	}
	file, err := fleet.ParseFile(data)
	if err != nil {
		return file, badInput("%s: %w", path, err)
	}
	return file, nil
}

// dryApply is a valid file. Changes is null if it could not be compared with its fleet.
type dryApply struct {
	fleet.File
	Changes []string `json:"changes"`
}

// showDryApply succeeds without a cluster too, so that a job with no token can check a file.
func showDryApply(cmd *cobra.Command, g *globals, path string, file fleet.File) error {
	changes, err := planApply(cmd.Context(), g.contextPath(), file)
	if err != nil {
		session{cmd: cmd}.note("What the file would change is not known: %v", err)
	}
	return report(cmd, g, dryApply{file, changes}, func(w io.Writer) {
		fmt.Fprintf(w, "%s is a valid fleet file%s\n", path, textIf(err == nil && len(changes) == 0, ", and changes nothing"))
		for _, change := range changes {
			fmt.Fprintf(w, "  It %s.\n", printable(change))
		}
	})
}

const planPatience = 5 * time.Second

func planApply(ctx context.Context, contextPath string, file fleet.File) ([]string, error) {
	found, err := cluster.ReadContext(contextPath)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, planPatience)
	defer cancel()
	changes, err := admin.PlanApply.Call(ctx, admin.NewClient(found), admin.NewChange(file.Name, file))
	if err != nil {
		return nil, err
	}
	return append([]string{}, changes...), nil
}
