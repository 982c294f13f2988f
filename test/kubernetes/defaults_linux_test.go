package kubernetes

import (
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/testkit"
)

func renderSupervisors(t *testing.T, more ...string) string {
	need(t, "helm")
	args := []string{"template", chart, "--set", "image.repository=sluice", "--show-only", "templates/supervisor.yaml"}
	return testkit.Must(helm(t.TempDir(), append(args, more...)...))
}

func TestAStoppingSupervisorOutlastsItsTasksGrace(t *testing.T) {
	timeout := regexp.MustCompile(`--drain-timeout=(\w+)`).FindStringSubmatch(renderSupervisors(t))[1]
	if left := testkit.Must(time.ParseDuration(timeout)) - fleet.DefaultLimits().Grace; left < time.Minute {
		t.Errorf("a timeout of %s leaves %v for the cells to move", timeout, left)
	}
}

// A supervisor fills what its file system has free, and a kubelet evicts a pod whose folder passes a sizeLimit.
func TestASupervisorsVolumeIsAFileSystemOfItsSize(t *testing.T) {
	if text := renderSupervisors(t); strings.Contains(text, "sizeLimit") || !strings.Contains(text, `storage: "50Gi"`) {
		t.Errorf("it is not, in\n%s", text)
	}
}

func TestAnUpgradeStopsOneSupervisorAtATime(t *testing.T) {
	const values = "{image: {repository: sluice, tag: %s}, supervisor: {replicas: 1, zones: [a, b, c]%s}}"
	p := startControlPlane(t)
	p.install(fmt.Sprintf(values, "old", ""))
	for i, pod := range p.pods("supervisor", 3) {
		p.markReady(pod.Metadata.Name, fmt.Sprint("10.1.0.", i+1))
	}
	p.awaitSupervisorSets(3)
	p.install(fmt.Sprintf(values, "new", ""))
	if stopping := p.stoppingSupervisors(); len(stopping) > 0 {
		t.Fatalf("with no zone named, %v are stopping", stopping)
	}
	p.install(fmt.Sprintf(values, "new", ", updateZone: b"))
	p.await("a supervisor is stopping", func() bool { return len(p.stoppingSupervisors()) > 0 })
	if stopping := p.stoppingSupervisors(); !slices.Equal(stopping, []string{"sluice-supervisor-b-0"}) {
		t.Errorf("%v are stopping", stopping)
	}
}

// upgradeZones installs three zones of one supervisor, and gives the named zones a new image in turn.
func upgradeZones(t *testing.T, zones ...string) *controlPlane {
	const values = "{image: {repository: sluice, tag: %s}, supervisor: {replicas: 1, zones: [a, b, c], updateZone: %q}}"
	p := startControlPlane(t)
	p.install(fmt.Sprintf(values, "old", ""))
	for i, pod := range p.pods("supervisor", 3) {
		p.markReady(pod.Metadata.Name, fmt.Sprint("10.1.0.", i+1))
	}
	for i, zone := range zones {
		p.awaitSupervisorSets(3)
		p.install(fmt.Sprintf(values, "new", zone))
		name := "sluice-supervisor-" + zone + "-0"
		p.await(name+" is stopping", func() bool { return slices.Equal(p.stoppingSupervisors(), []string{name}) })
		p.call(http.MethodDelete, inNamespace+"pods/"+name+"?gracePeriodSeconds=0", "")
		p.pods("supervisor", 3)
		p.markReady(name, fmt.Sprint("10.1.1.", i+1))
	}
	p.awaitSupervisorSets(3)
	return p
}

// rollBack returns the supervisors that stop for a rollback to a revision.
func (p *controlPlane) rollBack(revision string) []string {
	if output, err := helm(p.dir, "rollback", "sluice", revision); err != nil {
		p.t.Fatalf("helm: %v\n%s", err, output)
	}
	return p.stoppingSupervisors()
}

func TestARollbackReplacesTheSupervisorsThatTheUpgradeDid(t *testing.T) {
	for revision, zones := range map[string][]string{"1": {"b"}, "2": {"a", "b"}} {
		t.Run("to revision "+revision, func(t *testing.T) {
			if stopping := upgradeZones(t, zones...).rollBack(revision); !slices.Equal(stopping, []string{"sluice-supervisor-b-0"}) {
				t.Errorf("%v are stopping", stopping)
			}
		})
	}
}

func TestSERVE12ARollbackPastSeveralZonesUpgradesStopsOneInEach(t *testing.T) {
	stopping := upgradeZones(t, "a", "b").rollBack("1")
	if len(stopping) == 0 {
		t.Fatal("no supervisor is stopping")
	}
	testkit.KnownIssue(t, len(stopping) > 1, "%v are stopping at once", stopping)
}

// A tool that only renders the chart cannot read the other zones' present pods.
func TestARenderedChartHoldsTheZonesThatAreNotNamed(t *testing.T) {
	text := renderSupervisors(t, "--set", "supervisor.zones={a,b,c},supervisor.updateZone=b,supervisor.replicas=2")
	if got := regexp.MustCompile(`partition: \d+`).FindAllString(text, -1); !slices.Equal(got, []string{"partition: 2", "partition: 0", "partition: 2"}) {
		t.Errorf("the sets have %q", got)
	}
}

const ofSupervisors = "?labelSelector=app.kubernetes.io/component=supervisor"

// awaitSupervisorSets returns once Kubernetes has acted on each StatefulSet's last change, and counts at least so many pods as ready.
func (p *controlPlane) awaitSupervisorSets(leastReady int) {
	type set struct {
		Metadata struct{ Generation int }
		Status   struct{ ObservedGeneration, ReadyReplicas int }
	}
	p.await("the supervisors' sets are up to date", func() bool {
		ready := 0
		for _, s := range get[struct{ Items []set }](p, "/apis/apps/v1/statefulsets"+ofSupervisors).Items {
			if ready += s.Status.ReadyReplicas; s.Status.ObservedGeneration != s.Metadata.Generation {
				return false
			}
		}
		return ready >= leastReady
	})
}

func (p *controlPlane) stoppingSupervisors() (names []string) {
	type pod struct {
		Metadata struct{ Name, DeletionTimestamp string }
	}
	p.awaitSupervisorSets(0)
	for _, pod := range get[struct{ Items []pod }](p, inNamespace+"pods"+ofSupervisors).Items {
		if pod.Metadata.DeletionTimestamp != "" {
			names = append(names, pod.Metadata.Name)
		}
	}
	return names
}
