package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/bucket/cloud"
	"sluice.dev/sluice/internal/protocol/address"
	"sluice.dev/sluice/internal/protocol/cluster"
)

// clusterCommands run the processes of a cluster.
func clusterCommands(g *globals) []*cobra.Command {
	group := commandGroup("cluster", "Set up and examine a cluster of real machines", clusterInitCommand(g), rotateCommand(g), forgetCommand(g), forkCommand(g), trustClockCommand(g), metricsCommand(g), profileCommand(g))
	return []*cobra.Command{upCommand(g), group, withCustody(g, storeCommand()), controllerCommand(), gatewayCommand(), supervisorCommand()}
}

const previewDomainUsage = "what ends the host names of previews, under another registrable domain than any fleet's"

// clusterPlan is what `sluice cluster init` is told.
type clusterPlan struct {
	dir, domain, previewDomain    string
	stores, controllers, gateways []string
	tls, storeAccess              bool
	s3                            s3Flags
}

func clusterInitCommand(g *globals) *cobra.Command {
	var plan clusterPlan
	cmd := &cobra.Command{
		Use:   "init",
		Short: "Write a new cluster's cluster file, and a context file for its operators",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			files := struct {
				Cluster string `json:"cluster"`
				Context string `json:"context"`
			}{filepath.Join(plan.dir, "cluster.json"), filepath.Join(plan.dir, "context.json")}
			if err := plan.write(files.Cluster, files.Context); err != nil {
				return err
			}
			return report(cmd, g, files, func(w io.Writer) {
				fmt.Fprintf(w, "%s is for the cluster's machines, as %s.\n%s is for operators.\nBoth hold secrets.\n", files.Cluster, defaultClusterFile, files.Context)
			})
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&plan.dir, "dir", ".sluice", "the `directory` to write the two files in")
	flags.StringSliceVar(&plan.stores, "store", nil, "the `host:port` of each process of Sluice's own store")
	flags.StringSliceVar(&plan.controllers, "controller", nil, "the `host:port` of each controller's admin API")
	flags.StringSliceVar(&plan.gateways, "gateway", nil, "the `URL` of each gateway")
	flags.StringVar(&plan.domain, "domain", "localhost", "what ends the host names of fleets")
	flags.StringVar(&plan.previewDomain, "preview-domain", "", previewDomainUsage+" (default none, or "+address.LocalPreviews+" if --domain is localhost)")
	flags.BoolVar(&plan.tls, "tls", true, "use TLS between the processes and for the admin API")
	flags.BoolVar(&plan.storeAccess, "store-access", false, "put the store's root key in the context file too, for benchmarks")
	plan.s3.add(cmd)
	cmd.MarkFlagsOneRequired("store", "s3-endpoint", "azure-container", "gcs-bucket")
	cmd.MarkFlagsMutuallyExclusive("store", "s3-endpoint", "azure-container", "gcs-bucket")
	return cmd
}

func (p clusterPlan) write(clusterFile, contextFile string) error {
	if len(p.controllers) == 0 || p.domain == "" {
		return badInput("a cluster needs a --controller and a --domain")
	}
	for _, addr := range append(p.stores, p.controllers...) {
		if host, port, err := net.SplitHostPort(addr); err != nil || host == "" || port == "" {
			return badInput("%q is not host:port", addr)
		}
	}
	s3, err := p.s3.config()
	if err != nil {
		return err
	}
	config := cluster.New(s3, p.domain, p.tls)
	if config.PreviewDomain = p.previewDomain; p.previewDomain == "" && p.domain == "localhost" {
		config.PreviewDomain = address.LocalPreviews
	}
	if err := config.Domains().Check(); err != nil {
		return badInput("--preview-domain: %w", err)
	}
	for _, addr := range p.stores {
		config.Store.Endpoints = append(config.Store.Endpoints, config.StoreURL(addr))
	}
	if _, err := bucket.Open(config.Store); err != nil {
		return badInput("%w", err)
	}
	for _, path := range []string{clusterFile, contextFile} {
		if _, err := os.Lstat(path); err == nil {
			return badInput("%s exists, and its secrets could not be made again: choose another --dir", path)
		}
	}
	operator := config.Context(p.controllers, p.gateways)
	if p.storeAccess {
		operator.Store = config.Store
	}
	if err := os.MkdirAll(p.dir, 0o700); err != nil {
		return err
	}
	if err := cluster.WriteFile(clusterFile, config); err != nil {
		return err
	}
	return cluster.WriteFile(contextFile, operator)
}

func forgetCommand(g *globals) *cobra.Command {
	var file clusterFile
	cmd := &cobra.Command{
		Use:   "forget NAME",
		Short: "Take a host, gateway or controller that is gone for good off the cluster's lists",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			config, err := file.readBeside(g.contextPath())
			if err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(cmd.Context(), 30*time.Second)
			defer cancel()
			forgotten, err := cluster.Forget(ctx, config, args[0])
			if err != nil {
				return err
			}
			if len(forgotten) == 0 {
				return badInput("no silent host, gateway or controller is named %q", args[0])
			}
			return report(cmd, g, forgotten, func(w io.Writer) { fmt.Fprintf(w, "%s: forgotten\n", args[0]) })
		},
	}
	file.add(cmd)
	return cmd
}

