package admin

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/host"
)

func (w *world) createPreview(c *Client, parent, name string) error {
	_, err := DeployPreview.Call(w.t.Context(), c, NewChange(parent, fleet.PreviewOrder{Name: name, Digest: w.program, TTL: time.Hour}))
	return err
}

func (w *world) uploadProgram(c *Client) {
	w.must(c.post(w.t.Context(), w.addrs[0], uploadPath+w.program, bytes.NewReader(zstd.EncodeTo(nil, []byte("program")))))
}

// knock calls a path about a fleet, and returns the status.
func (w *world) knock(token, path, name string) int {
	client := rpc.NewClient(rpc.Credentials{Token: token})
	defer client.Close()
	return statusOf(rpc.Command(w.t.Context(), client, w.addrs[0], path+"?fleet="+name, Ref{name}))
}

func TestEachTokenReachesOnlyItsOwn(t *testing.T) {
	w := newWorld(t)
	w.apply("name: other")
	preview := NewPreviewToken("notes")
	_, err := AddToken.Call(t.Context(), w.client, NewChange("notes", fleet.Token{Name: "ci", Hash: fleet.HashToken(preview)}))
	w.must(err)
	w.uploadProgram(w.clientWith(preview))
	w.must(w.createPreview(w.clientWith(preview), "notes", "pr"))
	w.must(w.createPreview(w.client, "other", "pr"))
	session := w.session(w.config.Credentials(cluster.Admin).Token)
	expired := (&server{credentials: w.config.Credentials(cluster.Admin)}).session(time.Now().Unix()-1, "")
	strangers := []string{"", "wrong", NewPreviewToken("notes"), expired, strings.Replace(session, "_1", "_9", 1), w.config.Credentials(cluster.Peers).Token}

	for path, may := range map[string]struct {
		// previewOn is the one fleet about which the preview token may call.
		previewOn string
		session   bool
	}{
		string(Apply): {}, string(Deploy): {}, string(DryRun): {}, string(Env): {}, string(Secrets): {}, string(AddToken): {}, string(RevokeToken): {},
		string(Drain): {}, string(PlanApply): {}, string(PlanRollback): {}, string(Processes): {}, string(newSession): {},
		string(ListCells): {}, string(InspectCell): {"", true}, string(QueryCell): {}, string(ExecCell): {}, string(deleteCell): {}, exportPath: {},
		importPath:       {"pr.notes", false},
		string(Rollback): {"", true}, string(Pause): {"", true}, string(Resume): {"", true}, string(Promote): {"", true},
		string(Fleets): {"", true}, string(Hosts): {"", true},
		string(DeployPreview): {"notes", false}, string(Previews): {"notes", true}, string(PreviewAssets): {"notes", true}, string(ComparePreview): {"pr.notes", false},
		string(Delete): {"pr.notes", false}, string(LogSources): {"pr.notes", false}, logsPath: {"pr.notes", false}, string(SearchLogs): {"pr.notes", true},
		string(Status): {"pr.notes", true}, string(Describe): {"pr.notes", true}, string(Events): {"pr.notes", true},
	} {
		for _, name := range []string{"notes", "pr.notes", "other", "pr.other", "notes.other", ""} {
			want := name != "" && name == may.previewOn
			if status := w.knock(preview, path, name); (status != http.StatusForbidden) != want || status == http.StatusUnauthorized {
				t.Errorf("preview token, %s about %q: status %d", path, name, status)
			}
		}
		if status := w.knock(session, path, "notes"); (status != http.StatusUnauthorized) != may.session {
			t.Errorf("session, %s: status %d", path, status)
		}
		for _, token := range strangers {
			if status := w.knock(token, path, "pr.notes"); status != http.StatusUnauthorized {
				t.Errorf("token %q, %s: status %d", token, path, status)
			}
		}
	}

	w.edit(func() { w.nodes = []fleet.NodeStatus{{Name: "parent-node", Host: "h1"}} })
	err = w.clientWith(preview).Logs(t.Context(), LogQuery{Ref{"pr.notes"}, host.LogQuery{Node: "parent-node"}}, &bytes.Buffer{})
	if statusOf(err) != http.StatusNotFound {
		t.Errorf("the parent's log, asked for as the preview's: %v", err)
	}
	_, err = RevokeToken.Call(t.Context(), w.client, NewChange("notes", "ci"))
	w.must(err)
	if status := w.knock(preview, string(Previews), "notes"); status != http.StatusUnauthorized {
		t.Errorf("a revoked token: status %d", status)
	}
}

func TestAPreviewTokenRunsOnlyWhatItsFleetsTokensHaveUploaded(t *testing.T) {
	w := newWorld(t)
	w.apply("name: other")
	for _, name := range []string{"notes", "other"} {
		token := NewPreviewToken(name)
		_, err := AddToken.Call(t.Context(), w.client, NewChange(name, fleet.Token{Name: "ci", Hash: fleet.HashToken(token)}))
		w.must(err)
		job := w.clientWith(token)
		if has, err := HasProgram.Call(t.Context(), job, w.program); has || err != nil {
			t.Errorf("%s's token sees the program: %t, %v", name, has, err)
		}
		if err := w.createPreview(job, name, "pr"); statusOf(err) != http.StatusBadRequest {
			t.Errorf("%s's token names the program by its digest: %v", name, err)
		}
		w.uploadProgram(job)
		w.must(w.createPreview(job, name, "pr"))
	}
}

