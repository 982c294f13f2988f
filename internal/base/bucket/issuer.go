package bucket

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"sluice.dev/sluice/internal/base/bucket/wire"
)

// ErrCannotLimit means that the store offers no credentials that are limited to a prefix.
var ErrCannotLimit = errors.New("this store cannot limit credentials to a prefix")

// Trust says whether credentials may reach beyond their prefix where the store cannot stop that cheaply.
type Trust bool

// The kinds of program that get credentials.
const (
	Trusted   Trust = true
	Untrusted Trust = false
)

// Issuer makes the credentials of nodes. Each call makes one attempt, and is safe to repeat.
type Issuer interface {
	// Issue returns a Config for what lies under prefix, which must end with a slash.
	// Ask again for each node: an untrusted one must be replaced within Config.Session.
	Issue(ctx context.Context, prefix string, trust Trust) (Config, error)
	// Revoke ends the prefix's credentials for good. On Sluice's store no write of
	// theirs lands after it returns. Elsewhere they last until they expire.
	Revoke(ctx context.Context, prefix string) error
}

type issuer struct{ client *client }

// NewIssuer returns an Issuer that acts with the cluster's own credentials.
func NewIssuer(root Config) (Issuer, error) {
	client, err := newClient(root)
	return issuer{client}, err
}

func (i issuer) Issue(ctx context.Context, prefix string, trust Trust) (Config, error) {
	issued, root := i.client.config, i.client.config.Access()
	issued.AccessKey, issued.SecretKey, issued.Follow = root.AccessKey, root.SecretKey, nil
	issued.Prefix += prefix
	issued.STS, issued.Proxies, issued.Cap, issued.Keys = STS{}, nil, Cap{}, nil
	if !wire.ValidPrefix(prefix) {
		return Config{}, fmt.Errorf("the prefix %q does not end with a slash", prefix)
	}
	own, err := i.ownStore(ctx)
	switch {
	case err != nil:
		return Config{}, err
	case own && issued.Credentials != "":
		return Config{}, errors.New("on Sluice's own store, the cluster file must have the root key, and no store.credentials")
	case own:
		grant := wire.Grant{Prefix: issued.Prefix}
		issued.AccessKey, issued.SecretKey = grant.AccessKey(), grant.Secret(root.SecretKey)
		return issued, nil
	case trust == Trusted:
		return issued, nil
	case issued.Service != "":
		return Config{}, fmt.Errorf("%w: previews need S3, or Sluice's own store", ErrCannotLimit)
	case i.client.config.STS.RoleARN == "":
		return Config{}, fmt.Errorf("%w: set store.sts in the cluster file", ErrCannotLimit)
	}
	if issued, err = assumeRole(ctx, i.client, issued); err != nil {
		return Config{}, err
	}
	if err := trySession(ctx, i.client, issued); err != nil {
		return Config{}, err
	}
	return issued, nil
}

// WithQuota narrows issued credentials to those of a node that may hold dataBytes of
// cells, so that a program which ignores that limit cannot fill Sluice's store. Logs
// and garbage get ample room besides. Other stores have no quotas, and do not fill.
func (c Config) WithQuota(dataBytes int64) Config {
	const amplification, slackBytes, mostBytes = 4, 1 << 30, 1 << 60
	if grant, limited := wire.ParseGrant(c.AccessKey); limited && grant.Quota == 0 && dataBytes > 0 {
		grant.Quota = amplification*min(dataBytes, mostBytes) + slackBytes
		c.AccessKey, c.SecretKey = grant.AccessKey(), grant.SecretFrom(c.SecretKey)
	}
	return c
}

func (i issuer) Revoke(ctx context.Context, prefix string) error {
	own, err := i.ownStore(ctx)
	if own {
		_, err = Admin(i).Call(ctx, http.MethodPost, wire.RevokePath, []byte(i.client.config.Prefix+prefix))
	}
	return err
}

// ownStore reports whether the store is Sluice's, which alone tells its position.
func (i issuer) ownStore(ctx context.Context) (bool, error) {
	if i.client.driven != nil {
		return false, nil
	}
	key := i.client.config.Prefix + ProbeKey
	home := i.client.home(key)
	if home.position().Commit == 0 {
		if _, err := i.client.Get(ctx, key); err != nil && !errors.Is(err, ErrNotFound) {
			return false, err
		}
	}
	return home.position().Commit != 0, nil
}
