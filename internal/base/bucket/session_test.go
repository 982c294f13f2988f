package bucket_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/testkit"
)

func denied(w http.ResponseWriter, _ *http.Request) { reject(w, http.StatusForbidden, "AccessDenied") }

// asRoot allows every request, as a store that holds one object under each key.
func asRoot(w http.ResponseWriter, r *http.Request) {
	switch query := r.URL.Query(); {
	case query.Has("list-type"):
		fmt.Fprintf(w, "<ListBucketResult><Contents><Key>%s</Key></Contents></ListBucketResult>", query.Get("prefix"))
	case query.Has("delete"):
		fmt.Fprint(w, "<DeleteResult></DeleteResult>")
	}
}

// withSessions is a store at which the session of sessionReply may list its prefix. Its other requests go to outside.
func withSessions(prefix string, outside, others http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.Header.Get("X-Amz-Security-Token") != "token":
			others(w, r)
		case strings.HasPrefix(r.URL.Query().Get("prefix"), prefix):
			asRoot(w, r)
		default:
			outside(w, r)
		}
	}
}

func issueFrom(t *testing.T, store http.HandlerFunc) (bucket.Config, error) {
	return issueUntil(t.Context(), t, store)
}

func issueUntil(ctx context.Context, t *testing.T, store http.HandlerFunc) (bucket.Config, error) {
	root := serve(t, store)
	sts := serve(t, func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, sessionReply) })
	root.STS = bucket.STS{RoleARN: "arn:aws:iam::123456789012:role/previews", Endpoint: sts.Endpoints[0]}
	return testkit.Must(bucket.NewIssuer(root)).Issue(ctx, "data/1/", bucket.Untrusted)
}

func TestASessionThatReachesBeyondItsPrefixIsNotIssued(t *testing.T) {
	for verb, allowed := range map[string]func(*http.Request) bool{
		"read":   func(r *http.Request) bool { return r.Method == http.MethodGet && !r.URL.Query().Has("list-type") },
		"list":   func(r *http.Request) bool { return r.URL.Query().Has("list-type") },
		"write":  func(r *http.Request) bool { return r.Method == http.MethodPut },
		"delete": func(r *http.Request) bool { return r.URL.Query().Has("delete") },
	} {
		issued, err := issueFrom(t, withSessions("data/1/", func(w http.ResponseWriter, r *http.Request) {
			if allowed(r) {
				asRoot(w, r)
			} else {
				denied(w, r)
			}
		}, asRoot))
		if !errors.Is(err, bucket.ErrUnconfined) || !strings.Contains(err.Error(), "could "+verb+" data/") || issued.SecretKey != "" {
			t.Errorf("a session that can %s: got the key %q, and %v", verb, issued.SecretKey, err)
		}
	}
}

func TestASessionIsNotIssuedWhileItsReachIsUnknown(t *testing.T) {
	failing := func(w http.ResponseWriter, _ *http.Request) {
		reject(w, http.StatusInternalServerError, "InternalError")
	}
	for name, store := range map[string]http.HandlerFunc{
		"the store fails outside the prefix": withSessions("data/1/", failing, asRoot),
		"the store denies the prefix too":    withSessions("elsewhere/", denied, asRoot),
	} {
		if issued, err := issueFrom(t, store); err == nil || errors.Is(err, bucket.ErrUnconfined) || issued.SecretKey != "" {
			t.Errorf("%s: got the key %q, and %v", name, issued.SecretKey, err)
		}
	}
}

func TestATryThatIsCutShortLeavesNoObject(t *testing.T) {
	ctx, leave := context.WithCancel(t.Context())
	defer leave()
	var deleted atomic.Bool
	_, err := issueUntil(ctx, t, withSessions("data/1/", func(w http.ResponseWriter, r *http.Request) {
		leave()
		denied(w, r)
	}, func(w http.ResponseWriter, r *http.Request) {
		deleted.Store(deleted.Load() || r.URL.Query().Has("delete"))
		asRoot(w, r)
	}))
	if err == nil || !deleted.Load() {
		t.Errorf("got %v, and the object was deleted: %t", err, deleted.Load())
	}
}
