package kubernetes

import (
	"bytes"
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/testkit"
)

func TestMain(m *testing.M) { os.Exit(testcluster.IsolateWithUsers(m)) }

const (
	chart       = "../../deploy/helm/sluice"
	inNamespace = "/api/v1/namespaces/sluice/"
)

// controlPlane has the namespace "sluice", which admits only pods that meet the Restricted standard.
type controlPlane struct {
	t          *testing.T
	launch     testcluster.Launcher
	dir        string
	url, token string
	client     *http.Client
}

func need(t *testing.T, programs ...string) {
	testcluster.SkipIfShort(t)
	for _, program := range programs {
		if _, err := exec.LookPath(program); err != nil {
			t.Skip(program + " is not installed")
		}
	}
}

func startControlPlane(t *testing.T) *controlPlane {
	need(t, "helm", "etcd", "kube-apiserver", "kube-controller-manager")
	random := make([]byte, 2)
	_, _ = rand.Read(random)
	ip := net.IPv4(127, 1|random[0], random[1], 1).String() // An address of its own, so that its ports are free.
	p := &controlPlane{t: t, launch: testcluster.AwaitTurn(t), dir: t.TempDir(), url: "https://" + ip + ":16443", token: rand.Text()}
	p.client = &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}
	key := testkit.Must(x509.MarshalECPrivateKey(testkit.Must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))))
	keyFile := p.write("accounts.key", string(pem.EncodeToMemory(&pem.Block{Type: "EC PRIVATE KEY", Bytes: key})))
	config := p.write("kubeconfig", fmt.Sprintf(`{"apiVersion": "v1", "kind": "Config", "current-context": "test",
		"clusters": [{"name": "test", "cluster": {"server": %q, "insecure-skip-tls-verify": true}}],
		"users": [{"name": "test", "user": {"token": %q}}],
		"contexts": [{"name": "test", "context": {"cluster": "test", "user": "test", "namespace": "sluice"}}]}`, p.url, p.token))

	etcd, peers := "http://"+ip+":12379", "http://"+ip+":12380"
	p.start("etcd", "--data-dir=etcd", "--listen-client-urls="+etcd, "--advertise-client-urls="+etcd,
		"--listen-peer-urls="+peers, "--initial-advertise-peer-urls="+peers, "--initial-cluster=default="+peers, "--unsafe-no-fsync")
	p.await("etcd is healthy", func() bool {
		answer, err := p.client.Get(etcd + "/health")
		return err == nil && answer.Body.Close() == nil && answer.StatusCode == http.StatusOK
	})
	p.start("kube-apiserver", "--etcd-servers="+etcd, "--bind-address="+ip, "--advertise-address="+ip, "--secure-port=16443", "--cert-dir=.",
		"--endpoint-reconciler-type=none", "--service-cluster-ip-range=10.96.0.0/16", "--token-auth-file="+p.write("tokens.csv", p.token+",test,1,system:masters"),
		"--service-account-issuer=test", "--service-account-key-file="+keyFile, "--service-account-signing-key-file="+keyFile)
	p.await("the API server is ready", func() bool { status, _ := p.try(http.MethodGet, "/readyz", ""); return status == http.StatusOK })
	p.start("kube-controller-manager", "--kubeconfig="+config, "--secure-port=0", "--leader-elect=false",
		"--controllers=statefulset,deployment,replicaset,disruption,endpointslice")
	p.call(http.MethodPost, "/api/v1/nodes", `{"metadata": {"name": "machine"}}`)
	p.call(http.MethodPost, "/api/v1/namespaces", `{"metadata": {"name": "sluice", "labels": {"pod-security.kubernetes.io/enforce": "restricted", "pod-security.kubernetes.io/warn": "restricted"}}}`)
	return p
}

func (p *controlPlane) must(err error) {
	p.t.Helper()
	if err != nil {
		p.t.Fatal(err)
	}
}

