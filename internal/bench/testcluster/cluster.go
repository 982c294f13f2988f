package testcluster

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/testkit/cores"
)

// Patience bounds each wait. It tells stuck from slow on a small, busy machine, and is no speed target.
const Patience = 2 * time.Minute

const logTailLines = 40

// Cluster is a running cluster that stops when its test ends.
type Cluster struct {
	// Rig has the calls that return their errors.
	Rig *rig.Cluster

	t       testing.TB
	options rig.Options
	client  *http.Client
	launch  Launcher
}

// Start waits until the machine has room for another cluster, and starts it,
// by default with two hosts. A test may start only one. It skips under -short.
func Start(t testing.TB, o rig.Options) *Cluster {
	t.Helper()
	return StartOn(t, cores.ForCluster, o)
}

// StartOn is Start for a cluster that needs another number of cores.
func StartOn(t testing.TB, coreCount int, o rig.Options) *Cluster {
	t.Helper()
	SkipIfShort(t)
	if o.Sluice == "" {
		o.Sluice = Sluice(t)
	}
	o.Dir, o.Hosts = t.TempDir(), cmp.Or(o.Hosts, 2)
	c := attachOn(t, coreCount)
	c.options = o
	c.start()
	return c
}

// Beside starts a second cluster of one host, on the same cores.
func (c *Cluster) Beside() *Cluster {
	c.t.Helper()
	other := &Cluster{t: c.t, client: c.client, launch: c.launch, options: rig.Options{Sluice: c.options.Sluice, Dir: c.t.TempDir(), Hosts: 1}}
	other.start()
	return other
}

// start has the cluster run until the test ends.
func (c *Cluster) start() {
	c.t.Helper()
	c.up()
	c.t.Cleanup(func() {
		c.stop()
		if c.t.Failed() {
			dumpLogs(c.t, c.options.Dir)
		}
	})
}

// attach waits for a turn, and returns a cluster that has no processes yet.
func attach(t testing.TB) *Cluster { return attachOn(t, cores.ForCluster) }

func attachOn(t testing.TB, coreCount int) *Cluster {
	c := &Cluster{Rig: &rig.Cluster{}, t: t, client: &http.Client{Transport: &http.Transport{}}, launch: awaitCores(t, coreCount)}
	t.Cleanup(c.client.CloseIdleConnections)
	return c
}

func (c *Cluster) up() {
	c.t.Helper()
	var started *rig.Cluster
	c.Must(c.launch(func() (err error) {
		started, err = rig.Up(c.Context(), c.options)
		return err
	}))
	c.Rig, c.options.Listen = started, started.Gateway
}

func (c *Cluster) stop() {
	if err := c.Rig.Stop(); err != nil {
		c.t.Error(err)
	}
}

// Restart stops a cluster that Start returned, and starts it again from its data at the same address.
func (c *Cluster) Restart() {
	c.t.Helper()
	c.stop()
	c.up()
}

// Context returns a context for one wait.
func (c *Cluster) Context() context.Context {
	ctx, cancel := context.WithTimeout(c.t.Context(), Patience)
	c.t.Cleanup(cancel)
	return ctx
}

// Must ends the test if err is not nil.
func (c *Cluster) Must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

// Run runs a client command that must succeed, and returns its output.
func (c *Cluster) Run(args ...string) string {
	c.t.Helper()
	stdout, err := c.Rig.Run(c.Context(), args...)
	c.Must(err)
	return string(stdout)
}

// Apply applies the text of a fleet file.
func (c *Cluster) Apply(fleetFile string) {
	c.t.Helper()
	c.Must(c.Rig.Apply(c.Context(), fleetFile))
}

// ServeNotes makes the fleet "notes" of a fixed size and with no canary watch,
// and returns once it serves v1 of the example app.
// Each setting is one more line of its file.
func (c *Cluster) ServeNotes(nodes int, settings ...string) {
	c.t.Helper()
	c.Apply(fmt.Sprintf("name: notes\nnodes: {min: %d, max: %[1]d}\nrollout: {watch: 0s}\n%s", nodes, strings.Join(settings, "\n")))
	c.Run("deploy", "notes", Notes(c.t, "v1"), "--wait")
}

// Await repeats look until it succeeds with a value that satisfies done, and ends the test after Patience.
func Await[T any](c *Cluster, look func() (T, error), done func(T) bool) T {
	c.t.Helper()
	seen, err := rig.Poll(c.Context(), look, done)
	c.Must(err)
	return seen
}

// Await returns a fleet's first status that satisfies done.
func (c *Cluster) Await(fleet string, done func(rig.Status) bool) rig.Status {
	c.t.Helper()
	status, err := c.Rig.Await(c.Context(), fleet, done)
	c.Must(err)
	return status
}

// AwaitProcesses returns the processes that match, once there are at least count.
func (c *Cluster) AwaitProcesses(count int, match func(rig.Process) bool) []rig.Process {
	c.t.Helper()
	ctx := c.Context()
	found, err := rig.Poll(ctx, func() ([]rig.Process, error) {
		all, err := c.Rig.Processes(ctx)
		return slices.DeleteFunc(all, func(p rig.Process) bool { return !match(p) }), err
	}, func(found []rig.Process) bool { return len(found) >= count })
	c.Must(err)
	return found
}

// AwaitProcess returns a process that matches, once there is one.
func (c *Cluster) AwaitProcess(match func(rig.Process) bool) rig.Process {
	c.t.Helper()
	return c.AwaitProcesses(1, match)[0]
}

// Request is a client's request to a fleet.
type Request struct {
	Fleet, Method, Path, Body string
	Header                    http.Header
	// Host, unless empty, takes the place of the fleet's host name.
	Host string
}

// Answer is a whole response.
type Answer struct {
	Status int
	Header http.Header
	Body   string
}

// Do sends a request through the gateway, once.
func (c *Cluster) Do(r Request) Answer {
	c.t.Helper()
	request, err := http.NewRequestWithContext(c.Context(), r.Method, "http://"+c.Rig.Gateway+r.Path, strings.NewReader(r.Body))
	c.Must(err)
	request.Host = cmp.Or(r.Host, rig.Host(r.Fleet))
	if r.Header != nil {
		request.Header = r.Header
	}
	response, err := c.client.Do(request)
	c.Must(err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	c.Must(err)
	return Answer{response.StatusCode, response.Header, string(body)}
}

func dumpLogs(t testing.TB, dir string) {
	_ = filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		// The store's write-ahead files end in .log too, and have numbers for names.
		if err != nil || entry.IsDir() || filepath.Ext(path) != ".log" || strings.Trim(entry.Name(), "0123456789") == ".log" {
			return nil //nolint:nilerr // Show whatever can be read.
		}
		data, _ := os.ReadFile(path)
		ShowEnd(t, strings.TrimPrefix(path, dir), string(data))
		return nil
	})
}

// ShowEnd logs the last lines of what a process has printed.
func ShowEnd(t testing.TB, name, output string) {
	if lines := slices.Collect(strings.Lines(output)); len(lines) > 0 {
		t.Logf("the end of %s:\n%s", name, strings.Join(lines[max(0, len(lines)-logTailLines):], ""))
	}
}