// s3Flags name a bucket other than Sluice's own store.
type s3Flags struct {
	endpoint, caFile        string
	azure, gcs, gcsEndpoint string
	bucket                  bucket.Config
}

// addService adds the flags that say how to reach a service, which is used as some role.
func (f *s3Flags) addService(cmd *cobra.Command, role string) {
	flags := cmd.Flags()
	flags.StringVar(&f.endpoint, "s3-endpoint", "", "the `URL` of an S3 service to use as "+role+", with $SLUICE_S3_ACCESS_KEY and $SLUICE_S3_SECRET_KEY")
	flags.StringVar(&f.bucket.Credentials, "s3-credentials", "", "`aws` has each machine find its own credentials, as the AWS SDK does, in place of those keys")
	flags.StringVar(&f.bucket.Region, "s3-region", "us-east-1", "the bucket's region")
	flags.BoolVar(&f.bucket.VirtualHosted, "s3-virtual-hosted", false, "name the bucket in the endpoint's host, as BUCKET.HOST, and not in the path")
	flags.StringVar(&f.caFile, "s3-ca", "", "a PEM `file` of the authorities to trust for the bucket and STS, in place of the system's")
	flags.StringVar(&f.gcsEndpoint, "gcs-endpoint", "", "the `URL` of Google Cloud Storage (default "+googleEndpoint+")")
}

func (f *s3Flags) add(cmd *cobra.Command) {
	f.addService(cmd, "the store")
	flags := cmd.Flags()
	flags.StringVar(&f.bucket.Bucket, "s3-bucket", "", "the bucket, which must exist")
	flags.StringVar(&f.bucket.Prefix, "s3-prefix", "", "what begins every key, such as sluice/")
	flags.StringVar(&f.bucket.STS.Endpoint, "sts-endpoint", "", "the `URL` of the service that limits credentials to a prefix, which previews need")
	flags.StringVar(&f.bucket.STS.RoleARN, "sts-role", "", "the `ARN` of the role to assume there")
	flags.StringVar(&f.azure, "azure-container", "", "the `URL` of an Azure Blob container to use as the store, with each machine's own credentials or $"+azureKeyVariable)
	flags.StringVar(&f.gcs, "gcs-bucket", "", "the `name` of a Google Cloud Storage bucket to use as the store, with each machine's own credentials")
	cmd.MarkFlagsMutuallyExclusive("s3-endpoint", "azure-container", "gcs-bucket")
	cmd.MarkFlagsRequiredTogether("s3-endpoint", "s3-bucket")
	cmd.MarkFlagsRequiredTogether("sts-endpoint", "sts-role")
}

// named returns the bucket that the flags name, if any. The keys are not flags, which every user of a machine can see.
func (f s3Flags) named() (bucket.Config, error) {
	c := f.bucket
	switch {
	case f.endpoint == "" && c.Credentials != "":
		return c, badInput("--s3-credentials needs --s3-endpoint")
	case f.gcs == "" && f.gcsEndpoint != "":
		return c, badInput("--gcs-endpoint needs a bucket on Google Cloud Storage")
	case f.azure+f.gcs != "" && (c.Prefix != "" || c.VirtualHosted || c.STS != bucket.STS{}):
		return c, badInput("--s3-prefix, --s3-virtual-hosted and --sts-role are only for S3. Elsewhere, a prefix follows the bucket's name and a slash")
	case f.gcs != "":
		return googleBucket(f.gcs, f.gcsEndpoint), nil
	case f.azure != "":
		c, err := azureContainer(f.azure)
		if err != nil {
			return c, badInput("%w", err)
		}
		return c, nil
	case f.endpoint == "":
		return bucket.Config{}, nil
	}
	c.Endpoints, c.AccessKey, c.SecretKey = []string{f.endpoint}, os.Getenv("SLUICE_S3_ACCESS_KEY"), os.Getenv("SLUICE_S3_SECRET_KEY")
	if c.Credentials == "" && (c.AccessKey == "" || c.SecretKey == "") {
		return c, badInput("--s3-endpoint needs --s3-credentials aws, or SLUICE_S3_ACCESS_KEY and SLUICE_S3_SECRET_KEY in the environment")
	}
	return c, nil
}

// config is zero if no bucket is named.
func (f s3Flags) config() (bucket.Config, error) {
	c, err := f.named()
	if err != nil || len(c.Endpoints) == 0 {
		return bucket.Config{}, err
	}
	if c, err = cloud.Attach(c); err != nil {
		return c, badInput("--s3-credentials: %w", err)
	}
	if c.VirtualHosted {
		if c, err = c.WithVirtualHost(); err != nil {
			return c, badInput("--s3-virtual-hosted: %w", err)
		}
	}
	if f.caFile != "" {
		ca, err := os.ReadFile(f.caFile)
		if err != nil || len(ca) == 0 {
			return c, badInput("--s3-ca: %w", cmp.Or(err, errors.New("the file is empty")))
		}
		c.CA = string(ca)
	}
	return c, nil
}
