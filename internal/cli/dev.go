package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"sluice.dev/sluice/internal/cli/dev"
	"sluice.dev/sluice/internal/protocol/fleet"
)

func devCommand(g *globals) *cobra.Command {
	o := dev.Options{Log: os.Stderr}
	var replayDir string
	var inspect bool
	cmd := &cobra.Command{
		Use: "dev [DIR]", Short: "Run a cluster and the app in DIR, and deploy it again on each save", Args: cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			ctx, stop := context.WithCancel(cmd.Context())
			defer stop()
			if o.App, err = filepath.Abs(append(args, ".")[0]); err != nil {
				return err
			}
			if _, err := os.ReadDir(o.App); err != nil {
				return badInput("%w", err)
			}
			if cmd.Flags().Changed("replay") {
				return replaySamples(cmd, g, o.App, replayDir, inspect)
			} else if inspect {
				return badInput("--inspect goes with --replay")
			}
			o.Dir = filepath.Join(o.App, devDir)
			if o.Once {
				if o.Dir, err = os.MkdirTemp("", "sluice-test-"); err != nil {
					return err
				}
				defer os.RemoveAll(o.Dir)
				o.Listen, o.Orders, o.Answers = anyLocalPort, cmd.InOrStdin(), cmd.OutOrStdout()
			}
			o.ReadFleetFile = func(app string) (fleet.File, error) { return readDevFleetFile(cmd, app) }
			o.Live = func(f dev.Fleet) error { return announceDev(ctx, cmd, g, f, o.Once) }
			return dev.Run(ctx, o)
		},
	}
	cmd.Flags().StringVar(&o.Listen, "listen", "127.0.0.1:8080", "the gateway's `address`; port 0 picks a free one")
	cmd.Flags().BoolVar(&o.Once, "test", false, "for tests: deploy once, on a free port and with temporary data, and stop when standard input ends")
	cmd.Flags().StringVar(&o.FeedURL, "feed", "", "the `URL` that takes the feed; by default the fleet file's, if that is on this machine")
	cmd.Flags().StringVar(&replayDir, "replay", "", "only run the samples that rollout diff has saved in this `folder`, and exit 1 if any differs from the old release")
	cmd.Flags().BoolVar(&inspect, "inspect", false, "with --replay: wait for a debugger, and set no time limit")
	cmd.MarkFlagsMutuallyExclusive("listen", "test", "replay")
	cmd.MarkFlagsMutuallyExclusive("feed", "replay")
	return cmd
}

const anyLocalPort = "127.0.0.1:0"

// readDevFleetFile calls the fleet "app" if its folder has no fleet file.
func readDevFleetFile(cmd *cobra.Command, app string) (fleet.File, error) {
	path := filepath.Join(app, "fleet.yaml")
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return fleet.ParseFile([]byte("name: app"))
	}
	return readFleetFile(cmd, path)
}

// announceDev prints where the app answers. For a test that is an address of its own, since not every client can resolve NAME.localhost.
func announceDev(ctx context.Context, cmd *cobra.Command, g *globals, f dev.Fleet, forTest bool) error {
	gateway, err := url.Parse(f.Cluster.Gateways[0])
	if err != nil {
		return err
	}
	host := net.JoinHostPort(f.Name+".localhost", gateway.Port())
	address := "http://" + host
	if forTest {
		listener, err := net.Listen("tcp", anyLocalPort)
		if err != nil {
			return err
		}
		fleetURL, ownURL := address, "http://"+listener.Addr().String()
		proxy := &httputil.ReverseProxy{FlushInterval: -1, Rewrite: func(r *httputil.ProxyRequest) {
			r.SetURL(gateway)
			r.Out.Host, r.Out.URL.RawQuery = host, r.In.URL.RawQuery
			if r.In.Header.Get("Origin") == ownURL {
				r.Out.Header.Set("Origin", fleetURL)
			}
		}, ModifyResponse: func(answer *http.Response) error {
			if path, found := strings.CutPrefix(answer.Header.Get("Location"), fleetURL+"/"); found {
				answer.Header.Set("Location", ownURL+"/"+path)
			}
			return nil
		}}
		server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			// Otherwise the answer's start closes the request's body, and a late read of that body cuts the answer short.
			_ = http.NewResponseController(w).EnableFullDuplex()
			defer r.Body.Close()
			proxy.ServeHTTP(w, r)
		})}
		context.AfterFunc(ctx, func() { _ = server.Close() })
		go func() { _ = server.Serve(listener) }() // It ends only when it is closed.
		address = ownURL
	}
	return report(cmd, g, map[string]string{"fleet": f.Name, "url": address, "context": f.ContextFile}, func(w io.Writer) {
		fmt.Fprintf(w, "%s answers at %s/%s. Interrupt this command to stop it.\n", f.Name, address, textIf(!f.Routed, "CELL/PATH"))
	})
}
