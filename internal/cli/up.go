package cli

import (
	"errors"
	"fmt"
	"io"
	"net"
	"strings"

	"github.com/spf13/cobra"

	"sluice.dev/sluice/internal/cli/up"
	"sluice.dev/sluice/internal/protocol/address"
	"sluice.dev/sluice/internal/protocol/cluster"
)

func upCommand(g *globals) *cobra.Command {
	var o up.Options
	var s3 s3Flags
	cmd := &cobra.Command{
		Use:   "up",
		Short: "Run a whole cluster on this machine until interrupted",
		Long: "Up runs the store, two controllers, a gateway and the hosts' supervisors, each as a process.\n" +
			"It writes DIR/context.json once they are ready, starts again any that dies, and resumes from the data in DIR.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if min(o.Hosts, o.Zones, o.Gateways, o.Stores) < 1 || o.StoreLatency < 0 || o.Domain == "" {
				return badInput("--hosts, --zones, --gateways and --stores must be at least 1, --store-latency not negative, and --domain not empty")
			}
			if err := address.NewDomains(o.Domain, o.PreviewDomain).Check(); err != nil {
				return badInput("--preview-domain: %w", err)
			}
			if o.StoreS3Like && (o.StoreLatency != 0 || o.StoreLongTail || s3.endpoint+s3.azure+s3.gcs != "") {
				return badInput("--store-s3-like goes with none of --store-latency, --store-tail and --s3-endpoint")
			}
			if _, _, err := net.SplitHostPort(o.Listen); err != nil {
				return badInput("--listen: %w", err)
			}
			if o.S3, err = s3.config(); err != nil {
				return err
			}
			o.Log = cmd.ErrOrStderr()
			o.Ready = func(path string, c cluster.Context) {
				ready := struct {
					Context  string   `json:"context"`
					Gateways []string `json:"gateways"`
				}{path, c.Gateways}
				_ = report(cmd, g, ready, func(w io.Writer) { // The cluster runs whether or not anyone reads this.
					fmt.Fprintf(w, "The cluster is ready. Interrupt this command to stop it.\n  gateway  %s\n  context  %s\n", strings.Join(c.Gateways, " "), path)
				})
			}
			if err = up.Run(cmd.Context(), o); errors.Is(err, up.ErrMismatch) {
				return badInput("%w", err)
			}
			return err
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&o.Dir, "dir", ".sluice", "the `directory` of the cluster's data, secrets and logs")
	flags.IntVar(&o.Hosts, "hosts", 3, "how many supervisors to run")
	flags.IntVar(&o.Zones, "zones", 1, "how many zones to deal the hosts into")
	flags.StringVar(&o.Listen, "listen", "127.0.0.1:8080", "the gateway's `address`; port 0 picks a free one")
	flags.StringVar(&o.Domain, "domain", "localhost", "what ends the host names of fleets")
	flags.StringVar(&o.PreviewDomain, "preview-domain", address.LocalPreviews, previewDomainUsage)
	flags.DurationVar(&o.StoreLatency, "store-latency", 0, "how long each store request takes, at least")
	flags.BoolVar(&o.StoreLongTail, "store-tail", false, "give the store's latency a long tail")
	flags.BoolVar(&o.StoreS3Like, "store-s3-like", false, s3LikeUsage)
	flags.IntVar(&o.Stores, "stores", 1, "how many store processes to spread keys over")
	flags.IntVar(&o.Gateways, "gateways", 1, "how many gateways to run; all but the first get free ports")
	flags.BoolVar(&o.TLS, "tls", false, "use TLS between the processes and for the admin API")
	flags.BoolVar(&o.AcceptLoss, "accept-loss", false, "give up the writes that an empty or older store lacks")
	s3.add(cmd)
	return cmd
}
