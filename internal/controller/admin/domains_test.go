package admin

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"sluice.dev/sluice/internal/mutant"
	"sluice.dev/sluice/internal/protocol/fleet"
)

func (w *world) tryApply(text string) error {
	file, err := fleet.ParseFile([]byte(text))
	if err == nil {
		_, err = Apply.Call(w.t.Context(), w.client, NewChange(file.Name, file))
	}
	return err
}

func TestNoFleetOrPreviewTakesAnothersDomain(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.apply("name: notes\ndomains: [notes.example.com, notes.example.test]")
	for domains, want := range map[string]string{
		"notes.example.com":     "belongs to another fleet",
		"notes.example.test":    "under the cluster's domain",
		"pr.notes.example.test": "under the cluster's domain",
		"later.example.test":    "under the cluster's domain",
		"www.previews.test":     "would share cookies with the previews",
		"a.com, a.com":          "line 2: domains[1]: it is listed twice",
		"NOTES.example.com":     "lower-case", "notes.example.com.": "final dot", "notes.example.com:443": "port", `"*.example.com"`: "star",
		"https://a.com": "scheme", "bücher.example": "xn--", "10.0.0.1": "host name", `"a.com b.com"`: "host name", `""`: "host name", "shop": "host name",
	} {
		if err := w.tryApply("name: shop\ndomains: [" + domains + "]"); err == nil || !strings.Contains(err.Error(), want) || w.fleet("shop").Exists() {
			t.Errorf("%s: got %v, want %q", domains, err, want)
		}
	}
	w.must(w.createPreview(w.client, "notes", "pr"))
	if got := w.fleet("pr.notes").Spec.Domains; len(got) > 0 {
		t.Errorf("a preview has the domains %v", got)
	}

	dropped := time.Now()
	if w.apply("name: notes"); time.Since(dropped) < fleet.DomainLease {
		t.Error("a domain's drop was answered while gateways could still send it to the fleet")
	}
	var winners atomic.Int32
	var group sync.WaitGroup
	for i := range 20 {
		group.Go(func() {
			if w.tryApply(fmt.Sprintf("name: shop-%d\ndomains: [notes.example.com]", i)) == nil {
				winners.Add(1)
			}
		})
	}
	if group.Wait(); winners.Load() != 1 {
		t.Errorf("%d fleets got the domain that was given up", winners.Load())
	}
}

func TestNoPreviewIsMadeWithoutADomainThatIsApartFromEveryFleets(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.apply("name: notes\ndomains: [notes.example.com]")
	for domain, want := range map[string]string{"": `add "previewDomain"`, "previews.example.com": "notes.example.com would share cookies"} {
		config := w.config
		config.PreviewDomain = domain
		api := NewServer(Config{Controller: fakeController{w, 0}, Cluster: config, Bucket: w.bucket})
		w.intercept.Store(new(func(rw http.ResponseWriter, r *http.Request, _ http.Handler) { api.ServeHTTP(rw, r) }))
		if err := w.createPreview(w.client, "notes", "pr"); err == nil || !strings.Contains(err.Error(), want) || w.fleet("pr.notes").Exists() {
			t.Errorf("under %q: got %v, want %q", domain, err, want)
		}
	}
}

// Without -mutants, this checks only that each edit still applies and compiles.
func TestADomainIsTakenWithoutEachSafeguard(t *testing.T) {
	var cases []mutant.Case
	for _, removal := range []mutant.Removal{
		{Safeguard: "no fleet takes a name under the cluster's domain", Old: "domain != f.Name+suffix", New: `f.Name == ""`},
		{Safeguard: "no fleet takes another's domain", Old: "other.Name != f.Name", New: `f.Name == ""`},
	} {
		cases = append(cases, mutant.Case{Removal: removal, Package: ".", Test: "TestNoFleetOrPreviewTakesAnothersDomain"})
	}
	mutant.MustFail(t, cases)
}
