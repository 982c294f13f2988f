package kubernetes

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"golang.org/x/sys/unix"

	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/testkit"
)

// kubelet runs a pod under runc when the test says so. Pods reach each other over a bridge. The test has no address there, as an operator's machine has none.
type kubelet struct {
	*controlPlane
	hostsFile string
	started   int
}

func newKubelet(t *testing.T) *kubelet {
	need(t, "runc")
	if testcluster.NotIsolated != nil {
		t.Skipf("containers need root and namespaces: %v", testcluster.NotIsolated)
	}
	skipUnlessRuncWorks(t)
	k := &kubelet{controlPlane: startControlPlane(t)}
	k.hostsFile = k.write("hosts", "")
	k.must(os.Chmod(k.hostsFile, 0o644))
	k.ip("link add pods up type bridge")
	t.Cleanup(func() { k.ip("link delete pods") })
	return k
}

// skipUnlessRuncWorks runs this machine's `true` in a container, so no fault of the image or the chart can cause a skip.
func skipUnlessRuncWorks(t *testing.T) {
	dir := t.TempDir()
	var trial pod
	trial.Spec.Containers, trial.Spec.SecurityContext.RunAsUser = []containerSpec{{Args: []string{"/bin/true"}}}, 1
	at := placement{hostsFile: "/etc/hosts", image: image{root: t.TempDir()}}
	at.image.WorkingDir = "/"
	spec := trial.runtimeSpec(at)
	for _, system := range append(testkit.Must(filepath.Glob("/lib*")), "/usr", "/bin") {
		spec["mounts"] = append(spec["mounts"].([]object), object{"source": system, "destination": system, "options": []string{"rbind", "ro"}})
	}
	testkit.Must(0, os.WriteFile(filepath.Join(dir, "config.json"), testkit.Must(json.Marshal(spec)), 0o600))
	name := filepath.Base(filepath.Dir(dir))
	if output, err := exec.Command("runc", "--root", dir, "run", "--bundle", dir, name).CombinedOutput(); err != nil {
		t.Skipf("runc lacks a right that it needs here: %v: %s", err, output)
	}
}

func (k *kubelet) command(program string, args ...string) {
	k.t.Helper()
	if output, err := exec.Command(program, args...).CombinedOutput(); err != nil {
		k.t.Fatalf("%s %v: %v\n%s", program, args, err, output)
	}
}

func (k *kubelet) ip(format string, args ...any) {
	k.t.Helper()
	k.command("ip", strings.Fields(fmt.Sprintf(format, args...))...)
}

// build builds an image, and unpacks it.
func (k *kubelet) build(flags ...string) image {
	file, root := filepath.Join(k.t.TempDir(), "image.tar"), k.t.TempDir()
	k.command(testcluster.Program(k.t, "./deploy/image", ""), append(flags, "--sluice", testcluster.Sluice(k.t), "--out", file)...)
	built := testkit.Must(tarball.ImageFromPath(file, nil))
	for _, layer := range testkit.Must(built.Layers()) {
		unpack := exec.Command("tar", "-xpC", root)
		unpack.Stdin = testkit.Must(layer.Uncompressed())
		k.must(unpack.Run())
	}
	return image{root, testkit.Must(built.ConfigFile()).Config}
}

// container is a pod that has been started.
type container struct {
	pod
	placement
	kubelet *kubelet
	logFile string
	// exit is set once ended is closed.
	ended chan struct{}
	exit  error
}

// start returns once both of the pod's probes pass. The pod has an address that none has had.
func (k *kubelet) start(p pod, from image) *container {
	k.t.Helper()
	k.started++
	id, bundle := p.Metadata.UID[:13], k.t.TempDir()
	c := &container{pod: p, kubelet: k, logFile: filepath.Join(bundle, "log"), ended: make(chan struct{})}
	c.placement = placement{ip: fmt.Sprint("10.244.0.", k.started), network: "/run/netns/" + id, hostsFile: k.hostsFile, image: from, volumes: map[string]string{}}
	k.ip("netns add %s", id)
	k.ip("link add name %[1]s up master pods type veth peer name eth0 netns %[1]s", id)
	k.ip("-netns %s link set lo up", id)
	k.ip("-netns %s link set eth0 up", id)
	k.ip("-netns %s addr add %s/24 dev eth0", id, c.ip)
	for _, v := range p.Spec.Volumes {
		c.volumes[v.Name] = k.prepare(p, v)
	}
	k.must(os.WriteFile(filepath.Join(bundle, "config.json"), testkit.Must(json.Marshal(p.runtimeSpec(c.placement))), 0o600))

	log := testkit.Must(os.Create(c.logFile))
	defer log.Close()
	run := k.runc("run", "--bundle", bundle, p.Metadata.UID)
	run.Stdout, run.Stderr = log, log
	k.must(k.launch(run.Start))
	go func() {
		c.exit = run.Wait()
		close(c.ended)
	}()
	k.t.Cleanup(func() {
		_ = k.runc("delete", "--force", p.Metadata.UID).Run() // It may have ended.
		if <-c.ended; k.t.Failed() {
			testcluster.ShowEnd(k.t, p.Metadata.Name, c.log())
		}
	})
	k.await(p.Metadata.Name+" is ready", func() bool {
		select {
		case <-c.ended:
			k.t.Fatalf("%s has ended: %v", p.Metadata.Name, c.exit)
		default:
		}
		return c.passes(p.container().ReadinessProbe) && c.passes(p.container().LivenessProbe)
	})
	return c
}

