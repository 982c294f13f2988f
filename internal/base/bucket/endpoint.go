package bucket

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go/encoding/httpbinding"

	"sluice.dev/sluice/internal/base/bucket/wire"
)

const defaultRegion = "us-east-1"

// endpoint is one store process.
type endpoint struct {
	url         url.URL
	config      Config
	connections *connections
	keys        aws.CredentialsProvider
	signer      atomic.Pointer[signer]
	s3          *s3.Client
	// skew is how far the store's clock was ahead, when it last refused a signature.
	skew atomic.Int64
	// witness, unless nil, has the header that marks a witness's requests.
	witness atomic.Pointer[witnessMark]

	mu sync.Mutex
	// seen stays zero on a store other than Sluice's own.
	seen wire.Position
}

func newEndpoint(c Config, address string) (*endpoint, error) {
	parsed, err := url.Parse(address)
	if err != nil || parsed.Scheme != "http" && parsed.Scheme != "https" || parsed.Host == "" {
		return nil, fmt.Errorf("the store's endpoint %q is not an http or https URL", address)
	}
	// There the bucket's name would be taken as the start of each key, and only listings would fail.
	if host := parsed.Hostname(); !c.VirtualHosted && strings.HasPrefix(host, c.Bucket+".s3") && strings.Contains(host, ".amazonaws.com") {
		return nil, fmt.Errorf("the store's endpoint %q names the bucket: add --s3-virtual-hosted, or give the region's, such as https://s3.%s.amazonaws.com", address, c.Region)
	}
	e := &endpoint{url: *parsed, config: c, connections: newConnections(c), keys: c.provider()}
	options := s3.Options{
		BaseEndpoint: &address, UsePathStyle: true, Region: c.Region, Credentials: e.keys,
		HTTPClient: e, HTTPSignerV4: e, Retryer: aws.NopRetryer{},
	}
	if c.VirtualHosted {
		options.EndpointResolverV2 = bucketURL(*parsed)
	}
	e.s3 = s3.New(options)
	return e, nil
}

// SigningRegion is Region, or its default.
func (c Config) SigningRegion() string { return cmp.Or(c.Region, defaultRegion) }

func (c Config) provider() aws.CredentialsProvider {
	if c.Keys != nil {
		return c.Keys
	}
	return aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
		now := c.Access()
		return aws.Credentials{AccessKeyID: now.AccessKey, SecretAccessKey: now.SecretKey, SessionToken: c.SessionToken}, nil
	})
}

// SignHTTP signs by the store's clock, so a host whose own is wrong is not shut out.
func (e *endpoint) SignHTTP(ctx context.Context, as aws.Credentials, r *http.Request, hash, service, region string, _ time.Time, options ...func(*v4.SignerOptions)) error {
	return e.signerFor(as).SignHTTP(ctx, as, r, hash, service, region, time.Now().Add(time.Duration(e.skew.Load())), options...)
}

// call is a request that uses only the SDK's signer. Its S3 client costs over twice
// the CPU, which a handoff would pay for hundreds of requests at once.
type call struct {
	class        class
	method, path string
	header       http.Header
	body         io.Reader
	size         int64
	// hash is the body's SHA-256 in hex, or empty to leave the body to a checksum header.
	hash string
}

// send returns a successful response, or else an error, which is a *rejection if the store answered.
func (e *endpoint) send(ctx context.Context, c call) (*http.Response, error) {
	if c.size == 0 {
		c.body = nil
	}
	request, err := http.NewRequestWithContext(ctx, c.method, "", c.body)
	if err != nil {
		return nil, err
	}
	path, hash := strings.TrimSuffix(e.url.Path, "/")+c.path, cmp.Or(c.hash, "UNSIGNED-PAYLOAD")
	request.URL = &url.URL{Scheme: e.url.Scheme, Host: e.url.Host, Path: path, RawPath: httpbinding.EscapePath(path, false)}
	request.ContentLength = c.size
	maps.Copy(request.Header, c.header)
	request.Header.Set("X-Amz-Content-Sha256", hash)
	keys, err := e.keys.Retrieve(ctx)
	if err != nil {
		return nil, err
	}
	if err := e.SignHTTP(ctx, keys, request, hash, "s3", e.config.Region, time.Time{}); err != nil {
		return nil, err
	}
	response, err := e.metered(request, c.class)
	if err != nil {
		return nil, err
	}
	if response.StatusCode == http.StatusOK || response.StatusCode == http.StatusPartialContent {
		return response, nil
	}
	defer response.Body.Close()
	return nil, readRejection(response)
}

