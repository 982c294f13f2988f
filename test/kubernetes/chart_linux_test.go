package kubernetes

import (
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/base/build"
	"sluice.dev/sluice/internal/testkit"
)

const everyOption = `
image: {repository: sluice, pullSecrets: [registry]}
serviceAccount: {annotations: {example.com/role: cells}}
env: {SLUICE_LOG_LEVEL: "debug: it's \"all\""}
controller: {podAnnotations: {example.com/team: cells}, disk: {storageClass: fast}}
gateway:
  service: {type: LoadBalancer, annotations: {example.com/scheme: public}}
  tlsSecrets: [wildcard, notes.example.com]
  extraArgs: [--memory-mib=512]
supervisor:
  replicas: 2
  zones: [east, west]
  nodeSelector: {pool: cells}
  tolerations: [{key: cells, operator: Exists}]
  disk: {persistent: true}
store: {enabled: true}
`

func TestKubernetesAdmitsTheChartAndKeepsToItsBudgets(t *testing.T) {
	p := startControlPlane(t)
	p.install(everyOption)
	if status, _ := p.try(http.MethodPost, inNamespace+"pods", `{"metadata": {"name": "root"}, "spec": {"serviceAccountName": "sluice", "containers": [{"name": "a", "image": "a"}]}}`); status != http.StatusForbidden {
		t.Fatalf("the namespace does not refuse a pod that may run as root: status %d", status)
	}
	serial := 0
	for role, want := range map[string]struct{ pods, port int }{"store": {1, 7400}, "controller": {2, 7402}, "gateway": {2, 8080}, "supervisor": {pods: 4}} {
		pods := p.pods(role, want.pods)
		for _, pod := range pods {
			serial++
			p.markReady(pod.Metadata.Name, fmt.Sprint("10.1.0.", serial))
			if !pod.container().SecurityContext.ReadOnlyRootFilesystem {
				t.Errorf("%s can write to its root", pod.Metadata.Name)
			}
			if zone := pod.Spec.NodeSelector["topology.kubernetes.io/zone"]; role == "supervisor" && !slices.Contains(pod.container().Args, "--zone="+zone) {
				t.Errorf("%s runs in the zone %q, with %v", pod.Metadata.Name, zone, pod.container().Args)
			}
		}
		if want.port != 0 {
			p.awaitEndpoints("sluice-"+role, want.pods, want.port)
		}
		if role != "store" {
			p.checkBudget("sluice-"+role, pods)
		}
	}
	// An upgrade must change no field that is immutable.
	p.install(strings.Replace(everyOption, "repository: sluice", "repository: sluice, tag: next", 1))
}

func (p *controlPlane) awaitEndpoints(service string, count, port int) {
	p.t.Helper()
	type slice struct {
		Endpoints []struct{}
		Ports     []struct{ Port int }
	}
	p.await(fmt.Sprintf("%s leads to port %d of %d pods", service, port, count), func() bool {
		found := 0
		for _, s := range get[struct{ Items []slice }](p, "/apis/discovery.k8s.io/v1/endpointslices?labelSelector=kubernetes.io/service-name="+service).Items {
			if len(s.Ports) == 1 && s.Ports[0].Port == port {
				found += len(s.Endpoints)
			}
		}
		return found == count
	})
}

// checkBudget evicts the first of some ready pods, and must then be refused the last.
func (p *controlPlane) checkBudget(name string, pods []pod) {
	p.t.Helper()
	evict := func(pod pod) int {
		name := pod.Metadata.Name
		status, _ := p.try(http.MethodPost, inNamespace+"pods/"+name+"/eviction", fmt.Sprintf(`{"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": %q}}`, name))
		return status
	}
	p.await(name+" lets one pod go", func() bool { return evict(pods[0]) == http.StatusCreated })
	if status := evict(pods[len(pods)-1]); status != http.StatusTooManyRequests {
		p.t.Errorf("%s: a second eviction got status %d", name, status)
	}
}

func TestTheChartRefusesBadValues(t *testing.T) {
	need(t, "helm")
	for setting, want := range map[string]string{
		"image.repository=": "image.repository is needed",
		"gateway.replica=3": "'replica' not allowed",
		"supervisor.zones={a,b},supervisor.updateZone=c":      "must be one of supervisor.zones",
		"controller.replicas=0":                               "/controller/replicas",
		"supervisor.drainTimeoutSeconds=90s":                  "/supervisor/drainTimeoutSeconds",
		"store.enabled=true,controller.disk.persistent=false": "what each controller remembers",
		"store.enabled=true,store.disk.persistent=false":      "only copy of every cell",
	} {
		if output, err := helm(t.TempDir(), "template", chart, "--set", "image.repository=sluice", "--set", setting); err == nil || !strings.Contains(output, want) {
			t.Errorf("%s: %v, want %q in\n%.500s", setting, err, want, output)
		}
	}
}

func TestTheChartHasSluicesVersion(t *testing.T) {
	if text := string(testkit.Must(os.ReadFile(chart + "/Chart.yaml"))); !strings.Contains(text, "\nappVersion: "+build.Version+"\n") {
		t.Errorf("Chart.yaml is not for %s:\n%s", build.Version, text)
	}
}
