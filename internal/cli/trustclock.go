package cli

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/controller/leader"
)

// trustPatience outlasts a standby's wait for the seat, and its search for the time.
const trustPatience = 15 * time.Second

func trustClockCommand(g *globals) *cobra.Command {
	var file clusterFile
	var trusted struct {
		Store      bool   `json:"store,omitempty"`
		Controller string `json:"controller,omitempty"`
	}
	cmd := &cobra.Command{
		Use:   "trust-clock",
		Short: "Say which clock is right, for a controller that is waiting for the cluster's time",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if trusted.Store == (trusted.Controller != "") {
				return badInput("give either --store or --controller NAME")
			}
			config, err := file.readBeside(g.contextPath())
			if err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(cmd.Context(), 3*trustPatience)
			defer cancel()
			_, objects, err := config.Connect(ctx)
			if err != nil {
				return err
			}
			if err := leader.TrustClock(ctx, record.Store{Bucket: objects, Clock: clock.System()}, trusted.Controller, trustPatience); err != nil {
				return err
			}
			return report(cmd, g, trusted, func(w io.Writer) { fmt.Fprintln(w, "the cluster has taken its time from that clock") })
		},
	}
	file.add(cmd)
	cmd.Flags().BoolVar(&trusted.Store, "store", false, "the store's clock is right")
	cmd.Flags().StringVar(&trusted.Controller, "controller", "", "the clock of the controller of this `name` is right")
	return cmd
}
