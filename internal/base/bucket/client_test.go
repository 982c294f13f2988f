package bucket_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/bucket/wire"
	"sluice.dev/sluice/internal/store"
	"sluice.dev/sluice/internal/store/storetest"
	"sluice.dev/sluice/internal/testkit"
)

func serve(t *testing.T, handler http.HandlerFunc) bucket.Config {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	_, config := storetest.Config("", server.Listener.Addr().String())
	return config
}

// plain puts a store behind a proxy that makes it look like any other S3.
func plain(t *testing.T, root bucket.Config) bucket.Config {
	proxy := httputil.NewSingleHostReverseProxy(testkit.Must(url.Parse(root.Endpoints[0])))
	proxy.ModifyResponse = func(r *http.Response) error {
		r.Header.Del(wire.PositionHeader)
		return nil
	}
	return serve(t, proxy.ServeHTTP)
}

const sessionReply = `<AssumeRoleResponse><AssumeRoleResult><Credentials><AccessKeyId>id</AccessKeyId><SecretAccessKey>secret</SecretAccessKey>` +
	`<SessionToken>token</SessionToken><Expiration>2030-01-01T00:00:00Z</Expiration></Credentials></AssumeRoleResult></AssumeRoleResponse>`

func reject(w http.ResponseWriter, status int, code string) {
	w.WriteHeader(status)
	fmt.Fprintf(w, "<Error><Code>%s</Code><Message>why</Message></Error>", code)
}

func TestRejectionsAreClassifiedAndNeverResent(t *testing.T) {
	outcomes := []error{bucket.ErrNotFound, bucket.ErrPrecondition, bucket.ErrRefused}
	for _, c := range []struct {
		status int
		code   string
		want   error // nil if it is worth trying again
	}{
		{404, "NoSuchKey", bucket.ErrNotFound},
		{404, "NoSuchBucket", bucket.ErrRefused},
		{404, "", bucket.ErrRefused},
		{412, "PreconditionFailed", bucket.ErrPrecondition},
		{301, "PermanentRedirect", bucket.ErrRefused},
		{400, "ExpiredToken", bucket.ErrRefused},
		{403, "AccessDenied", bucket.ErrRefused},
		{501, "NotImplemented", bucket.ErrRefused},
		{400, "RequestTimeout", nil},
		{400, "ClientDisconnect", nil},
		{400, "RequestTimeoutException", nil},
		{400, "Throttling", nil},
		{403, "RequestLimitExceeded", nil},
		{409, "ConditionalRequestConflict", nil},
		{429, "TooManyRequests", nil},
		{500, "InternalError", nil},
		{503, "SlowDown", nil},
	} {
		var requests atomic.Int32
		b := storetest.Open(t, serve(t, func(w http.ResponseWriter, _ *http.Request) {
			requests.Add(1)
			reject(w, c.status, c.code)
		}))
		for _, err := range []error{errorOf(b.Put(t.Context(), "k", []byte("v"), always)), errorOf(b.List(t.Context(), "", "")), b.Delete(t.Context(), "k")} {
			for _, outcome := range outcomes {
				if err == nil || errors.Is(err, outcome) != errors.Is(c.want, outcome) {
					t.Errorf("%d %s: got %v, want %v", c.status, c.code, err, c.want)
				}
			}
		}
		if requests.Load() != 3 {
			t.Errorf("%d %s: three calls made %d requests", c.status, c.code, requests.Load())
		}
	}
}

// Open makes no request.
func TestAnEndpointMustNotNameTheBucket(t *testing.T) {
	for endpoint, good := range map[string]bool{
		"https://s3.eu-west-1.amazonaws.com":       true,
		"https://cells.s3.example.com":             true,
		"https://cells.s3.eu-west-1.amazonaws.com": false,
	} {
		if _, err := bucket.Open(bucket.Config{Endpoints: []string{endpoint}, Bucket: "cells", AccessKey: "a", SecretKey: "s"}); (err == nil) != good {
			t.Errorf("%s: %v", endpoint, err)
		}
	}
}

func threeHoursAhead(next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		now := time.Now().Add(3 * time.Hour).UTC()
		w.Header().Set("Date", now.Format(http.TimeFormat))
		if now.Sub(testkit.Must(time.Parse("20060102T150405Z", r.Header.Get("X-Amz-Date")))).Abs() > time.Minute {
			reject(w, http.StatusForbidden, "RequestTimeTooSkewed")
			return
		}
		next(w, r)
	}
}

func TestSignsByTheStoresClock(t *testing.T) {
	b := storetest.Open(t, serve(t, threeHoursAhead(func(http.ResponseWriter, *http.Request) {})))
	if _, err := b.Get(t.Context(), "k"); err == nil || errors.Is(err, bucket.ErrRefused) {
		t.Errorf("the first attempt: %v", err)
	}
	wantError(t, "a Get", errorOf(b.Get(t.Context(), "k")), nil)
	wantError(t, "a Delete", b.Delete(t.Context(), "k"), nil)
}

