package known

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/protocol/fleet"
)

func TestAnExitThatNoSupervisorSeesGetsAVerdict(t *testing.T) {
	t.Parallel()
	t.Run("the supervisor is back at once", func(t *testing.T) { exitUnseen(t, false) })
	t.Run("the node has been given up by then", func(t *testing.T) { exitUnseen(t, true) })
}

func exitUnseen(t *testing.T, givenUp bool) {
	t.Parallel()
	l := testcluster.StartLab(t, testcluster.LabOptions{Hosts: 2})
	f, cells := serve(t, l.Cluster, "nodes: 2, rollout: {watch: 1s, thresholds: {latencySlack: 1m}, stages: [{percent: 40, manual: true}]}"), cellNames(200)
	f.exec(cells, addNote)
	f.write(cells, 10*time.Millisecond)
	f.Run("deploy", name, program(t, "second"))
	f.await(func(s fleet.Status) bool { return s.AwaitsPromotion })
	moved := slices.IndexFunc(cells, func(cell string) bool { return f.read(cell).Header.Get("Sluice-Release") == "2" })
	if moved < 0 {
		t.Fatal("no cell is on the new release")
	}
	holder := f.read(cells[moved]).Header.Get("Sluice-Node")
	node := f.AwaitProcess(func(p rig.Process) bool { return p.Name == holder })
	host := l.Hosts[slices.IndexFunc(l.Hosts, func(m *testcluster.Machine) bool { return m.Name == node.Host })]

	testcluster.Pause(host.Process())
	f.send(f.Context(), "POST /"+cells[moved]+"/exit-later", "")
	f.Must(node.AwaitExit(f.Context()))
	host.Kill()
	if givenUp {
		f.await(func(fleet.Status) bool { return f.read(cells[moved]).Status == http.StatusOK })
	}
	host.Start()
	f.await(func(s fleet.Status) bool { return strings.Contains(s.Verdict, "crashes") })
}
