package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/testkit"
)

// leastRole states again what each route needs when it is called about a fleet. A new route must be added here.
var leastRole = map[string]Role{
	string(Leader): Viewer, string(Fleets): Viewer, string(Hosts): Viewer, string(Time): Viewer, string(Processes): Viewer, string(newSession): Viewer,
	string(Status): Viewer, string(Describe): Viewer, string(Events): Viewer, string(Previews): Viewer, string(PreviewAssets): Viewer,

	string(Apply): Deployer, string(PlanApply): Deployer, string(Deploy): Deployer, string(DryRun): Deployer, string(DeployPreview): Deployer,
	string(Rollback): Deployer, string(PlanRollback): Deployer, string(Pause): Deployer, string(Resume): Deployer, string(Promote): Deployer,
	string(HoldGroup): Deployer, string(UnholdGroup): Deployer,
	string(Accept): Deployer, string(ComparePreview): Deployer,
	string(Withdraw): Deployer, string(PreviewEnv): Deployer, string(PreviewSecrets): Deployer,
	string(Env): Deployer, string(Secrets): Deployer, string(LogSources): Deployer, logsPath: Deployer,
	string(SearchLogs): Deployer, string(Traffic): Viewer, string(LocateCell): Viewer,
	string(BeginMigration): Deployer, string(CancelMigration): Deployer,
	string(HasProgram): Deployer, uploadPath + "{digest}": Deployer,

	string(BeginSeed): Admin, string(SeedCell): Admin, string(FinishSeed): Admin, string(DeleteSeed): Admin,
	string(Seeds): Viewer, string(PlantSeed): Deployer, downloadPath: Deployer,
	string(Freeze): Admin, string(Unfreeze): Admin, string(AcceptReport): Deployer,
	string(Delete): Admin, string(Drain): Admin, string(AddToken): Admin, string(RevokeToken): Admin,
	string(CreateToken): Admin, string(ListTokens): Admin, string(DeleteToken): Admin, string(readAudit): Admin, string(CheckKeyring): Admin,
	string(ListCells): Admin, string(InspectCell): Admin, string(QueryCell): Admin, string(ExecCell): Admin,
	string(ListRuns): Admin, string(ResumeRuns): Admin, string(CancelRuns): Admin,
	string(deleteCell): Admin, exportPath: Admin, importPath: Admin,
	string(CellHistory): Admin, string(RestoreCell): Admin, string(BeginRestore): Admin, string(CancelRestore): Admin,
	string(CheckMove): Admin, string(GetMoveTerms): Admin, string(moveLook): Admin, string(moveOrder): Admin, moveSendPath: Admin, moveTakePath: Admin,
	string(HoldMail): Admin, string(QueueLettersAgain): Admin,
	string(Diff): Admin, string(DiffCell): Admin,
	string(PurgeCell): Admin, string(purgeProgress): Viewer,
	string(PlanRestore): Admin, string(WatchRestore): Admin, string(Restores): Admin, listPlanPath: Admin, listOutcomePath: Admin, string(PlanUndo): Deployer,
	string(GetLayout): Admin, string(restoreMark): Admin, readRangePath: Admin, writeRangePath: Admin, readReceiptsPath: Admin, writeReceiptsPath: Admin,
	string(SurveyDamage): Admin, string(GetLoss): Admin, string(GiveUpLog): Admin, repairRangePath: Admin, compareLettersPath: Admin,
	weighPath: Admin, queryRangePath: Admin, mailRangePath: Admin, offerFilesPath: Admin, importFilesPath: Admin,
	string(surveyMail): Admin, string(pauseMail): Admin, string(beginLoad): Admin, string(endLoad): Admin, string(CancelLoad): Admin,
}

func (w *world) token(name string, role Role, only string) string {
	w.t.Helper()
	text := NewToken()
	_, err := CreateToken.Call(w.t.Context(), w.client, Token{Name: name, Role: role, Fleet: only, Hash: fleet.HashToken(text)})
	w.must(err)
	return text
}

func (w *world) revoke(name, text string) {
	w.t.Helper()
	_, err := DeleteToken.Call(w.t.Context(), w.client, Token{Name: name, Hash: fleet.HashToken(text)})
	w.must(err)
}

func (w *world) session(token string) string {
	w.t.Helper()
	session, err := newSession.Call(w.t.Context(), w.clientWith(token), None{})
	w.must(err)
	return session.Token
}

