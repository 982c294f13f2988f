package guest_test

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"sluice.dev/sluice/internal/bundler"
	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/guest"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/evidence"
	"sluice.dev/sluice/internal/protocol/launch"
	"sluice.dev/sluice/internal/protocol/link"
	"sluice.dev/sluice/internal/supervisor/guests"
	"sluice.dev/sluice/internal/testkit/tsapp"
)

// printed is what guests have printed.
type printed struct {
	mu   sync.Mutex
	text strings.Builder
}

func (p *printed) Write(line []byte) (int, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.text.Write(line)
}

func (p *printed) has(text string) bool { return p.count(text) > 0 }

func (p *printed) count(text string) int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return strings.Count(p.text.String(), text)
}

// start runs the app in dir on real guests.
func start(t testing.TB, nodeJS tsapp.NodeJS, dir string, limits launch.Limits, output *printed) (*guest.Runtime, error) {
	return guest.Start(t.Context(), configOf(nodeJS, dir, limits, output))
}

func configOf(nodeJS tsapp.NodeJS, dir string, limits launch.Limits, output *printed, env ...string) guest.Config {
	path := filepath.Join(dir, "bundle")
	Check(os.WriteFile(path, Must(bundler.Build(dir)).Bundle, 0o600))
	server := &guests.Server{Program: Must(guests.Prepare(path, dir, limits)), Node: "test"}
	server.NodeJS = nodeJS.Path
	return guest.Config{
		Output: output, Limits: limits, Cores: 1, Spares: true,
		Start: func(ctx context.Context) (launch.Guest, error) { return server.Start(ctx, env) },
	}
}

// rig is a node that serves the app "parts".
type rig struct {
	*World
	runtime *guest.Runtime
	output  printed
	// gate is a file that handlers wait for.
	gate string
}

// onEachNodeJS runs a test on each that the machine has, or in the quick tier on the first.
func onEachNodeJS(t *testing.T, test func(*testing.T, tsapp.NodeJS)) {
	t.Parallel()
	versions := tsapp.Versions(t)
	if testing.Short() {
		versions = versions[:1]
	}
	for _, nodeJS := range versions {
		t.Run(nodeJS.Version, func(t *testing.T) { test(t, nodeJS) })
	}
}

func inRig(t *testing.T, test func(*testing.T, *rig), adjust ...func(*launch.Limits)) {
	onEachNodeJS(t, func(t *testing.T, nodeJS tsapp.NodeJS) { test(t, newRig(t, nodeJS, adjust...)) })
}

func newRig(t testing.TB, nodeJS tsapp.NodeJS, adjust ...func(*launch.Limits)) *rig {
	r := emptyRig(t, adjust...)
	return r.serving(Must(start(t, nodeJS, tsapp.Copy(t, "parts"), r.Limits, &r.output)))
}

func emptyRig(t testing.TB, adjust ...func(*launch.Limits)) *rig {
	return &rig{World: NewWorld(t, Scripted(), adjust...), gate: filepath.Join(t.TempDir(), "gate")}
}

func (r *rig) serving(runtime *guest.Runtime) *rig {
	r.runtime = runtime
	r.T.Cleanup(func() {
		if r.output.mu.Lock(); r.T.Failed() {
			r.T.Logf("the guests printed:\n%s", &r.output.text)
		}
		r.output.mu.Unlock()
	})
	r.WrapApp = func(app.Runtime) app.Runtime { return r.runtime }
	r.RollOut()
	return r
}

// call is a request for one of the app's cases.
func (r *rig) call(cell, name, argument string) *link.Request {
	request := r.Request(cell, "/"+name)
	request.Body = []byte(argument)
	return request
}

func (r *rig) awaitLog(cell, want string) {
	r.T.Helper()
	Eventually(r.T, "the cell's log is "+want, func() bool { return string((<-r.Attempt(r.call(cell, "log", ""))).Body) == want })
}

func (r *rig) awaitOutput(text string) {
	r.T.Helper()
	Eventually(r.T, "a guest has printed "+text, func() bool { return r.output.has(text) })
}

func (r *rig) openGate() { Check(os.WriteFile(r.gate, nil, 0o600)) }

// count adds up a metric, or its part with one label's value.
func (r *rig) count(name, label string) (sum float64) {
	for _, family := range Must(r.runtime.Gather()) {
		for _, m := range family.Metric {
			if family.GetName() == name && (label == "" || m.Label[0].GetValue() == label) {
				sum += m.GetCounter().GetValue() + m.GetGauge().GetValue()
			}
		}
	}
	return sum
}

// awaitFault waits until the evidence on the release has a failure that was no event's.
func (r *rig) awaitFault() {
	r.T.Helper()
	Eventually(r.T, "the fault counts against the release", func() bool {
		for name, series := range r.Series() {
			if strings.Contains(name, "background") && series.Faults[evidence.Failed].Hits > 0 {
				return true
			}
		}
		return false
	})
}
