package storetest

import (
	"bytes"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strconv"
	"testing"

	"sluice.dev/sluice/internal/base/bucket"
)

// Versioned runs an empty store behind a proxy that answers deletions as S3 does for a bucket with versioning: each has added a delete marker.
func Versioned(t testing.TB) bucket.Config {
	t.Helper()
	server := Start(t)
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: server.Addr})
	proxy.Transport, proxy.ErrorLog = &http.Transport{DisableCompression: true}, log.New(io.Discard, "", 0)
	proxy.ModifyResponse = func(reply *http.Response) error {
		if !reply.Request.URL.Query().Has("delete") {
			return nil
		}
		defer reply.Body.Close()
		body, err := io.ReadAll(reply.Body)
		body = bytes.ReplaceAll(body, []byte("</Deleted>"), []byte("<DeleteMarker>true</DeleteMarker><DeleteMarkerVersionId>null</DeleteMarkerVersionId></Deleted>"))
		reply.Body, reply.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
		reply.Header.Set("Content-Length", strconv.Itoa(len(body)))
		return err
	}
	front := httptest.NewServer(proxy)
	t.Cleanup(front.Close)
	server.Config.Endpoints = []string{front.URL}
	return server.Config
}
