package sluicetest_test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice"
	"sluice.dev/sluice/internal/testkit"
	"sluice.dev/sluice/sluicetest"
)

func TestARequestReachesTheAppAsItWasSent(t *testing.T) {
	names := []string{"Forwarded", "X-Forwarded-For", "X-Forwarded-Host", "X-Forwarded-Proto"}
	describe := func(r *http.Request) string {
		seen := r.URL.RawQuery
		for _, name := range names {
			seen += fmt.Sprint(r.Header[name])
		}
		return seen
	}
	fleet := sluicetest.New(t, sluice.App{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, describe(r)) })})
	r := testkit.Must(http.NewRequest(http.MethodGet, fleet.URL+"/ada/?q=100%&tags=a;b&z=1", nil))
	for _, name := range names {
		r.Header[name] = []string{"one", "two"}
	}
	answer := testkit.Must(http.DefaultClient.Do(r))
	defer answer.Body.Close()
	if got := string(testkit.Must(io.ReadAll(answer.Body))); got != describe(r) {
		t.Errorf("the app saw %s, want %s", got, describe(r))
	}
}

func TestDeployComparesMigrationsAsAFleetDoes(t *testing.T) {
	with := func(more ...string) sluice.App {
		return sluice.App{Handler: routes{}, Migrations: append([]string{notes[0]}, more...)}
	}
	fleet := sluicetest.New(t, with())
	expect(t, fleet, "/ada/notes", "200 ")
	for i, step := range []struct {
		app     sluice.App
		refusal string
	}{
		{sluice.App{Handler: routes{}, Migrations: []string{`CREATE TABLE other (a)`}}, "migration 1 is not the one"},
		{with(`INSERT INTO missing VALUES (1)`), "rehearsal"},
		{with(`CREATE TABLE a (x)`), ""},
		{with(), ""},
		{with(`CREATE TABLE b (x)`), "migration 2 is not the one"},
		{with(`CREATE  TABLE a (x) -- again`, `CREATE TABLE b (x)`), ""},
	} {
		if err := fleet.Deploy(step.app); (err == nil) != (step.refusal == "") || !strings.Contains(fmt.Sprint(err), step.refusal) {
			t.Errorf("deploy %d: got %v, want %q", i, err, step.refusal)
		}
		expect(t, fleet, "/ada/notes", "200 ")
	}
}

func TestStartRefusesAMigrationThatCannotRun(t *testing.T) {
	fleet, err := sluicetest.Start(sluice.App{Handler: routes{}, Migrations: []string{notes[0], `CREATE TABEL more (x)`}}, "")
	if err == nil {
		fleet.Close()
	}
	if got := fmt.Sprint(err); !strings.Contains(got, "migration 2") || !strings.Contains(got, "TABEL") {
		t.Errorf("Start returned %v", err)
	}
}

// startUntilBroken returns a fleet whose migration has passed its trial, and fails from now on.
func startUntilBroken(t *testing.T) *sluicetest.Fleet {
	for room := 100 * time.Millisecond; ; room *= 2 {
		end := time.Now().Add(room)
		script := fmt.Sprintf(`%s; SELECT json(iif(unixepoch('subsec') * 1000 < %d, '1', 'too late'))`, notes[0], end.UnixMilli())
		fleet, err := sluicetest.Start(sluice.App{Handler: routes{}, Migrations: []string{script}}, "")
		if err == nil {
			t.Cleanup(fleet.Close)
			testkit.Eventually(t, "the migration's time is up", func() bool { return time.Since(end) > 10*time.Millisecond })
			return fleet
		} else if !strings.Contains(err.Error(), "malformed JSON") {
			t.Fatal(err)
		}
	}
}

func TestAMigrationThatHasFailedMayBeRepairedInPlace(t *testing.T) {
	fleet := startUntilBroken(t)
	if got := post(t, fleet, "/ada/notes"); !strings.HasPrefix(got, "500") {
		t.Fatal(got)
	}
	testkit.Must(0, fleet.Crash())
	testkit.Must(0, fleet.Deploy(sluice.App{Handler: routes{}, Migrations: notes}))
	expect(t, fleet, "/ada/notes", "200 ")
}

func TestAFleetFilesRoutesChooseTheCell(t *testing.T) {
	app := sluice.App{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprint(w, sluice.Cell(r.Context()), " ", r.URL.EscapedPath())
	})}
	f := testkit.Must(sluicetest.Start(app, `{name: notes, routes: [{path: "/rooms/{id}/*", cell: "room.{id}"}]}`))
	defer f.Close()
	testkit.Must(0, f.Deploy(app))
	request := testkit.Must(http.NewRequestWithContext(t.Context(), http.MethodGet, f.URL, nil))
	request.URL.Opaque = "/rooms/a|b/c%2Fd"
	response := testkit.Must(http.DefaultClient.Do(request))
	defer response.Body.Close()
	if got := string(testkit.Must(io.ReadAll(response.Body))); got != "room.a|b /rooms/a%7Cb/c%2Fd" {
		t.Errorf("got %q", got)
	}
}
