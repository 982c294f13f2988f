package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"sluice.dev/sluice/internal/bench"
)

// benchCommands put a cluster under traffic and check its answers.
func benchCommands(g *globals) []*cobra.Command {
	var steps strings.Builder
	for _, name := range slices.Sorted(maps.Keys(bench.Steps)) {
		fmt.Fprintf(&steps, "\n  %-17s %s", name, bench.Steps[name].About)
	}
	cmd := &cobra.Command{
		Use:   "bench",
		Short: "Measure a workload, and check every answer",
		Long: "Measure a workload, and check every answer. A workload is a fleet, its traffic and some of these steps:\n" + steps.String() +
			"\n\nWith --existing, a fault's step prints NOW: and what to do, and waits for you to do it.",
	}
	for _, w := range bench.Workloads() {
		cmd.AddCommand(workloadCommand(g, w))
	}
	cmd.AddCommand(benchReleasesCommand(g), benchBuildCommand(), benchWorkerCommand(), benchContendCommand())
	return []*cobra.Command{demoCommand(g), cmd}
}

func workloadCommand(g *globals, w bench.Workload) *cobra.Command {
	var o bench.Options
	var existing bool
	var workers []string
	var plot, gatewayCA string
	cmd := &cobra.Command{Use: w.Name, Short: w.About, Args: cobra.NoArgs, RunE: func(cmd *cobra.Command, _ []string) (err error) {
		if existing {
			o.Context = g.contextPath()
		}
		latencyGiven := cmd.Flags().Changed("store-latency")
		if o.SetStore = latencyGiven || w.LongTail || w.S3Like; w.S3Like && !latencyGiven {
			w.StoreLatency = 0
		}
		if !w.S3Like && !cmd.Flags().Changed("store-s3-share") {
			w.S3Share = 0
		}
		if o.Crew, err = dialWorkers(workers); err != nil {
			return err
		}
		if gatewayCA != "" {
			roots, err := os.ReadFile(gatewayCA)
			if err != nil {
				return badInput("--gateway-ca: %w", err)
			}
			o.GatewayRoots = string(roots)
		}
		if err := o.Check(w); err != nil {
			return badInput("%w", err)
		}
		o.Progress, o.Finished = cmd.ErrOrStderr(), func(r bench.Result) { r.Print(cmd.OutOrStdout()) }
		if g.json {
			o.Finished = func(r bench.Result) { r.Print(o.Progress) }
		}
		result, err := bench.Run(cmd.Context(), w, o)
		if len(result.Results) < len(w.Steps) {
			return errors.Join(err, result.Verdict.Err())
		}
		return errors.Join(err, writePlots(plot, result), report(cmd, g, result, func(out io.Writer) {
			fmt.Fprintf(out, "\n%s.\n%s\n", result.Checked(), result.Line())
		}))
	}}
	f := cmd.Flags()
	f.SortFlags = false
	f.StringSliceVar(&w.Steps, "steps", w.Steps, "the steps to run, in order")
	f.BoolVar(&w.TypeScript, "typescript", false, "run the notes app's twin in TypeScript, on Hono")
	f.BoolVar(&w.NoWarmCopies, "no-warm-copies", false, "run the fleet without warm copies")
	f.DurationVar(&w.Watch, "watch", w.Watch, "how long a rollout watches its canary")
	f.BoolVar(&w.ReplaceHosts, "replace-hosts", false, "move every cell to another host in a rollout")
	f.IntVar(&w.Grouped, "grouped", 0, "put this many cells in a group whose stage, with no watch, comes before the canary")
	f.StringVar(&w.StepWidth, "step-width", w.StepWidth, "how many nodes' cells a step of a rollout moves: a `number`, a share or auto (default: the fleet file's)")
	f.StringVar(&w.CopyBudget, "copy-budget", w.CopyBudget, "the `bytes` a second that the fleet may copy between hosts or restore (default: the fleet file's)")
	f.StringVar(&plot, "plot", "", "draw waits and progress into this SVG `file`; later steps get numbered files")

	f.IntVar(&w.Nodes, "nodes", w.Nodes, "nodes in the fleet")
	f.IntVar(&w.MaxNodes, "max-nodes", w.MaxNodes, "let the fleet grow to this many nodes")
	f.StringVar(&w.Limits, "limits", w.Limits, "the fleet file's limits, as `YAML`")
	f.StringVar(&w.Autoscale, "autoscale", w.Autoscale, "the fleet file's autoscale, as `YAML`")
	f.StringVar(&o.Fleet, "fleet", "bench", "the fleet's `name`; its settings and release are replaced")
	f.IntVar(&w.Cells, "cells", w.Cells, "cells to seed")
	f.IntVar(&w.Width, "width", w.Width, "cells that each worker seeds or reads back at once")
	f.IntVar(&w.Victims, "victims", w.Victims, "further cells that the step restore seeds, harms and restores")
	f.IntVar(&w.Previews, "previews", w.Previews, "previews to create and write to")
	f.IntVar(&w.Awake, "awake", w.Awake, "previews that get traffic")

	f.Float64Var(&w.Rate, "rate", w.Rate, "requests a second, over all workers")
	f.Float64Var(&w.Writes, "writes", w.Writes, "the share of requests that write")
	if w.Agents {
		f.DurationVar(&w.Turnover, "turnover", w.Turnover, "the time in which the working set is replaced; with 0 it stands still, and no old row is read")
	}
	f.BoolVar(&w.Subscribers, "subscribers", w.Subscribers, "keep a WebSocket open on some cells")
	f.IntVar(&w.CellsPerSubscriber, "cells-per-subscriber", w.CellsPerSubscriber, "one in so many cells has that WebSocket")
	f.BoolVar(&w.HTTPS, "https", w.HTTPS, "have clients use HTTPS, as they do anyway if an --existing cluster's gateways have such URLs")
	f.BoolVar(&w.HTTP2, "http2", w.HTTP2, "have clients of HTTPS send their requests in HTTP/2")
	f.IntVar(&w.Gateways, "gateways", 0, "send the traffic through only this many of the gateways")
	f.BoolVar(&w.Failover, "failover", false, "leave out a gateway while it fails /healthz, as a load balancer would")
	f.DurationVar(&w.Settle, "settle", w.Settle, "how long traffic runs after the seeding, unmeasured")
	f.DurationVar(&w.Warmup, "warmup", w.Warmup, "how long traffic runs before each step is measured")
	f.DurationVar(&w.Hold, "hold", w.Hold, "the least time for which each step is measured")
	f.DurationVar(&w.BillOver, "bill-over", w.BillOver, "how long the step bill measures")
	f.BoolVar(&w.Faults, "faults", false, "you are injecting faults: report the outage, and apply no limits to waits or failures")

	f.IntVar(&w.Hosts, "hosts", w.Hosts, "hosts to start")
	f.DurationVar(&w.StoreLatency, "store-latency", w.StoreLatency, "the store's latency")
	f.BoolVar(&w.LongTail, "store-tail", false, "give that latency a long tail")
	f.BoolVar(&w.S3Like, "store-s3-like", w.S3Like, s3LikeUsage)
	f.Float64Var(&w.S3Share, "store-s3-share", w.S3Share, s3ShareUsage)
	f.IntVar(&w.Stores, "stores", max(w.Stores, 1), "store processes to start")
	f.BoolVar(&w.Contended, "contended", w.Contended, "have every machine lose 10 to 30% of its time, and one host and one store process 60%")
	f.StringVar(&o.Dir, "dir", "", "keep the started cluster's data and logs in this `folder`")
	f.BoolVar(&existing, "existing", false, "use the cluster that --context names, and start none; only the --store flags that are given change its store")
	f.StringVar(&gatewayCA, "gateway-ca", "", "trust that cluster's gateways by the certificates in this PEM `file`, and not by the system's")
	f.StringSliceVar(&workers, "workers", nil, "send the traffic from the workers at these `addresses`")
	f.StringVar(&o.Programs.Source, "source", "", "measure the Sluice that is built from this `folder`")
	f.StringVar(&o.Programs.Dir, "programs", "", "measure the programs in this `folder`, building those that it lacks")
	return cmd
}

func writePlots(path string, result bench.Report) error {
	if path == "" {
		return nil
	}
	name, drawn := path, 0
	for _, r := range result.Results {
		if r.Chart == nil {
			continue
		}
		if drawn++; drawn > 1 {
			name = fmt.Sprintf("%s-%d%s", strings.TrimSuffix(path, filepath.Ext(path)), drawn, filepath.Ext(path))
		}
		r.Chart.Title = cmp.Or(r.Chart.Title, result.Workload.Name+": "+r.Step)
		if err := os.WriteFile(name, r.Chart.SVG(), 0o666); err != nil {
			return err
		}
	}
	return nil
}

func benchBuildCommand() *cobra.Command {
	var programs bench.Programs
	cmd := &cobra.Command{
		Use:   "build FOLDER",
		Short: "Build the programs that --programs takes, unless the folder has them",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			programs.Dir = args[0]
			return programs.BuildAll(cmd.Context())
		},
	}
	cmd.Flags().StringVar(&programs.Source, "source", "", "the `folder` to build from (default: this checkout)")
	return cmd
}
