// Package azure is the driver for Azure Blob Storage. Importing it registers it.
package azure

import (
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"

	"github.com/Azure/azure-sdk-for-go/sdk/azcore"
	"github.com/Azure/azure-sdk-for-go/sdk/azcore/policy"
	"github.com/Azure/azure-sdk-for-go/sdk/azcore/streaming"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/blob"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/bloberror"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/blockblob"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/container"

	"sluice.dev/sluice/internal/base/bucket"
)

func init() { bucket.Register(bucket.Azure, open) }

type driver struct {
	config    bucket.Config
	container *container.Client
	// key is nil if requests carry a token.
	key *container.SharedKeyCredential
}

// open takes AccessKey for the account's name, and SecretKey for its key.
func open(c bucket.Config, client *http.Client) (_ bucket.Driver, err error) {
	// A conditional write that is sent again can be rejected because of itself.
	options := &container.ClientOptions{ClientOptions: azcore.ClientOptions{Transport: client, Retry: policy.RetryOptions{MaxRetries: -1}}}
	if c.Keys == nil {
		options.PerCallPolicies = []policy.Policy{&dater{}}
	}
	d, address := &driver{config: c}, strings.TrimSuffix(c.Endpoints[0], "/")+"/"+c.Bucket
	if c.Keys != nil {
		d.container, err = container.NewClientWithNoCredential(address, options)
	} else if d.key, err = container.NewSharedKeyCredential(c.AccessKey, c.SecretKey); err == nil {
		d.container, err = container.NewClientWithSharedKeyCredential(address, d.key, options)
	}
	return d, err
}

// client has the account's present key.
func (d *driver) client() *container.Client {
	if d.key != nil && d.config.Follow != nil {
		_ = d.key.SetAccountKey(d.config.Access().SecretKey) // A rotation has tried its new key before it gives that out.
	}
	return d.container
}

func (d *driver) Read(ctx context.Context, key string, offset, length int64) (*http.Response, error) {
	var reply *http.Response
	_, err := d.client().NewBlobClient(key).DownloadStream(policy.WithCaptureResponse(ctx, &reply),
		&blob.DownloadStreamOptions{Range: blob.HTTPRange{Offset: offset, Count: max(length, 0)}})
	if err != nil {
		return nil, translate(err)
	}
	// Only such an account says whether a blob is a file. It lists folders among the keys, and in another order.
	if reply.Header.Get("X-Ms-Resource-Type") != "" {
		reply.Body.Close()
		return nil, bucket.Rejection(http.StatusNotImplemented, "HierarchicalNamespace", "Sluice needs an account without a hierarchical namespace")
	}
	return reply, nil
}

func (*driver) ETag(reply *http.Response) string { return unquoted(reply.Header.Get("Etag")) }

// unquoted is the form that listings have. Headers have quotes.
func unquoted[S ~string](etag S) string { return strings.Trim(string(etag), `"`) }

func (d *driver) Write(ctx context.Context, key string, body *io.SectionReader, when bucket.Condition) (string, error) {
	reply, err := d.upload(ctx, key, body, when)
	return unquoted(valueOf(reply.ETag)), err
}

func (d *driver) upload(ctx context.Context, key string, body *io.SectionReader, when bucket.Condition) (blockblob.UploadResponse, error) {
	sum := md5.New()
	if err := bucket.Digest(sum, body); err != nil {
		return blockblob.UploadResponse{}, fmt.Errorf("read the body: %w", err)
	}
	var conditions blob.ModifiedAccessConditions
	if when.IfAbsent {
		conditions.IfNoneMatch = new(azcore.ETagAny)
	}
	if when.IfMatch != "" {
		conditions.IfMatch = new(azcore.ETag(`"` + unquoted(when.IfMatch) + `"`))
	}
	reply, err := d.client().NewBlockBlobClient(key).Upload(ctx, streaming.NopCloser(body), &blockblob.UploadOptions{
		AccessConditions:        &blob.AccessConditions{ModifiedAccessConditions: &conditions},
		TransactionalValidation: blob.TransferValidationTypeMD5(sum.Sum(nil)),
	})
	return reply, translate(err)
}

func (d *driver) Delete(ctx context.Context, key string) error {
	_, err := d.client().NewBlobClient(key).Delete(ctx, nil)
	return translate(err)
}

func (d *driver) List(ctx context.Context, prefix, from, token string) ([]bucket.Info, string, error) {
	page, err := d.client().NewListBlobsFlatPager(&container.ListBlobsFlatOptions{
		Prefix: unlessEmpty(prefix), StartFrom: unlessEmpty(from), Marker: unlessEmpty(token),
	}).NextPage(ctx)
	if err != nil {
		return nil, "", translate(err)
	} else if page.Segment == nil {
		return nil, "", errors.New("the answer is not a listing")
	}
	var listed []bucket.Info
	for _, item := range page.Segment.BlobItems {
		about := valueOf(item.Properties)
		listed = append(listed, bucket.Info{Key: valueOf(item.Name), Size: valueOf(about.ContentLength), ETag: unquoted(valueOf(about.ETag))})
	}
	return listed, valueOf(page.NextMarker), nil
}

// KeepsVersions sees versioning in the answer to a write, and soft delete in the answer to a delete.
func (d *driver) KeepsVersions(ctx context.Context, key string) (bool, error) {
	written, err := d.upload(ctx, key, io.NewSectionReader(strings.NewReader(""), 0, 0), bucket.Condition{})
	if err != nil {
		return false, err
	}
	var deleted *http.Response
	if err := d.Delete(policy.WithCaptureResponse(ctx, &deleted), key); err != nil {
		return false, err
	}
	return written.VersionID != nil || deleted.Header.Get("X-Ms-Delete-Type-Permanent") == "false", nil
}

// translate goes by Azure's code, since a status alone may be about the container or a lease, or come from a proxy.
func translate(err error) error {
	answer, ok := errors.AsType[*azcore.ResponseError](err)
	if !ok {
		return err
	}
	status := answer.StatusCode
	switch code := bloberror.Code(answer.ErrorCode); {
	case code == bloberror.BlobNotFound:
		return bucket.ErrNotFound
	case code == bloberror.BlobAlreadyExists, code == bloberror.ConditionNotMet:
		return bucket.ErrPrecondition
	case code == bloberror.MD5Mismatch:
		return bucket.Rejection(status, "BadDigest", answer.ErrorCode)
	case status == http.StatusPreconditionFailed:
		status = http.StatusForbidden // Someone has leased the blob.
	}
	return bucket.Rejection(status, answer.ErrorCode, http.StatusText(answer.StatusCode))
}

func valueOf[T any](p *T) (value T) {
	if p != nil {
		value = *p
	}
	return value
}

func unlessEmpty(s string) *string {
	if s == "" {
		return nil
	}
	return &s
}
