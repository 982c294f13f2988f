package store_test

import (
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/bucket/wire"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/store"
	"sluice.dev/sluice/internal/store/storetest"
	"sluice.dev/sluice/internal/testkit"
)

var (
	always bucket.Condition
	create = bucket.Condition{IfAbsent: true}
)

func errorOf[T any](_ T, err error) error { return err }

func wantError(t testing.TB, what string, got, want error) {
	t.Helper()
	if !errors.Is(got, want) {
		t.Errorf("%s: got %v, want %v", what, got, want)
	}
}

func limited(t *testing.T, root bucket.Config, prefix string) bucket.Config {
	return testkit.Must(testkit.Must(bucket.NewIssuer(root)).Issue(t.Context(), prefix, bucket.Untrusted))
}

// call is a request as it goes on the wire, signed by the SDK.
type call struct {
	line, body string
	header     http.Header
	skew       time.Duration
	tamper     func(*http.Request)
}

// send returns the status, and any error code.
func (c call) send(t *testing.T, as bucket.Config) string {
	method, target, _ := strings.Cut(c.line, " ")
	r := testkit.Must(http.NewRequestWithContext(t.Context(), method, as.Endpoints[0]+target, strings.NewReader(c.body)))
	r.Header.Set("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD")
	for name, values := range c.header {
		r.Header[name] = values
	}
	signer := v4.NewSigner(func(o *v4.SignerOptions) { o.DisableURIPathEscaping = true })
	credentials := aws.Credentials{AccessKeyID: as.AccessKey, SecretAccessKey: as.SecretKey}
	if err := signer.SignHTTP(t.Context(), credentials, r, r.Header.Get("X-Amz-Content-Sha256"), "s3", "any", time.Now().Add(c.skew)); err != nil {
		t.Fatal(err)
	}
	if c.tamper != nil {
		c.tamper(r)
	}
	response := testkit.Must(new(http.Transport).RoundTrip(r))
	defer response.Body.Close()
	var answer struct {
		Code  string
		Error struct{ Code string }
	}
	_ = xml.Unmarshal(testkit.Must(io.ReadAll(response.Body)), &answer)
	return strings.TrimSpace(fmt.Sprint(response.StatusCode, " ", answer.Code+answer.Error.Code))
}

func header(name, value string) http.Header { return http.Header{name: {value}} }

func deletionOf(key string) string { return "<Delete><Object><Key>" + key + "</Key></Object></Delete>" }

