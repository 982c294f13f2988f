package bucket

import (
	"context"
	"fmt"
	"io"
	"net/http"
)

// Service names a kind of store that does not speak S3. Its client is a Driver, which a program has only if it imports it.
type Service string

// The services. Each is also the Credentials that ask for those which its maker's library finds.
const (
	Azure  Service = "azure"
	Google Service = "gcs"
)

// Package is what an app imports to get the service's driver.
func (s Service) Package() string { return "sluice.dev/sluice/sluice" + string(s) }

// Unlinked is the error of a program that lacks the service's driver.
func (s Service) Unlinked() error {
	return fmt.Errorf("the program has no client for this cluster's store: add `import _ %q` to the app, and run `go mod tidy`", s.Package())
}

// Driver makes the calls of a Service, each with one attempt. Keys are whole. An error is ErrNotFound,
// ErrPrecondition, a Rejection, or whatever kept the service from answering.
type Driver interface {
	// Read returns length bytes from offset, or all the rest if length is negative. Length is not zero.
	Read(ctx context.Context, key string, offset, length int64) (*http.Response, error)
	// ETag returns that of the object which Read has answered with.
	ETag(*http.Response) string
	// Write stores a body, with a checksum that the service verifies.
	Write(ctx context.Context, key string, body *io.SectionReader, when Condition) (etag string, _ error)
	Delete(ctx context.Context, key string) error
	// List returns a page of the keys that have the prefix and are not below from, and the token of the next page if there is one.
	List(ctx context.Context, prefix, from, token string) (_ []Info, next string, _ error)
	// KeepsVersions writes and deletes key, and reports whether the service has kept its content.
	KeepsVersions(ctx context.Context, key string) (bool, error)
}

// drivers changes only while packages are initialized.
var drivers = map[Service]func(Config, *http.Client) (Driver, error){}

// Register is for a driver's init. The driver must send all through the client, which adds the token of a Config that has Keys.
func Register(s Service, open func(Config, *http.Client) (Driver, error)) { drivers[s] = open }

// Rejection is a Driver's error for an answer other than success. Its status and code are taken as S3's would be.
func Rejection(status int, code, message string) error { return &rejection{status, code, message} }

// Digest writes the whole of a body to a hash.
func Digest(hash io.Writer, body *io.SectionReader) error {
	_, err := io.CopyN(hash, io.NewSectionReader(body, 0, body.Size()), body.Size())
	return err
}
