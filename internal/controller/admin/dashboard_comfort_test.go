package admin

import (
	"fmt"
	"net/url"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/testkit/browser"
)

func TestASlowLinkIsNoSilence(t *testing.T) {
	w := newWorld(t)
	w.delay(550 * time.Millisecond)
	b := w.openDashboard()
	b.Evaluate(`new MutationObserver(() => window.flashed ||= document.body.innerText.includes("out of date"))
		.observe(document.body, {subtree: true, childList: true, attributes: true})`)
	for range 3 {
		b.AwaitText(".figures b", fmt.Sprint(w.deploy(fleet.Options{})))
	}
	if value[bool](w, b, "!!window.flashed") {
		t.Error("the page said that it was out of date")
	}
}

func wantSignedOut(b *browser.Tab) {
	b.AwaitText("#notice", "Run sluice dashboard")
	b.Await(`!document.body.innerText.match(/notes|Healthy|ready/)`)
}

func TestARevokedTokenLeavesNothingOnThePage(t *testing.T) {
	w := newWorld(t)
	token, root := w.token("ada", Admin, ""), w.client
	w.client = w.clientWith(token)
	b := w.openDashboard()
	w.client = root
	w.revoke("ada", token)
	wantSignedOut(b)
}

func TestALinkExpiresWhileItsPageIsOpen(t *testing.T) {
	w := newWorld(t)
	b := w.openDashboard()
	link, err := w.client.DashboardLink(t.Context())
	w.must(err)
	page, fragment, _ := strings.Cut(link, "#")
	values, err := url.ParseQuery(fragment)
	w.must(err)
	expires := time.Now().Add(3 * time.Second).Unix()
	values.Set("token", (&server{credentials: w.config.Credentials(cluster.Admin)}).session(expires, ""))
	b.Open(page + "#" + values.Encode())
	wantSignedOut(b)
	if time.Now().Unix() < expires {
		t.Error("the link ended early")
	}
	b.AwaitText("#notice", "expired")
	b.Open(link)
	b.AwaitText("h1", "notes")
}

func TestALinkOpensInANewTab(t *testing.T) {
	w := newWorld(t)
	w.apply("name: other")
	b := w.openDashboard()
	tab := b.NewTab()
	tab.Open(value[string](w, b, `document.querySelector('#fleets [data-key="other"]').href`))
	tab.AwaitText("h1", "other")
	tab.Await("localStorage.length === 0 && !document.cookie")
}

func TestTheStripOfFleetsStaysWhereItWasScrolled(t *testing.T) {
	w := newWorld(t)
	for i := range 8 {
		w.apply(fmt.Sprint("name: other-", i))
	}
	b := w.openDashboard()
	b.Emulate(phone)
	const last = `document.querySelector('#fleets [data-key="other-7"]')`
	b.Await("innerWidth === %d", phone.Width)
	b.Evaluate(last + ".scrollIntoView()")
	w.deploy(fleet.Options{})
	b.AwaitText("#fleets", "release 2")
	if left := value[float64](w, b, last+".getBoundingClientRect().left"); left > float64(phone.Width) {
		t.Errorf("the last fleet is %.0f px from the left", left)
	}
}

func TestTheTableOfReleasesFitsEachScreen(t *testing.T) {
	w := newWorld(t)
	w.crowd()
	w.edit(func() {
		crowd := w.embellish
		w.embellish = func(s *fleet.Status) {
			crowd(s)
			s.Releases = []fleet.ReleaseStatus{{Release: 1, Nodes: 180, Requests: 123_456_789, Errors: 12345, P50: time.Millisecond, P99: 2 * time.Second}}
		}
	})
	b := w.openDashboard()
	for _, width := range []int{375, 800, 1120, 1280, 1400} {
		b.Emulate(browser.Screen{Width: width, Height: 800})
		b.Await("innerWidth === %d", width)
		b.AwaitText("#releases", "123,456,789")
		if hidden := value[int](w, b, `(({scrollWidth, clientWidth}) => scrollWidth - clientWidth)(document.getElementById("releases"))`); hidden > 0 {
			t.Errorf("at %d px, %d px are cut off", width, hidden)
		}
	}
}

func TestAnErrorCanBeDismissed(t *testing.T) {
	w := newWorld(t)
	w.deploy(fleet.Options{})
	b := w.openDashboard()
	b.Click("#rollback")
	w.deploy(fleet.Options{})
	b.Click("#yes")
	b.AwaitText("#notice", "the order was for release 2")
	b.Click("#notice button")
	b.AwaitText(".figures b", fmt.Sprint(w.deploy(fleet.Options{})))
	b.Await(`!document.getElementById("notice").checkVisibility()`)
}

func TestAReasonDoesNotBeginWithItsGatesName(t *testing.T) {
	w := newWorld(t)
	w.atStage()
	b := w.openDashboard()
	const want = "The stage at 25% waits for an operator to promote it"
	for _, selector := range []string{".reason", "#gate .unmet span"} {
		b.AwaitText(selector, "stage at 25%")
		if got := value[string](w, b, fmt.Sprintf("document.querySelector(%q).innerText", selector)); !strings.HasPrefix(got, want) {
			t.Fatalf("%s says %q", selector, got)
		}
	}
}

func TestAVerdictLeadsToTheLogs(t *testing.T) {
	w := newWorld(t)
	w.deploy(fleet.Options{})
	w.condemn("errors: 13 of 13 requests failed; logged: internal error")
	w.openDashboard().AwaitText("#verdict", "sluice logs notes --release 2")
}