func TestAssumesARoleByTheStoresClock(t *testing.T) {
	ctx, root := t.Context(), serve(t, threeHoursAhead(withSessions("data/1/", denied, asRoot)))
	root.STS = bucket.STS{RoleARN: "arn:aws-cn:iam::123456789012:role/previews", Endpoint: serve(t, threeHoursAhead(func(w http.ResponseWriter, r *http.Request) {
		if policy := r.FormValue("Policy"); !strings.Contains(policy, `"arn:aws-cn:s3:::sluice"`) {
			t.Errorf("the policy is not for the role's partition: %s", policy)
		}
		fmt.Fprint(w, sessionReply)
	})).Endpoints[0]}
	issuer := testkit.Must(bucket.NewIssuer(root))
	if _, err := issuer.Issue(ctx, "data/1/", bucket.Untrusted); err == nil || errors.Is(err, bucket.ErrRefused) {
		t.Errorf("the first attempt: %v", err)
	}
	wantError(t, "the second attempt", errorOf(issuer.Issue(ctx, "data/1/", bucket.Untrusted)), nil)
}

// bent is a store that carries out conditional writes in its own way.
type bent struct {
	bucket.Bucket
	bend func(bucket.Condition) bucket.Condition
}

func (b bent) Put(ctx context.Context, key string, data []byte, when bucket.Condition) (string, error) {
	return b.Bucket.Put(ctx, key, data, b.bend(when))
}

func TestProbeNamesTheFlaw(t *testing.T) {
	for flaw, bend := range map[string]func(bucket.Condition) bucket.Condition{
		"wrong ETag":    func(c bucket.Condition) bucket.Condition { return bucket.Condition{IfAbsent: c.IfAbsent} },
		"If-None-Match": func(c bucket.Condition) bucket.Condition { return bucket.Condition{IfMatch: c.IfMatch} },
		"rejected every": func(c bucket.Condition) bucket.Condition {
			return bucket.Condition{IfAbsent: c.IfAbsent, IfMatch: strings.Trim(c.IfMatch, `"`)}
		},
		// As if each swap were checked before any of them was written.
		"simultaneous": func(c bucket.Condition) bucket.Condition {
			if c.IfAbsent || strings.HasPrefix(c.IfMatch, `"00000000`) {
				return c
			}
			return always
		},
	} {
		b := bent{bucket.NewMemory(), bend}
		for range 2 {
			if err := bucket.Probe(t.Context(), b); !errors.Is(err, bucket.ErrUnsound) || !strings.Contains(err.Error(), flaw) {
				t.Errorf("got %v, want a complaint about %q", err, flaw)
			}
		}
	}
}

// forgetful is a store that checks conditions only against objects that exist.
type forgetful struct{ bucket.Bucket }

func (f forgetful) Put(ctx context.Context, key string, data []byte, when bucket.Condition) (string, error) {
	etag, err := f.Bucket.Put(ctx, key, data, when)
	if errors.Is(err, bucket.ErrNotFound) {
		return f.Bucket.Put(ctx, key, data, always)
	}
	return etag, err
}

func TestProbeRefusesAStoreThatSwapsMissingKeys(t *testing.T) {
	ctx, b := t.Context(), forgetful{bucket.NewMemory()}
	if err := bucket.Probe(ctx, b); !errors.Is(err, bucket.ErrUnsound) || !strings.Contains(err.Error(), "does not exist") {
		t.Errorf("got %v", err)
	}
	if left := keysOf(b.List(ctx, "", "")); len(left) > 0 {
		t.Errorf("%q are left", left)
	}
	testkit.Must(b.Put(ctx, bucket.ProbeKey, []byte("from before"), always))
	wantError(t, "Recheck", bucket.Recheck(ctx, b), bucket.ErrUnsound)
	if left := keysOf(b.List(ctx, "", "")); len(left) > 1 {
		t.Errorf("%q are left", left)
	}
}

func TestProbeOfASoundStore(t *testing.T) {
	testkit.Slow(t)
	ctx, root := t.Context(), storetest.Start(t).Config
	b, admin := storetest.Open(t, root), testkit.Must(store.NewClient(root))
	wantError(t, "Probe", bucket.Probe(ctx, b), nil)
	if left := keysOf(b.List(ctx, "", "")); len(left) > 0 {
		t.Errorf("%q are left", left)
	}
	wantError(t, "the first Recheck", bucket.Recheck(ctx, b), nil)
	before := testkit.Must(admin.Stats(ctx))
	wantError(t, "the second Recheck", bucket.Recheck(ctx, b), nil)
	if cost := testkit.Must(admin.Stats(ctx)).Since(before); cost.Sum(store.Series{}).Requests != 3 || cost.Commits != 0 {
		t.Errorf("a later probe cost %+v", cost)
	}

	faults := store.Faults{ErrorRate: 0.1, ConflictRate: 0.1, LostReplyRate: 0.2, LateWriteRate: 0.1, LateBy: 5 * time.Millisecond}
	wantError(t, "SetFaults", admin.SetFaults(ctx, faults), nil)
	var probers sync.WaitGroup
	for i := range 100 {
		probers.Go(func() {
			wantError(t, "a Probe under faults", bucket.Probe(ctx, bucket.Within(b, fmt.Sprint(i, "/"))), nil)
			wantError(t, "a Recheck under faults", bucket.Recheck(ctx, bucket.Within(b, fmt.Sprint(i, "/"))), nil)
		})
	}
	probers.Wait()
	root.SecretKey = "wrong"
	wantError(t, "a Probe with a wrong key", bucket.Probe(ctx, storetest.Open(t, root)), bucket.ErrRefused)
}

