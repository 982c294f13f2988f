package clinic

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"sluice.dev/sluice/internal/bench/corpus/sets"
)

// signs has a pattern for each release that changes anything. The release's transcript has more matches than the base's,
// or fewer if the pattern follows a minus sign.
var signs = map[string]string{
	"null-phone":           `GET /patients/\* 500`,
	"cursor-btoa":          `GET /patients\?\S* 500`,
	"body-read-twice":      `/cover 500`,
	"slots-sorted":         `"minutes":\[1\d\d\d,.*,540`,
	"false-is-true":        `cancelled=false 200 .*"cancelled":true`,
	"defaults-mutated":     `-"(phone|address|policy)":null`,
	"waived-fee":           `-"fee":0,`,
	"birth-month":          `-POST /patients 201 .*"born":"as sent"`,
	"interpreter-stripped": `-"interpreter":"`,
	"numeric-flags":        `/appointments 201 .*"cancelled":0`,
	"search-shadowed":      `/search\S* 404`,
	"phone-pattern":        `invalid: phone`,
	"short-sessions":       `"seconds":43\b`,
	"password-unawaited":   `-POST /sessions 401`,
	"hash-shown":           `POST /sessions 201 .*"hash"`,
	"hello-undefined":      `Hello undefined`,
	"refusal-as-sent":      `"phone":"\+4420\d+","state":"sent"`,
	"slot-key":             `POST /patients/\*/appointments 500`,
	"key-per-request":      `scrypt`,
	"listener-leak":        `listener for`,
	"texts-switched-off":   `-"state":"sent"`,

	"record-filename":     `/record 500`,
	"erase-204-body":      `DELETE /admin/patients/\* 500`,
	"csv-commas":          `\d,Flat 2, `,
	"export-one-page":     `-,gp-1,4500`,
	"merge-drops-notes":   `-/record 200 .*warfarin`,
	"merge-deletes-both":  `/record 404`,
	"absence-cancels-all": `"cancelled":1,"clinician"`,
	"leavers-unawaited":   `-GET /patients/\* 404`,
	"audit-unguarded":     `-/admin/audit 403`,
	"dismissed-signed-in": `-GET /patients 401`,

	"patient-language": `"language":"en"`,
	"server-timing":    `app;dur=`,
	"higher-fee":       `"fee":4900`,
	"fuller-texts":     `\d with gp-1`,
}

// TestReleases plays the same traffic to each release, and compares what it answers and saves with what the base does.
func TestReleases(t *testing.T) {
	runs := map[string]*run{"base": {release: "base"}}
	for _, release := range releases {
		runs[release.Name] = &run{release: release.Name}
	}
	node := startNode(t, runs)
	each := func(step func(*run)) {
		var all sync.WaitGroup
		turns := make(chan struct{}, 8)
		for _, r := range runs {
			all.Go(func() {
				turns <- struct{}{}
				step(r)
				<-turns
			})
		}
		all.Wait()
	}
	each(func(r *run) { r.play(t, node.url) })
	node.advance(t, 7*24*time.Hour)
	each(func(r *run) { r.readRows(t, node.url) })

	base := runs["base"]
	if base.unexpected != nil || !strings.Contains(base.all(), "we expect you") || strings.Contains(base.common, " /admin/") {
		t.Fatalf("the base has unexpected answers, sent no reminder, or had a rare route in its common traffic: %q", base.unexpected)
	}
	for _, release := range releases {
		r := runs[release.Name]
		pattern, fewer := strings.CutPrefix(signs[release.Name], "-")
		count := func(r *run) int { return len(regexp.MustCompile(pattern).FindAllString(r.all(), -1)) }
		switch {
		case release.Kind == sets.ChangesNoAnswer:
			if r.all() != base.all() {
				t.Errorf("%s differs from the base", release.Name)
			}
		case pattern == "" || count(r) == count(base) || fewer != (count(r) < count(base)):
			t.Errorf("%s: %q has %d matches, and %d in the base", release.Name, signs[release.Name], count(r), count(base))
		case release.Rare && r.common != base.common:
			t.Errorf("%s shows without a rare route", release.Name)
		case !release.Bad && r.unexpected != nil:
			t.Errorf("%s: %q", release.Name, r.unexpected)
		}
	}
}

