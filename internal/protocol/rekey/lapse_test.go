package rekey

import (
	"context"
	"io"
	"net/http"
	"testing"

	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/launch"
	"sluice.dev/sluice/internal/protocol/link"
	"sluice.dev/sluice/internal/testkit"
)

type answering struct{}

func (answering) Do(context.Context, *link.Request) *link.Response {
	return &link.Response{Outcome: link.Answered, Status: http.StatusOK}
}

func TestALinkEndsWithTheSecretThatOpenedIt(t *testing.T) {
	files, mux := versions(), http.NewServeMux()
	host, node := running(t, files[0]), Node{FleetID: "id"}
	config := launch.Config{}.With(node.Keys(files[0])).Following()
	config.MountKeys(mux)
	link.Mount(mux, answering{}, link.Limits{})
	node.Addr = serve(t, config.Credentials, mux)
	stale := link.NewClient(files[0].Credentials(cluster.Nodes("id")))
	for step, file := range files {
		testkit.Must(host.Adopt(file))
		if lags := PassOn(t.Context(), host, []Node{node}); len(lags) > 0 {
			t.Fatal(lags)
		}
		if got := stale.Do(t.Context(), node.Addr, &link.Request{Cell: "ada"}, nil); (got.Outcome == link.Answered) != (step < 3) {
			t.Errorf("at step %d, the old secret gets %+v", step, got)
		}
	}
}

func TestAStreamEndsWithTheSecretThatOpenedIt(t *testing.T) {
	files, mux, rotated := versions(), http.NewServeMux(), make(chan struct{})
	mux.HandleFunc("/stream", func(w http.ResponseWriter, _ *http.Request) {
		_ = http.NewResponseController(w).Flush()
		<-rotated
		_, _ = io.WriteString(w, "news")
	})
	role := running(t, files[0])
	body := testkit.Must(rpc.NewClient(files[0].Credentials(cluster.Peers)).Stream(t.Context(), serve(t, role.Credentials(cluster.Peers), mux), "/stream", nil))
	defer body.Close()
	for _, file := range files {
		testkit.Must(role.Adopt(file))
	}
	close(rotated)
	if read, err := io.ReadAll(body); len(read) > 0 || err == nil {
		t.Errorf("the old secret read %q, and got %v", read, err)
	}
}