func TestEveryRouteNeedsItsRole(t *testing.T) {
	w := newWorld(t)
	w.apply("name: other")
	tokens := map[Role]string{}
	for _, role := range roles {
		tokens[role] = w.token(string(role), role, "")
	}
	stranger := w.token("stranger", Admin, "other")
	// What a token for another fleet may call names no fleet, and its handler keeps it to its own.
	unscoped := []string{string(Leader), string(Fleets), string(Hosts), string(Time), string(newSession), string(HasProgram), uploadPath + "{digest}", string(ListTokens), string(DeleteToken)}
	for path := range newServer(Config{}).routes {
		least, stated := leastRole[path]
		if !stated {
			t.Errorf("%s is not in leastRole", path)
			continue
		}
		if path == string(HasProgram) { // It takes a string, so a knock gets no further than its JSON.
			if _, err := HasProgram.Call(t.Context(), w.clientWith(tokens[Viewer]), w.program); statusOf(err) != http.StatusForbidden {
				t.Errorf("a viewer, %s: %v", path, err)
			}
			continue
		}
		for role, token := range tokens {
			if status := w.knock(token, path, "notes"); (status != http.StatusForbidden) != role.includes(least) || status == http.StatusUnauthorized {
				t.Errorf("%s, %s: status %d", role, path, status)
			}
		}
		for _, name := range []string{"notes", "pr.notes", "other.notes", "a.b.other", ""} {
			if status := w.knock(stranger, path, name); (status != http.StatusForbidden) != slices.Contains(unscoped, path) {
				t.Errorf("another fleet's admin, %s about %q: status %d", path, name, status)
			}
		}
	}
}

func TestARouteThatStatesTooLittleCannotBeMounted(t *testing.T) {
	for name, mount := range map[string]func(*server){
		"no role":            func(s *server) { serve(s, Fleets, access{}, nil) },
		"an unrecorded read": func(s *server) { serve(s, QueryCell, looks(Admin), nil) },
	} {
		func() {
			defer func() {
				if recover() == nil {
					t.Errorf("%s was mounted", name)
				}
			}()
			mount(&server{routes: routes{}})
		}()
	}
}

func TestATokenForOneFleetKeepsToIt(t *testing.T) {
	w, ctx := newWorld(t), t.Context()
	w.apply("name: other")
	everywhere := w.token("everywhere", Admin, "")
	c := w.clientWith(w.token("local", Admin, "notes"))
	for _, name := range []string{"other", "new"} {
		file, _ := fleet.ParseFile([]byte("nodes: 7\nname: " + name))
		if _, err := Apply.Call(ctx, c, NewChange("notes", file)); err == nil || w.fleet(name).Spec.Nodes.Min == 7 {
			t.Errorf("the file of %s, sent as its own fleet's: %v", name, err)
		}
	}
	if list, err := Fleets.Call(ctx, c, None{}); err != nil || len(list) != 1 || list[0].Name != "notes" {
		t.Errorf("fleets: %+v, %v", list, err)
	}
	for only, want := range map[string]int{"": http.StatusForbidden, "other": http.StatusForbidden, "notes": http.StatusOK} {
		if _, err := CreateToken.Call(ctx, c, Token{Name: "child", Role: Viewer, Fleet: only, Hash: fleet.HashToken(only)}); statusOf(err) != want {
			t.Errorf("a token for %q: %v", only, err)
		}
	}
	if list, err := ListTokens.Call(ctx, c, None{}); err != nil || len(list) != 2 || list[0].By != "local" {
		t.Errorf("tokens: %+v, %v", list, err)
	}
	if _, err := DeleteToken.Call(ctx, c, Token{Name: "everywhere", Hash: fleet.HashToken(everywhere)}); statusOf(err) != http.StatusForbidden {
		t.Errorf("revoking a wider token: %v", err)
	}

	file, _ := fleet.ParseFile([]byte("name: notes"))
	w.edit(func() { delete(w.fleets, "notes") })
	if _, err := Apply.Call(ctx, c, NewChange("notes", file)); err == nil || w.fleet("notes").Exists() {
		t.Errorf("making its fleet again: %v", err)
	}
	w.apply("name: notes")
	if _, err := Describe.Call(ctx, c, Ref{"notes"}); statusOf(err) != http.StatusNotFound {
		t.Errorf("its fleet's namesake: %v", err)
	}
}