// A run is a transport that leads to one release's cells, and keeps a transcript without random ids and times.
type run struct {
	release    string
	seeding    bool
	transport  http.Transport
	transcript strings.Builder
	common     string // the transcript from before the rare routes
	unexpected []string
}

var (
	cells   = []string{"large", "small"}
	varying = regexp.MustCompile(`\d{4}-\d\d-\d\dT[\d:.]+Z|\b[a-z]{3}_[0-9a-f]{16}\b`)
	born    = regexp.MustCompile(`"born":"[^"]*"`)
)

func (r *run) all() string { return r.transcript.String() }

func (r *run) play(t *testing.T, baseURL string) {
	client := &http.Client{Transport: r}
	for i, cell := range cells {
		r.seeding = true
		err := Set.Seed(t.Context(), client, baseURL, cell, []int{70, 8}[i])
		if r.seeding = false; err != nil {
			t.Error(err)
		}
		r.do(t, baseURL, cell, http.MethodPost, "/_migrate")
	}
	traffic := sets.Traffic{Client: client, BaseURL: baseURL, Cells: cells, Visits: 50, Seed: 1}
	r.unexpected = Set.Play(t.Context(), traffic).Examples
	r.common, traffic.Visits = r.all(), 3
	r.unexpected = append(r.unexpected, Set.PlayRare(t.Context(), traffic).Examples...)
}

func (r *run) readRows(t *testing.T, baseURL string) {
	defer r.transport.CloseIdleConnections()
	for _, cell := range cells {
		for _, query := range []string{
			"SELECT phone, state, text FROM texts ORDER BY 1, 2, 3",
			"SELECT cancelled, clinician, fee, interpreter FROM appointments ORDER BY rowid",
			"SELECT DISTINCT round(unixepoch(expires, 'subsec') - unixepoch(created, 'subsec')) AS seconds FROM sessions ORDER BY 1",
		} {
			r.do(t, baseURL, cell, http.MethodGet, "/_rows?q="+url.QueryEscape(query))
		}
	}
}

func (r *run) do(t *testing.T, baseURL, cell, method, path string) {
	err := sets.Fill(t.Context(), &http.Client{Transport: r}, baseURL, cell, func(v *sets.Visit) { v.Do(method, path, nil, nil) })
	if err != nil {
		t.Error(r.release, err)
	}
}

func (r *run) RoundTrip(request *http.Request) (*http.Response, error) {
	var sent []byte
	if request.Body != nil {
		sent, _ = io.ReadAll(request.Body)
	}
	_, path, _ := strings.Cut(request.URL.RequestURI()[1:], "/")
	for {
		attempt := request.Clone(request.Context())
		attempt.URL.Path = "/" + r.release + "~" + request.URL.Path[1:]
		if len(sent) > 0 {
			attempt.Body = io.NopCloser(bytes.NewReader(sent))
		}
		if r.seeding {
			attempt.Header.Set("Seeding", "true")
		}
		answer, err := r.transport.RoundTrip(attempt)
		if err != nil {
			return nil, err
		}
		body, err := io.ReadAll(answer.Body)
		_ = answer.Body.Close()
		if err != nil {
			return nil, err
		}
		if answer.StatusCode == http.StatusServiceUnavailable { // The node is busy, and the request had no effect.
			time.Sleep(100 * time.Millisecond)
			continue
		}
		answer.Body = io.NopCloser(bytes.NewReader(body))
		if r.seeding {
			return answer, nil
		}
		if date := born.Find(sent); date != nil {
			body = bytes.ReplaceAll(body, date, []byte(`"born":"as sent"`))
		}
		line := fmt.Sprintf("%s /%s %d %s %s %s\n", request.Method, path, answer.StatusCode, body, answer.Header.Get("Costs"), answer.Header.Get("Server-Timing"))
		r.transcript.WriteString(varying.ReplaceAllString(line, "*"))
		return answer, nil
	}
}

func TestTheListOfReleases(t *testing.T) {
	var names []string
	var bad, rare int
	for _, release := range releases {
		names = append(names, release.Name)
		if release.Bad {
			bad++
		}
		if release.Rare {
			rare++
		}
	}
	slices.Sort(names)
	if distinct := len(slices.Compact(names)); distinct != 38 || bad != 31 || rare != 10 {
		t.Errorf("%d names, %d bad and %d rare, want 38, 31 and 10", distinct, bad, rare)
	}
}
