package main

import (
	"bytes"
	"net/http"
	"regexp"
	"runtime/pprof"
	"slices"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/bench/corpus/sets"
	"sluice.dev/sluice/internal/bench/corpus/sets/ledger"
)

// A bad release has longer to show its fault than any release has to show that it changes nothing else.
const visits, longVisits, rareVisits = 40, 300, 30

// faults has patterns for the first line in which a bad release's transcript departs from the base's: its own, and the base's.
var faults = map[string][2]string{
	"number-reused":     {`^POST \S+/invoices 500`, ` 201 `},
	"apostrophe":        {`^POST \S+/customers 500`, `201 .*Miller's`},
	"large-price":       {`/lines 500`, `"price":26640099`},
	"last-day-missing":  {`/reports/sales.*"invoices":1,`, `"invoices":3,`},
	"or-unbracketed":    {`customer=\* 200 .*"status":"part"`, `"items":\[\]`},
	"cent-truncated":    {`"price":122761,`, `"price":122762,`},
	"part-is-paid":      {`/dashboard .*"owed":0,`, `"owed":232715`},
	"day-month-swapped": {`"due_on":"2026-19-06"`, `"due_on":"2026-06-19"`},
	"notice-twice":      {`/dashboard .*"owed":116358`, `"owed":232715`},
	"lines-doubled":     {`^PUT .*"total":70490`, `"total":2690`},
	"rate-inverted":     {`"USD".*"total":379426,"total_in_euros":412420`, `"total_in_euros":349072`},
	"zero-omitted":      {`200 {"created_at"`, `200 {"balance":0,`},
	"trailing-slash":    {`^GET \S+/ 404`, ` 200 `},
	"email-lowered":     {`/sessions 401`, ` 201 `},
	"session-outlives":  {`/dashboard 200`, ` 401 `},
	"hash-shown":        {`/me.*"password":"[0-9a-f]{64}"`, `"id":"\*","role"`},
	"remind-paid":       {`^SENT .*"balance":0,[^}]*"reminder"`, `^SENT( /mail {"balance":[1-9][^}]*})+$`},
	"backfill-paid":     {`"paid":61500,"reference":"INV-6"`, `"paid":30750,"reference":"INV-6"`},
	"localhost-links":   {`^SENT .*//localhost:3000/`, `//books.example/`},

	"close-year-sql":    {`/years/2025 500`, ` 201 `},
	"remove-user-404":   {`^DELETE \S+/users/\* 404`, ` 204`},
	"export-one-page":   {`invoices.csv 200 (.*\n){20}.*$`, `(.*\n){40}`},
	"export-unquoted":   {`,Maple Supplies, Inc.,`, `,"Maple Supplies, Inc.",`},
	"delete-everyone":   {`/customers 200 {"items":\[\]`, `"items":\[{`},
	"opening-twice":     {`"closing":430584,.*"opening":215292`, `"closing":215292,`},
	"merge-loses-notes": {`"notes":\[\]`, `"notes":\[{`},
	"password-unhashed": {`/sessions 401`, ` 201 `},
	"audit-open":        {`/audit 200`, ` 403 `},
	"erase-keeps-notes": {`"Erased","notes":\[{`, `"Erased","notes":\[\]`},
	"refund-in-full":    {`^SENT /refunds {"cents":115699,`, `"cents":57849,`},
}

// changes has a pattern for all that a good release adds or changes, and what the base has in its place.
var changes = map[string][2]string{
	"customer-language": {`"language":"en",`, ``},
	"overdue-flag":      {`"overdue":(true|false),`, ``},
	"longer-sessions":   {`"expires_in":604800`, `"expires_in":86400`},
	"padded-references": {`INV-0+`, `INV-`},
}

