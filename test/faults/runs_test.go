//go:build linux

package faults

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/testkit"
)

// ticketService is what the runs of test/faults/agent call. It records each call, and gives each a ticket of its own.
type ticketService struct {
	mu sync.Mutex
	// keys has, for each cell and round, that of each try. The ticket of a try is "ROUND.TRY".
	keys     map[string]map[int][]string
	stopping bool
}

func (s *ticketService) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	s.mu.Lock()
	defer s.mu.Unlock()
	rounds, round := s.keys[r.FormValue("cell")], testkit.Must(strconv.Atoi(r.FormValue("round")))
	if rounds[round] = append(rounds[round], r.FormValue("key")); s.stopping {
		fmt.Fprint(w, "stop")
	} else {
		fmt.Fprintf(w, "%d.%d", round, len(rounds[round])-1)
	}
}

// counts returns each cell's steps, and its further tries of those.
func (s *ticketService) counts() (steps, repeats map[string]int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	steps, repeats = map[string]int{}, map[string]int{}
	for cell, rounds := range s.keys {
		steps[cell] = len(rounds)
		for _, keys := range rounds {
			repeats[cell] += len(keys) - 1
		}
	}
	return steps, repeats
}

// brokenPromise checks a run that has ended: the keys of its calls, the tickets in its cell, and what each reader has kept of its output.
func brokenPromise(keys map[int][]string, tickets []string, outputs ...[]string) string {
	distinct, output := map[string]bool{}, []string(nil)
	for round := range len(keys) {
		tries := keys[round]
		if len(slices.Compact(slices.Clone(tries))) != 1 || distinct[tries[0]] {
			return fmt.Sprintf("round %d has had the keys %q", round, tries)
		}
		distinct[tries[0]] = true
	}
	if len(tickets) != len(keys)-1 {
		return fmt.Sprintf("%d rounds have saved %q", len(keys)-1, tickets)
	}
	for round, ticket := range tickets {
		if try, err := strconv.Atoi(strings.TrimPrefix(ticket, fmt.Sprint(round, "."))); err != nil || try >= len(keys[round]) {
			return fmt.Sprintf("round %d has saved %q", round, ticket)
		}
		output = append(output, "got "+ticket, "saved "+ticket)
	}
	for _, got := range outputs {
		if !slices.Equal(got, output) {
			return fmt.Sprintf("a reader has %q, want %q", got, output)
		}
	}
	return ""
}

func TestTheCheckOfRunsFindsPlantedErrors(t *testing.T) {
	keys, tickets, output := map[int][]string{0: {"a", "a"}, 1: {"b"}}, []string{"0.1"}, []string{"got 0.1", "saved 0.1"}
	if broken := brokenPromise(keys, tickets, output); broken != "" {
		t.Error(broken)
	}
	for planted, broken := range map[string]string{
		"a new key":        brokenPromise(map[int][]string{0: {"a", "c"}, 1: {"b"}}, tickets, output),
		"a shared key":     brokenPromise(map[int][]string{0: {"a", "a"}, 1: {"a"}}, tickets, output),
		"a skipped round":  brokenPromise(map[int][]string{0: {"a", "a"}, 2: {"b"}}, tickets, output),
		"a double write":   brokenPromise(keys, []string{"0.1", "0.1"}),
		"a made-up result": brokenPromise(keys, []string{"0.2"}),
		"a void chunk":     brokenPromise(keys, tickets, []string{"got 0.0", "got 0.1", "saved 0.1"}),
	} {
		if broken == "" {
			t.Errorf("%s has passed", planted)
		}
	}
}

// agentsRun is a run whose fleet has that app.
type agentsRun struct {
	*run
	service *ticketService
}

// send passes a body of status 200 to read, and reports whether all went well.
func (r agentsRun) send(ctx context.Context, method, path string, header http.Header, read func(io.Reader) error) bool {
	gateways := r.GatewayAddrs()
	request := testkit.Must(http.NewRequestWithContext(ctx, method, "http://"+gateways[rand.N(len(gateways))]+path, nil))
	request.Host, request.Header = rig.Host(notes), header
	answer, err := http.DefaultClient.Do(request)
	if err != nil {
		return false
	}
	defer answer.Body.Close()
	return answer.StatusCode == http.StatusOK && read(answer.Body) == nil
}

// insist repeats a request under one key until it has succeeded.
func (r agentsRun) insist(ctx context.Context, method, path, key string) (body string) {
	read := func(from io.Reader) error {
		all, err := io.ReadAll(from)
		body = string(all)
		return err
	}
	for ctx.Err() == nil && !r.send(ctx, method, path, http.Header{"Idempotency-Key": {key}}, read) {
		time.Sleep(100 * time.Millisecond)
	}
	return body
}