func TestStatusCodes(t *testing.T) {
	root := storetest.Start(t).Config
	b := storetest.Open(t, root)
	etag := testkit.Must(b.Put(t.Context(), "k", []byte("kept"), always))
	for _, c := range []struct {
		want string
		call
	}{
		{"200", call{line: "HEAD /sluice/k"}},
		{"404", call{line: "HEAD /sluice/none"}},
		{"404 NoSuchKey", call{line: "GET /sluice/none"}},
		{"404 NoSuchBucket", call{line: "GET /other/k"}},
		{"204", call{line: "DELETE /sluice/none"}},
		{"206", call{line: "GET /sluice/k", header: header("Range", "bytes=1-2")}},
		{"416 InvalidRange", call{line: "GET /sluice/k", header: header("Range", "bytes=4-")}},
		{"304", call{line: "GET /sluice/k", header: header("If-None-Match", etag)}},
		{"412 PreconditionFailed", call{line: "GET /sluice/k", header: header("If-Match", "wrong")}},
		{"412 PreconditionFailed", call{line: "PUT /sluice/k", header: header("If-None-Match", "*")}},
		{"404 NoSuchKey", call{line: "PUT /sluice/none", header: header("If-Match", etag)}},
		{"501 NotImplemented", call{line: "PUT /sluice/k", header: header("If-None-Match", etag)}},
		{"501 NotImplemented", call{line: "PUT /sluice/k?partNumber=1&uploadId=1", body: "part"}},
		{"501 NotImplemented", call{line: "PUT /sluice/k?acl"}},
		{"501 NotImplemented", call{line: "PUT /sluice/k", header: header("X-Amz-Copy-Source", "sluice/j")}},
		{"501 NotImplemented", call{line: "PUT /sluice/k", header: header("X-Amz-Content-Sha256", "STREAMING-UNSIGNED-PAYLOAD-TRAILER")}},
		{"400 BadDigest", call{line: "PUT /sluice/k", body: "x", header: header("Content-Md5", "1B2M2Y8AsgTpgAmY7PhCfg==")}},
		{"400 BadDigest", call{line: "PUT /sluice/k", body: "x", header: header("X-Amz-Checksum-Crc32c", "AAAAAA==")}},
		{"200", call{line: "PUT /sluice/j", body: "123456789", header: header("X-Amz-Checksum-Crc64nvme", "rosUhgp5mIg=")}},
		{"400 XAmzContentSHA256Mismatch", call{line: "PUT /sluice/k", body: "x", header: header("X-Amz-Content-Sha256", strings.Repeat("0", 64))}},
		{"400 KeyTooLongError", call{line: "PUT /sluice/" + strings.Repeat("k", 1025)}},
		{"400 InvalidArgument", call{line: "PUT /sluice/a%00b"}},
		{"400 InvalidArgument", call{line: "GET /sluice?list-type=2&max-keys=-1"}},
		{"400 MalformedXML", call{line: "POST /sluice?delete", body: "<Delete>"}},
		{"403 RequestTimeTooSkewed", call{line: "DELETE /sluice/k", skew: -16 * time.Minute}},
		{"403 AccessDenied", call{line: "DELETE /sluice/k", tamper: func(r *http.Request) { r.Header.Del("Authorization") }}},
		{"403 AccessDenied", call{line: "PUT /sluice/k", tamper: func(r *http.Request) { r.Header.Set("X-Amz-Meta-A", "b") }}},
		{"403 SignatureDoesNotMatch", call{line: "DELETE /sluice/j", tamper: func(r *http.Request) { r.URL.Path = "/sluice/k" }}},
		{"403 SignatureDoesNotMatch", call{line: "GET /sluice/k", tamper: func(r *http.Request) { r.Method = http.MethodDelete }}},
		{"400 InvalidArgument", call{line: "PUT " + wire.FaultsPath, body: `{"errorRate": 2}`}},
		{"400 InvalidArgument", call{line: "PUT " + wire.FaultsPath, body: `{"eror": 1}`}},
	} {
		if got := c.send(t, root); got != c.want {
			t.Errorf("%.60s %v: got %s, want %s", c.line, c.header, got, c.want)
		}
	}
	if got := testkit.Must(b.Get(t.Context(), "k")); string(got.Data) != "kept" {
		t.Errorf("a refused request left %q", got.Data)
	}
}

func TestLimitedCredentialsStayInTheirPrefix(t *testing.T) {
	ctx, root := t.Context(), storetest.Start(t).Config
	whole, preview := storetest.Open(t, root), limited(t, root, "data/1/")
	testkit.Must(whole.Put(ctx, "data/12/secret", []byte("kept"), always))
	for _, c := range []call{
		{line: "GET /sluice/data/12/secret"},
		{line: "HEAD /sluice/data/12/secret"},
		{line: "PUT /sluice/data/12/secret"},
		{line: "DELETE /sluice/data/12/secret"},
		{line: "GET /sluice/data/1/../12/secret"},
		{line: "PUT /sluice/data/1/%2e%2e/12/secret"},
		{line: "PUT /sluice/data/1%2F..%2F12/secret"},
		{line: "GET /sluice//data/12/secret"},
		{line: "PUT /sluice/data/1/copy", header: header("X-Amz-Copy-Source", "sluice/data/12/secret")},
		{line: "GET /sluice?list-type=2"},
		{line: "GET /sluice?list-type=2&prefix=data/1"},
		{line: "GET /sluice?list-type=2&prefix=data/&prefix=data/1/"},
		{line: "POST /sluice?delete", body: deletionOf("data/12/secret")},
		{line: "POST /sluice?delete", body: deletionOf("data/1/../12/secret")},
		{line: "GET " + wire.StatsPath},
		{line: "PUT " + wire.FaultsPath, body: `{"outage": true}`},
		{line: "POST " + wire.RevokePath, body: "data/12/"},
		{line: "GET /sluice/data/1/k", header: header(wire.PositionHeader, "1.99999")},
	} {
		if got := c.send(t, preview); got == "200" || got == "204" || strings.HasPrefix(got, "404") {
			t.Errorf("%s %s: got %s", c.line, c.body, got)
		}
	}
	wider := preview
	wider.AccessKey, wider.Prefix = wire.Grant{Prefix: "data/"}.AccessKey(), ""
	wantError(t, "a wider key with the same secret", errorOf(storetest.Open(t, wider).Get(ctx, "data/12/secret")), bucket.ErrRefused)
	if got := testkit.Must(whole.Get(ctx, "data/12/secret")); string(got.Data) != "kept" || len(testkit.Must(whole.List(ctx, "", ""))) != 1 {
		t.Errorf("the store was changed: %q", got.Data)
	}
}

