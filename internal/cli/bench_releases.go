package cli

import (
	"errors"

	"github.com/spf13/cobra"

	"sluice.dev/sluice/internal/bench"
)

func benchReleasesCommand(g *globals) *cobra.Command {
	w := bench.DefaultReleases()
	cmd := &cobra.Command{
		Use:   "releases",
		Short: "Try bad releases against the gate, and healthy ones that look bad",
		Long: "Try releases of a task tracker against the gate, each on a cluster of its own. The step corpus deploys each under\n" +
			"traffic, and reports its verdict and the harm that it did. The step rollback times one from a finished rollout.\n" +
			"The step harmless deploys releases of a --set that change no behaviour, to quiet, busy and restarted fleets.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := w.Check(); err != nil {
				return badInput("%w", err)
			}
			result, err := w.Run(cmd.Context(), cmd.ErrOrStderr())
			if errors.Is(err, bench.ErrNoSuchRelease) {
				return badInput("%w", err)
			} else if len(result.Results) == 0 {
				return err
			}
			return errors.Join(err, report(cmd, g, result, result.Print))
		},
	}
	f := cmd.Flags()
	f.SortFlags = false
	f.StringSliceVar(&w.Steps, "steps", w.Steps, "the steps to run")
	f.StringSliceVar(&w.Only, "only", nil, "try only releases of these `names` or kinds: reads, migration, work, other, healthy")
	f.StringSliceVar(&w.Sets, "set", nil, "try only the releases of these `sets`")
	f.IntVar(&w.Repeat, "repeat", w.Repeat, "how often each release is tried")
	f.IntVar(&w.Harmless, "harmless", w.Harmless, "how many deploys the step harmless makes, ten to a fleet")
	f.IntVar(&w.RareDeploys, "rare-deploys", w.RareDeploys, "deploys between a rare route's last call and the release that breaks it")
	f.BoolVar(&w.RareRestart, "rare-restart", w.RareRestart, "restart the cluster after those")
	f.IntVar(&w.Parallel, "parallel", w.Parallel, "how many releases are tried at once")
	f.StringVar(&w.Settings, "settings", "", "more of the fleet file, as `YAML`")
	f.Uint64Var(&w.Seed, "seed", w.Seed, "decides the cells and the traffic")
	f.IntVar(&w.Nodes, "nodes", w.Nodes, "nodes in each fleet")
	f.IntVar(&w.Cells, "cells", w.Cells, "cells in each fleet, half of them cold")
	f.Float64Var(&w.Rate, "rate", w.Rate, "requests a second to each fleet")
	f.DurationVar(&w.Warmup, "warmup", w.Warmup, "how long traffic runs before the deploy")
	f.DurationVar(&w.Patience, "patience", w.Patience, "how long a rollout may take")
	f.IntVar(&w.Hosts, "hosts", w.Hosts, "hosts in each cluster")
	f.DurationVar(&w.StoreLatency, "store-latency", w.StoreLatency, "the latency of each cluster's store")
	f.StringVar(&w.Dir, "dir", "", "keep each cluster's data and logs under this `folder`")
	f.StringVar(&w.Builds.Source, "source", "", "measure the Sluice that is built from this `folder`")
	f.StringVar(&w.Builds.Dir, "programs", "", "measure the programs in this `folder`, building those that it lacks")
	return cmd
}
