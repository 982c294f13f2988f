package bucket_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"path"
	"sync"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/store/storetest"
)

func TestADriverDeletesAgainOnlyTheKeysThatFailed(t *testing.T) {
	for _, service := range []bucket.Service{bucket.Azure, bucket.Google} {
		// A key fails up to three times, and some key each number of times.
		random, failuresLeft := rand.New(rand.NewPCG(4, 4)), map[string]int{}
		var keys []string
		for i := range 100 {
			keys = append(keys, fmt.Sprint("k", i))
			failuresLeft[keys[i]] = random.IntN(4)
		}
		var mu sync.Mutex
		b := storetest.Open(t, scripted(t, service, func(w http.ResponseWriter, r *http.Request) {
			mu.Lock()
			defer mu.Unlock()
			key := path.Base(r.URL.Path)
			if failuresLeft[key]--; failuresLeft[key] >= 0 {
				w.WriteHeader([]int{http.StatusInternalServerError, http.StatusServiceUnavailable}[random.IntN(2)])
			} else {
				w.WriteHeader(http.StatusAccepted)
			}
		}))
		if err := b.Delete(t.Context(), keys...); err != nil {
			t.Errorf("%s: %v", service, err)
		}
		for key, left := range failuresLeft {
			if left != -1 {
				t.Fatalf("%s: %s was deleted %d times", service, key, -left)
			}
		}
	}
}

func TestAWrongClockIsNotShutOutOfAzureButAWrongKeyIs(t *testing.T) {
	for _, skew := range []time.Duration{-time.Hour, 20 * time.Minute} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			now := time.Now().Add(skew)
			w.Header().Set("Date", now.UTC().Format(http.TimeFormat))
			dates := r.Header.Values("X-Ms-Date")
			if date, _ := http.ParseTime(dates[0]); len(dates) > 1 || now.Sub(date).Abs() > 15*time.Minute || path.Base(r.URL.Path) == "forbidden" {
				w.Header().Set("X-Ms-Error-Code", "AuthenticationFailed")
				w.WriteHeader(http.StatusForbidden)
				return
			}
			w.WriteHeader(http.StatusAccepted)
		}))
		t.Cleanup(server.Close)
		b := storetest.Open(t, bucket.Config{Service: bucket.Azure, Endpoints: []string{server.URL}, Bucket: "b", AccessKey: "account", SecretKey: "a2V5"})
		if err := b.Delete(t.Context(), "k"); err == nil || errors.Is(err, bucket.ErrRefused) {
			t.Errorf("at a skew of %v, the first call gets %v", skew, err)
		}
		if err := b.Delete(t.Context(), "k"); err != nil {
			t.Errorf("at a skew of %v, the second call gets %v", skew, err)
		}
		if err := b.Delete(t.Context(), "forbidden"); !errors.Is(err, bucket.ErrRefused) {
			t.Errorf("at a skew of %v, a call that is dated right and refused gets %v", skew, err)
		}
	}
}
