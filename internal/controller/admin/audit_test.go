package admin

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/controller/audit"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/testkit"
)

func (w *world) refusals(c *Client, name string) (lines []string) {
	w.t.Helper()
	w.must(c.ReadAudit(w.t.Context(), name, audit.Filter{OnlyRefused: true}, func(page audit.Page) {
		for _, e := range page.Entries {
			lines = append(lines, fmt.Sprintf("%s|%s|%s|%s|%s", e.By, e.Fleet, e.Action, e.From, e.Refused))
		}
	}))
	slices.Sort(lines)
	return slices.Compact(lines)
}

func TestRefusalsAreInTheAuditTrail(t *testing.T) {
	w := newWorld(t)
	w.apply("name: other")
	viewer, local := w.token("wall", Viewer, ""), w.token("local", Admin, "other")
	w.knock(viewer, exportPath, "notes")
	w.knock(viewer, string(Status), "absent") // A look at nothing is not worth an entry.
	w.knock(local, string(readAudit), "notes")
	w.knock("guess", "/v1/hunter2", "notes")
	_ = rpc.Command(t.Context(), rpc.NewClient(rpc.Credentials{Token: NewToken()}), w.addrs[1], string(Deploy), None{})
	_ = rpc.Command(t.Context(), rpc.NewClient(rpc.Credentials{Token: local}), w.addrs[0], string(Secrets), NewChange("other", fleet.Edit{Set: map[string]string{"hunter2 is no name": "x"}}))

	want := []string{
		"local|notes|/v1/audit|127.0.0.1|the token local is only for the fleet other",
		"local|other|secret|127.0.0.1|bad request",
		"wall|notes|cell export|127.0.0.1|this needs the role admin, and the token wall has the role viewer",
		"||/v1/deploy|127.0.0.1 via 127.0.0.1|wrong or missing credentials",
		"||an unknown path|127.0.0.1|wrong or missing credentials",
	}
	if got := w.refusals(w.client, ""); !slices.Equal(got, want) {
		t.Errorf("the trail has\n%s", strings.Join(got, "\n"))
	}
	if got := w.refusals(w.clientWith(local), "other"); !slices.Equal(got, want[1:2]) {
		t.Errorf("one fleet's admin sees\n%s", strings.Join(got, "\n"))
	}

	w.ahead.Store(int64(time.Hour))
	w.remake()
	if got := w.refusals(w.clientWith(w.token("heir", Admin, "notes")), "notes"); len(got) > 0 {
		t.Errorf("the admin of a later fleet of the same name sees\n%s", strings.Join(got, "\n"))
	}
}

func TestAPlanThatReadsCellsIsRecordedWithoutItsSQL(t *testing.T) {
	w := newWorld(t)
	_, _ = PlanRestore.Call(t.Context(), w.client, RestoreQuery{Ref: Ref{"notes"}, Where: "SELECT 'hunter2'"}) // No node holds a cell here.
	w.edit(func() {
		if last := w.deeds[len(w.deeds)-1]; !strings.HasPrefix(last, "notes: root: fleet restore --dry-run") || !strings.HasSuffix(last, "--where") {
			t.Errorf("the last event is %q", last)
		}
	})
}

func TestATokenExpiresWithAllThatItHasMade(t *testing.T) {
	w, ctx := newWorld(t), t.Context()
	text, child, preview, due := NewToken(), NewToken(), NewPreviewToken("notes"), time.Now().Add(time.Hour)
	_, err := CreateToken.Call(ctx, w.client, Token{Name: "ada", Role: Admin, Hash: fleet.HashToken(text), Expires: due})
	w.must(err)
	c := w.clientWith(text)
	if _, err := CreateToken.Call(ctx, c, Token{Name: "child", Role: Admin, Hash: fleet.HashToken(child), Expires: due.Add(time.Second)}); statusOf(err) != http.StatusForbidden {
		t.Errorf("making a token that lasts longer: %v", err)
	}
	_, err = CreateToken.Call(ctx, c, Token{Name: "child", Role: Admin, Hash: fleet.HashToken(child)})
	w.must(err)
	_, err = AddToken.Call(ctx, c, NewChange("notes", fleet.Token{Name: "ci", Hash: fleet.HashToken(preview)}))
	w.must(err)
	lasting, all := w.token("bob", Viewer, ""), []string{text, child, preview, w.session(text)}
	status := func(token string) int {
		_, err := rpc.Call[[]Summary](ctx, rpc.NewClient(rpc.Credentials{Token: token}), w.addrs[0], string(Previews), Ref{"notes"})
		return statusOf(err)
	}

	for ahead, want := range map[time.Duration]int{30 * time.Minute: http.StatusOK, time.Hour + time.Second: http.StatusUnauthorized} {
		w.ahead.Store(int64(ahead))
		for _, token := range all {
			if got := status(token); got != want {
				t.Errorf("after %s, %.20s gets status %d", ahead, token, got)
			}
		}
		if got := status(lasting); got != http.StatusOK {
			t.Errorf("after %s, a token without an expiry gets status %d", ahead, got)
		}
	}
	if got := strings.Join(w.refusals(w.client, ""), "\n"); !strings.Contains(got, "ada||/v1/previews|127.0.0.1|the token ada expired at") {
		t.Errorf("the trail has\n%s", got)
	}
}