func (k *kubelet) runc(args ...string) *exec.Cmd {
	return exec.Command("runc", append([]string{"--root", filepath.Join(k.dir, "runc")}, args...)...)
}

// prepare returns a volume's folder. Root owns it, and the pod reaches it by its fsGroup. Only a claim's outlives the pod.
func (k *kubelet) prepare(p pod, v volume) string {
	dir, group := filepath.Join(k.dir, cmp.Or(v.PersistentVolumeClaim.ClaimName, p.Metadata.UID+v.Name)), p.Spec.SecurityContext.FSGroup
	k.must(errors.Join(os.MkdirAll(dir, 0o700), os.Chown(dir, 0, group), os.Chmod(dir, 0o770|os.ModeSetgid)))
	if v.Secret.SecretName != "" {
		for name, data := range get[struct{ Data map[string][]byte }](k.controlPlane, inNamespace+"secrets/"+v.Secret.SecretName).Data {
			path := filepath.Join(dir, name)
			k.must(errors.Join(os.WriteFile(path, data, os.FileMode(v.Secret.DefaultMode)), os.Chown(path, 0, group)))
		}
	}
	return dir
}

func (c *container) log() string { return string(testkit.Must(os.ReadFile(c.logFile))) }

// dial connects to one of the pod's ports from inside its network.
func (c *container) dial(port string) (conn net.Conn, err error) {
	network, err := os.Open(c.network)
	if err != nil {
		return nil, err
	}
	defer network.Close()
	done := make(chan struct{})
	go func() {
		defer close(done)
		runtime.LockOSThread() // The thread ends with the goroutine.
		if err = unix.Setns(int(network.Fd()), unix.CLONE_NEWNET); err == nil {
			conn, err = net.DialTCP("tcp4", nil, &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: c.port(port)})
		}
	}()
	<-done
	return conn, err
}

func (c *container) passes(p probe) bool {
	dial := func(context.Context, string, string) (net.Conn, error) { return c.dial(p.HTTPGet.Port) }
	answer, err := (&http.Client{Transport: &http.Transport{DialContext: dial, DisableKeepAlives: true}}).Get("http://" + c.ip + p.HTTPGet.Path)
	return err == nil && answer.Body.Close() == nil && answer.StatusCode == http.StatusOK
}

// forward does what `kubectl port-forward` does, until the test ends.
func (c *container) forward(listener net.Listener, port string) {
	c.kubelet.t.Cleanup(func() { listener.Close() })
	pipe := func(to, from net.Conn) {
		_, _ = io.Copy(to, from)
		to.Close()
	}
	go func() {
		for outer, err := listener.Accept(); err == nil; outer, err = listener.Accept() {
			if inner, err := c.dial(port); err != nil {
				outer.Close()
			} else {
				go pipe(inner, outer)
				go pipe(outer, inner)
			}
		}
	}()
}

// stop demands a clean exit within the pod's grace period, and then deletes the pod.
func (c *container) stop() {
	k := c.kubelet
	k.t.Helper()
	k.must(k.runc("kill", c.Metadata.UID, "TERM").Run())
	select {
	case <-c.ended:
		k.must(c.exit)
	case <-time.After(time.Duration(c.Spec.TerminationGracePeriodSeconds) * time.Second):
		k.t.Fatalf("%s would have been killed", c.Metadata.Name)
	}
	k.call(http.MethodDelete, inNamespace+"pods/"+c.Metadata.Name, "")
}
