package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/testkit"
	"sluice.dev/sluice/internal/testkit/tsapp"
)

// turnsModel speaks OpenAI's protocol. It asks for two notes in each turn but the last, and answers a turn only once that is released.
type turnsModel struct {
	released []chan struct{}

	mu sync.Mutex
	// keys has those of each turn's calls.
	keys [][]string
}

func newTurnsModel(turns int) *turnsModel {
	m := &turnsModel{keys: make([][]string, turns)}
	for range turns {
		m.released = append(m.released, make(chan struct{}))
	}
	return m
}

func (m *turnsModel) serve(test context.Context, w http.ResponseWriter, r *http.Request) {
	turn := strings.Count(string(testkit.Must(io.ReadAll(r.Body))), `"role":"assistant"`)
	m.mu.Lock()
	m.keys[turn] = append(m.keys[turn], r.Header.Get("Idempotency-Key"))
	m.mu.Unlock()
	select {
	case <-m.released[turn]:
	case <-r.Context().Done():
	case <-test.Done():
	}
	call := func(id string) string {
		return fmt.Sprintf(`{"id": "%[1]s%[2]d", "type": "function", "function": {"name": "note", "arguments": "{\"text\": \"%[1]s%[2]d\"}"}}`, id, turn)
	}
	choice := `"finish_reason": "tool_calls", "message": {"role": "assistant", "tool_calls": [` + call("a") + `, ` + call("b") + `]}`
	if turn == len(m.released)-1 {
		choice = `"finish_reason": "stop", "message": {"role": "assistant", "content": "all noted"}`
	}
	fmt.Fprintf(w, `{"choices": [{%s}]}`, choice)
}

func (m *turnsModel) keysOf(turn int) []string {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Sorted(slices.Values(m.keys[turn]))
}

// Agents in the AI SDK's own loop go through a deploy, a rollback and a killed node, each in the middle of a call. Then a release is
// held that would break them while they wait for a person, and one of them is imported into another cell.
func TestAgentsInAStockLoop(t *testing.T) {
	const agents, turns = 20, 3
	tsapp.Versions(t)
	app := tsapp.Copy(t, "agents", "ai", "@ai-sdk", "zod")
	t.Parallel()
	c, model := testcluster.Start(t, rig.Options{Hosts: 1}), newTurnsModel(turns)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { model.serve(t.Context(), w, r) }))
	t.Cleanup(server.Close)
	c.Apply(fmt.Sprintf("name: agents\nnodes: {min: 1, max: 1}\nrollout: {watch: 0s, rehearse: 1s}\nenv: {MODEL_URL: %q}\n", server.URL))
	c.Run("deploy", "agents", app, "--wait")
	do := func(method string, cell any, path string) testcluster.Answer {
		return c.Do(testcluster.Request{Fleet: "agents", Method: method, Path: fmt.Sprint("/", cell, path)})
	}
	awaitAll := func(done func(testcluster.Answer) bool) {
		for i := range agents {
			testcluster.Await(c, func() (testcluster.Answer, error) { return do("GET", i, "/state"), nil }, done)
		}
	}
	awaitCalls := func(turn, count int) {
		testcluster.Await(c, func() ([]string, error) { return model.keysOf(turn), nil }, func(keys []string) bool { return len(keys) >= count })
	}
	for i := range agents {
		do("POST", i, "/start")
	}

	tsapp.Edit(t, app, `"none"`, `"no run"`)
	for turn, release := range [][]string{{"deploy", "agents", app, "--wait"}, {"rollback", "agents", "--wait"}} {
		awaitCalls(turn, agents)
		done := background(c, release...)
		awaitAll(func(a testcluster.Answer) bool { return a.Header.Get("Sluice-Release") == fmt.Sprint(turn+2) })
		close(model.released[turn])
		done()
	}
	awaitCalls(2, agents)
	c.Must(nodeNamed(c, do("GET", 0, "/state").Header.Get("Sluice-Node")).Kill(c.Context()))
	awaitCalls(2, 2*agents)
	close(model.released[2])
	testcluster.Await(c, func() (string, error) { return c.Run("run", "list", "agents", "--all"), nil }, func(listed string) bool { return strings.Count(listed, "approval") == agents })

	tsapp.Edit(t, app, `run.transact("note"`, `run.transact("save"`)
	const diverges = `run "agent" diverges at call 2: its journal has transact "note", and the code calls transact "save"`
	if said, err := c.Rig.Run(c.Context(), "deploy", "agents", app, "--wait"); err == nil || !strings.Contains(string(said)+err.Error(), diverges) {
		t.Errorf("the deploy said %s, %v", said, err)
	}

	exported := t.TempDir() + "/cell.db"
	c.Run("cell", "export", "agents", "0", exported)
	c.Run("cell", "import", "agents", "copy", exported)
	testcluster.Await(c, func() (string, error) { return c.Run("status", "agents"), nil }, func(status string) bool { return strings.Contains(status, "1 held after a restore") })
	var cancelled struct {
		Runs []struct{ Cell, ID, State string }
	}
	if c.Must(json.Unmarshal([]byte(c.Run("run", "cancel", "agents", "--all", "--json")), &cancelled)); fmt.Sprint(cancelled.Runs) != "[{copy job cancelled}]" {
		t.Errorf("the copy's runs are %v", cancelled.Runs)
	}

	// Chunk 3 was that of the call which the killed node made.
	const output = "id: 1\ndata: thinking\n\nid: 2\ndata: thinking\n\nid: 4\ndata: thinking\n\nid: 5\ndata: all noted\n\n" +
		"id: 6\ndata: step-failed: a run makes one call at a time, so a step cannot contain a step, a transaction or a wait\n\n" +
		"id: 7\ndata: timed-out: no signal came in time\n\nid: 8\ndata: approved by ada\n\n"
	for i := range agents {
		do("POST", i, "/approve")
		// A kill can come before chunk 3 is saved.
		early := strings.NewReplacer("id: 4", "id: 3", "id: 5", "id: 4", "id: 6", "id: 5", "id: 7", "id: 6", "id: 8", "id: 7").Replace(output)
		if got := numberedFromOne(do("GET", i, "/output").Body); !strings.HasPrefix(got, output) && !strings.HasPrefix(got, early) {
			t.Errorf("agent %d wrote %q", i, got)
		}
		if state, notes := do("GET", i, "/state").Body, do("GET", i, "/notes").Body; state != "done" || notes != "a0 b0 a1 b1 end" {
			t.Errorf("agent %d is %s, with the notes %q", i, state, notes)
		}
	}
	for turn, want := range []int{agents, agents, 2 * agents} {
		if keys := model.keysOf(turn); len(keys) != want || len(slices.Compact(keys)) != agents {
			t.Errorf("turn %d has had the calls %q", turn, model.keysOf(turn))
		}
	}
}

var eventID = regexp.MustCompile(`(?m)^id: \d+$`)

// numberedFromOne lowers all the ids of a stream alike.
func numberedFromOne(events string) string {
	var first int64
	return eventID.ReplaceAllStringFunc(events, func(line string) string {
		id, _ := strconv.ParseInt(strings.TrimPrefix(line, "id: "), 10, 64) // The pattern has only digits.
		if first == 0 {
			first = id
		}
		return fmt.Sprint("id: ", id-first+1)
	})
}