func TestAPurgeIsTiedToItsCellByTheHashAlone(t *testing.T) {
	w, order := newWorld(t), CellPurge{PurgeRef{Ref: Ref{"notes"}}, "alice"}
	d, err := newDeed(t.Context(), "notes", "cell delete --purge", order)
	w.must(err)
	if e := audit.EntryOf("notes", "id", d.event); e.CellHash != audit.HashOf("alice") || strings.Contains(fmt.Sprint(d.event), "alice") {
		t.Errorf("the event %+v has the entry %+v", d.event, e)
	}
	_, err = PurgeCell.Call(t.Context(), w.clientWith(w.token("wall", Viewer, "")), order)
	found := 0
	w.must(w.client.ReadAudit(t.Context(), "notes", audit.Filter{Cell: "alice", By: "wall"}, func(page audit.Page) { found += len(page.Entries) }))
	if found != 1 {
		t.Errorf("a purge got %v, and the cell has %d refusals", err, found)
	}
}

func TestARefusalIsInTheStoreBeforeItsCallerHearsOfIt(t *testing.T) {
	w := newWorld(t)
	synctest.Test(t, func(t *testing.T) {
		trail := audit.Trail{Store: record.Store{Bucket: bucket.NewMemory(), Clock: clock.System()}}
		api := NewServer(Config{Controller: fakeController{w, 0}, Cluster: w.config, Bucket: trail.Store.Bucket})
		for refused := 1; refused <= 100; refused++ {
			api.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodPost, string(Fleets), nil))
			counted := 0
			for _, e := range testkit.Must(trail.Read(t.Context(), "", audit.Filter{}, "")).Entries {
				counted += e.Count
			}
			if counted != refused {
				t.Fatalf("the store counts %d of %d refusals", counted, refused)
			}
		}
	})
}

type hungStore struct{ bucket.Bucket }

func (hungStore) Put(ctx context.Context, _ string, _ []byte, _ bucket.Condition) (string, error) {
	<-ctx.Done()
	return "", ctx.Err()
}

func TestRefusalsOutlastAControllerThatIsKilledWhileTheStoreHangs(t *testing.T) {
	w, dir := newWorld(t), t.TempDir()
	trail := audit.Trail{Store: record.Store{Bucket: bucket.NewMemory(), Clock: clock.System()}}
	killed := audit.NewRefusals(audit.Trail{Store: record.Store{Bucket: hungStore{trail.Store.Bucket}, Clock: clock.System()}})
	killed.KeepIn(dir)
	defer killed.Close()
	api := NewServer(Config{Controller: fakeController{w, 0}, Cluster: w.config, Bucket: trail.Store.Bucket, Refusals: killed})
	var callers sync.WaitGroup
	for range 30 {
		callers.Go(func() {
			api.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodPost, string(Fleets), nil))
		})
	}
	callers.Wait()
	// A start may be repeated, as after a crash before the files were removed.
	again := t.TempDir()
	testkit.Must(0, os.CopyFS(again, os.DirFS(dir)))
	for _, dir := range []string{dir, again} {
		audit.NewRefusals(trail).KeepIn(dir)
		testkit.Eventually(t, "the files are removed", func() bool { return len(testkit.Must(os.ReadDir(dir))) == 0 })
		counted := 0
		for _, e := range testkit.Must(trail.Read(t.Context(), "", audit.Filter{}, "")).Entries {
			counted += e.Count
		}
		if counted != 30 {
			t.Errorf("the store counts %d of 30 refusals", counted)
		}
	}
}

// A leader is in doubt from a few seconds into an outage of the store, and then has each caller whom it refuses ask again.
func TestALeaderInDoubtRecordsWhomItTurnsAway(t *testing.T) {
	w, viewer := newWorld(t), NewToken()
	trail := audit.Trail{Store: record.Store{Bucket: bucket.NewMemory(), Clock: clock.System()}}
	refusals := audit.NewRefusals(trail)
	api := NewServer(Config{Controller: fakeController{w, 0}, Cluster: w.config, Bucket: trail.Store.Bucket, Refusals: refusals})
	call := func(token, path string, in any) int {
		answer, request := httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodPost, path, bytes.NewReader(testkit.Must(json.Marshal(in))))
		request.Header.Set("Authorization", "Bearer "+token)
		api.ServeHTTP(answer, request)
		return answer.Code
	}
	if status := call(w.config.Credentials(cluster.Admin).Token, string(CreateToken), Token{Name: "ada", Role: Viewer, Hash: fleet.HashToken(viewer)}); status != http.StatusOK {
		t.Fatalf("making a token gets %d", status)
	}
	w.unconfirmed.Store(true)
	for _, token := range []string{viewer, NewToken()} {
		if status := call(token, string(DeleteToken), Token{Name: "ada"}); status != http.StatusServiceUnavailable {
			t.Errorf("a call gets %d", status)
		}
	}
	refusals.Close()
	recorded := fmt.Sprint(testkit.Must(trail.Read(t.Context(), "", audit.Filter{}, "")).Entries)
	for _, want := range []string{"this needs the role admin", errUnauthorized.Message} {
		if !strings.Contains(recorded, want) {
			t.Errorf("the trail lacks %q: %s", want, recorded)
		}
	}
}
