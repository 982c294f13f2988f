package e2e

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	record "sluice.dev/sluice/internal/protocol/fleet"
)

const shelves = 40

// shelf is a cluster that serves testdata/shelf.
type shelf struct {
	*testcluster.Cluster
	t *testing.T
	// writes numbers the writes, and failed counts the visitors' requests that got a 500.
	writes, failed atomic.Int64
}

// startShelf serves the first version on four nodes, with more lines in its fleet file, and writes to every cell.
func startShelf(t *testing.T, more string) *shelf {
	t.Parallel()
	s := &shelf{Cluster: testcluster.Start(t, rig.Options{Hosts: 2}), t: t}
	s.Apply("name: notes\nnodes: 4\nrollout: {watch: 0s, rehearse: 0s}\n" + more)
	s.deploy("first", "--wait")
	s.wantAll(s.write, http.StatusOK, "")
	return s
}

func (s *shelf) program(version string) string {
	return testcluster.Program(s.t, "./test/e2e/testdata/shelf", "-X main.version="+version)
}

func (s *shelf) deploy(version string, flags ...string) {
	s.t.Helper()
	s.Run(append([]string{"deploy", fleet, s.program(version)}, flags...)...)
}

func (s *shelf) setKey(value string, flags ...string) {
	s.t.Helper()
	set := s.Rig.Command(s.Context(), append([]string{"secret", "set", fleet, "KEY"}, flags...)...)
	set.Stdin = strings.NewReader(value)
	s.Must(set.Run())
}

// says runs a command, and checks its exit code and that it prints each text, which it returns.
func (s *shelf) says(command string, code int, texts ...string) string {
	s.t.Helper()
	cmd := s.Rig.Command(s.Context(), strings.Fields(command)...)
	var printed strings.Builder
	cmd.Stdout, cmd.Stderr = &printed, &printed
	_ = cmd.Run() // The exit code is checked.
	s.t.Logf("sluice %s\n%s", command, &printed)
	if got := cmd.ProcessState.ExitCode(); got != code {
		s.t.Fatalf("sluice %s exited %d, want %d", command, got, code)
	}
	for _, text := range texts {
		if !strings.Contains(printed.String(), text) {
			s.t.Fatalf("sluice %s did not say %q", command, text)
		}
	}
	return printed.String()
}

func (s *shelf) write(cell int) testcluster.Request {
	return post(fmt.Sprintf("/shelf-%d/items?write=%d", cell, s.writes.Add(1)), "", nil)
}

func readShelf(path string) func(int) testcluster.Request {
	return func(cell int) testcluster.Request { return get(fmt.Sprintf("/shelf-%d/%s", cell, path)) }
}

func (s *shelf) wantAll(request func(cell int) testcluster.Request, status int, body string) {
	s.t.Helper()
	for cell := range shelves {
		wantAnswer(s.t, s.Cluster, request(cell), status, body)
	}
}

// visit sends the requests to each cell in turn, until stop is called.
func (s *shelf) visit(requests ...func(cell int) testcluster.Request) (stop func()) {
	var visitors sync.WaitGroup
	var over atomic.Bool
	for _, request := range requests {
		visitors.Go(func() {
			for i := 0; !over.Load(); i++ {
				if s.Do(request(i%shelves)).Status == http.StatusInternalServerError {
					s.failed.Add(1)
				}
				time.Sleep(5 * time.Millisecond)
			}
		})
	}
	return func() {
		over.Store(true)
		visitors.Wait()
	}
}

func (s *shelf) awaitStatus(done func(record.Status) bool) record.Status {
	s.t.Helper()
	look := func() (record.Status, error) { return rig.JSON[record.Status](s.Context(), s.Rig.CLI, "status", fleet) }
	return testcluster.Await(s.Cluster, look, done)
}

func (s *shelf) status() record.Status {
	s.t.Helper()
	return s.awaitStatus(func(record.Status) bool { return true })
}

func hasVerdict(s record.Status) bool { return s.Verdict != "" }
