package admin

import (
	"net/http"
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// takeOver returns a leader that has lost the store, and the one that has replaced it unbeknown to it. Each has its own memory.
// The client knows both, and last spoke to the first.
func takeOver(t *testing.T) (deposed, leader *world, client *Client) {
	deposed, leader = newWorld(t), newWorld(t)
	client = deposed.client
	client.mu.Lock() // A probe's losers outlive it.
	client.addrs = []string{deposed.addrs[0], leader.addrs[0]}
	client.mu.Unlock()
	deposed.unconfirmed.Store(true)
	leader.epoch.Store(2)
	// The deposed leader is the quicker to say that it leads.
	leader.intercept.Store(new(func(w http.ResponseWriter, r *http.Request, api http.Handler) {
		time.Sleep(20 * time.Millisecond)
		api.ServeHTTP(w, r)
	}))
	return deposed, leader, client
}

func TestADeposedLeaderDeniesNoFleetThatItsSuccessorMade(t *testing.T) {
	_, leader, client := takeOver(t)
	leader.apply("name: later")
	_, err := Deploy.Call(t.Context(), client, NewChange("later", Program{Digest: leader.program}))
	if err != nil || leader.fleet("later").Newest().Number != 1 {
		t.Errorf("the deploy was not made: %v", err)
	}
}

func TestAChangeThatADeposedLeaderTookReachesItsSuccessor(t *testing.T) {
	_, leader, client := takeOver(t)
	file, err := fleet.ParseFile([]byte("name: later"))
	leader.must(err)
	_, err = Apply.Call(t.Context(), client, NewChange(file.Name, file))
	if err != nil || !leader.fleet("later").Exists() {
		t.Errorf("apply returned %v, and the leader does not know the fleet", err)
	}
}

func TestALeaderWithoutTheStoreShowsWhatItKnowsAndRefusesNothingForGood(t *testing.T) {
	w := newWorld(t)
	root := w.config.Credentials(cluster.Admin).Token
	refusals := []struct {
		what, token, path, name string
		status                  int
	}{
		{"a fleet", root, string(Status), "later", http.StatusNotFound},
		{"a preview", root, string(Describe), "pr.notes", http.StatusNotFound},
		{"a host", root, string(Drain), "", http.StatusNotFound},
		{"a token", tokenPrefix + "later", string(Status), "notes", http.StatusUnauthorized},
		{"a preview token", NewPreviewToken("notes"), string(Previews), "notes", http.StatusUnauthorized},
	}
	for _, r := range refusals {
		w.unconfirmed.Store(false)
		if got := w.knock(r.token, r.path, r.name); got != r.status {
			t.Errorf("%s that does not exist: status %d, want %d", r.what, got, r.status)
		}
		w.unconfirmed.Store(true)
		if got := w.knock(r.token, r.path, r.name); got != http.StatusServiceUnavailable {
			t.Errorf("%s that another leader may have made: status %d", r.what, got)
		}
	}
	if got := w.knock("wrong", string(Status), "notes"); got != http.StatusUnauthorized {
		t.Errorf("a token that no leader could have made: status %d", got)
	}
	_, err := Status.Call(t.Context(), w.clientWith(root), StatusQuery{Ref: Ref{"notes"}})
	w.must(err)
}
