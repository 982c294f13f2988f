package role_test

import (
	"context"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"sluice.dev/sluice/internal/base/proc"
	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/cli/role"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// machine is one role, started by hand as docs/operations.md says.
type machine struct {
	args    []string
	sockets []*os.File
	process *exec.Cmd
}

// port gives the role a socket, which no other test can take meanwhile, and returns its address.
func (m *machine) port(t *testing.T, flag string) string {
	listener := must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer listener.Close()
	socket := must(listener.File())
	t.Cleanup(func() { socket.Close() })
	m.args = append(m.args, flag, fmt.Sprint("fd:", 3+len(m.sockets)))
	m.sockets = append(m.sockets, socket)
	return listener.Addr().String()
}

func (m *machine) start(t *testing.T, clusterFile string) {
	stop := syscall.SIGTERM
	if m.args[0] == "supervisor" {
		stop = role.StopHost
	}
	process := exec.Command(testcluster.Sluice(t), append(m.args, "--cluster", clusterFile, "--advertise", "localhost")...)
	process.ExtraFiles, process.Stderr, process.SysProcAttr = m.sockets, t.Output(), proc.Tied(stop)
	if err := process.Start(); err != nil {
		t.Fatal(err)
	}
	m.process = process
	t.Cleanup(func() {
		_ = process.Process.Signal(stop)
		_ = process.Wait()
	})
}

func (m *machine) stop(t *testing.T) {
	if err := errors.Join(m.process.Process.Signal(syscall.SIGTERM), m.process.Wait()); err != nil {
		t.Fatalf("%s did not stop cleanly: %v", m.args[0], err)
	}
}

// certify writes a certificate for example.com, and returns a client that trusts it.
func certify(t *testing.T, certFile, keyFile string) *http.Client {
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	certificate := server.TLS.Certificates[0]
	if err := errors.Join(
		os.WriteFile(certFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Certificate[0]}), 0o600),
		os.WriteFile(keyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must(x509.MarshalPKCS8PrivateKey(certificate.PrivateKey))}), 0o600),
	); err != nil {
		t.Fatal(err)
	}
	return server.Client()
}

func TestAClusterOfRolesWithTLSGrowsAndIsUpgraded(t *testing.T) {
	if testing.Short() {
		t.Skip("runs real processes")
	}
	dir, notes := t.TempDir(), testcluster.Notes(t, "v1")
	cli := rig.CLI{Sluice: testcluster.Sluice(t), Context: filepath.Join(dir, "context.json")}
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Patience)
	defer cancel()
	file, certFile, keyFile := filepath.Join(dir, "cluster.json"), filepath.Join(dir, "cert.pem"), filepath.Join(dir, "key.pem")
	client := certify(t, certFile, keyFile)

	var machines []*machine
	add := func(command, name string, flags ...string) *machine {
		m := &machine{args: append([]string{command, "--name", name}, flags...)}
		if command != "gateway" {
			m.args = append(m.args, "--dir", filepath.Join(dir, name))
		}
		machines = append(machines, m)
		return m
	}
	setup := []string{"cluster", "init", "--dir", dir, "--domain", "example.com"}
	var gateways []string
	for _, n := range []string{"1", "2"} {
		controller := add("controller", "c"+n, "--listen", "127.0.0.1:0")
		setup = append(setup, "--store", add("store", "s"+n).port(t, "--listen"), "--controller", controller.port(t, "--admin-listen"))
		gateways = append(gateways, add("gateway", "g"+n, "--peer-listen", "127.0.0.1:0", "--tls-cert", certFile, "--tls-key", keyFile).port(t, "--listen"))
	}
	first := add("supervisor", "h1", "--listen", "127.0.0.1:0", "--node-ports", "13100-13199")
	metrics := first.port(t, "--metrics-listen")
	must(cli.Run(ctx, setup...))
	if _, err := cli.Run(ctx, setup...); err == nil {
		t.Fatal("a second init replaced the cluster's secrets")
	}
	for _, m := range machines {
		m.start(t, file)
	}
	if err := errors.Join(cli.Apply(ctx, "name: notes\nnodes: {min: 1, max: 1}\nrollout: {watch: 0s}"), cli.Deploy(ctx, "notes", notes, "--wait")); err != nil {
		t.Fatal(err)
	}
	written := 0
	write := func() {
		t.Helper()
		for _, gateway := range gateways {
			request := must(http.NewRequestWithContext(ctx, http.MethodPost, "https://"+gateway+"/ada/notes", strings.NewReader("x")))
			request.Host, request.Close = "notes.example.com", true
			response := must(client.Do(request))
			body := string(must(io.ReadAll(response.Body)))
			if written++; response.Body.Close() != nil || !strings.Contains(strings.ReplaceAll(body, " ", ""), fmt.Sprintf(`{"seq":%d}`, written)) {
				t.Fatalf("write %d: %s %s", written, response.Status, body)
			}
		}
	}
	write()
	if scraped := must(io.ReadAll(must(http.Get("http://" + metrics + "/metrics")).Body)); !strings.Contains(string(scraped), "sluice_host_nodes 1") {
		t.Errorf("the host's metrics are\n%s", scraped)
	}

	before := must(cli.Nodes(ctx, "notes"))
	for _, m := range machines {
		m.stop(t)
		m.start(t, file)
		write()
	}
	must(cli.Await(ctx, "notes", rig.Status.Ready))
	if after := must(cli.Nodes(ctx, "notes")); len(after) != 1 || after[0].PID != before[0].PID {
		t.Errorf("restarting the roles turned the nodes %+v into %+v", before, after)
	}

	add("supervisor", "h2", "--listen", "127.0.0.1:0", "--node-ports", "0").start(t, file)
	must(rig.Poll(ctx, func() ([]rig.Process, error) { return cli.Processes(ctx) }, func(all []rig.Process) bool {
		return slices.ContainsFunc(all, func(p rig.Process) bool { return p.Name == "h2" })
	}))
	must(cli.Run(ctx, "drain", "h1", "--wait"))
	write()
	moved := must(cli.Nodes(ctx, "notes"))
	if len(moved) != 1 || moved[0].Host != "h2" {
		t.Fatalf("after the drain the nodes are %+v", moved)
	}
	for _, name := range []string{"g1", moved[0].Name} {
		must(cli.Run(ctx, "cluster", "profile", name, filepath.Join(dir, name+".pprof"), "--for", "10ms", "--cluster", file))
		if must(os.Stat(filepath.Join(dir, name+".pprof"))).Size() == 0 {
			t.Errorf("the profile of %s is empty", name)
		}
	}

	if _, err := cli.Run(ctx, "cluster", "forget", "h1", "--cluster", file); err == nil {
		t.Error("a host that answers was forgotten")
	}
	first.stop(t)
	must(cli.Run(ctx, "cluster", "forget", "h1", "--cluster", file))
}