// metered is do that counts an upload, and the body of a success, as the attempt's progress.
func (e *endpoint) metered(request *http.Request, via class) (*http.Response, error) {
	progress := meterOf(request.Context())
	if progress != nil && via == bulkWrites { // A small body leaves at once, and is cheaper to send as it is.
		progress.countUpload(request)
	}
	response, err := e.do(request, via)
	if err == nil && progress != nil && response.StatusCode < http.StatusMultipleChoices {
		response.Body = progress.count(response.Body)
	}
	return response, err
}

// Do is how the SDK's S3 client sends a request.
func (e *endpoint) Do(request *http.Request) (*http.Response, error) { return e.do(request, reads) }

// tigrisConsistent sends a request through the bucket's one leader. By default Tigris is consistent only within a region, which no probe
// from one machine can see. Every store is sent the header, since any name may lead to Tigris, and other stores pass over it.
const tigrisConsistent = "X-Tigris-Consistent"

// do sends one request, follows no redirect, and keeps track of the store's position and clock.
func (e *endpoint) do(request *http.Request, via class) (*http.Response, error) {
	if seen := e.position(); seen.Commit != 0 {
		request.Header.Set(wire.PositionHeader, seen.String())
	}
	if mark := e.witness.Load(); mark != nil {
		request.Header.Set(mark.header, mark.controller)
	}
	request.Header.Set(tigrisConsistent, "true")
	response, err := e.connections.roundTrip(request, via)
	if err != nil {
		return nil, err
	}
	if date, err := http.ParseTime(response.Header.Get("Date")); err == nil {
		if NoteDate(request.Context(), date); response.StatusCode == http.StatusForbidden {
			e.skew.Store(int64(time.Until(date)))
		}
	}
	if header := response.Header.Get(wire.PositionHeader); header != "" {
		if position, err := wire.ParsePosition(header); err == nil {
			e.observe(position)
		}
	} else if response.StatusCode < http.StatusMultipleChoices {
		NoteUnguarded(request.Context())
	}
	return response, nil
}

func (e *endpoint) position() wire.Position {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.seen
}

func (e *endpoint) observe(position wire.Position) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if position.Commit > e.seen.Commit {
		e.seen = position
	}
}

// Admin makes the calls that Sluice's own store has besides those of S3.
type Admin struct{ client *client }

// OpenAdmin needs the store's root key.
func OpenAdmin(c Config) (Admin, error) {
	client, err := newClient(c)
	return Admin{client}, err
}

// Call sends a signed request to every store process, and returns their replies in order.
func (a Admin) Call(ctx context.Context, method, path string, body []byte) ([][]byte, error) {
	if a.client.driven != nil {
		return nil, fmt.Errorf("%w: %w", ErrRefused, Rejection(http.StatusNotImplemented, "NotImplemented", "only Sluice's own store has "+path))
	}
	sum := sha256.Sum256(body)
	return fanOut(a.client.endpoints, func(e *endpoint) ([]byte, error) {
		response, err := e.send(ctx, call{method: method, path: path, body: bytes.NewReader(body), size: int64(len(body)), hash: hex.EncodeToString(sum[:])})
		if err != nil {
			return nil, a.client.explain(path, err)
		}
		defer response.Body.Close()
		return io.ReadAll(response.Body)
	})
}

// fanOut calls f on every item at once, and returns the first item's error that is not nil.
func fanOut[T, R any](items []T, f func(T) (R, error)) ([]R, error) {
	results, failures := make([]R, len(items)), make([]error, len(items))
	var group sync.WaitGroup
	for i, item := range items {
		group.Go(func() { results[i], failures[i] = f(item) })
	}
	group.Wait()
	return results, cmp.Or(failures...)
}
