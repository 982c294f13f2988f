// Package cloud finds a machine's credentials by the chain of providers that each cloud's library has, and brings every driver.
// Only the sluice program imports it: a node asks its supervisor, so that no app has to link a chain.
package cloud

import (
	"cmp"
	"context"
	"fmt"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/config"

	"sluice.dev/sluice/internal/base/bucket"
	_ "sluice.dev/sluice/internal/base/bucket/azure" // It registers itself.
	_ "sluice.dev/sluice/internal/base/bucket/gcs"   // So does this.
)

// Attach returns c with the Keys that it asks for, if it asks for any. No provider is called until they are needed.
func Attach(c bucket.Config) (bucket.Config, error) {
	own := cmp.Or(string(c.Service), bucket.FromAWS)
	switch {
	case c.Credentials == "":
		return c, nil
	case c.Credentials != own:
		return c, fmt.Errorf("the store's credentials are %q, and may be only %q", c.Credentials, own)
	case c.AccessKey != "" || c.SecretKey != "" || c.SessionToken != "":
		return c, fmt.Errorf("the store's credentials are %q, so it must have no key of its own", c.Credentials)
	}
	switch c.Service {
	case bucket.Azure:
		c.Keys = bucket.NewKeys(azureToken)
	case bucket.Google:
		c.Keys = bucket.NewKeys(googleToken)
	default:
		c.Keys = bucket.NewKeys(amazonKeys(c.SigningRegion()))
	}
	return c, nil
}

func amazonKeys(region string) aws.CredentialsProviderFunc {
	return func(ctx context.Context) (aws.Credentials, error) {
		// The chain is built each time, so that a shared file is read again and its own cache holds nothing back.
		chain, err := config.LoadDefaultConfig(ctx, config.WithDefaultRegion(region))
		if err != nil {
			return aws.Credentials{}, err
		}
		return chain.Credentials.Retrieve(ctx)
	}
}
