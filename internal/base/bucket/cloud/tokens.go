package cloud

import (
	"context"
	"time"

	"cloud.google.com/go/auth/credentials"
	"github.com/Azure/azure-sdk-for-go/sdk/azcore/policy"
	"github.com/Azure/azure-sdk-for-go/sdk/azidentity"
	"github.com/aws/aws-sdk-go-v2/aws"
	"google.golang.org/api/storage/v1"
)

func azureToken(ctx context.Context) (aws.Credentials, error) {
	chain, err := azidentity.NewDefaultAzureCredential(nil)
	if err != nil {
		return aws.Credentials{}, err
	}
	token, err := chain.GetToken(ctx, policy.TokenRequestOptions{Scopes: []string{"https://storage.azure.com/.default"}})
	return bearer(token.Token, token.ExpiresOn), err
}

func googleToken(ctx context.Context) (aws.Credentials, error) {
	found, err := credentials.DetectDefault(&credentials.DetectOptions{Scopes: []string{storage.DevstorageReadWriteScope}})
	if err != nil {
		return aws.Credentials{}, err
	}
	token, err := found.Token(ctx)
	if err != nil {
		return aws.Credentials{}, err
	}
	return bearer(token.Value, token.Expiry), nil
}

func bearer(token string, expiry time.Time) aws.Credentials {
	return aws.Credentials{SessionToken: token, CanExpire: !expiry.IsZero(), Expires: expiry}
}
