package cli

import (
	"cmp"
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"sluice.dev/sluice/internal/base/bucket/cloud"
	"sluice.dev/sluice/internal/base/telemetry"
	"sluice.dev/sluice/internal/cli/role"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/fleet"
)

const (
	defaultClusterFile = "/etc/sluice/cluster.json"
	s3LikeUsage        = "imitate S3 Standard's latencies, its headers and a new bucket's limits on writes and reads"
	s3ShareUsage       = "multiply the S3-like store's limits by this, so as to stand for a larger fleet"
	mebibyte           = 1 << 20
)

var validMemberName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,127}$`)

// clusterFile is the flag that names the cluster file.
type clusterFile struct{ path string }

func (f *clusterFile) add(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.path, "cluster", "", "the cluster `file` (default $SLUICE_CLUSTER, else "+defaultClusterFile+")")
}

func (f clusterFile) name() string {
	return cmp.Or(f.path, os.Getenv("SLUICE_CLUSTER"), defaultClusterFile)
}

func (f clusterFile) read() (cluster.Config, error) {
	config, err := cluster.ReadConfig(f.name())
	if err != nil {
		return config, badInput("cannot read the cluster file, which `sluice cluster init` makes: %w", err)
	}
	if config.Store, err = cloud.Attach(config.Store); err != nil {
		return config, badInput("the cluster file: %w", err)
	}
	return config, nil
}

// readBeside is read for an operator's command.
func (f clusterFile) readBeside(contextPath string) (cluster.Config, error) {
	return f.beside(contextPath).read()
}

// beside returns an operator's cluster file. `sluice up` and `sluice cluster init` leave the file beside the context file.
func (f clusterFile) beside(contextPath string) clusterFile {
	beside := filepath.Join(filepath.Dir(contextPath), filepath.Base(defaultClusterFile))
	if _, err := os.Stat(beside); err == nil {
		f.path = cmp.Or(f.path, os.Getenv("SLUICE_CLUSTER"), beside)
	}
	return f
}

// roleCommand has the flags of every role. The flag named listen sets the address that the rest of the cluster calls.
func roleCommand(use, short, listen, defaultAddr string, run func(context.Context, role.Common) error) *cobra.Command {
	var c role.Common
	var file clusterFile
	cmd := &cobra.Command{
		Use: use, Short: short, Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if err := telemetry.SetUpLogs(); err != nil {
				return badInput("%w", err)
			}
			hostname, _ := os.Hostname() // Without one, --name is needed.
			if c.Name = cmp.Or(c.Name, hostname); !validMemberName.MatchString(c.Name) {
				return badInput("--name %q must be letters, digits, dots, dashes and underscores", c.Name)
			}
			c.ClusterFile = file.name()
			if c.Cluster, err = file.read(); err != nil {
				return err
			}
			if err = run(cmd.Context(), c); errors.As(err, new(*net.AddrError)) {
				return badInput("%w", err)
			}
			return err
		},
	}
	file.add(cmd)
	flags := cmd.Flags()
	flags.StringVar(&c.Name, "name", "", "a name that no other "+use+" has (default the machine's)")
	flags.StringVar(&c.Listen, listen, defaultAddr, "the `address` that the cluster's other processes call")
	flags.StringVar(&c.Advertise, "advertise", "", "the `host` name or IP address by which they reach this machine (default --"+listen+"'s, else the machine's name)")
	flags.StringVar(&c.MetricsListen, "metrics-listen", "", "an `address` that serves /metrics, /healthz and /readyz without credentials")
	return cmd
}

func dirFlag(cmd *cobra.Command, dir *string) {
	cmd.Flags().StringVar(dir, "dir", "/var/lib/sluice/"+cmd.Use, "the `directory` of its local data")
}

func storeCommand() *cobra.Command {
	var s role.Store
	cmd := roleCommand("store", "Run one process of Sluice's own object store", "listen", ":7400",
		func(ctx context.Context, c role.Common) error { return s.Run(ctx, c) })
	dirFlag(cmd, &s.Dir)
	cmd.Flags().DurationVar(&s.Faults.Latency, "latency", 0, "how long each request takes, at least")
	cmd.Flags().BoolVar(&s.Faults.LongTail, "long-tail", false, "give the latency a long tail")
	cmd.Flags().BoolVar(&s.Faults.S3Like, "s3-like", false, s3LikeUsage)
	cmd.Flags().Float64Var(&s.Faults.S3Share, "s3-share", 0, s3ShareUsage)
	return cmd
}

func controllerCommand() *cobra.Command {
	var r role.Controller
	cmd := roleCommand("controller", "Run a controller, which leads or stands by", "listen", ":7401",
		func(ctx context.Context, c role.Common) error { return r.Run(ctx, c) })
	dirFlag(cmd, &r.Dir)
	cmd.Flags().StringVar(&r.AdminListen, "admin-listen", ":7402", "the `address` of the admin API and the dashboard")
	return cmd
}

func gatewayCommand() *cobra.Command {
	g := role.Gateway{StopDelay: 10 * time.Second}
	var memory uint32
	cmd := roleCommand("gateway", "Run a gateway, which takes clients' requests", "peer-listen", ":7403",
		func(ctx context.Context, c role.Common) error {
			g.MemoryBytes = int64(memory) * mebibyte
			return g.Run(ctx, c)
		})
	flags := cmd.Flags()
	flags.StringVar(&g.Listen, "listen", ":8080", "the `address` that clients call")
	flags.StringVar(&g.Certificate.CertFile, "tls-cert", "", "a PEM `file` with the certificate chain to show clients; it is read again every 10 s")
	flags.StringVar(&g.Certificate.KeyFile, "tls-key", "", "a PEM `file` with that certificate's key")
	flags.StringVar(&g.CertDir, "tls-dir", "", "a `directory` of further certificates, as NAME.crt and NAME.key; a client is shown the one for the name that it asks for")
	flags.Uint32Var(&memory, "memory-mib", 0, "the most memory for requests and answers in flight, if not the default")
	flags.Var((*durationFlag)(&g.StopDelay), "stop-delay", "how long to serve on after SIGTERM, while /healthz and /readyz fail and sockets are closed one by one")
	flags.BoolVar(&g.AccessLog, "access-log", false, "write a line of JSON for each request to standard output")
	cmd.MarkFlagsRequiredTogether("tls-cert", "tls-key")
	return cmd
}

func supervisorCommand() *cobra.Command {
	s := role.Supervisor{DrainTimeout: 90*time.Second + fleet.DefaultLimits().Grace} // Cells move, and then their tasks finish.
	var ports string
	var memory uint32
	cmd := roleCommand("supervisor", "Make this machine a host, which runs nodes", "listen", ":7404",
		func(ctx context.Context, c role.Common) (err error) {
			if s.FirstPort, s.LastPort, err = parsePorts(ports); err != nil {
				return err
			}
			s.MemoryBytes = int64(memory) * mebibyte
			return s.Run(ctx, c)
		})
	dirFlag(cmd, &s.Dir)
	flags := cmd.Flags()
	flags.StringVar(&ports, "node-ports", "7500-7999", "the `range` of ports for nodes, or 0 for any that is free")
	flags.Uint32Var(&memory, "memory-mib", 0, "the memory that nodes may use in all (default the machine's)")
	flags.IntVar(&s.MaxNodes, "max-nodes", 0, "the most nodes to run at once, previews aside (default no limit)")
	flags.BoolVar(&s.ForwardLogs, "forward-logs", false, "copy what nodes print to standard output, with secrets masked")
	flags.BoolVar(&s.NoPreviews, "no-previews", false, "keep previews off this host")
	flags.StringVar(&s.Zone, "zone", "", "the `name` of the host's zone or rack, over which a fleet's nodes and relays are spread")
	flags.BoolVar(&s.DrainOnStop, "drain-on-stop", false, "on SIGTERM, as on SIGUSR2, move every cell elsewhere before exiting")
	flags.Var((*durationFlag)(&s.DrainTimeout), "drain-timeout", "how long that may take, before the nodes that are left are ended")
	return cmd
}

func parsePorts(text string) (first, last int, err error) {
	if text == "0" {
		return 0, 0, nil
	}
	from, to, _ := strings.Cut(text, "-")
	first, firstErr := strconv.Atoi(from)
	last, lastErr := strconv.Atoi(to)
	if firstErr != nil || lastErr != nil || first < 1 || last < first || last > 65535 {
		return 0, 0, badInput("--node-ports %q is not a range such as 7500-7999", text)
	}
	return first, last, nil
}
