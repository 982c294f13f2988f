package bucket_test

import (
	"context"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/store/storetest"
	"sluice.dev/sluice/internal/testkit"
)

// scripted returns a store on a service, all of whose answers are the handler's.
func scripted(t *testing.T, s bucket.Service, answer http.HandlerFunc) bucket.Config {
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if got := r.Header.Get("Authorization"); got != "Bearer token" {
			t.Errorf("a request is authorized by %q", got)
		}
		_, _ = io.Copy(io.Discard, r.Body)
		answer(w, r)
	}))
	t.Cleanup(server.Close)
	return bucket.Config{
		Service: s, Endpoints: []string{server.URL}, Bucket: "b", CA: string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})),
		Keys: bucket.NewKeys(func(context.Context) (aws.Credentials, error) { return aws.Credentials{SessionToken: "token"}, nil }),
	}
}

// A library that sent a conditional write again could be told that its own first attempt is in the way.
func TestADriverSendsAWriteOnceAndSaysWhatItsAnswerMeans(t *testing.T) {
	var passing error
	for _, c := range []struct {
		service bucket.Service
		status  int
		code    string
		want    error
	}{
		{bucket.Azure, 409, "BlobAlreadyExists", bucket.ErrPrecondition},
		{bucket.Azure, 412, "LeaseIdMissing", bucket.ErrRefused},
		{bucket.Azure, 404, "", bucket.ErrRefused},
		{bucket.Azure, 307, "", bucket.ErrRefused},
		{bucket.Azure, 503, "ServerBusy", bucket.ErrThrottled},
		{bucket.Azure, 500, "OperationTimedOut", passing},
		{bucket.Azure, 400, "Md5Mismatch", passing},
		{bucket.Google, 412, "conditionNotMet", bucket.ErrPrecondition},
		{bucket.Google, 412, "orgPolicyConstraintFailed", bucket.ErrRefused},
		{bucket.Google, 404, "notFound", bucket.ErrRefused},
		{bucket.Google, 307, "", bucket.ErrRefused},
		{bucket.Google, 429, "rateLimitExceeded", bucket.ErrThrottled},
		{bucket.Google, 500, "backendError", passing},
	} {
		var sent atomic.Int32
		b := storetest.Open(t, scripted(t, c.service, func(w http.ResponseWriter, _ *http.Request) {
			sent.Add(1)
			w.Header().Set("Location", "/elsewhere")
			w.Header().Set("X-Ms-Error-Code", c.code)
			w.WriteHeader(c.status)
			fmt.Fprintf(w, `{"error": {"code": %d, "errors": [{"reason": %q}]}}`, c.status, c.code)
		}))
		_, err := b.Put(t.Context(), "k", []byte("data"), bucket.Condition{IfAbsent: true})
		for _, kind := range []error{bucket.ErrNotFound, bucket.ErrPrecondition, bucket.ErrRefused, bucket.ErrThrottled} {
			if err == nil || errors.Is(err, kind) != errors.Is(c.want, kind) || sent.Load() != 1 {
				t.Fatalf("%+v: got %v after %d requests", c, err, sent.Load())
			}
		}
	}
}

func TestAProxysPageIsNeitherAMissingObjectNorAnEmptyListing(t *testing.T) {
	for _, service := range []bucket.Service{bucket.Azure, bucket.Google} {
		wantError(t, "Get", errorOf(storetest.Open(t, scripted(t, service, http.NotFound)).Get(t.Context(), "k")), bucket.ErrRefused)
		for _, page := range []string{"", "{}", "<html></html>"} {
			b := storetest.Open(t, scripted(t, service, func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, page) }))
			if _, err := b.List(t.Context(), "", ""); err == nil {
				t.Errorf("%s took %q for a listing", service, page)
			}
		}
	}
}

func TestAListingOnAzureFollowsItsMarkersPastAnEmptyPage(t *testing.T) {
	b := storetest.Open(t, scripted(t, bucket.Azure, func(w http.ResponseWriter, r *http.Request) {
		page := map[string]string{
			"":  "<Blobs><Blob><Name>a</Name></Blob><Blob><Name>b</Name></Blob></Blobs><NextMarker>1</NextMarker>",
			"1": "<Blobs/><NextMarker>2</NextMarker>",
			"2": "<Blobs><Blob><Name>c</Name></Blob></Blobs><NextMarker/>",
		}[r.FormValue("marker")]
		fmt.Fprint(w, "<EnumerationResults>", page, "</EnumerationResults>")
	}))
	if got := strings.Join(keysOf(b.List(t.Context(), "", "a")), " "); got != "b c" {
		t.Errorf("listed %q", got)
	}
}

func TestAnAzureAccountWithFoldersIsRefused(t *testing.T) {
	b := storetest.Open(t, scripted(t, bucket.Azure, func(w http.ResponseWriter, _ *http.Request) { w.Header().Set("X-Ms-Resource-Type", "file") }))
	wantError(t, "Get", errorOf(b.Get(t.Context(), "k")), bucket.ErrRefused)
}