func TestRevocationStopsWritesOnTheirWayAndLasts(t *testing.T) {
	ctx, server := t.Context(), storetest.Start(t)
	revoked, sibling := storetest.Open(t, limited(t, server.Config, "data/1/")), limited(t, server.Config, "data/2/")
	wantError(t, "SetFaults", testkit.Must(store.NewClient(server.Config)).SetFaults(ctx, store.Faults{LateWriteRate: 1, LateBy: time.Hour}), nil)
	if errorOf(revoked.Put(ctx, "late", nil, always)) == nil {
		t.Fatal("a late write was acknowledged")
	}
	wantError(t, "Revoke", testkit.Must(bucket.NewIssuer(server.Config)).Revoke(ctx, "data/1/"), nil)
	server.Stop() // which ends the write's delay
	storetest.StartAt(t, server.Dir, server.Addr)
	wantError(t, "the late write", errorOf(storetest.Open(t, server.Config).Get(ctx, "data/1/late")), bucket.ErrNotFound)
	wantError(t, "a revoked read", errorOf(revoked.List(ctx, "", "")), bucket.ErrRefused)
	wantError(t, "a sibling's write", errorOf(storetest.Open(t, sibling).Put(ctx, "k", nil, always)), nil)
}

func TestQuota(t *testing.T) {
	ctx, server, body := t.Context(), storetest.Start(t), make([]byte, 300<<10)
	issued, grant := limited(t, server.Config, "data/1/"), wire.Grant{Prefix: "data/1/", Quota: 1 << 20}
	small := issued
	small.AccessKey, small.SecretKey = grant.AccessKey(), grant.SecretFrom(issued.SecretKey)
	b := storetest.Open(t, small)
	testkit.Must(storetest.Open(t, issued.WithQuota(1)).Put(ctx, "0", body, create))
	testkit.Must(b.Put(ctx, "1", body, create))
	testkit.Must(b.Put(ctx, "2", body, create))
	wantError(t, "one too many", errorOf(b.Put(ctx, "3", body, create)), bucket.ErrRefused)

	server.Stop()
	storetest.StartAt(t, server.Dir, server.Addr)
	b = storetest.Open(t, small)
	wantError(t, "after a restart", errorOf(b.Put(ctx, "3", body, create)), bucket.ErrRefused)
	wantError(t, "a replacement", errorOf(b.Put(ctx, "2", body, always)), nil)
	wantError(t, "Delete", storetest.Open(t, server.Config).Delete(ctx, "data/1/0"), nil)
	wantError(t, "after a deletion", errorOf(b.Put(ctx, "3", body, create)), nil)

	small.AccessKey = issued.AccessKey
	wantError(t, "leaving the quota out of the key", errorOf(storetest.Open(t, small).Get(ctx, "1")), bucket.ErrRefused)
}

