package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/controller/notify"
	record "sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/testkit"
	"sluice.dev/sluice/internal/testkit/browser"
)

const monitorKey = "Bearer for-the-monitor"

// office stands for a team's Prometheus and its chat. test/alerts has the real Prometheus.
type office struct {
	mu sync.Mutex
	// errors has the rates that are not zero, by release. Prometheus is down for one that is empty.
	errors map[int]string
	told   []notify.Message
}

func (o *office) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if r.Method == http.MethodPost {
		var m notify.Message
		if json.NewDecoder(r.Body).Decode(&m) == nil && !slices.ContainsFunc(o.told, func(earlier notify.Message) bool { return earlier.ID == m.ID }) {
			o.told = append(o.told, m)
		}
		return
	}
	value := "0"
	for release, rate := range o.errors {
		if strings.Contains(r.FormValue("query"), fmt.Sprintf(`release="%d"`, release)) {
			value = rate
		}
	}
	switch {
	case r.Header.Get("Authorization") != monitorKey:
		w.WriteHeader(http.StatusUnauthorized)
	case value == "":
		w.WriteHeader(http.StatusServiceUnavailable)
	default:
		fmt.Fprintf(w, `{"status":"success","data":{"resultType":"vector","result":[{"metric":{},"value":[1,%q]}]}}`, value)
	}
}

func (o *office) measure(release int, rate string) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.errors = map[int]string{release: rate}
}

// news lists what the team has been told. Of the holds it has only a group's, since a busy machine adds others.
func (o *office) news() (string, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	var lines []string
	for _, m := range o.told {
		if m.Kind != record.NoticeHold || strings.Contains(m.Message, "the group acme is held") {
			lines = append(lines, strings.TrimSpace(fmt.Sprint(m.Kind, " ", m.Release, " ", m.Commit)))
		}
	}
	return strings.Join(lines, ", "), nil
}

// person runs commands with a deployer's token of their own.
type person struct {
	t   *testing.T
	c   *testcluster.Cluster
	cli rig.CLI
}

func hire(t *testing.T, c *testcluster.Cluster, name string) person {
	path := filepath.Join(t.TempDir(), name+".json")
	c.Must(os.WriteFile(path, []byte(c.Run("token", "create", name, "--role", "deployer", "--fleet", fleet)), 0o600))
	return person{t, c, rig.CLI{Sluice: c.Rig.Sluice, Context: path}}
}

// begins returns a function that waits for the command. That must fail with some words, or succeed if there are none.
func (p person) begins(args ...string) (ends func(refusal string)) {
	done := make(chan error, 1)
	go func() {
		_, err := p.cli.Run(p.t.Context(), args...)
		done <- err
	}()
	return func(refusal string) {
		p.t.Helper()
		select {
		case err := <-done:
			if (err == nil) != (refusal == "") || err != nil && !strings.Contains(err.Error(), refusal) {
				p.t.Fatalf("%s: got %v, want %q", args, err, refusal)
			}
		case <-p.c.Context().Done():
			p.t.Fatalf("%s has not ended:\n%s", args, p.c.Run("status", fleet))
		}
	}
}

func (p person) runs(args ...string) {
	p.t.Helper()
	p.begins(args...)("")
}

func (p person) isRefused(words string, args ...string) {
	p.t.Helper()
	p.begins(args...)(words)
}

// replacing fails the test if the text lacks something that is to be replaced.
func replacing(t *testing.T, text string, pairs ...string) string {
	for pair := range slices.Chunk(pairs, 2) {
		if !strings.Contains(text, pair[0]) {
			t.Fatalf("%q is not in\n%s", pair[0], text)
		}
	}
	return strings.NewReplacer(pairs...).Replace(text)
}