// follow reads a run's output to its end, as the manual says. It calls saw with each chunk.
func (r agentsRun) follow(ctx context.Context, cell string, saw func(chunk string)) (output []string) {
	chunks, last := map[int]string{}, 0
	read := func(body io.Reader) error {
		lines, event := bufio.NewScanner(body), map[string]string{}
		for lines.Scan() {
			name, value, _ := strings.Cut(lines.Text(), ": ")
			if lines.Text() != "" {
				event[name] = value
				continue
			}
			switch id, err := strconv.Atoi(event["id"]); {
			case event["event"] == "restart":
				maps.DeleteFunc(chunks, func(had int, _ string) bool { return had > id })
				last = id
			case event["data"] != "" && (err != nil || id <= last):
				r.t.Errorf("%s has sent %q after chunk %d", cell, event, last)
			case err == nil:
				chunks[id], last = event["data"], id
				saw(event["data"])
			}
			clear(event)
		}
		return lines.Err()
	}
	for ctx.Err() == nil && !r.send(ctx, http.MethodGet, "/"+cell+"/output", http.Header{"Last-Event-Id": {strconv.Itoa(last)}}, read) {
		time.Sleep(100 * time.Millisecond)
	}
	for _, id := range slices.Sorted(maps.Keys(chunks)) {
		output = append(output, chunks[id])
	}
	return output
}

// attend follows a run, and ends each of its waits. It returns what is wrong once the run has ended.
func (r agentsRun) attend(ctx context.Context, cell string) string {
	output := r.follow(ctx, cell, func(chunk string) {
		var round int
		if _, err := fmt.Sscanf(chunk, "saved %d.", &round); err == nil && round%4 == 3 {
			r.insist(ctx, http.MethodPost, "/"+cell+"/nudge", chunk)
		}
	})
	late, tickets := r.follow(ctx, cell, func(string) {}), strings.Fields(r.insist(ctx, http.MethodGet, "/"+cell+"/tickets", "tickets"))
	r.service.mu.Lock()
	defer r.service.mu.Unlock()
	return brokenPromise(r.service.keys[cell], tickets, output, late)
}

// repeatsDuring returns the most calls that any run has repeated, from before f until each has begun two further steps.
func (r agentsRun) repeatsDuring(f func()) (most int) {
	_, before := r.service.counts()
	f()
	r.converge()
	began, after := r.service.counts()
	_, err := rig.Poll(r.Context(), func() (behind []string, _ error) {
		var steps map[string]int
		steps, after = r.service.counts()
		return slices.DeleteFunc(slices.Collect(maps.Keys(steps)), func(cell string) bool { return steps[cell] >= began[cell]+2 }), nil
	}, func(behind []string) bool { return len(behind) == 0 })
	r.Must(err)
	for cell := range after {
		most = max(most, after[cell]-before[cell])
	}
	return most
}

// Every outside call is counted. A deploy, a rollback and a backup may repeat none, and a killed node one of each run.
// Other faults strike in a rollout, and may end a run's old node and then its new one.
func TestRunsThroughFaults(t *testing.T) {
	r := agentsRun{startRun(t, "./test/faults/agent"), &ticketService{keys: map[string]map[int][]string{}}}
	random := rand.New(rand.NewPCG(*seed, 6))
	r.Apply(settings(3, "rehearse: 1s, rehearseWrites: true, compare: report, watch: 0s") + fmt.Sprintf("env: {SERVICE: %q}\n", r.Serve(r.service)))
	r.copyDisks()
	r.converge()
	for i := range sized(24, 300) {
		r.service.keys[fmt.Sprint("agent-", i)] = map[int][]string{}
	}
	var clients sync.WaitGroup
	t.Cleanup(clients.Wait)
	for _, cell := range slices.Collect(maps.Keys(r.service.keys)) {
		r.insist(r.Context(), http.MethodPost, "/"+cell+"/start", "start")
		clients.Go(func() {
			if broken := r.attend(t.Context(), cell); broken != "" && t.Context().Err() == nil {
				t.Errorf("%s: %s", cell, broken)
			}
		})
	}
	if most := r.repeatsDuring(func() {
		r.Run("deploy", notes, r.good[1], "--wait")
		r.Run("backup", "create", notes, t.TempDir())
		r.Run("rollback", notes, "--wait")
	}); most > 0 {
		t.Errorf("with no fault, a run has repeated %d calls", most)
	}
	hand := cards()
	if !*long {
		hand = slices.DeleteFunc(hand, func(c card) bool {
			return c.victim != aHost || !slices.Contains([]string{"kill a node", "pause a node", "cut off"}, c.name)
		})
		hand = slices.CompactFunc(hand, func(a, b card) bool { return a.name == b.name })
	}
	for round, c := range hand {
		allowed := 1
		most := r.repeatsDuring(func() {
			if c.name != "kill a node" {
				allowed = 2
				r.try("deploy", notes, r.good[round%2])
				time.Sleep(upTo(random, 2*time.Second))
			}
			r.strike(c, blow{r.run, c.victim.machines(r.Lab, random), random}, 5*time.Second)
		})
		if logf(t, "a run has repeated up to %d calls", most); most > allowed {
			t.Errorf("after %v, a run has repeated %d calls", c, most)
		}
	}
	r.service.mu.Lock()
	r.service.stopping = true
	r.service.mu.Unlock()
	clients.Wait()
	steps, repeats := r.service.counts()
	logf(t, "steps: %v; repeats: %v", steps, repeats)
}
