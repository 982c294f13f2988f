package bucket

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
)

// deletesAtOnce leaves most of the connections for small reads to others.
const deletesAtOnce = 32

// driven is a Bucket on a Driver. The client gives it connections, its cap and the meaning of errors.
type driven struct {
	client *client
	driver Driver
}

func newDriven(c *client) (*driven, error) {
	service := c.config.Service
	switch {
	case service != Azure && service != Google:
		return nil, fmt.Errorf("the store's service is %q, and may be only %q or %q", service, Azure, Google)
	case drivers[service] == nil:
		return nil, service.Unlinked()
	case len(c.endpoints) > 1 || c.config.STS != STS{} || c.config.VirtualHosted:
		return nil, fmt.Errorf("a store on %s has one endpoint, and neither sts nor virtualHosted", service)
	case c.config.Keys != nil && c.endpoints[0].url.Scheme != "https":
		return nil, errors.New("the store's endpoint must be https, since each request carries a token")
	}
	direct := &http.Client{Transport: carrier{c.endpoints[0]}, CheckRedirect: followNone}
	driver, err := drivers[service](c.config, direct)
	return &driven{c, driver}, err
}

func followNone(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }

// classKey has the class of a Driver's call.
type classKey struct{}

// carrier sends a Driver's requests over an endpoint's connections.
type carrier struct{ endpoint *endpoint }

func (c carrier) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx := request.Context()
	request = request.Clone(ctx)
	if keys := c.endpoint.config.Keys; keys != nil {
		token, err := keys.Retrieve(ctx)
		if err != nil {
			if request.Body != nil {
				request.Body.Close()
			}
			return nil, err
		}
		request.Header.Set("Authorization", "Bearer "+token.SessionToken)
	}
	via, _ := ctx.Value(classKey{}).(class)
	return c.endpoint.metered(request, via)
}

func (*driven) Gauge() *Gauge { return nil }

func (d *driven) explain(key string, err error) error {
	if isFinal(err) {
		return err
	}
	return d.client.explain(key, err)
}

func (d *driven) read(ctx context.Context, via class, key string, offset, length int64) (*http.Response, error) {
	reply, err := d.driver.Read(context.WithValue(ctx, classKey{}, via), key, offset, length)
	if err != nil {
		return nil, d.explain(key, err)
	}
	return reply, d.client.capReply(ctx, key, reply)
}

func (d *driven) Get(ctx context.Context, key string) (Object, error) {
	reply, err := d.read(ctx, reads, key, 0, -1)
	if err != nil {
		return Object{}, err
	}
	return wholeObject(key, reply, d.driver.ETag(reply))
}

func (d *driven) Open(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	asked := length
	if length == 0 {
		asked = 1 // HTTP has no empty range.
	}
	reply, err := d.read(ctx, reads.upTo(length), key, offset, asked)
	return spanOf(key, offset, length, reply, err)
}

func (d *driven) Put(ctx context.Context, key string, data []byte, when Condition) (string, error) {
	return d.write(ctx, key, bytes.NewReader(data), int64(len(data)), when)
}

func (d *driven) Upload(ctx context.Context, key string, body io.ReaderAt, size int64) error {
	_, err := d.write(ctx, key, body, size, Condition{})
	return err
}

func (d *driven) write(ctx context.Context, key string, body io.ReaderAt, size int64, when Condition) (string, error) {
	if err := checkSize(key, size); err != nil {
		return "", err
	}
	etag, err := d.driver.Write(context.WithValue(ctx, classKey{}, writes.upTo(size)), key, io.NewSectionReader(body, 0, size), when)
	return etag, d.explain(key, err)
}

func (d *driven) Delete(ctx context.Context, keys ...string) error {
	return deleteInRounds(keys, func(keys []string) ([]string, error) { return d.deleteEach(ctx, keys) })
}

// deleteEach tries every key whatever becomes of the others, and returns those that failed.
func (d *driven) deleteEach(ctx context.Context, keys []string) (failed []string, _ error) {
	var mu sync.Mutex
	var calls errgroup.Group
	calls.SetLimit(deletesAtOnce)
	for _, key := range keys {
		calls.Go(func() error {
			err := d.deleteKey(ctx, key)
			if err != nil {
				mu.Lock()
				defer mu.Unlock()
				failed = append(failed, key)
			}
			return err
		})
	}
	err := calls.Wait()
	return failed, err
}

func (d *driven) deleteKey(ctx context.Context, key string) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	if err := d.driver.Delete(ctx, key); err != nil && !errors.Is(err, ErrNotFound) {
		return d.explain(key, err)
	}
	meterOf(ctx).add(len(key)) // The answers have no body, and a long batch would seem to hang.
	return nil
}

func (d *driven) List(ctx context.Context, prefix, after string) ([]Info, error) {
	var listed []Info
	limit := d.client.wholeCap()
	for token, more := "", true; more; more = token != "" && len(listed) <= limit.mostKeys(prefix) {
		page, next, err := d.driver.List(ctx, prefix, after, token)
		if err != nil {
			return nil, d.explain(prefix, err)
		}
		listed, token = append(listed, slices.DeleteFunc(page, func(i Info) bool { return i.Key <= after })...), next
	}
	slices.SortFunc(listed, func(a, b Info) int { return strings.Compare(a.Key, b.Key) })
	return limit.cut(listed, prefix)
}