func TestAnUploadMustMatchItsDigest(t *testing.T) {
	w := newWorld(t)
	compressed := zstd.EncodeTo(nil, []byte("another program"))
	for _, c := range []struct {
		digest string
		body   []byte
		want   int
	}{
		{w.program, compressed, http.StatusBadRequest},
		{digestOf([]byte("another program")), compressed[:len(compressed)-1], http.StatusBadRequest},
		{digestOf([]byte("another program")), compressed, http.StatusOK},
	} {
		err := w.client.post(t.Context(), w.addrs[0], uploadPath+c.digest, bytes.NewReader(c.body))
		stored, _ := w.bucket.Get(t.Context(), cluster.ProgramKey(c.digest))
		if statusOf(err) != c.want || bytes.Equal(stored.Data, c.body) != (err == nil) {
			t.Errorf("%.8s with %d bytes: %v, and %q is stored", c.digest, len(c.body), err, stored.Data)
		}
	}
}

func TestATokensUploadsKeepToTheirQuota(t *testing.T) {
	w := newWorld(t)
	w.apply("name: notes\npreviews: {programs: 100kB}")
	token := NewPreviewToken("notes")
	_, err := AddToken.Call(t.Context(), w.client, NewChange("notes", fleet.Token{Name: "ci", Hash: fleet.HashToken(token)}))
	w.must(err)
	upload := func(c *Client, leader int) (string, int) {
		program := make([]byte, 30_000)
		rand.Read(program)
		err := c.post(t.Context(), w.addrs[leader], uploadPath+digestOf(program), bytes.NewReader(zstd.EncodeTo(nil, program)))
		if _, missing := w.bucket.Get(t.Context(), cluster.ProgramKey(digestOf(program))); (missing == nil) != (err == nil) {
			t.Errorf("the upload got %v, and the store says %v", err, missing)
		}
		return digestOf(program), statusOf(err)
	}
	race := func(leader int, want int32) {
		t.Helper()
		var taken atomic.Int32
		var group sync.WaitGroup
		for range 10 {
			group.Go(func() {
				if _, status := upload(w.clientWith(token), leader); status == http.StatusOK {
					taken.Add(1)
				} else if status != http.StatusConflict {
					t.Errorf("status %d", status)
				}
			})
		}
		if group.Wait(); taken.Load() != want {
			t.Errorf("%d uploads were taken, want %d", taken.Load(), want)
		}
	}
	race(0, 3)
	var status int
	if w.program, status = upload(w.client, 0); status != http.StatusOK {
		t.Fatalf("an operator's upload: status %d", status)
	}
	// The next leader counts those uploads too, and what previews name.
	w.must(w.createPreview(w.client, "notes", "pr"))
	w.epoch.Add(1)
	race(1, 0)
	w.apply("name: notes\npreviews: {programs: 190kB}")
	race(1, 2)
}

func TestRefusedDeploysChangeNothing(t *testing.T) {
	w := newWorld(t)
	for name, c := range map[string]struct {
		change Change[Program]
		want   int
	}{
		"unknown fleet":   {NewChange("nope", Program{Digest: w.program}), http.StatusNotFound},
		"missing program": {NewChange("notes", Program{Digest: digestOf(nil)}), http.StatusBadRequest},
		"not a digest":    {NewChange("notes", Program{Digest: w.program[:8]}), http.StatusBadRequest},
		"one host":        {NewChange("notes", Program{Digest: w.program, Options: fleet.Options{ReplaceHosts: true}}), http.StatusBadRequest},
		"no request id":   {Change[Program]{Ref: Ref{"notes"}, With: Program{Digest: w.program}}, http.StatusBadRequest},
	} {
		_, err := Deploy.Call(t.Context(), w.client, c.change)
		if statusOf(err) != c.want || w.fleet("notes").Newest().Number != 1 || w.fleet("nope").Exists() {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestRacingCreatesKeepToThePreviewQuota(t *testing.T) {
	w := newWorld(t)
	w.apply("name: notes\npreviews: {max: 5}")
	w.must(w.createPreview(w.client, "notes", "first"))
	var created atomic.Int32
	var group sync.WaitGroup
	for i := range 40 {
		group.Go(func() {
			if err := w.createPreview(w.client, "notes", fmt.Sprint("pr-", i)); err == nil {
				created.Add(1)
			} else if statusOf(err) != http.StatusConflict {
				t.Error(err)
			}
		})
	}
	if group.Wait(); created.Load() != 4 {
		t.Errorf("%d were created beside the first", created.Load())
	}
	w.must(w.createPreview(w.client, "notes", "first"))
}

func TestAPreviewIsRefusedWhereNoHostCanConfineIt(t *testing.T) {
	w := newWorld(t)
	w.edit(func() { w.hosts = []fleet.HostStatus{{Name: "h1", CannotConfine: "the kernel is too old"}} })
	if err := w.createPreview(w.client, "notes", "pr"); err == nil || !strings.Contains(err.Error(), "the kernel is too old") || w.fleet("pr.notes").Exists() {
		t.Errorf("got %v", err)
	}
}

func TestALateDeleteSparesAFleetOfTheSameName(t *testing.T) {
	w := newWorld(t)
	late := NewChange("notes", w.fleet("notes").ID)
	w.edit(func() { delete(w.fleets, "notes") })
	w.apply("name: notes")
	if _, err := Delete.Call(t.Context(), w.client, late); statusOf(err) != http.StatusNotFound || w.fleet("notes").Deleted {
		t.Errorf("got %v", err)
	}
}