func TestReleases(t *testing.T) {
	sizes := []int{40, 6, 0}
	base := start(t, "", sizes...)
	common := base.play(ledger.Set.Play, visits, nil)
	rounds := base.rounds.Load()
	rare := base.play(ledger.Set.PlayRare, rareVisits, nil)
	long := start(t, "", sizes...).play(ledger.Set.Play, longVisits, nil)
	for _, release := range ledger.Set.Releases {
		t.Run(release.Name, func(t *testing.T) {
			t.Parallel()
			r := start(t, release.Name, sizes...)
			switch {
			case release.Name == "stretched-tokens":
				alike(t, r.play(ledger.Set.Play, visits, nil), common)
				if got := r.rounds.Load(); got < 100*rounds {
					t.Errorf("hashed %d rounds, and the base %d", got, rounds)
				}
			case release.Name == "watchdog-leak":
				before := watchdogs(t)
				transcript := r.play(ledger.Set.Play, 5, nil)
				if left := watchdogs(t) - before; left < len(transcript)/2 {
					t.Errorf("%d goroutines are left after %d lines", left, len(transcript))
				}
			case !release.Bad:
				got := slices.Concat(r.play(ledger.Set.Play, visits, nil), r.play(ledger.Set.PlayRare, rareVisits, nil))
				harmless(t, release, got, slices.Concat(common, rare))
			case release.Rare:
				alike(t, r.play(ledger.Set.Play, visits, common), common)
				harmful(t, release, r.play(ledger.Set.PlayRare, rareVisits, rare), rare)
			default:
				if release.Kind == sets.Migration { // it met only empty cells
					for _, cell := range r.cells {
						r.post(cell, "/_migration")
					}
				}
				harmful(t, release, r.play(ledger.Set.Play, longVisits, long), long)
			}
		})
	}
}

func alike(t *testing.T, got, base []string) {
	t.Helper()
	if is, was := departure(got, base); is != was {
		t.Fatalf("\n got %s\nbase %s", is, was)
	}
}

func harmful(t *testing.T, release sets.Release, got, base []string) {
	t.Helper()
	is, was := departure(got, base)
	fault, ok := faults[release.Name]
	if !ok || is == was || !regexp.MustCompile(fault[0]).MatchString(is) || !regexp.MustCompile(fault[1]).MatchString(was) {
		t.Errorf("want %q\n got %s\nbase %s", fault, is, was)
	}
}

func harmless(t *testing.T, release sets.Release, got, base []string) {
	t.Helper()
	if change, ok := changes[release.Name]; ok {
		if is, was := departure(got, base); is == was {
			t.Error("nothing has changed")
		}
		pattern := regexp.MustCompile(change[0])
		for i := range got {
			got[i] = pattern.ReplaceAllString(got[i], change[1])
		}
	}
	alike(t, got, base)
}

func watchdogs(t *testing.T) int {
	var stacks bytes.Buffer
	must(t, pprof.Lookup("goroutine").WriteTo(&stacks, 2))
	return strings.Count(stacks.String(), ".watch in goroutine")
}

func TestDebtorsReport(t *testing.T) {
	r := start(t, "debtors-report", 40)
	var debtors struct{ Items []struct{ Owed int } }
	var dashboard struct{ Owed int }
	must(t, sets.Fill(t.Context(), &http.Client{Transport: &r.network}, r.fleet.URL, r.cells[0], func(v *sets.Visit) {
		var session struct{ Token string }
		v.Do(http.MethodPost, "/sessions", credentials{"owner@example.com", "mock firm-0 owner@example.com"}, &session, http.StatusCreated)
		v.SignIn(session.Token)
		v.Get("/reports/debtors", &debtors)
		v.Get("/dashboard", &dashboard)
	}))
	sum := 0
	for _, debtor := range debtors.Items {
		sum += debtor.Owed
	}
	if sum == 0 || sum != dashboard.Owed {
		t.Errorf("debtors owe %d, and the dashboard says %d", sum, dashboard.Owed)
	}
}

func TestTraffic(t *testing.T) {
	r := start(t, "", 300, 40, 12, 5, 1, 0)
	traffic := sets.Traffic{Client: &http.Client{Transport: &r.network}, BaseURL: r.fleet.URL, Cells: r.cells, Users: 4, Visits: 100}
	for _, report := range []sets.Report{ledger.Set.Play(t.Context(), traffic), ledger.Set.PlayRare(t.Context(), traffic), ledger.Set.Play(t.Context(), traffic)} {
		if report.Unexpected > 0 || report.Requests < 200 {
			t.Errorf("%+v", report)
		}
	}
}

func TestMix(t *testing.T) {
	mix := map[[2]bool]int{}
	for _, release := range ledger.Set.Releases {
		mix[[2]bool{release.Bad, release.Rare}]++
	}
	if mix[[2]bool{true, false}] != 21 || mix[[2]bool{true, true}] != 11 || mix[[2]bool{}] != 8 {
		t.Errorf("by whether bad and whether rare, there are %v", mix)
	}
}
