package node_test

import (
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
)

// On real processes, one cell misbehaves until it is suspended, while a neighbour on its node keeps counting.
func TestUnrulyCellDoesNotTakeDownOwnerAfterOwner(t *testing.T) {
	for _, scenario := range []struct {
		name, first, then string
		nodes             int
	}{
		{"a request exits", "/exit", "/exit", 3},
		{"a timer exits", "/exit-later", "/add", 3},
		{"a request spins", "/spin", "/spin", 1},
	} {
		t.Run(scenario.name, func(t *testing.T) {
			t.Parallel()
			c := testcluster.Start(t, rig.Options{Hosts: 2})
			c.Apply("name: app\nlimits: {cores: 1, handler: 1s}\n")
			c.Run("deploy", "app", testcluster.Program(t, "./internal/node/testdata/unruly", ""), "--wait")
			post := func(path string) testcluster.Answer {
				return c.Do(testcluster.Request{Fleet: "app", Method: http.MethodPost, Path: path})
			}
			nodes, count := map[string]bool{}, 0
			neighbour := func() {
				count++
				answer := post("/neighbour/add")
				if answer.Body != strconv.Itoa(count) {
					t.Fatalf("the neighbour's request %d got %d %s", count, answer.Status, answer.Body)
				}
				nodes[answer.Header.Get("Sluice-Node")] = true
			}
			neighbour()
			for path := scenario.first; !strings.Contains(post("/unruly"+path).Body, "the cell is suspended"); path = scenario.then {
				if neighbour(); len(nodes) > scenario.nodes {
					t.Fatalf("the neighbour has been on %v", nodes)
				}
				time.Sleep(10 * time.Millisecond)
			}
			for range 10 {
				neighbour()
				if answer := post("/unruly" + scenario.then); answer.Status != http.StatusServiceUnavailable {
					t.Fatalf("the suspended cell answered %d %s", answer.Status, answer.Body)
				}
			}
			if len(nodes) > scenario.nodes {
				t.Errorf("the neighbour has been on %v", nodes)
			}
		})
	}
}

func TestMessageThatKillsItsNodeDoesNotTakeDownOwnerAfterOwner(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, rig.Options{Hosts: 2})
	c.Apply("name: app\nlimits: {cores: 1}\n")
	c.Run("deploy", "app", testcluster.Program(t, "./internal/node/testdata/unruly", ""), "--wait")
	dial := func(cell string) *websocket.Conn {
		conn, _, err := websocket.Dial(c.Context(), "ws://"+c.Rig.Gateway+"/"+cell+"/socket", &websocket.DialOptions{Host: "app.localhost"}) //nolint:bodyclose // The connection owns it.
		c.Must(err)
		t.Cleanup(func() { _ = conn.CloseNow() })
		return conn
	}
	unruly, neighbour := dial("unruly"), dial("neighbour").CloseRead(c.Context())
	c.Must(unruly.Write(c.Context(), websocket.MessageText, []byte("exit")))
	if _, _, err := unruly.Read(c.Context()); websocket.CloseStatus(err) != websocket.StatusInternalError {
		t.Errorf("the socket ended with %v", err)
	}
	if events := c.Run("events", "app"); strings.Count(events, "no longer runs") != 2 {
		t.Errorf("want two deaths, got:\n%s", events)
	}
	answer := c.Do(testcluster.Request{Fleet: "app", Method: http.MethodPost, Path: "/neighbour/add"})
	if answer.Body != "1" || neighbour.Err() != nil {
		t.Errorf("the neighbour got %d %s, and its socket %v", answer.Status, answer.Body, neighbour.Err())
	}
}