func TestSoftDeleteCountsAsKeepingVersions(t *testing.T) {
	for service, answer := range map[bucket.Service]http.HandlerFunc{
		bucket.Azure: func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("X-Ms-Delete-Type-Permanent", "false")
			w.WriteHeader(map[string]int{http.MethodPut: http.StatusCreated, http.MethodDelete: http.StatusAccepted}[r.Method])
		},
		bucket.Google: func(w http.ResponseWriter, r *http.Request) {
			fmt.Fprintf(w, `{"kind": "storage#objects", "generation": "7", "items": [%s]}`, map[string]string{"true": `{"name": "k"}`}[r.URL.Query().Get("softDeleted")])
		},
	} {
		if keeps, err := testkit.Must(bucket.NewVersionProbe(scripted(t, service, answer))).KeepsVersions(t.Context()); !keeps || err != nil {
			t.Errorf("%s: %t, %v", service, keeps, err)
		}
	}
}

func TestWhatGoogleKeepsIsFoundBehindEmptyPages(t *testing.T) {
	for _, listing := range []string{"versions", "softDeleted"} {
		config := scripted(t, bucket.Google, func(w http.ResponseWriter, r *http.Request) {
			page := `"items": []`
			if r.URL.Query().Get(listing) == "true" {
				page = map[string]string{"": `"nextPageToken": "1"`, "1": `"nextPageToken": "2"`, "2": `"items": [{"name": "k"}]`}[r.URL.Query().Get("pageToken")]
			}
			fmt.Fprintf(w, `{"kind": "storage#objects", "generation": "7", %s}`, page)
		})
		if keeps, err := testkit.Must(bucket.NewVersionProbe(config)).KeepsVersions(t.Context()); !keeps || err != nil {
			t.Errorf("%s: %t, %v", listing, keeps, err)
		}
	}
}

func TestAKeyThatGoogleListsBehindAnEmptyPageIsNotMissing(t *testing.T) {
	b := storetest.Open(t, scripted(t, bucket.Google, func(w http.ResponseWriter, r *http.Request) {
		switch query := r.URL.Query(); {
		case !query.Has("prefix"):
			w.WriteHeader(http.StatusNotFound)
		case query.Has("pageToken"):
			fmt.Fprintf(w, `{"kind": "storage#objects", "items": [{"name": %q}]}`, query.Get("prefix"))
		default:
			fmt.Fprint(w, `{"kind": "storage#objects", "nextPageToken": "1"}`)
		}
	}))
	if _, err := b.Get(t.Context(), "k"); err == nil || errors.Is(err, bucket.ErrNotFound) {
		t.Errorf("got %v", err)
	}
}

func TestTigrisIsAskedForConsistencyUnderAnyName(t *testing.T) {
	var asked atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.Header.Get("X-Tigris-Consistent") == "true" {
			asked.Add(1)
		}
	}))
	defer server.Close()
	local := func(ctx context.Context, network, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, server.Listener.Addr().String())
	}
	for _, host := range []string{"b.fly.storage.tigris.dev", "t3.storage.dev", "store.example.com"} {
		ctx, b := t.Context(), storetest.Open(t, bucket.Config{Endpoints: []string{"http://" + host}, Bucket: "b", AccessKey: "a", SecretKey: "s", Dial: local})
		_ = errors.Join(errorOf(b.Get(ctx, "k")), errorOf(b.Put(ctx, "k", nil, always)), errorOf(b.List(ctx, "", "")), b.Delete(ctx, "k"))
		if got := asked.Swap(0); got != 4 {
			t.Errorf("%s was asked in %d of 4 requests", host, got)
		}
	}
}

func TestSessionTagsThatBarPreviewsAreNamed(t *testing.T) {
	for code, message := range map[string]string{"PackedPolicyTooLarge": "120%", "AccessDenied": "not authorized to perform: sts:TagSession"} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodPost {
				w.WriteHeader(http.StatusBadRequest)
				fmt.Fprintf(w, "<ErrorResponse><Error><Code>%s</Code><Message>%s</Message></Error></ErrorResponse>", code, message)
			}
		}))
		t.Cleanup(server.Close)
		root := bucket.Config{Endpoints: []string{server.URL}, Bucket: "b", AccessKey: "a", SecretKey: "s", STS: bucket.STS{Endpoint: server.URL, RoleARN: "arn:aws:iam::1:role/r"}}
		_, err := testkit.Must(bucket.NewIssuer(root)).Issue(t.Context(), "data/1/", bucket.Untrusted)
		if !errors.Is(err, bucket.ErrCannotLimit) || !strings.Contains(err.Error(), "--disable-session-tags") {
			t.Errorf("%s: %v", code, err)
		}
	}
}