// context is for one wait.
func (p *controlPlane) context() context.Context {
	ctx, cancel := context.WithTimeout(p.t.Context(), testcluster.Patience)
	p.t.Cleanup(cancel)
	return ctx
}

func (p *controlPlane) await(what string, holds func() bool) {
	p.t.Helper()
	if _, err := rig.Poll(p.context(), func() (bool, error) { return holds(), nil }, func(held bool) bool { return held }); err != nil {
		p.t.Fatalf("waiting until %s: %v", what, err)
	}
}

func (p *controlPlane) write(name, text string) (path string) {
	path = filepath.Join(p.dir, name)
	p.must(os.WriteFile(path, []byte(text), 0o600))
	return path
}

func (p *controlPlane) start(program string, args ...string) {
	var output bytes.Buffer
	cmd := exec.CommandContext(p.t.Context(), program, args...)
	cmd.Dir, cmd.Env, cmd.Stdout, cmd.Stderr = p.dir, []string{}, &output, &output
	p.must(p.launch(cmd.Start))
	p.t.Cleanup(func() {
		if _ = cmd.Wait(); p.t.Failed() {
			testcluster.ShowEnd(p.t, program, output.String())
		}
	})
}

// try returns the status zero if the API server does not answer.
func (p *controlPlane) try(method, path, body string) (status int, _ []byte) {
	request := testkit.Must(http.NewRequestWithContext(p.t.Context(), method, p.url+path, strings.NewReader(body)))
	request.Header.Set("Authorization", "Bearer "+p.token)
	if request.Header.Set("Content-Type", "application/json"); method == http.MethodPatch {
		request.Header.Set("Content-Type", "application/merge-patch+json")
	}
	answer, err := p.client.Do(request)
	if err != nil {
		return 0, []byte(err.Error())
	}
	defer answer.Body.Close()
	return answer.StatusCode, testkit.Must(io.ReadAll(answer.Body))
}

func (p *controlPlane) call(method, path, body string) []byte {
	p.t.Helper()
	status, answer := p.try(method, path, body)
	if status/100 != 2 {
		p.t.Fatalf("%s %s: %d %s", method, path, status, answer)
	}
	return answer
}

func get[T any](p *controlPlane, path string) (object T) {
	p.t.Helper()
	p.must(json.Unmarshal(p.call(http.MethodGet, path, ""), &object))
	return object
}

// helm runs with no settings but those in dir.
func helm(dir string, args ...string) (string, error) {
	cmd := exec.Command("helm", args...)
	cmd.Env = []string{"HOME=" + dir, "KUBECONFIG=" + filepath.Join(dir, "kubeconfig")}
	output, err := cmd.CombinedOutput()
	return string(output), err
}

// install installs or upgrades the release "sluice". The API server only warns of an unknown field, so a warning fails the test.
func (p *controlPlane) install(values string) {
	p.t.Helper()
	output, err := helm(p.dir, "upgrade", "--install", "sluice", chart, "--values", p.write("values.yaml", values))
	if err != nil || strings.Contains(strings.ToLower(output), "warn") {
		p.t.Fatalf("helm: %v\n%s", err, output)
	}
}

// pods returns a role's, once there are so many.
func (p *controlPlane) pods(role string, count int) (found []pod) {
	p.t.Helper()
	p.await(fmt.Sprintf("there are %d pods of the %s", count, role), func() bool {
		found = get[struct{ Items []pod }](p, inNamespace+"pods?labelSelector=app.kubernetes.io/component="+role).Items
		return len(found) == count
	})
	return found
}

func (p *controlPlane) markReady(name, ip string) {
	p.t.Helper()
	p.call(http.MethodPost, inNamespace+"pods/"+name+"/binding", fmt.Sprintf(`{"metadata": {"name": %q}, "target": {"name": "machine"}}`, name))
	p.call(http.MethodPatch, inNamespace+"pods/"+name+"/status", fmt.Sprintf(`{"status": {"phase": "Running", "podIP": %q, "conditions": [{"type": "Ready", "status": "True"}]}}`, ip))
}
