package cli

import (
	"context"
	"os"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"sluice.dev/sluice/internal/bench/rig"
)

func benchContendCommand() *cobra.Command {
	var loses float64
	cmd := &cobra.Command{
		Use:   "contend PID",
		Short: "Make this machine a contended one for a role and what it starts, until interrupted",
		Long: "Stop a process and its descendants in bursts of up to 120 ms, until interrupted or that process ends.\n" +
			"This is --contended for an --existing cluster: run it on each machine, with the PID of its role.",
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			pid, _ := strconv.Atoi(args[0]) // No process has zero.
			role := rig.Process{PID: pid}
			switch {
			case !(0 < loses && loses < 1):
				return badInput("--loses must be above 0 and below 1")
			case !role.Running():
				return badInput("%q is not the PID of a process that you may signal", args[0])
			case slices.ContainsFunc(rig.ReadTree().Family(role), func(p rig.Process) bool { return p.PID == os.Getpid() }):
				return badInput("this command descends from process %d, and would stop itself", pid)
			}
			ctx, cancel := context.WithCancel(cmd.Context())
			defer cancel()
			defer rig.Contend(ctx, func() []rig.Machine {
				if !role.Running() {
					cancel()
					return nil
				}
				return []rig.Machine{{Loses: loses, Processes: rig.ReadTree().Family(role)}}
			})()
			<-ctx.Done()
			return nil
		},
	}
	cmd.Flags().Float64Var(&loses, "loses", 0.2, "the share of its time that the machine loses")
	return cmd
}
