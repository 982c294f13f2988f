// Package bucket is the part of S3 that Sluice uses.
package bucket

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
)

var (
	// ErrNotFound means that the key did not exist.
	ErrNotFound = errors.New("no such object")
	// ErrPrecondition means that this attempt wrote nothing because its condition
	// did not hold. An earlier attempt of the same write may be the reason.
	ErrPrecondition = errors.New("precondition failed")
	// ErrDamaged means that stored data is missing, corrupt, older than it was, or of an unknown format.
	ErrDamaged = errors.New("stored data is damaged")
	// ErrBehind means that the store has lost writes that it once acknowledged. It
	// is retried like an outage, so work resumes if the right disk comes back.
	ErrBehind = errors.New("the store is empty or older than it was")
	// ErrDisowned is an ErrBehind that lasts: a person has accepted the loss, and the store serves only new clients.
	ErrDisowned = fmt.Errorf("%w, as a person has accepted", ErrBehind)
	// ErrRefused means that the store will answer the same until someone changes
	// its settings or the client's: wrong credentials, no such bucket, an untrusted certificate.
	ErrRefused = errors.New("the store refused the request")
	// ErrThrottled means that the store asks for fewer requests, with 503 or 429.
	ErrThrottled = errors.New("the store is overloaded")
	// ErrTooLarge means that an object or a listing is over the client's Cap. It is an ErrDamaged.
	ErrTooLarge = fmt.Errorf("%w: it is larger than this process reads", ErrDamaged)
)

// MaxObjectBytes is the size of the largest object, which is S3's limit on one PUT.
const MaxObjectBytes = 5 << 30

// Bucket is a strongly consistent object store. Each call makes one attempt.
// After any error other than ErrNotFound and ErrPrecondition, a write may have
// landed, or may land at any later time.
type Bucket interface {
	Get(ctx context.Context, key string) (Object, error)
	// Open streams up to length bytes from offset, or all the rest if length is negative.
	Open(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error)
	// Put returns the new ETag. IfMatch on a missing key is ErrNotFound, or on
	// some stores other than S3 and Sluice's own, ErrPrecondition.
	Put(ctx context.Context, key string, data []byte, when Condition) (string, error)
	// Upload is an unconditional Put of a body that need not fit in memory.
	Upload(ctx context.Context, key string, body io.ReaderAt, size int64) error
	// Delete removes any number of keys. Missing ones are no error.
	Delete(ctx context.Context, keys ...string) error
	// List returns, in order, every key that has the prefix and sorts above after.
	// With ErrTooLarge it returns the first of them.
	List(ctx context.Context, prefix, after string) ([]Info, error)
	// Gauge returns what this process has seen of the store, or nil. See Gauged.
	Gauge() *Gauge
}

// Object is a whole object.
type Object struct {
	Data []byte
	ETag string
}

// Info describes a listed object.
type Info struct {
	Key  string
	Size int64
	ETag string
}

// Condition guards a Put. The zero value always holds.
type Condition struct {
	IfAbsent bool
	IfMatch  string
}

// Config says how to reach a bucket. The client confines itself to Prefix, and
// callers' keys are relative to it.
type Config struct {
	// Service is empty for S3 and for Sluice's own store.
	Service Service `json:"service,omitempty"`
	// Endpoints has one URL, or one for each store process over which keys are spread.
	Endpoints    []string `json:"endpoints"`
	Region       string   `json:"region"`
	Bucket       string   `json:"bucket"`
	Prefix       string   `json:"prefix,omitempty"`
	AccessKey    string   `json:"accessKey,omitempty"`
	SecretKey    string   `json:"secretKey,omitempty"`
	SessionToken string   `json:"sessionToken,omitempty"`
	// VirtualHosted says that each endpoint's host names the bucket, so that paths do not.
	VirtualHosted bool `json:"virtualHosted,omitempty"`
	// Credentials, if it is FromAWS or the Service, takes the place of those three. Each process then sets Keys for itself.
	Credentials string `json:"credentials,omitempty"`
	Keys        *Keys  `json:"-"`
	// Pin, if set, names the only key that https endpoints may have, in place of the system's roots.
	Pin string `json:"pin,omitempty"`
	// Follow, if set, takes the place of AccessKey, SecretKey and Pin for each call and connection.
	Follow func() Access `json:"-"`
	// CA, if set, has in PEM the only authorities that may vouch for https endpoints, that of STS included.
	CA string `json:"ca,omitempty"`
	// Dial, if set, makes the connections: a confined node cannot open its own.
	Dial func(ctx context.Context, network, addr string) (net.Conn, error) `json:"-"`
	// Proxies is filled in by each machine for itself. See WithProxies.
	Proxies Proxies `json:"proxies,omitempty"`
	// Cap bounds what the client reads of objects that others write.
	Cap Cap `json:"-"`
	// STS says how to limit credentials to a prefix on a store other than Sluice's own.
	STS STS `json:"sts,omitzero"`
}
