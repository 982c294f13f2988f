package gateway

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/courier/couriertest"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/link"
	"sluice.dev/sluice/internal/protocol/routes"
	"sluice.dev/sluice/internal/testkit"
)

// addNamed adds a fleet whose node answers with the fleet's name and the request's Host.
func (w *world) addNamed(name string, domains ...string) {
	w.AddFleet(name)
	node := w.Node(name, name+"-1", func(_ context.Context, r *link.Request) *link.Response {
		return couriertest.Answer(name + " as " + r.Host)
	})
	w.Publisher.SetRoutes(name, couriertest.Route(1, node))
	w.Grant(name, 1, node.Node)
	w.setDomains(name, domains...)
}

func (w *world) setDomains(name string, domains ...string) {
	f := testkit.Must(record.Read[fleet.Fleet](w.t.Context(), w.Store, fleet.Key(name))).Value
	f.Spec.Domains = domains
	couriertest.Put(w.Fleets, fleet.Key(name), f)
	w.Publisher.SetFleet(routes.Describe(f))
}

func (w *world) postTo(host, path string) result {
	r := w.request("", path, "")
	r.Host = host
	return w.do(r)
}

func TestADomainLeadsToTheOneFleetThatHasIt(t *testing.T) {
	const host = "app.example.com"
	w := newWorld(t)
	w.addNamed("notes", host, "example.com")
	w.addNamed("shop")
	w.Lead()
	w.start(Config{Ready: func() error { return nil }})
	becomes := func(status int, body string) {
		t.Helper()
		testkit.Eventually(t, body, func() bool { return w.postTo(host, "/a").status == status })
		w.expect(w.postTo(host, "/a"), status, body)
	}
	w.expect(w.postTo("App.Example.com.:8443", "/a"), http.StatusOK, "notes as App.Example.com.:8443")
	w.expect(w.postTo("example.com", "/readyz"), http.StatusOK, "notes as")
	w.expect(w.postTo("balancer.example.com", "/healthz"), http.StatusOK, "ok")
	w.expect(w.postTo("pr."+host, "/a"), http.StatusNotFound, "one of a fleet's domains")

	w.setDomains("shop", host)
	becomes(http.StatusServiceUnavailable, "two fleets have this domain")
	w.setDomains("notes")
	becomes(http.StatusOK, "shop as")
	// The record goes first, as with a real leader. Otherwise a request that is under way could find the fleet in the store again.
	if err := w.Store.Delete(t.Context(), []string{fleet.Key("shop")}); err != nil {
		t.Fatal(err)
	}
	w.Publisher.RemoveFleet("shop")
	becomes(http.StatusNotFound, "Host")
}

func TestAGatewayThatStartsWithNoLeaderFindsADomainInTheStore(t *testing.T) {
	w := newWorld(t)
	w.addNamed("notes", "app.example.com")
	w.start(Config{})
	w.expect(w.postTo("app.example.com", "/a"), http.StatusOK, "notes as")
	w.expect(w.postTo("other.example.com", "/a"), http.StatusServiceUnavailable, "no controller leads")
}

func TestAStaleTableNeverPicksADomainsFleet(t *testing.T) {
	t.Parallel()
	const host = "app.example.com"
	w := newWorld(t)
	w.addNamed("notes", host)
	w.addNamed("shop")
	w.Lead()
	w.start(Config{})
	w.expect(w.postTo(host, "/a"), http.StatusOK, "notes as")

	followed := w.Publisher
	w.Publisher = routes.NewPublisher() // The gateway follows a leader that has been deposed.
	w.setDomains("notes")
	w.setDomains("shop", host)
	time.Sleep(fleet.DomainWait)
	if got := w.postTo(host, "/a"); got.status != http.StatusServiceUnavailable && !strings.HasPrefix(got.body, "shop") {
		t.Errorf("after the move, got %d %s", got.status, got.body)
	}
	w.Publisher = followed
	w.setDomains("shop", host)
	testkit.Eventually(t, "the new fleet answers", func() bool { return strings.HasPrefix(w.postTo(host, "/a").body, "shop") })
}

// withoutFleets is a store that fails to read fleets' records.
type withoutFleets struct{ bucket.Bucket }

func (b withoutFleets) Get(ctx context.Context, key string) (bucket.Object, error) {
	if strings.HasPrefix(key, cluster.FleetsPrefix) {
		return bucket.Object{}, errors.New("cut off")
	}
	return b.Bucket.Get(ctx, key)
}

func TestAGatewayThatIsCutOffFromTheStoreServesADomainByTheLeader(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.addNamed("notes", "app.example.com")
	w.Lead()
	w.Store.Bucket = withoutFleets{w.Store.Bucket}
	w.start(Config{})
	w.expect(w.postTo("app.example.com", "/a"), http.StatusOK, "notes as")
}

func TestAFleetWhoseRecordIsDamagedKeepsTheDomainsThatNoOtherHas(t *testing.T) {
	w := newWorld(t)
	w.addNamed("notes", "kept.example.com", "moved.example.com")
	w.Lead()
	w.Publisher = routes.NewPublisher() // The gateway hears of nothing that follows.
	w.addNamed("shop", "moved.example.com")
	testkit.Must(w.Store.Bucket.Put(t.Context(), fleet.Key("notes"), []byte("damaged"), bucket.Condition{}))
	w.start(Config{})
	w.expect(w.postTo("kept.example.com", "/a"), http.StatusOK, "notes as")
	if got := w.postTo("moved.example.com", "/a"); strings.HasPrefix(got.body, "notes") {
		t.Errorf("the domain that has moved gets %d %s", got.status, got.body)
	}
}

func TestARequestWithAKeyDoesNotOutwaitItForADomain(t *testing.T) {
	ctx, cancel := domainPatience(&http.Request{Header: http.Header{"Idempotency-Key": {"k"}}})
	defer cancel()
	if end, ends := ctx.Deadline(); !ends || time.Until(end) >= link.RetryWindow {
		t.Errorf("it waits until %v", end)
	}
}

func TestARedirectToAnotherDomainOfTheFleetStaysInItsCell(t *testing.T) {
	w := newWorld(t)
	w.AddFleet("notes")
	node := w.Node("notes", "notes-1", func(_ context.Context, r *link.Request) *link.Response {
		a, origin := couriertest.Answer("moved"), "https://"+r.URI[len("/a?"):]
		a.Header = http.Header{"Location": {origin + "/page"}, link.LocationHeader: {origin + "/a/page"}}
		return a
	})
	w.Publisher.SetRoutes("notes", couriertest.Route(1, node))
	w.Grant("notes", 1, node.Node)
	w.setDomains("notes", "old.example.com", "new.example.org")
	w.addNamed("shop", "shop.example.com")
	w.Lead()
	w.start(Config{})
	for host, path := range map[string]string{
		"new.example.org": "/a/page", "new.example.org:8443": "/a/page", "notes.example.test:8443": "/a/page",
		"new.example.org:3000": "/page", "old.example.com": "/a/page", "old.example.com:3000": "/page",
		"shop.example.com": "/page", "shop.example.test": "/page", "example.net": "/page",
	} {
		if h := w.postTo("old.example.com:8443", "/a?"+host).header; h.Get("Location") != "https://"+host+path || h[link.LocationHeader] != nil {
			t.Errorf("a redirect to %s has the header %v", host, h)
		}
	}
}
