package e2e

import (
	"encoding/json"
	"net"
	"net/url"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/supervisor/sandbox"
	"sluice.dev/sluice/internal/testkit"
	"sluice.dev/sluice/internal/testkit/browser"
)

// Go's cookie jar differs from real clients, so this uses Chromium and curl, with the addresses that `sluice up` gives.
func TestAPreviewAndItsParentShareNoCookie(t *testing.T) {
	if err := sandbox.Check(); err != nil {
		t.Skip("this machine cannot confine: ", err)
	}
	t.Parallel()
	program := testcluster.Program(t, "./test/e2e/testdata/cookies", "")
	c := testcluster.Start(t, rig.Options{Hosts: 1})
	c.Apply("name: bank\nrollout: {watch: 0s}")
	c.Run("deploy", "bank", program, "--wait")
	var created struct{ URL string }
	c.Must(json.Unmarshal([]byte(c.Run("preview", "create", "bank", "pr", program, "--wait", "--json")), &created))
	_, port, _ := net.SplitHostPort(c.Rig.Gateway)
	parent, preview, oldAddress := "http://bank.localhost:"+port, created.URL, "http://pr.bank.localhost:"+port
	const widely = "&domain=localhost&domain=bank.localhost&domain=previews.localhost"

	check := func(t *testing.T, visit func(address string) string, script func(source string)) {
		visit(parent + "/a/login?name=session" + widely)
		if got := visit(preview + "/a/plant?name=planted" + widely); !strings.HasSuffix(got, "got []") {
			t.Errorf("the preview says %q", got)
		}
		script(`for (const domain of ["localhost", "bank.localhost", "previews.localhost"]) document.cookie = "scripted=1; Path=/; Domain=" + domain`)
		if got := visit(parent + "/a/show"); !strings.HasSuffix(got, "got [session1=1]") {
			t.Errorf("the parent says %q", got)
		}
		if got := visit(oldAddress + "/a/show"); !strings.Contains(got, "PREVIEW.FLEET.previews.localhost") {
			t.Errorf("the old address says %q", got)
		}
	}
	t.Run("Chromium", func(t *testing.T) {
		tab := browser.Start(t)
		check(t, func(address string) (text string) {
			tab.Open(address)
			tab.Await(`location.href === %q && document.readyState === "complete"`, address)
			c.Must(json.Unmarshal(tab.Evaluate("document.body.innerText"), &text))
			return strings.TrimSpace(text)
		}, func(source string) { tab.Evaluate(source) })
	})
	t.Run("curl", func(t *testing.T) {
		if _, err := exec.LookPath("curl"); err != nil {
			t.Skip("needs curl on PATH")
		}
		jar := filepath.Join(t.TempDir(), "jar")
		check(t, func(address string) string {
			host := testkit.Must(url.Parse(address)).Hostname()
			return string(testkit.Must(exec.CommandContext(t.Context(), "curl", "-sS", "--noproxy", host, "-b", jar, "-c", jar, address).Output()))
		}, func(string) {})
	})
}