func TestWitnessOnAnyS3(t *testing.T) {
	ctx, root, file := t.Context(), plain(t, storetest.Start(t).Config), filepath.Join(t.TempDir(), "new", "witness.json")
	b := storetest.Open(t, root)
	testkit.Must(bucket.OpenWitness(ctx, root, bucket.WitnessConfig{Path: file}))
	key := keysOf(b.List(ctx, "", ""))[0]
	older := testkit.Must(b.Get(ctx, key))
	running := testkit.Must(bucket.OpenWitness(ctx, root, bucket.WitnessConfig{Path: file}))

	wantError(t, "a check of the right store", running.Check(ctx), nil)
	testkit.Must(b.Put(ctx, key, older.Data, always))
	wantError(t, "a check of an older store", running.Check(ctx), bucket.ErrBehind)
	wantError(t, "a running witness of an older store", running.Run(ctx), bucket.ErrBehind)
	wantError(t, "a new witness of an older store", errorOf(bucket.OpenWitness(ctx, root, bucket.WitnessConfig{Path: file})), bucket.ErrBehind)
	wantError(t, "Delete", b.Delete(ctx, key), nil)
	wantError(t, "a new witness of an empty store", errorOf(bucket.OpenWitness(ctx, root, bucket.WitnessConfig{Path: file})), bucket.ErrBehind)
}

func TestCredentialsOnAnyS3(t *testing.T) {
	ctx, root := t.Context(), plain(t, storetest.Start(t).Config)
	root.Prefix = "prod/"
	root.Endpoints = serve(t, withSessions("prod/data/1/", denied, httputil.NewSingleHostReverseProxy(testkit.Must(url.Parse(root.Endpoints[0]))).ServeHTTP)).Endpoints
	issuer := testkit.Must(bucket.NewIssuer(root))
	wantError(t, "a preview without STS", errorOf(issuer.Issue(ctx, "data/1/", bucket.Untrusted)), bucket.ErrCannotLimit)
	if fleet := testkit.Must(issuer.Issue(ctx, "data/1/", bucket.Trusted)); fleet.Prefix != "prod/data/1/" || fleet.AccessKey != root.AccessKey {
		t.Errorf("a trusted fleet got %+v", fleet)
	}

	const policy = `{"Version":"2012-10-17","Statement":[` +
		`{"Effect":"Allow","Action":["s3:GetObject","s3:PutObject","s3:DeleteObject"],"Resource":"arn:aws:s3:::sluice/prod/data/1/*"},` +
		`{"Effect":"Allow","Action":["s3:ListBucket"],"Resource":"arn:aws:s3:::sluice","Condition":{"StringLike":{"s3:prefix":"prod/data/1/*"}}}]}`
	root.STS = bucket.STS{RoleARN: "arn:aws:iam::123456789012:role/previews", Endpoint: serve(t, func(w http.ResponseWriter, r *http.Request) {
		if r.FormValue("Action") != "AssumeRole" || r.FormValue("Policy") != policy || r.FormValue("DurationSeconds") != "3600" {
			t.Errorf("STS was asked %v", r.Form)
		}
		fmt.Fprint(w, sessionReply)
	}).Endpoints[0]}
	got := issue(t, root, "data/1/")
	if got.AccessKey != "id" || got.SecretKey != "secret" || got.SessionToken != "token" || got.STS != (bucket.STS{}) {
		t.Errorf("a preview got %+v", got)
	}
	if _, err := testkit.Must(bucket.NewIssuer(root)).Issue(ctx, "data/*/", bucket.Untrusted); err == nil {
		t.Error("a wildcard got into a policy")
	}
}

func TestSessionTellsMissingFromForbidden(t *testing.T) {
	session := serve(t, func(w http.ResponseWriter, r *http.Request) {
		if !r.URL.Query().Has("list-type") {
			reject(w, http.StatusForbidden, "AccessDenied")
			return
		}
		fmt.Fprint(w, "<ListBucketResult><Contents><Key>k1</Key></Contents></ListBucketResult>")
	})
	session.SessionToken = "token"
	b := storetest.Open(t, session)
	wantError(t, "an unlisted key", errorOf(b.Get(t.Context(), "k")), bucket.ErrNotFound)
	wantError(t, "a swap of an unlisted key", errorOf(b.Put(t.Context(), "k", nil, bucket.Condition{IfMatch: `"0"`})), bucket.ErrNotFound)
	wantError(t, "a create", errorOf(b.Put(t.Context(), "k", nil, bucket.Condition{IfAbsent: true})), bucket.ErrRefused)
	wantError(t, "a listed key", errorOf(b.Get(t.Context(), "k1")), bucket.ErrRefused)
}
