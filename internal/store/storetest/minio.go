package storetest

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/base/bucket"
)

// MinIO runs that server, with its STS and without its check for updates.
func MinIO(t testing.TB, env ...string) *Foreign {
	t.Helper()
	f := newForeign(t, "minio")
	port := f.freePorts(1)[0]
	f.start(port, append(env,
		"MINIO_ROOT_USER="+f.Config.AccessKey, "MINIO_ROOT_PASSWORD="+f.Config.SecretKey,
		"MINIO_UPDATE=off", "MINIO_CALLHOME_ENABLE=off", "MINIO_BROWSER=off",
	), []string{"server", "--quiet", "--address", fmt.Sprint("127.0.0.1:", port), "--certs-dir", f.dir, filepath.Join(f.dir, "data")})
	// It goes by the caller's rights, whatever role is named.
	f.Config.STS = bucket.STS{Endpoint: f.Config.Endpoints[0], RoleARN: "arn:minio:iam:::role/previews"}
	return f
}

// MendedMinIO is MinIO behind a proxy that refuses If-Match on a missing key, and
// passes all else on. Older releases accept that write, so Sluice refuses to run on them.
func MendedMinIO(t testing.TB, env ...string) *Foreign {
	t.Helper()
	f := MinIO(t, env...)
	target, err := url.Parse(f.Config.Endpoints[0])
	f.must(err)
	direct, proxy := Open(t, f.Config), httputil.NewSingleHostReverseProxy(target)
	proxy.Transport, proxy.ErrorLog = f.transport, log.New(io.Discard, "", 0)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var err error
		if r.Header.Get("If-Match") != "" {
			_, err = direct.Open(r.Context(), strings.TrimPrefix(r.URL.Path, "/"+f.Config.Bucket+"/"), 0, 0)
		}
		switch {
		case errors.Is(err, bucket.ErrNotFound):
			http.Error(w, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
		case err != nil:
			http.Error(w, err.Error(), http.StatusBadGateway)
		default:
			proxy.ServeHTTP(w, r)
		}
	}))
	certificate, err := tls.LoadX509KeyPair(f.CAFile, filepath.Join(f.dir, keyFile))
	f.must(err)
	server.TLS, server.Config.ErrorLog = &tls.Config{Certificates: []tls.Certificate{certificate}}, proxy.ErrorLog
	server.StartTLS()
	t.Cleanup(server.Close)
	f.Config.Endpoints = []string{server.URL}
	return f
}
