// Package store is a small, durable S3 server that stands in for a cloud bucket.
package store

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"regexp"

	"github.com/prometheus/client_golang/prometheus"
)

// Config describes one store process.
type Config struct {
	// Dir holds the data, and is created if need be.
	Dir string
	// Bucket is the name of the only bucket.
	Bucket string
	// AccessKey and SecretKey are the root key, from which limited ones are derived.
	AccessKey, SecretKey string
	// Faults are in force from the start. A Client can change them.
	Faults Faults

	// The rest are optional.
	// Processes is how many share the bucket, and with it the limits of an S3-like store.
	Processes int
	// Halt, unless nil, posts to wire.HaltPath at each of them.
	Halt func(context.Context) error
	// Worth, unless empty, has parts of the keys whose loss matters, which may follow any prefix. Until it has one, the store tells no client its position:
	// it may have been started without its disk, and that client would then refuse the right data.
	Worth []string
	// Prefix is that of the store's own cluster. Whatever it has in it does not count for Worth.
	Prefix string
	// SecretKeys, unless nil, returns those that are accepted at the moment, in place of SecretKey. Keyring says in JSON which those are.
	SecretKeys func() []string
	Keyring    func() ([]byte, error)
	TLS        *tls.Config
	Log        *slog.Logger
	Metrics    prometheus.Registerer
	// OnServing, unless nil, is called once the disk is open, with a check that fails while the store refuses requests.
	OnServing func(ready func() error)
}

var bucketName = regexp.MustCompile(`^[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]$`)

func (c Config) validate() error {
	switch {
	case c.Dir == "":
		return errors.New("the store needs a directory")
	case !bucketName.MatchString(c.Bucket):
		return errors.New("a bucket's name is 3 to 63 lower-case letters, digits, dots and hyphens")
	case c.AccessKey == "" || c.SecretKey == "":
		return errors.New("the store needs an access key and a secret key")
	}
	return c.Faults.validate()
}
