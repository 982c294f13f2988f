//go:build linux

// Package heavy has benchmarks of large cells, busy cells and long messages, on real processes. Run each with -benchtime 1x.
package heavy

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
)

const (
	fleetName, host = "heavy", "heavy.localhost"
	app             = "./test/heavy/testdata/app"
	smallWrite      = "/add?rows=1&bytes=100"
)

type fleet struct {
	*testcluster.Cluster
	b      *testing.B
	client *http.Client
	next   string
}

// serve starts a fleet with some lines of a fleet file, on a store of 20 ms.
func serve(b *testing.B, settings string) *fleet {
	first, next := testcluster.Program(b, app, ""), testcluster.Program(b, app, "-X main.version=next")
	c := testcluster.Start(b, rig.Options{Hosts: 4, StoreLatency: 20 * time.Millisecond})
	f := &fleet{Cluster: c, b: b, next: next, client: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 1000}}}
	f.set(settings)
	c.Run("deploy", fleetName, first, "--wait")
	return f
}

func (f *fleet) set(settings string) {
	f.Apply("name: " + fleetName + "\nnoWarmCopies: true\nrollout: {watch: 0s}\n" + settings)
}

func (f *fleet) rollOut() { f.Run("deploy", fleetName, f.next, "--wait") }

func (f *fleet) holder() rig.Process {
	return f.AwaitProcess(func(p rig.Process) bool { return p.Role == "node" && p.Cells > 0 })
}

func (f *fleet) peakMB(p rig.Process) uint64 {
	process, err := procfs.NewProc(p.PID)
	f.Must(err)
	status, err := process.NewStatus()
	f.Must(err)
	return status.VmHWM / 1e6
}

// call returns the number that the app answers with.
func (f *fleet) call(method, path string) (int, error) {
	request, err := http.NewRequestWithContext(f.b.Context(), method, "http://"+f.Rig.Gateway+path, nil)
	if err != nil {
		return 0, err
	}
	request.Host = host
	response, err := f.client.Do(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return 0, err
	}
	if response.StatusCode != http.StatusOK {
		return 0, fmt.Errorf("%s got %d: %s", path, response.StatusCode, body)
	}
	return strconv.Atoi(string(body))
}

// tally has the waits of some calls.
type tally struct {
	mu       sync.Mutex
	waits    []time.Duration
	failures []error
}

func (t *tally) time(call func() error) {
	began := time.Now()
	err := call()
	took := time.Since(began).Round(time.Millisecond)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.waits = append(t.waits, took)
	if err != nil {
		t.failures = append(t.failures, err)
	}
}

func (t *tally) succeeded() int { return len(t.waits) - len(t.failures) }

func (t *tally) String() string {
	waits, n := slices.Sorted(slices.Values(t.waits)), len(t.waits)
	text := fmt.Sprintf("%d, p50 %v, p99 %v, longest %v", n, waits[n/2], waits[n*99/100], waits[n-1])
	if len(t.failures) > 0 {
		text += fmt.Sprintf(", %d FAILED: %.150q", len(t.failures), t.failures[0])
	}
	return text
}

// during makes so many calls a second, however many are unanswered, for as long as work takes.
func during(work func(), rate int, call func() error) (t *tally, took time.Duration) {
	var calls sync.WaitGroup
	t, began, done := new(tally), time.Now(), make(chan struct{})
	defer calls.Wait()
	defer close(done)
	calls.Go(func() {
		for due := began; ; {
			calls.Go(func() { t.time(call) })
			due = due.Add(time.Second / time.Duration(rate))
			select {
			case <-done:
				return
			case <-time.After(time.Until(due)):
			}
		}
	})
	work()
	return t, time.Since(began)
}
