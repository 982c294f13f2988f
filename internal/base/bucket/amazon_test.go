package bucket_test

import (
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/testkit"
)

// mockS3 serves handler, and counts the connections that it accepts.
func mockS3(t *testing.T, handler http.HandlerFunc) (bucket.Config, *atomic.Int32) {
	connections := new(atomic.Int32)
	server := httptest.NewUnstartedServer(handler)
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			connections.Add(1)
		}
	}
	server.Start()
	t.Cleanup(server.Close)
	return bucket.Config{Endpoints: []string{server.URL}, Bucket: "b", AccessKey: "key", SecretKey: "secret"}, connections
}

func TestAnEmptyReadKeepsItsConnection(t *testing.T) {
	config, connections := mockS3(t, func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(http.StatusPartialContent)
		_, _ = io.WriteString(w, "x")
	})
	b := testkit.Must(bucket.Open(config))
	for range 40 {
		if data := testkit.Must(io.ReadAll(testkit.Must(b.Open(t.Context(), "key", 3, 0)))); len(data) != 0 {
			t.Fatalf("read %q", data)
		}
	}
	if n := connections.Load(); n > 4 {
		t.Errorf("40 empty reads took %d connections", n)
	}
}

func TestSlowDownIn200IsThrottling(t *testing.T) {
	for _, body := range []string{
		`<Error><Code>SlowDown</Code><Message>later</Message></Error>`,
		`<DeleteResult><Error><Key>key</Key><Code>SlowDown</Code><Message>later</Message></Error></DeleteResult>`,
	} {
		config, _ := mockS3(t, func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, body) })
		if err := testkit.Must(bucket.Open(config)).Delete(t.Context(), "key"); !errors.Is(err, bucket.ErrThrottled) {
			t.Errorf("%s: got %v", body, err)
		}
	}
}

func TestASessionFromARoleLastsAnHour(t *testing.T) {
	var granted atomic.Value
	config, _ := mockS3(t, withSessions("data/1/", denied, func(w http.ResponseWriter, r *http.Request) {
		seconds := r.FormValue("DurationSeconds")
		switch {
		case seconds == "":
			asRoot(w, r)
		case r.Header.Get("X-Amz-Security-Token") != "" && seconds != "3600":
			w.WriteHeader(http.StatusBadRequest)
			_, _ = io.WriteString(w, `<ErrorResponse><Error><Code>ValidationError</Code></Error></ErrorResponse>`)
		default:
			granted.Store(seconds)
			_, _ = io.WriteString(w, sessionReply)
		}
	}))
	config.STS = bucket.STS{Endpoint: config.Endpoints[0], RoleARN: "arn:aws:iam::1:role/previews", SessionSeconds: 7200}
	for token, want := range map[string]time.Duration{"": 2 * time.Hour, "of a role": time.Hour} {
		config.SessionToken = token
		_, err := testkit.Must(bucket.NewIssuer(config)).Issue(t.Context(), "data/1/", bucket.Untrusted)
		if err != nil || granted.Load() != fmt.Sprint(want.Seconds()) || config.Session() != want {
			t.Errorf("with the token %q: got %v s, planned for %v, want %v: %v", token, granted.Load(), config.Session(), want, err)
		}
	}
}

func TestOnlyTheKeysThatFailedAreDeletedAgain(t *testing.T) {
	var deleted sync.Map
	config, _ := mockS3(t, func(w http.ResponseWriter, r *http.Request) {
		var batch struct {
			Keys []string `xml:"Object>Key"`
		}
		if err := xml.NewDecoder(r.Body).Decode(&batch); err != nil {
			t.Error(err)
		}
		_, _ = io.WriteString(w, "<DeleteResult>")
		for i, key := range batch.Keys {
			if i%2 == 1 {
				_, _ = io.WriteString(w, "<Error><Key>"+key+"</Key><Code>"+[]string{"InternalError", "SlowDown"}[i/2%2]+"</Code></Error>")
			} else if _, again := deleted.LoadOrStore(key, true); again {
				t.Errorf("%s was sent again", key)
			}
		}
		_, _ = io.WriteString(w, "</DeleteResult>")
	})
	keys := []string{"a", "b", "c", "d", "e"}
	if err := testkit.Must(bucket.Open(config)).Delete(t.Context(), keys...); err != nil {
		t.Fatal(err)
	}
	for _, key := range keys {
		if _, found := deleted.Load(key); !found {
			t.Errorf("%s was not deleted", key)
		}
	}
}
