package guest_test

import (
	"strings"
	"testing"

	. "sluice.dev/sluice/internal/node/nodetest"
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
		for _, name := range []string{"overlap-within", "write-beside-savepoint"} {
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
			{"ada", "ORIGIN/%61da/notes", "http://app.localhost/%61da/notes"},
			{"redirect", "ORIGIN/redirect/", "http://app.localhost/redirect/redirect/"},
			{"ada", "/notes", "/ada/notes"},
			{"ada", "/../bob/notes", "/ada/../bob/notes"},
			{"ada", "//app.localhost/bob/notes", "//app.localhost/bob/notes"},
			{"ada", "http://other.localhost/notes", "http://other.localhost/notes"},
		} {
			if got := r.Expect(r.call(c.cell, "redirect", c.to), "308").Header.Get("Location"); got != c.want {
				t.Errorf("in %s, %s leads to %s, want %s", c.cell, c.to, got, c.want)
			}
		}
	})
}