func TestFaults(t *testing.T) {
	for _, c := range []struct {
		name   string
		faults store.Faults
		// failure is a part of the write's error, if it has one.
		failure string
		lands   bool
		least   time.Duration
	}{
		{"latency", store.Faults{Latency: 50 * time.Millisecond}, "", true, 50 * time.Millisecond},
		{"errors", store.Faults{ErrorRate: 1}, "503 ServiceUnavailable", false, 0},
		{"errors elsewhere", store.Faults{ErrorRate: 1, Prefix: "other"}, "", true, 0},
		{"conflicts", store.Faults{ConflictRate: 1}, "409 ConditionalRequestConflict", false, 0},
		{"throttling", store.Faults{RequestsPerSecond: 0.001}, "503 SlowDown", false, 0},
		{"lost reply", store.Faults{LostReplyRate: 1}, "EOF", true, 0},
		{"late reply", store.Faults{LateReplyRate: 1, LateBy: 50 * time.Millisecond}, "", true, 50 * time.Millisecond},
		{"late write", store.Faults{LateWriteRate: 1, LateBy: time.Hour}, "EOF", true, 0},
		{"outage", store.Faults{Outage: true, Prefix: "k"}, "deadline exceeded", false, 0},
	} {
		t.Run(c.name, func(t *testing.T) {
			server := storetest.Start(t)
			b, admin, ctx := storetest.Open(t, server.Config), testkit.Must(store.NewClient(server.Config)), t.Context()
			wantError(t, "SetFaults", admin.SetFaults(ctx, c.faults), nil)
			if got := testkit.Must(admin.Faults(ctx)); got != c.faults {
				t.Errorf("the faults are %+v", got)
			}
			_, _ = b.Put(ctx, "uses up the throttle's burst", nil, always)
			if c.faults.Outage {
				var cancel context.CancelFunc
				ctx, cancel = context.WithTimeout(ctx, 100*time.Millisecond)
				defer cancel()
			}
			start := time.Now()
			_, err := b.Put(ctx, "k", []byte("v"), create)
			if (err == nil) != (c.failure == "") || !strings.Contains(fmt.Sprint(err), c.failure) || errors.Is(err, bucket.ErrRefused) || time.Since(start) < c.least {
				t.Errorf("got %v after %v, want %q", err, time.Since(start), c.failure)
			}
			if sent := testkit.Must(admin.Stats(t.Context())).Sum(store.Series{Op: store.Put}).Requests; sent > 2 {
				t.Errorf("two calls made %d requests", sent)
			}
			server.Stop()
			if _, err := storetest.Open(t, storetest.StartAt(t, server.Dir, "127.0.0.1:0").Config).Get(t.Context(), "k"); (err == nil) != c.lands {
				t.Errorf("reading it back: %v", err)
			}
		})
	}
}

func TestStats(t *testing.T) {
	ctx, root := t.Context(), storetest.Start(t).Config
	root.Endpoints, root.Prefix = append(root.Endpoints, storetest.Start(t).Config.Endpoints...), "production/"
	b, admin := storetest.Open(t, root), testkit.Must(store.NewClient(root))
	testkit.Must(b.Put(ctx, "meta/leader", []byte("1"), always))
	before := testkit.Must(admin.Stats(ctx))
	for i := range 10 {
		testkit.Must(b.Put(ctx, fmt.Sprint("data/f1/log/n/", i), []byte("abc"), create))
	}
	testkit.Must(b.Put(ctx, "data/f2/packs/1/p", []byte("0123456789"), create))
	testkit.Must(b.Open(ctx, "data/f2/packs/1/p", 2, 4)).Close()
	wantError(t, "Delete", b.Delete(ctx, "data/f1/log/n/0"), nil)
	stats := testkit.Must(admin.Stats(ctx)).Since(before)
	for filter, want := range map[store.Series]store.Counts{
		{}:                                 {Requests: 13, BytesIn: 40, BytesOut: 4},
		{Fleet: "f1", Op: store.Put}:       {Requests: 10, BytesIn: 30},
		{Kind: store.Log}:                  {Requests: 11, BytesIn: 30},
		{Kind: store.Packs, Op: store.Get}: {Requests: 1, BytesOut: 4},
		{Kind: store.Meta}:                 {},
	} {
		if got := stats.Sum(filter); got != want {
			t.Errorf("%+v: got %+v, want %+v", filter, got, want)
		}
	}
	if stats.Objects != 11 || stats.StoredBytes != 38 {
		t.Errorf("got %d objects of %d bytes", stats.Objects, stats.StoredBytes)
	}
}

func TestDamageReachesTheClient(t *testing.T) {
	server := storetest.Start(t)
	b := storetest.Open(t, server.Config)
	testkit.Must(b.Put(t.Context(), "k", make([]byte, 1<<20), always))
	wantError(t, "Truncate", os.Truncate(testkit.Must(filepath.Glob(server.Dir + "/bodies/*"))[0], 1<<19), nil)
	if _, err := b.Get(t.Context(), "k"); err == nil {
		t.Error("half an object was read as a whole one")
	}
	wantError(t, "the retry", errorOf(b.Get(t.Context(), "k")), bucket.ErrDamaged)
}

