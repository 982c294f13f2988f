package guest_test

import (
	"fmt"
	"io"
	"net"
	"strings"
	"testing"

	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/link"
	"sluice.dev/sluice/internal/testkit"
)

func TestABufferHoldsOnlyItsOwnBytes(t *testing.T) {
	inRig(t, func(_ *testing.T, r *rig) {
		r.Expect(r.call("a", "make-buffers", "secret"), "200 6,6,6,6 true")
		for alignment := range 4 {
			r.Expect(r.call(CellName(alignment), "give-buffers", strings.Repeat(".", alignment)), "200 ok")
			r.awaitLog(CellName(alignment), "[result buffers 12,3]")
		}
	})
}

func TestAnEventsAsyncContextIsItsOwn(t *testing.T) {
	inRig(t, func(_ *testing.T, r *rig) {
		for i := range 4 {
			r.Expect(r.call(CellName(i), "sign-in", "ada"), "200 nobody")
		}
		r.Attempt(r.call("a", "sign-in", "waiter"))
		r.awaitOutput("waiter has signed in")
		r.RollOut()
		r.awaitOutput(`msg="waiter was aborted" cell=a`)
		for i := range 4 {
			r.Expect(r.call(CellName(i), "sign-in", "ada"), "200 nobody")
		}
	})
}

func TestASavepointNeverUndoesOtherCodesWorkInSilence(t *testing.T) {
	inRig(t, func(_ *testing.T, r *rig) {
		for _, name := range []string{"overlap-within", "write-beside-savepoint", "queued-write-in-savepoint", "queued-write-reported-late"} {
			r.Expect(r.call(name, name, ""), "500")
			r.Expect(r.call(name, "log", ""), "200 []")
		}
	})
}

func TestARedirectThatIsMadeFromTheRequestsURLStaysInItsCell(t *testing.T) {
	inRig(t, func(t *testing.T, r *rig) {
		for _, c := range []struct{ cell, to, want string }{
			{"ada", "ORIGIN/notes?a=1#b", "http://app.localhost/ada/notes?a=1#b"},
			{"ada", "ORIGIN", "http://app.localhost/ada/"},
			{"ada", "ORIGIN/adam", "http://app.localhost/ada/adam"},
			{"ada", "ORIGIN/%", "http://app.localhost/ada/%"},
			{"ada", "https://app.localhost/notes", "https://app.localhost/ada/notes"},
			{"ada", "ORIGIN/%61da/notes", "http://app.localhost/ada/notes"}, // The cell is spelt as in the request, whose cookies have that path.
			{"redirect", "ORIGIN/redirect/", "http://app.localhost/redirect/redirect/"},
			{"redirect", "ORIGIN/redirect/redirect/1", "http://app.localhost/redirect/redirect/1"},
			{"ada", "https://www.app.localhost/redirect", "https://www.app.localhost/ada/redirect"},
			{"ada", "https://app.localhost:8443/redirect/", "https://app.localhost:8443/ada/redirect/"},
			{"ada", "https://www.app.localhost/prices", "https://www.app.localhost/prices"},
			{"ada", "/notes", "/ada/notes"},
			{"ada", "/../bob/notes", "/ada/../bob/notes"},
			{"ada", "//app.localhost/bob/notes", "//app.localhost/bob/notes"},
			{"ada", "http://other.localhost/notes", "http://other.localhost/notes"},
		} {
			if got := r.Expect(r.call(c.cell, "redirect", c.to), "308").Header.Get("Location"); got != c.want {
				t.Errorf("in %s, %s leads to %s, want %s", c.cell, c.to, got, c.want)
			}
		}
		r.Expect(r.call("redirect", "redirect", "ORIGIN/redirect/1"), "500")
		for to, want := range map[string]string{"https://example.org/notes": "https://example.org/ada/notes", "https://example.org/ada/notes": "", "//example.org/bob": ""} {
			if got := r.Expect(r.call("ada", "redirect", to), "308").Header.Get(link.LocationHeader); got != want {
				t.Errorf("on a domain of the fleet, %s would lead to %q, want %q", to, got, want)
			}
		}
	})
}

func TestOneCellsUncaughtErrorNeverReachesAnother(t *testing.T) {
	inRig(t, func(t *testing.T, r *rig) {
		service := Must(net.Listen("tcp", "127.0.0.1:0"))
		defer service.Close()
		go func() {
			if conn, err := service.Accept(); err == nil {
				defer conn.Close()
				_, _ = io.Copy(conn, conn) // It ends with the guest.
			}
		}()
		charge := func(cell, card string) {
			r.Expect(r.call(cell, "start", fmt.Sprintf("charge %d,%s,%s", service.Addr().(*net.TCPAddr).Port, card, r.gate)), "200 ok")
		}
		charge("alice", "good")
		r.awaitOutput(`msg="read good" cell=alice`)
		charge("bob", "4242")
		r.awaitLog("bob", "[result charge this code can never end, since an error that nothing caught has taken what it waits for; the log has the error]")
		r.openGate()
		r.awaitLog("alice", "[result charge charged]")
		if r.awaitOutput("declined 4242"); r.output.has(`4242" cell=alice`) {
			t.Error("a line about bob is logged as alice's")
		}
		for name, class := range map[string]string{"throw-later": "", "throw-later-in-transaction": " SluiceError:"} {
			const text = `msg="Error: a secret"`
			before := r.output.count(text)
			r.Expect(r.call(name, "start", name), "200 ok")
			r.awaitLog(name, "[result "+name+class+" nothing caught an error at shared.ts:22; the log has its text]")
			testkit.Eventually(t, "the log has the text of "+name, func() bool { return r.output.count(text) > before })
			if r.output.has(text + " cell=") {
				t.Error("a text that may be any cell's is logged as one's")
			}
		}
	})
}

func TestALineNamesItsCellLongAfterItsEvent(t *testing.T) {
	inRig(t, func(_ *testing.T, r *rig) {
		r.Expect(r.call("a", "print-late", r.gate), "200 ok")
		for range 300 {
			r.Expect(r.call("b", "nothing", ""), "200 ok")
		}
		r.openGate()
		r.awaitOutput(`msg="long after" cell=a`)
		r.awaitOutput(`failed outside any handler" cell=a`)
	})
}

func TestBytesWithoutATypeAreNoPage(t *testing.T) {
	inRig(t, func(t *testing.T, r *rig) {
		const text = "text/plain; charset=utf-8"
		for body, want := range map[string]string{"<html><script>": text, `<?xml version="1.0"?><svg>`: text, "GIF89a": "image/gif"} {
			if got := r.Expect(r.call("a", "echo", body), "201").Header.Get("Content-Type"); got != want {
				t.Errorf("%s became %s", body, got)
			}
		}
	})
}
