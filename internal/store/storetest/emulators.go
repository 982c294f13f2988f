package storetest

import (
	"context"
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
)

// Emulator imitates a cloud's store and the issuer of its tokens, on loopback. Config has a token already, and needs the cloud's driver.
type Emulator struct {
	*Foreign
	// Env leads the cloud's chain of providers to the issuer, and nowhere else.
	Env []string
	// ClusterFlags name a prefix of the bucket as a cluster's store, and BackupArgs name another as a backup's place.
	ClusterFlags, BackupArgs []string
	// AccountKey is Azure's alternative to a token.
	AccountKey string
}

// AzureAccount is the name of Azurite's account.
const AzureAccount = "account"

// Azurite runs Microsoft's emulator, with its telemetry off. It checks keys, and of a token all but the signature.
func Azurite(t testing.TB) Emulator {
	t.Helper()
	e := Emulator{Foreign: newForeign(t, "azurite-blob"), AccountKey: base64.StdEncoding.EncodeToString([]byte(rand.Text()))}
	issuer, port := e.issue(bucket.Azure), e.freePorts(1)[0]
	e.Env = append(LocalProviders(issuer), "AZURE_STORAGE_KEY=", "AZURE_TOKEN_CREDENTIALS=ManagedIdentityCredential",
		"IDENTITY_ENDPOINT="+issuer, "IDENTITY_HEADER=secret", "IDENTITY_SERVER_THUMBPRINT=", "AZURE_POD_IDENTITY_AUTHORITY_HOST="+issuer)
	e.create = e.creator(http.MethodPut, "/"+AzureAccount+"/sluice?restype=container", "")
	e.start(port, []string{"AZURITE_ACCOUNTS=" + AzureAccount + ":" + e.AccountKey}, []string{
		"--disableTelemetry", "--silent", "--inMemoryPersistence", "--oauth", "basic", "--blobKeepAliveTimeout", "60",
		"--blobHost", "127.0.0.1", "--blobPort", fmt.Sprint(port), "--cert", certificateFile, "--key", keyFile,
	})
	e.Config.Endpoints[0] = e.front(port) + "/" + AzureAccount
	container := e.Config.Endpoints[0] + "/sluice"
	e.ClusterFlags = []string{"--azure-container", container + "/cluster", "--s3-ca", e.CAFile}
	e.BackupArgs = []string{strings.Replace(container, "https", "azure", 1) + "/backups", "--s3-ca", e.CAFile}
	return e
}

// front returns the URL of a proxy that does clients' handshakes. Azurite has one thread for those and for requests,
// so on a busy machine a few hundred new connections at once would take longer than a client waits for one.
func (e Emulator) front(port int) string {
	pair, err := tls.LoadX509KeyPair(e.CAFile, filepath.Join(e.dir, keyFile))
	e.must(err)
	server := httptest.NewUnstartedServer(&httputil.ReverseProxy{
		Rewrite: func(r *httputil.ProxyRequest) {
			r.Out.URL.Scheme, r.Out.URL.Host = "https", fmt.Sprint("127.0.0.1:", port)
		},
		Transport:    &http.Transport{TLSClientConfig: e.transport.TLSClientConfig, MaxConnsPerHost: 32, MaxIdleConnsPerHost: 32, IdleConnTimeout: 15 * time.Second, DisableCompression: true},
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) },
	})
	server.TLS = &tls.Config{Certificates: []tls.Certificate{pair}}
	server.StartTLS()
	e.t.Cleanup(server.Close)
	return server.URL
}

// FakeGCS runs fake-gcs-server, which checks no token.
func FakeGCS(t testing.TB) Emulator {
	t.Helper()
	e := Emulator{Foreign: newForeign(t, "fake-gcs-server")}
	issuer, port := e.issue(bucket.Google), e.freePorts(1)[0]
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	e.must(err)
	account, err := json.Marshal(map[string]string{
		"type": "service_account", "client_email": "sluice@example.com", "token_uri": issuer,
		"private_key": string(pem.EncodeToMemory(&pem.Block{Type: "RSA PRIVATE KEY", Bytes: x509.MarshalPKCS1PrivateKey(key)})),
	})
	e.must(err)
	e.write("account.json", string(account))
	e.Env = append(LocalProviders(issuer), "GOOGLE_APPLICATION_CREDENTIALS="+filepath.Join(e.dir, "account.json"), "GCE_METADATA_HOST="+strings.TrimPrefix(issuer, "http://"))
	e.create = e.creator(http.MethodPost, "/storage/v1/b", `{"name": "sluice"}`)
	e.start(port, nil, []string{
		"-backend", "memory", "-log-level", "error", "-host", "127.0.0.1", "-port", fmt.Sprint(port),
		"-cert-location", certificateFile, "-private-key-location", keyFile,
	})
	reach := []string{"--gcs-endpoint", e.Config.Endpoints[0], "--s3-ca", e.CAFile}
	e.ClusterFlags, e.BackupArgs = append([]string{"--gcs-bucket", "sluice/cluster"}, reach...), append([]string{"gs://sluice/backups"}, reach...)
	return e
}

// token has the claims that Azurite looks for. They are only compared.
func token() string {
	now, encode := time.Now().Unix(), base64.RawURLEncoding.EncodeToString
	claims := fmt.Appendf(nil, `{"aud": "https://storage.azure.com", "iss": "https://sts.windows.net/test/", "iat": %d, "nbf": %[1]d, "exp": %d}`, now-60, now+3600)
	return encode([]byte(`{"typ": "JWT", "alg": "HS256"}`)) + "." + encode(claims) + "." + encode([]byte("unsigned"))
}

// issue gives Config its tokens, and returns the URL of a server that has more.
func (e Emulator) issue(s bucket.Service) string {
	e.Config = bucket.Config{Service: s, Credentials: string(s), Bucket: "sluice", CA: e.Config.CA}
	e.Config.Keys = bucket.NewKeys(func(context.Context) (aws.Credentials, error) { return aws.Credentials{SessionToken: token()}, nil })
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodConnect || r.URL.Host != "" {
			e.t.Errorf("a request for %s would have left loopback", r.Host)
			w.WriteHeader(http.StatusForbidden)
			return
		}
		fmt.Fprintf(w, `{"access_token": %q, "token_type": "Bearer", "expires_in": 3600, "resource": "https://storage.azure.com"}`, token())
	}))
	e.t.Cleanup(server.Close)
	return server.URL
}

// creator returns a function that makes the bucket once the server listens.
func (e Emulator) creator(method, path, body string) func(context.Context) error {
	return func(ctx context.Context) error {
		_, err := bucket.Retry(ctx, clock.System(), func(ctx context.Context) (struct{}, error) {
			request, err := http.NewRequestWithContext(ctx, method, e.Config.Endpoints[0]+path, strings.NewReader(body))
			e.must(err)
			request.Header.Set("Authorization", "Bearer "+token())
			reply, err := e.transport.RoundTrip(request)
			if err == nil && reply.Body.Close() == nil && reply.StatusCode >= http.StatusMultipleChoices && reply.StatusCode != http.StatusConflict {
				err = fmt.Errorf("creating the bucket: %s", reply.Status)
			}
			return struct{}{}, err
		})
		return err
	}
}