func TestEmptyOrOlderStoreIsRefused(t *testing.T) {
	for _, name := range []string{"empty", "older"} {
		t.Run(name, func(t *testing.T) {
			ctx, first, wrongDir := t.Context(), storetest.Start(t), t.TempDir()
			root, file := first.Config, filepath.Join(t.TempDir(), "witness.json")
			var clients wires
			root.Dial = clients.dial
			node, controller := storetest.Open(t, limited(t, root, "data/1/")), storetest.Open(t, root)
			testkit.Must(node.Put(ctx, "log/0", nil, create))
			clients.stop(first)
			if name == "older" {
				wantError(t, "copy", os.CopyFS(wrongDir, os.DirFS(first.Dir)), nil)
			}
			right := storetest.StartAt(t, first.Dir, first.Addr)
			testkit.Must(node.Put(ctx, "log/1", nil, create))
			testkit.Must(controller.Put(ctx, "meta/leader", nil, always))
			testkit.Must(bucket.OpenWitness(ctx, root, bucket.WitnessConfig{Path: file}))
			clients.stop(right)

			wrong := storetest.StartAt(t, wrongDir, first.Addr)
			for i := range 10 { // more commits than were lost
				testkit.Must(storetest.Open(t, root).Put(ctx, fmt.Sprint(i), nil, always))
			}
			for range 2 {
				wantError(t, "a running node's append", errorOf(node.Put(ctx, "log/2", nil, create)), bucket.ErrBehind)
			}
			wantError(t, "a running controller's read", errorOf(controller.Get(ctx, "meta/leader")), bucket.ErrBehind)
			wantError(t, "a new process", bucket.Probe(ctx, storetest.Open(t, root)), bucket.ErrBehind)
			clients.stop(wrong)

			wrong = storetest.StartAt(t, wrongDir, first.Addr)
			wantError(t, "the refused append", errorOf(storetest.Open(t, root).Get(ctx, "data/1/log/2")), bucket.ErrNotFound)
			wantError(t, "a restart of everything", errorOf(bucket.OpenWitness(ctx, root, bucket.WitnessConfig{Path: file})), bucket.ErrBehind)
			wantError(t, "a new process after that", bucket.Probe(ctx, storetest.Open(t, root)), bucket.ErrBehind)
			clients.stop(wrong)

			storetest.StartAt(t, first.Dir, first.Addr)
			testkit.Must(bucket.OpenWitness(ctx, root, bucket.WitnessConfig{Path: file}))
			testkit.Must(node.Put(ctx, "log/2", nil, create))
		})
	}
}

func TestBurstsShareConnections(t *testing.T) {
	testkit.Slow(t)
	for _, scheme := range []string{"http", "https"} {
		t.Run(scheme, func(t *testing.T) {
			listener := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
			server, client := storetest.Config(t.TempDir(), listener.Addr().String())
			server.Faults.Latency = 20 * time.Millisecond
			if scheme == "https" {
				credentials := rpc.Credentials{}.WithTLS([]byte("seed"))
				server.TLS, client.Pin = testkit.Must(credentials.ServerTLS()), credentials.Pin
				client.Endpoints = []string{"https://" + listener.Addr().String()}
			}
			ctx, stop := context.WithCancel(t.Context())
			var serving, callers sync.WaitGroup
			serving.Go(func() { wantError(t, "Serve", store.Serve(ctx, listener, server), nil) })
			defer serving.Wait()
			defer stop()

			var dials atomic.Int32
			client.Dial = func(ctx context.Context, network, addr string) (net.Conn, error) {
				dials.Add(1)
				return new(net.Dialer).DialContext(ctx, network, addr)
			}
			b := storetest.Open(t, client)
			wantError(t, "Probe", bucket.Probe(ctx, b), nil)
			for i := range 3000 {
				callers.Go(func() {
					wantError(t, "Put", errorOf(b.Put(ctx, fmt.Sprint(i), []byte("v"), create)), nil)
					wantError(t, "Get", errorOf(b.Get(ctx, fmt.Sprint(i))), nil)
				})
			}
			callers.Wait()
			wantError(t, "a large Put", errorOf(b.Put(ctx, "large", make([]byte, 1<<20), create)), nil)
			if dials.Load() > 64 {
				t.Errorf("a burst made %d connections", dials.Load())
			}
		})
	}
}
