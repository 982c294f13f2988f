// Package gcs is the driver for Google Cloud Storage. Importing it registers it. An object's generation serves as its ETag.
package gcs

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"strconv"
	"strings"

	"google.golang.org/api/googleapi"
	"google.golang.org/api/option"
	"google.golang.org/api/storage/v1"

	"sluice.dev/sluice/internal/base/bucket"
)

func init() { bucket.Register(bucket.Google, open) }

type driver struct {
	objects *storage.ObjectsService
	bucket  string
}

func open(c bucket.Config, client *http.Client) (bucket.Driver, error) {
	if c.Keys == nil {
		return nil, fmt.Errorf("the credentials of a store on Google Cloud Storage must be %q", bucket.Google)
	}
	// With a client of its own, the library looks for no credentials.
	service, err := storage.NewService(context.Background(), option.WithHTTPClient(client), option.WithEndpoint(strings.TrimSuffix(c.Endpoints[0], "/")+"/storage/v1/"))
	if err != nil {
		return nil, err
	}
	return driver{service.Objects, c.Bucket}, nil
}

func (d driver) Read(ctx context.Context, key string, offset, length int64) (*http.Response, error) {
	call := d.objects.Get(d.bucket, key).Context(ctx)
	if span := bucket.Range(offset, length); span != "" {
		call.Header().Set("Range", span)
	}
	reply, err := call.Download()
	return reply, d.translateFor(ctx, key, err)
}

func (driver) ETag(reply *http.Response) string { return reply.Header.Get("X-Goog-Generation") }

// Generations count microseconds since 1970, so no object has this one. Zero would mean that there must be no object.
const noGeneration = 1

func (d driver) Write(ctx context.Context, key string, body *io.SectionReader, when bucket.Condition) (string, error) {
	sum := crc32.New(crc32.MakeTable(crc32.Castagnoli))
	if err := bucket.Digest(sum, body); err != nil {
		return "", fmt.Errorf("read the body: %w", err)
	}
	// Without chunks the library sends one request, buffers nothing, and does not try again.
	call := d.objects.Insert(d.bucket, &storage.Object{Name: key, Crc32c: base64.StdEncoding.EncodeToString(sum.Sum(nil))}).
		Media(body, googleapi.ChunkSize(0), googleapi.ContentType("application/octet-stream")).Fields("generation").Context(ctx)
	if when.IfMatch != "" {
		generation, _ := strconv.ParseInt(when.IfMatch, 10, 64) // Another store's ETag matches nothing.
		call.IfGenerationMatch(max(generation, noGeneration))
	} else if when.IfAbsent {
		call.IfGenerationMatch(0)
	}
	written, err := call.Do()
	if err != nil {
		return "", translate(err)
	} else if written == nil || written.Generation == 0 {
		return "", errors.New("the answer to a write has no generation")
	}
	return strconv.FormatInt(written.Generation, 10), nil
}

func (d driver) Delete(ctx context.Context, key string) error {
	return d.translateFor(ctx, key, d.objects.Delete(d.bucket, key).Context(ctx).Do())
}

func (d driver) List(ctx context.Context, prefix, from, token string) ([]bucket.Info, string, error) {
	call := d.objects.List(d.bucket).Prefix(prefix)
	if from != "" {
		call.StartOffset(from)
	}
	if token != "" {
		call.PageToken(token)
	}
	listed, next, err := page(ctx, call)
	return listed, next, translate(err)
}

// firstListed returns the first key of a listing, or none. Any page may be empty although more follow.
func firstListed(ctx context.Context, call *storage.ObjectsListCall) (string, error) {
	for {
		listed, next, err := page(ctx, call)
		if len(listed) > 0 {
			return listed[0].Key, nil
		} else if err != nil || next == "" {
			return "", err
		}
		call.PageToken(next)
	}
}

// page leaves its error to be translated.
func page(ctx context.Context, call *storage.ObjectsListCall) ([]bucket.Info, string, error) {
	answer, err := call.Fields("kind", "nextPageToken", "items(name,size,generation)").Context(ctx).Do()
	if err != nil {
		return nil, "", err
	} else if answer == nil || answer.Kind != "storage#objects" {
		return nil, "", errors.New("the answer is not a listing")
	}
	var listed []bucket.Info
	for _, item := range answer.Items {
		listed = append(listed, bucket.Info{Key: item.Name, Size: int64(item.Size), ETag: strconv.FormatInt(item.Generation, 10)})
	}
	return listed, answer.NextPageToken, nil
}

// KeepsVersions looks for what it has deleted. Reading the bucket's settings would need a permission that nothing else does.
func (d driver) KeepsVersions(ctx context.Context, key string) (bool, error) {
	// A key takes one change a second. If each attempt wrote it again, each one's delete could be throttled.
	if _, err := d.Write(ctx, key, io.NewSectionReader(strings.NewReader(""), 0, 0), bucket.Condition{IfAbsent: true}); err != nil && !errors.Is(err, bucket.ErrPrecondition) {
		return false, err
	}
	if err := d.Delete(ctx, key); err != nil {
		return false, err
	}
	if kept, err := firstListed(ctx, d.objects.List(d.bucket).Prefix(key).Versions(true)); err != nil || kept != "" {
		return kept != "", translate(err)
	}
	kept, err := firstListed(ctx, d.objects.List(d.bucket).Prefix(key).SoftDeleted(true))
	if answer, ok := errors.AsType[*googleapi.Error](err); ok && answer.Code == http.StatusBadRequest {
		return false, nil // Only a bucket with soft delete can be asked.
	}
	return kept != "", translate(err)
}

// translateFor takes a 404 to mean that the key is missing only if it says so, or a listing agrees.
// The same status and reason are given for a missing bucket, and may come from a proxy.
func (d driver) translateFor(ctx context.Context, key string, err error) error {
	answer, ok := errors.AsType[*googleapi.Error](err)
	if !ok || answer.Code != http.StatusNotFound {
		return translate(err)
	} else if strings.Contains(answer.Body, "No such object") {
		return bucket.ErrNotFound
	}
	listed, err := firstListed(ctx, d.objects.List(d.bucket).Prefix(key).MaxResults(1))
	if listed == key {
		return errors.New("it was not found, and is listed now")
	}
	return cmp.Or(translate(err), bucket.ErrNotFound)
}

func translate(err error) error {
	answer, ok := errors.AsType[*googleapi.Error](err)
	if !ok {
		return err
	}
	code, message := http.StatusText(answer.Code), cmp.Or(answer.Message, answer.Body)
	if len(answer.Errors) > 0 {
		code = answer.Errors[0].Reason
	}
	switch status := answer.Code; {
	case status == http.StatusBadRequest && strings.Contains(strings.ToUpper(message), "CRC32C"):
		code = "BadDigest"
	case status == http.StatusPreconditionFailed && code == "orgPolicyConstraintFailed":
		return bucket.Rejection(http.StatusForbidden, code, message)
	case status == http.StatusPreconditionFailed:
		return bucket.ErrPrecondition
	}
	return bucket.Rejection(answer.Code, code, fmt.Sprintf("%.300q", message))
}