// manualsFile is the first fleet file of docs/teams.md, with the test's cells and services, and no watch but the staff's.
// Its query therefore has no range.
func manualsFile(t *testing.T, office string) string {
	block := regexp.MustCompile("(?s)```yaml\n(.*?)```").FindSubmatch(testkit.Must(os.ReadFile("../../docs/teams.md")))
	return fmt.Sprintf("nodes: %d\n", nodes) + replacing(t, string(block[1]),
		"[ada, bob]", "[load-1, load-2, gone]", "[acme-eu, acme-us]", "[load-3]",
		"https://prometheus.example.com", office, "https://deploys.example.com", office,
		"watch: 5m", "watch: 0s", "[5m]", "", "interval: 1m", "interval: 200ms")
}

// wantOnly checks that a release answers for just these cells.
func wantOnly(t *testing.T, c *testcluster.Cluster, load *testcluster.Load, release int, want ...int) {
	t.Helper()
	var on []int
	for cell, a := range readAll(c.Context(), t, load) {
		if int(a.From.Release) == release {
			on = append(on, cell)
		}
	}
	if !slices.Equal(on, want) {
		t.Fatalf("release %d has the cells %v, want %v", release, on, want)
	}
}

func TestATeamsWeek(t *testing.T) {
	program := func(version string) string {
		return testcluster.Program(t, "./examples/notes", "-X main.version="+version+" -X 'main.migration=CREATE TABLE tags (name)'")
	}
	testcluster.SkipIfShort(t)
	feature, hotfix := program("v2"), program("v3")
	c, load := loadedFleet(t)
	page := browser.Start(t)
	team := &office{}
	services := httptest.NewServer(team)
	t.Cleanup(services.Close)
	file := manualsFile(t, services.URL)
	secrets := filepath.Join(t.TempDir(), "prod.env")
	c.Must(os.WriteFile(secrets, []byte("PROMETHEUS_AUTH="+monitorKey), 0o600))
	c.Run("secret", "import", fleet, secrets, "--wait")
	c.Apply(file)
	ada, bob := hire(t, c, "ada"), hire(t, c, "bob")
	deploy := func(program, commit string, flags ...string) []string {
		return append([]string{"deploy", fleet, program, "--commit", commit, "--secrets-file", secrets}, flags...)
	}
	awaitBake := func(release int) {
		awaitStatus(c, func(s record.Status) bool {
			return s.Release == release && strings.Contains(s.Reason, "watching the group staff")
		})
	}
	queue := func(p person, program, commit string) (ends func(string)) {
		ends = p.begins(deploy(program, commit, "--queue", "--wait")...)
		awaitStatus(c, func(s record.Status) bool { return s.Queued != nil && s.Queued.Commit == commit })
		return ends
	}
	var everyOther []int
	for cell := range cells {
		if cell != 3 {
			everyOther = append(everyOther, cell)
		}
	}

	t.Log("Monday: a customer is held, and the staff bake release 3")
	bob.isRefused("--until", "group", "hold", fleet, "acme")
	bob.runs("group", "hold", fleet, "acme", "--until", "7d")
	ada.runs(deploy(feature, "aaa1111")...)
	awaitBake(3)
	wantOnly(t, c, load, 3, 1, 2)

	t.Log("Tuesday: two deploys queue, and the leader dies")
	first := queue(ada, hotfix, "bbb2222")
	second := queue(bob, hotfix, "ccc3333")
	first("was dropped")
	dead := c.AwaitProcess(leader)
	c.Must(rig.KillAndWipe(c.Context(), dead))
	c.AwaitProcess(func(p rig.Process) bool { return p.Leader && p.PID != dead.PID })
	awaitBake(3)
	page.Open(strings.TrimSpace(c.Run("dashboard")))
	page.AwaitText("#queue", "ccc3333")
	for _, text := range []string{"Held by bob", "It misses the program", "on release 3 · goes first"} {
		page.AwaitText("#groups", text)
	}
	page.AwaitText("#checks", "It is 0")

	t.Log("Wednesday: a hotfix passes them, as release 5")
	ada.runs(deploy(hotfix, "ddd4444")...)
	second("was dropped")
	ada.isRefused("somebody else", deploy(hotfix, "ddd4444", "--urgent")...)
	bob.runs(deploy(hotfix, "ddd4444", "--urgent", "--wait")...)
	wantOnly(t, c, load, 5, everyOther...)
	wantOnly(t, c, load, 2, 3)
	if list := c.Run("group", "list", fleet); !strings.Contains(list, "held until") || !strings.Contains(list, "misses the program") {
		t.Errorf("the groups are:\n%s", list)
	}

	t.Log("Thursday: release 6 ends its bake, and a metric stops the one that has waited")
	ada.runs(deploy(feature, "eee5555")...)
	awaitBake(6)
	team.measure(7, "")
	stopped := queue(bob, hotfix, "fff6666")
	c.Apply(replacing(t, file, "watch: 24h", "manual: true")) // A promotion stands for the rest of the day.
	awaitStatus(c, func(s record.Status) bool { return s.AwaitsPromotion })
	ada.isRefused("somebody else", "rollout", "promote", fleet)
	bob.runs("rollout", "promote", fleet, "--group", "staff")
	awaitStatus(c, func(s record.Status) bool {
		return s.Release == 7 && strings.Contains(s.Reason, "Prometheus answered 503")
	})
	team.measure(7, "0.4")
	stopped("errors is 0.4, above its max of 0.1")
	wantOnly(t, c, load, 7, 1, 2)

	t.Log("Friday: a freeze refuses a deploy, and lets the rollback pass")
	c.Run("freeze", fleet, "--reason", "the winter sale", "--until", "3d")
	page.AwaitText("#freeze", "the winter sale")
	photograph(c, page, "week")
	ada.isRefused("the winter sale", deploy(feature, "abc7777")...)
	ada.runs("rollback", fleet, "--wait")
	wantOnly(t, c, load, 8, everyOther...)
	wantJobsToWaitForTheHold(t, c)

	t.Log("Monday: the customer catches up")
	ada.isRefused("bob holds the group acme", "group", "unhold", fleet, "acme")
	caughtUp := bob.begins("group", "unhold", fleet, "acme", "--wait")
	awaitStatus(c, func(s record.Status) bool { return s.Groups[0].Hold == nil && s.Release == 8 })
	c.Run("unfreeze", fleet)
	caughtUp("")
	// The customer's node leaves the fleet, and the staff keep theirs.
	testcluster.Await(c, func() ([]rig.Process, error) { return c.Rig.Nodes(c.Context(), fleet) }, func(all []rig.Process) bool { return len(all) == nodes+1 })
	wantOnly(t, c, load, 9, slices.Insert(everyOther, 3, 3)...)

	const want = "hold 2, start 3 aaa1111, start 4 ddd4444, start 5 ddd4444, end 5 ddd4444, start 6 eee5555, end 6 eee5555, " +
		"start 7 fff6666, verdict 7 fff6666, rollback 8 eee5555, end 8 eee5555, start 9 eee5555, end 9 eee5555"
	if news := testcluster.Await(c, team.news, func(news string) bool { return strings.Contains(news, "end 9") }); news != want {
		t.Errorf("the team was told\n%s\nwant\n%s", news, want)
	}
	if tally := load.Verify(); tally.Failed() > 0 {
		t.Errorf("requests failed: %+v", tally)
	}
}

func wantJobsToWaitForTheHold(t *testing.T, c *testcluster.Cluster) {
	c.Run("fleet", "migrate", fleet)
	if job := awaitStatus(c, func(s record.Status) bool { return s.Migration != nil }).Migration; !job.Running() {
		t.Errorf("without the held group, %v", job)
	}
	c.Run("fleet", "restore", fleet, "--at", "1s", "--yes")
	awaitStatus(c, func(s record.Status) bool {
		return s.Restore != nil && strings.Contains(s.Restore.Reason, "the group acme is held on release 2")
	})
	c.Run("fleet", "restore", fleet, "--cancel")
}