func TestADeployerDeletesPreviewsAndNoFleet(t *testing.T) {
	w := newWorld(t)
	c := w.clientWith(w.token("ci", Deployer, "notes"))
	w.must(w.createPreview(c, "notes", "pr"))
	for name, want := range map[string]bool{"pr.notes": true, "notes": false} {
		if _, err := Delete.Call(t.Context(), c, NewChange(name, w.fleet(name).ID)); (err == nil) != want || w.fleet(name).Deleted != want {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestARevokedTokenEndsAtEveryLeader(t *testing.T) {
	w := newWorld(t)
	token := w.token("ada", Viewer, "")
	session := w.session(token)
	if status := w.knock(session, string(Pause), "notes"); status != http.StatusForbidden {
		t.Errorf("a viewer's session may pause: status %d", status)
	}
	w.epoch.Add(1)
	w.revoke("ada", token)
	successor := w.token("ada", Viewer, "")
	w.revoke("ada", token)
	// The first controller leads again, and had the token in its copy.
	w.epoch.Add(1)
	for text, want := range map[string]int{token: http.StatusUnauthorized, session: http.StatusUnauthorized, successor: http.StatusOK} {
		if status := w.knock(text, string(Describe), "notes"); status != want {
			t.Errorf("%s: status %d, want %d", text, status, want)
		}
	}
}

func TestRevokingATokenEndsItsCalls(t *testing.T) {
	w := newWorld(t)
	token := w.token("ada", Viewer, "")
	s := newServer(Config{Controller: fakeController{w, 0}, Cluster: w.config, Bucket: w.bucket})
	_, valid, err := s.findToken(t.Context(), fleet.HashToken(token))
	w.must(err)
	w.must(s.changeTokens(t.Context(), func([]Token) ([]Token, error) { return nil, nil }))
	if valid.Err() == nil {
		t.Error("the calls go on")
	}
}

func TestRacingCreatesLoseNoToken(t *testing.T) {
	w := newWorld(t)
	var group sync.WaitGroup
	for i := range 40 {
		group.Go(func() {
			_, _ = CreateToken.Call(t.Context(), w.client, Token{Name: fmt.Sprint("t", i/2), Role: Viewer, Hash: fleet.HashToken(fmt.Sprint(i))})
		})
	}
	group.Wait()
	if list, err := ListTokens.Call(t.Context(), w.client, None{}); err != nil || len(list) != 20 || len(w.deeds) != 2+20 {
		t.Errorf("%d tokens and %d events: %v", len(list), len(w.deeds), err)
	}
}

func TestHistoryAndEventsSayWho(t *testing.T) {
	w, ctx := newWorld(t), t.Context()
	token := w.token("ada", Admin, "notes")
	c := w.clientWith(token)
	_, err := Secrets.Call(ctx, c, NewChange("notes", fleet.Edit{Set: map[string]string{"KEY": "hunter2"}}))
	w.must(err)
	for range 2 {
		_, err = Pause.Call(ctx, w.clientWith(w.session(token)), NewChange("notes", None{}).Under(w.seen()))
		w.must(err)
	}
	w.must(w.createPreview(c, "notes", "pr"))
	want := []string{
		"notes: root: apply (creates the fleet)", "notes: root: deploy --force, which made release 1", ": root: token create ada --role admin --fleet notes",
		"notes: ada: secret set KEY, which made release 2", "notes: ada (dashboard): rollout pause", "pr.notes: ada: preview create, which made release 1",
	}
	if history := describe(caller{}, w.fleet("notes")).History; !slices.Equal(w.deeds, want) || history[0].By != "root" || history[1].By != "ada" {
		t.Errorf("events:\n%s\nhistory: %+v", strings.Join(w.deeds, "\n"), history)
	}
}

func TestACellIsNotTouchedUntilThatIsRecorded(t *testing.T) {
	w := newWorld(t)
	w.edit(func() { w.unrecorded = errors.New("the events cannot be saved") })
	// No node holds a cell here, so a call that got further would be told to try again.
	for _, path := range []string{string(ListCells), string(InspectCell), string(QueryCell), string(ExecCell), string(deleteCell), exportPath, importPath} {
		if status := w.knock(w.config.Credentials("admin").Token, path, "notes"); status != http.StatusInternalServerError {
			t.Errorf("%s: status %d", path, status)
		}
	}
}

// A leader that wakes from a pause believes for a moment that it still leads. So does one that has only lost the store.
func TestALeaderInDoubtAsksTheStoreAboutAToken(t *testing.T) {
	testkit.Slow(t)
	w := newWorld(t)
	revoked, kept := fleet.HashToken(w.token("ada", Viewer, "")), fleet.HashToken(w.token("bob", Viewer, ""))
	store := &absentStore{Bucket: w.bucket}
	s := newServer(Config{Controller: fakeController{w, 0}, Cluster: w.config, Bucket: store})
	_, _, err := s.findToken(t.Context(), revoked)
	w.must(err)

	successor := newServer(Config{Controller: fakeController{w, 0}, Cluster: w.config, Bucket: w.bucket})
	w.must(successor.changeTokens(t.Context(), func(all []Token) ([]Token, error) {
		return slices.DeleteFunc(slices.Clone(all), func(t Token) bool { return t.Hash == revoked }), nil
	}))
	w.unconfirmed.Store(true)
	if _, _, err := s.findToken(t.Context(), revoked); !errors.Is(err, errUnauthorized) {
		t.Errorf("a token that its successor has revoked gets %v", err)
	}
	store.away.Store(true)
	if _, _, err := s.findToken(t.Context(), kept); err != nil {
		t.Errorf("while the store is away, a good token gets %v", err)
	}
}

type absentStore struct {
	bucket.Bucket
	away atomic.Bool
}

func (s *absentStore) Get(ctx context.Context, key string) (bucket.Object, error) {
	if s.away.Load() {
		return bucket.Object{}, errors.New("the store is away")
	}
	return s.Bucket.Get(ctx, key)
}
