package controller

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/store/storetest"
)

func TestAPreviewExpiresOnlyIfTheStoresClockAgrees(t *testing.T) {
	storeTime := time.Date(2026, 5, 1, 12, 0, 0, 0, time.UTC)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Date", storeTime.Format(http.TimeFormat))
		http.Error(w, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
	}))
	defer server.Close()
	client := storetest.Open(t, bucket.Config{Endpoints: []string{server.URL}, Region: "local", Bucket: "sluice", AccessKey: "key", SecretKey: "secret"})
	for left, agrees := range map[time.Duration]bool{-time.Hour: true, time.Second: true, time.Hour: false} {
		if err := confirmExpiry(t.Context(), bucket.Within(client, "data/1/"), storeTime.Add(left)); agrees != (err == nil) {
			t.Errorf("with %v left by the store's clock: %v", left, err)
		}
	}
}
