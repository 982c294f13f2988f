package kubernetes

import (
	"encoding/json"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"sluice.dev/sluice/internal/bench/check"
	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/bench/traffic"
	"sluice.dev/sluice/internal/supervisor/sandbox"
	"sluice.dev/sluice/internal/testkit"
	"sluice.dev/sluice/internal/testkit/tsapp"
)

// release is the chart, installed as docs/kubernetes.md says, with its pods running.
type release struct {
	*kubelet
	running map[string][]*container
	// cli reaches only the controller that started last, and gateway is the address of a tunnel.
	cli     rig.CLI
	gateway string
}

func (k *kubelet) run(from image) *release {
	r := &release{kubelet: k, running: map[string][]*container{}, cli: rig.CLI{Sluice: testcluster.Sluice(k.t), Context: filepath.Join(k.dir, "context.json")}}
	admin, clients := testkit.Must(net.Listen("tcp", "127.0.0.1:0")), testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	r.sluice("cluster", "init", "--dir", k.dir, "--store", "sluice-store:7400", "--controller", admin.Addr().String())
	secret := object{"metadata": object{"name": "sluice-cluster"}, "data": object{"cluster.json": testkit.Must(os.ReadFile(filepath.Join(k.dir, "cluster.json")))}}
	k.call(http.MethodPost, inNamespace+"secrets", string(testkit.Must(json.Marshal(secret))))
	k.install("{image: {repository: sluice}, store: {enabled: true}, gateway: {replicas: 1, stopDelaySeconds: 1}, supervisor: {replicas: 2}}")

	start := func(role string, count int) (last *container) {
		for _, p := range k.pods(role, count) {
			last = k.start(p, from)
			r.running[role] = append(r.running[role], last)
		}
		return last
	}
	k.write("hosts", start("store", 1).ip+" sluice-store\n")
	start("controller", 2).forward(admin, "admin")
	start("gateway", 1).forward(clients, "clients")
	start("supervisor", 2)
	r.gateway = clients.Addr().String()
	return r
}

func (r *release) sluice(args ...string) {
	r.t.Helper()
	_, err := r.cli.Run(r.context(), args...)
	r.must(err)
}

func (r *release) post(host, path string) string {
	r.t.Helper()
	request := testkit.Must(http.NewRequestWithContext(r.context(), http.MethodPost, "http://"+r.gateway+path, strings.NewReader("x")))
	request.Host = host
	answer, err := http.DefaultClient.Do(request)
	r.must(err)
	defer answer.Body.Close()
	return string(testkit.Must(io.ReadAll(answer.Body)))
}

// replace stops a pod, and starts the one that its StatefulSet makes in its place.
func (r *release) replace(role string, index int) (stopped *container) {
	r.t.Helper()
	stopped = r.running[role][index]
	stopped.stop()
	pods := r.pods(role, len(r.running[role]))
	r.running[role][index] = r.start(pods[slices.IndexFunc(pods, func(p pod) bool { return p.Metadata.Name == stopped.Metadata.Name })], stopped.image)
	return stopped
}

func TestTheChartsPodsServeAndAreReplacedUnderTraffic(t *testing.T) {
	k := newKubelet(t)
	r, notes := k.run(k.build()), testcluster.Notes(t, "v1")
	r.must(r.cli.Apply(r.context(), "name: notes\nnodes: {min: 2, max: 2}\nrollout: {watch: 0s}"))
	r.sluice("deploy", "notes", notes, "--wait")
	client := traffic.NewClient(traffic.Target{Gateways: []string{r.gateway}, Host: "notes.localhost", Prefix: "cell-", Cells: 100})
	defer client.Close()
	r.must(client.Seed(r.context(), nil, 16))
	stop := sync.OnceFunc(testkit.Must(client.Start(t.Context(), traffic.Standard(100))))
	defer stop()

	for i := range r.running["supervisor"] {
		if log := r.replace("supervisor", i).log(); !strings.Contains(log, "draining this host") || strings.Contains(log, "their cells fail over") {
			t.Errorf("a supervisor did not hand its cells over:\n%s", log)
		}
	}
	r.replace("controller", 0)
	r.sluice("deploy", "notes", testcluster.Notes(t, "v2"), "--accept", "all", "--wait")
	stop()
	t.Logf("the traffic had %+v", client.Tally())
	r.must(client.ReadBack(r.context(), nil, 16))
	r.must(check.Verify(client.Record()).Err())

	if err := sandbox.Check(); err != nil {
		t.Logf("no preview is tried, since this machine can confine none: %v", err)
	} else {
		r.sluice("preview", "create", "notes", "pr", notes, "--wait")
		if got := r.post("pr.notes.previews.localhost", "/cell-0/notes"); !strings.Contains(got, `"seq":1}`) {
			t.Errorf("the preview answered %s", got)
		}
	}
	r.running["gateway"][0].stop()
}

func TestTheImageWithNodeJSRunsTypeScript(t *testing.T) {
	versions := tsapp.Versions(t)
	k, app := newKubelet(t), tsapp.New(t)
	r := k.run(k.build("--nodejs", versions[len(versions)-1].Path))
	tsapp.Write(app, "src/index.ts", `export default {
		migrations: ["CREATE TABLE visits (id INTEGER PRIMARY KEY)"],
		fetch: (_, cell) => Response.json([process.getuid(), cell.sql.all("INSERT INTO visits DEFAULT VALUES RETURNING id")]),
	};`)
	r.must(r.cli.Apply(r.context(), "name: hello"))
	r.sluice("deploy", "hello", app, "--wait")
	for _, want := range []string{`[65532,[{"id":1}]]`, `[65532,[{"id":2}]]`} {
		if got := r.post("hello.localhost", "/ada/"); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}
