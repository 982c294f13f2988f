package storetest

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	mathrand "math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/proc"
)

// The names of a Foreign server's TLS files, in its directory.
const certificateFile, keyFile = "public.crt", "private.key"

// peersDir names the variable that says where Foreign servers keep their files, if not among the temporary ones.
// A folder in memory keeps them from stalling behind tests that write gigabytes.
const peersDir = "SLUICE_TEST_PEERS_DIR"

// Foreign is someone else's server. It serves HTTPS on loopback, with one
// bucket, until the test ends.
type Foreign struct {
	Config bucket.Config
	// CAFile holds Config.CA.
	CAFile string

	t         testing.TB
	dir       string
	program   string
	transport *http.Transport
	// create makes the bucket, and returns once that takes writes.
	create func(context.Context) error
	// kill returns once the process has ended.
	kill func()
}

// newForeign prepares a server's directory. It skips the test if the program is not installed.
func newForeign(t testing.TB, program string) *Foreign {
	t.Helper()
	path, err := exec.LookPath(program)
	if err != nil {
		t.Skipf("%s is not on the PATH", program)
	}
	f := &Foreign{t: t, program: path}
	f.create = f.createOnS3
	f.dir, err = os.MkdirTemp(os.Getenv(peersDir), "sluice-"+program) //nolint:usetesting // TempDir cannot be told where.
	f.must(err)
	t.Cleanup(func() { f.must(os.RemoveAll(f.dir)) })
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	f.must(err)
	template := &x509.Certificate{IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}, NotAfter: time.Now().Add(24 * time.Hour)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	f.must(err)
	private, err := x509.MarshalPKCS8PrivateKey(key)
	f.must(err)
	public := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})
	f.write(keyFile, string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: private})))
	f.write(certificateFile, string(public))
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(public)
	// MinIO closes a connection unannounced once it has rejected a write, which would fail the next request.
	f.transport = &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, DisableKeepAlives: true, DisableCompression: true}
	f.CAFile = filepath.Join(f.dir, certificateFile)
	f.Config = bucket.Config{Bucket: "sluice", AccessKey: "first-key", SecretKey: rand.Text(), CA: string(public)}
	return f
}

func (f *Foreign) must(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *Foreign) write(name, content string) {
	f.t.Helper()
	f.must(os.WriteFile(filepath.Join(f.dir, name), []byte(content), 0o600))
}

// start runs the program with no environment but env, and returns once its bucket at port takes writes.
func (f *Foreign) start(port int, env, args []string) {
	f.t.Helper()
	f.Config.Endpoints = []string{fmt.Sprint("https://127.0.0.1:", port)}
	log, err := os.Create(filepath.Join(f.dir, "log"))
	f.must(err)
	defer log.Close()
	server := exec.Command(f.program, args...)
	server.Dir, server.Env, server.Stdout, server.Stderr = f.dir, append(env, "HOME="+f.dir, "TMPDIR="+f.dir), log, log
	server.SysProcAttr = proc.Tied(syscall.SIGKILL)
	f.must(server.Start())
	f.kill = func() { _, _ = server.Process.Kill(), server.Wait() }
	f.t.Cleanup(f.kill)
	ctx, cancel := context.WithTimeout(f.t.Context(), time.Minute)
	defer cancel()
	if err := f.create(ctx); err != nil {
		output, _ := os.ReadFile(log.Name())
		f.t.Fatalf("%s did not start: %v\n%s", f.program, err, output)
	}
}

// SDK returns a client for the calls that Sluice does not make.
func (f *Foreign) SDK() *s3.Client {
	return s3.New(s3.Options{
		BaseEndpoint: &f.Config.Endpoints[0], Region: "us-east-1", UsePathStyle: true, RetryMaxAttempts: 1,
		Credentials: credentials.NewStaticCredentialsProvider(f.Config.AccessKey, f.Config.SecretKey, ""),
		HTTPClient:  &http.Client{Transport: f.transport},
	})
}

func (f *Foreign) createOnS3(ctx context.Context) error {
	admin, b := f.SDK(), Open(f.t, f.Config)
	// The port opens before there is anywhere to write.
	_, err := bucket.Retry(ctx, clock.System(), func(ctx context.Context) (string, error) {
		if _, err := admin.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: &f.Config.Bucket}); err != nil {
			if _, absent := admin.HeadBucket(ctx, &s3.HeadBucketInput{Bucket: &f.Config.Bucket}); absent != nil {
				return "", err
			}
		}
		return b.Put(ctx, "ready", []byte("ready"), bucket.Condition{})
	})
	return err
}

// freePorts chooses among those that the kernel never hands out by itself. Any other could be
// taken by another test's connection in the seconds before the server listens on it.
func (f *Foreign) freePorts(count int) (ports []int) {
	const first, span = 20000, 12000
	for port := first + mathrand.IntN(span); len(ports) < count; port = first + (port+1-first)%span {
		if listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: port}); err == nil {
			f.must(listener.Close())
			ports = append(ports, port)
		}
	}
	return ports
}
