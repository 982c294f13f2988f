package bucket

import (
	"bytes"
	"cmp"
	"context"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/cespare/xxhash/v2"
	"golang.org/x/time/rate"

	"sluice.dev/sluice/internal/base/clock"
)

const (
	keysPerDelete = 1000
	// A reply's stated length is trusted with at most this much memory ahead of its bytes.
	largestPreallocation = 64 << 20
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// client is a Bucket on S3. Its keys are whole: Open applies the prefix.
type client struct {
	config    Config
	endpoints []*endpoint
	// driven, if the store is not S3, makes the calls in the client's place.
	driven *driven
	alarm  rate.Sometimes
	// quiet says that a refusal is no cause for alarm.
	quiet bool
}

// Open returns a client for a bucket. It makes no request, and takes nothing
// from the environment. A process should share one, for the sake of its connections.
func Open(c Config) (Bucket, error) {
	client, err := newClient(c)
	if err != nil {
		return nil, err
	}
	return Within(Gauged(client.objects(), clock.System()), c.Prefix), nil
}

func newClient(c Config) (*client, error) {
	switch {
	case len(c.Endpoints) == 0:
		return nil, errors.New("the store needs an endpoint")
	case c.Bucket == "" || strings.Contains(c.Bucket, "/"):
		return nil, errors.New("the store needs a bucket name, without a slash")
	case c.Keys == nil && (c.AccessKey == "" || c.SecretKey == ""):
		return nil, errors.New("the store needs an access key and a secret key")
	case c.CA != "" && c.authorities().Equal(x509.NewCertPool()):
		return nil, errors.New("the store's CA has no certificate in PEM")
	}
	c.Region = c.SigningRegion()
	opened := &client{config: c, alarm: rate.Sometimes{Interval: 10 * time.Second}}
	for _, address := range c.Endpoints {
		e, err := newEndpoint(c, address)
		if err != nil {
			return nil, err
		}
		opened.endpoints = append(opened.endpoints, e)
	}
	var err error
	if c.Service != "" {
		opened.driven, err = newDriven(opened)
	}
	return opened, err
}

func (c *client) objects() Bucket {
	if c.driven != nil {
		return c.driven
	}
	return c
}

func (*client) Gauge() *Gauge { return nil }

// home is the process that holds a key. The function is part of the stored format.
func (c *client) home(key string) *endpoint {
	return c.endpoints[xxhash.Sum64String(key)%uint64(len(c.endpoints))]
}

func (c *client) partOf(keys []string) int {
	switch {
	case len(c.endpoints) == 1:
		return 0
	case len(keys) == 1:
		return slices.Index(c.endpoints, c.home(keys[0]))
	}
	return allParts
}

// object sends a call about one key.
func (c *client) object(ctx context.Context, key string, request call) (*http.Response, error) {
	if request.path = "/" + key; !c.config.VirtualHosted {
		request.path = "/" + c.config.Bucket + request.path
	}
	reply, err := c.home(key).send(ctx, request)
	if err == nil {
		return reply, c.capReply(ctx, key, reply)
	}
	// S3 hides a key's absence behind 403 from those who may not list the bucket, and a session may list only its prefix.
	needsObject := request.method == http.MethodGet || request.header.Get("If-Match") != ""
	if r := rejectionOf(err); r != nil && r.Code == "AccessDenied" && c.config.SessionToken != "" && needsObject {
		listed, listErr := c.listAt(ctx, c.home(key), key, "")
		if listErr == nil && !slices.ContainsFunc(listed, func(i Info) bool { return i.Key == key }) {
			return nil, ErrNotFound
		}
	}
	return nil, c.explain(key, err)
}

func (c *client) Get(ctx context.Context, key string) (Object, error) {
	reply, err := c.object(ctx, key, call{class: reads, method: http.MethodGet})
	if err != nil {
		return Object{}, err
	}
	return wholeObject(key, reply, reply.Header.Get("Etag"))
}

func wholeObject(key string, reply *http.Response, etag string) (Object, error) {
	defer reply.Body.Close()
	var data bytes.Buffer
	data.Grow(int(min(max(reply.ContentLength, 0), largestPreallocation)) + bytes.MinRead)
	if _, err := data.ReadFrom(reply.Body); err != nil {
		return Object{}, fmt.Errorf("%s: %w", key, err)
	}
	return Object{data.Bytes(), etag}, nil
}

func (c *client) Open(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	header := http.Header{}
	if span := Range(offset, length); span != "" {
		header.Set("Range", span)
	}
	reply, err := c.object(ctx, key, call{class: reads.upTo(length), method: http.MethodGet, header: header})
	return spanOf(key, offset, length, reply, err)
}

// Range returns the header that asks for what Open does, or nothing for a whole object.
func Range(offset, length int64) string {
	if offset == 0 && length < 0 {
		return ""
	}
	span := "bytes=" + strconv.FormatInt(offset, 10) + "-"
	if length >= 0 {
		// HTTP has no empty range.
		span += strconv.FormatInt(offset+max(length, 1)-1, 10)
	}
	return span
}

// spanOf makes Open's result of the answer to a Range.
func spanOf(key string, offset, length int64, reply *http.Response, err error) (io.ReadCloser, error) {
	switch {
	case errors.Is(err, errBeyondEnd):
		return http.NoBody, nil
	case err != nil:
		return nil, err
	case length == 0:
		// The connection is used again only if the byte that was asked for is read, and the end of the body after it.
		_, _ = io.CopyN(io.Discard, reply.Body, 2)
		return http.NoBody, reply.Body.Close()
	case offset > 0 && reply.StatusCode != http.StatusPartialContent:
		reply.Body.Close()
		return nil, fmt.Errorf("%w: %s: it ignored the Range header", ErrRefused, key)
	}
	return reply.Body, nil
}

func (c *client) Put(ctx context.Context, key string, data []byte, when Condition) (string, error) {
	return c.put(ctx, key, func() io.Reader { return bytes.NewReader(data) }, int64(len(data)), when)
}

func (c *client) Upload(ctx context.Context, key string, body io.ReaderAt, size int64) error {
	_, err := c.put(ctx, key, func() io.Reader { return io.NewSectionReader(body, 0, size) }, size, Condition{})
	return err
}

func checkSize(key string, size int64) error {
	if size > MaxObjectBytes {
		return fmt.Errorf("%w: %s has %d bytes, and an object may have 5 GiB", ErrRefused, key, size)
	}
	return nil
}

func (c *client) put(ctx context.Context, key string, body func() io.Reader, size int64, when Condition) (string, error) {
	if err := checkSize(key, size); err != nil {
		return "", err
	}
	sum := crc32.New(castagnoli)
	if read, err := io.Copy(sum, body()); err != nil || read != size {
		return "", fmt.Errorf("read the body of %s: %w", key, cmp.Or(err, io.ErrUnexpectedEOF))
	}
	header := http.Header{"X-Amz-Checksum-Crc32c": {base64.StdEncoding.EncodeToString(sum.Sum(nil))}}
	if when.IfAbsent {
		header.Set("If-None-Match", "*")
	}
	if when.IfMatch != "" {
		header.Set("If-Match", when.IfMatch)
	}
	reply, err := c.object(ctx, key, call{class: writes.upTo(size), method: http.MethodPut, header: header, body: body(), size: size})
	if err != nil {
		return "", err
	}
	defer reply.Body.Close()
	return reply.Header.Get("Etag"), nil
}

func (c *client) Delete(ctx context.Context, keys ...string) error {
	homes := map[*endpoint][]types.ObjectIdentifier{}
	for _, key := range keys {
		home := c.home(key)
		homes[home] = append(homes[home], types.ObjectIdentifier{Key: &key})
	}
	_, err := fanOut(c.endpoints, func(e *endpoint) (struct{}, error) {
		for batch := range slices.Chunk(homes[e], keysPerDelete) {
			round := func(keys []types.ObjectIdentifier) ([]types.ObjectIdentifier, error) {
				return c.deleteBatch(ctx, e, keys)
			}
			if err := deleteInRounds(batch, round); err != nil {
				return struct{}{}, err
			}
		}
		return struct{}{}, nil
	})
	return err
}

// deleteBatch returns the keys that are worth sending again, with the error of one of them.
func (c *client) deleteBatch(ctx context.Context, e *endpoint, batch []types.ObjectIdentifier) (failed []types.ObjectIdentifier, _ error) {
	reply, err := e.s3.DeleteObjects(ctx, &s3.DeleteObjectsInput{
		Bucket: &c.config.Bucket, Delete: &types.Delete{Objects: batch, Quiet: aws.Bool(true)},
	}, s3.WithAPIOptions(withContentMD5))
	if err != nil {
		return nil, c.explain(*batch[0].Key, err)
	}
	// A batch that fails in part is still answered with 200, and its keys have no status.
	for _, failure := range reply.Errors {
		r := &rejection{http.StatusInternalServerError, aws.ToString(failure.Code), aws.ToString(failure.Message)}
		if r.Code == "NoSuchKey" { // S3 counts such a key as deleted, and other stores may not.
			continue
		}
		if r.Code == "AccessDenied" || r.Code == "InvalidArgument" || r.Code == "KeyTooLongError" {
			r.status = http.StatusBadRequest
		}
		if err = c.explain(aws.ToString(failure.Key), r); failure.Key == nil || isFinal(err) || errors.Is(err, ErrRefused) {
			return nil, err
		}
		failed = append(failed, types.ObjectIdentifier{Key: failure.Key})
	}
	return failed, err
}

// withContentMD5 replaces the CRC-32 that the SDK gives a batch delete. Every S3 takes MD5 there, and some nothing else.
func withContentMD5(stack *middleware.Stack) error {
	if _, err := stack.Finalize.Remove("AWSChecksum:ComputeInputPayloadChecksum"); err != nil {
		return err
	}
	return smithyhttp.AddContentChecksumMiddleware(stack)
}

func (c *client) List(ctx context.Context, prefix, after string) ([]Info, error) {
	parts, err := fanOut(c.endpoints, func(e *endpoint) ([]Info, error) { return c.listAt(ctx, e, prefix, after) })
	if err != nil {
		return nil, err
	}
	listed := slices.Concat(parts...)
	slices.SortFunc(listed, func(a, b Info) int { return strings.Compare(a.Key, b.Key) })
	return c.wholeCap().cut(listed, prefix)
}

// listAt stops at the first page that is over the cap.
func (c *client) listAt(ctx context.Context, e *endpoint, prefix, after string) ([]Info, error) {
	input := &s3.ListObjectsV2Input{Bucket: &c.config.Bucket, Prefix: &prefix, EncodingType: types.EncodingTypeUrl}
	if after != "" {
		input.StartAfter = &after
	}
	var listed []Info
	for {
		page, err := e.s3.ListObjectsV2(ctx, input)
		if err != nil {
			return nil, c.explain(prefix, err)
		}
		for _, object := range page.Contents {
			key := aws.ToString(object.Key)
			if page.EncodingType == types.EncodingTypeUrl {
				if key, err = url.QueryUnescape(key); err != nil {
					return nil, fmt.Errorf("list %s: %w", prefix, err)
				}
			}
			listed = append(listed, Info{key, aws.ToInt64(object.Size), aws.ToString(object.ETag)})
		}
		if !aws.ToBool(page.IsTruncated) || len(listed) > c.wholeCap().mostKeys(prefix) {
			return listed, nil
		}
		if input.ContinuationToken = page.NextContinuationToken; aws.ToString(input.ContinuationToken) == "" {
			return nil, fmt.Errorf("list %s: the store cut the list short and gave no way to go on", prefix)
		}
	}
}
