package bucket

import (
	"context"
	"net/http"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"sluice.dev/sluice/internal/base/bucket/wire"
)

// Access is the part of a Config that changes with a cluster's secret.
type Access struct {
	AccessKey string `json:"accessKey,omitempty"`
	SecretKey string `json:"secretKey,omitempty"`
	// Pins name the keys that the store may have, if the Config has a Pin.
	Pins []string `json:"pins,omitempty"`
}

// Access returns the present one.
func (c Config) Access() Access {
	if c.Follow != nil {
		return c.Follow()
	}
	return Access{AccessKey: c.AccessKey, SecretKey: c.SecretKey, Pins: []string{c.Pin}}
}

// signer is for one secret key. The SDK's remembers its signing key by the access key alone, which stays the same when Sluice's store gets a new secret key.
type signer struct {
	*v4.Signer
	secretKey string
}

func (e *endpoint) signerFor(as aws.Credentials) *signer {
	s := e.signer.Load()
	if s == nil || s.secretKey != as.SecretAccessKey {
		// Unlike other services, S3 signs a path as it is sent.
		s = &signer{v4.NewSigner(func(o *v4.SignerOptions) { o.DisableURIPathEscaping = true }), as.SecretAccessKey}
		e.signer.Store(s)
	}
	return s
}

// Keyrings asks each process of Sluice's own store which of its cluster's secrets it has. For any other store it returns none.
func (a Admin) Keyrings(ctx context.Context) ([][]byte, error) {
	if own, err := issuer(a).ownStore(ctx); !own {
		return nil, err
	}
	return a.Call(ctx, http.MethodGet, wire.KeyringPath, nil)
}
