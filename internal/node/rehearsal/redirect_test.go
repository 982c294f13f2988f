package rehearsal_test

import (
	"net/http"
	"testing"

	. "sluice.dev/sluice/internal/node/nodetest"
)

func TestOnlyARedirectToItselfFailsARehearsal(t *testing.T) {
	paths, old, next := []string{"/loop", "/moved", "/secure", "/cookie"}, RouteTable{}, RouteTable{}
	for i, to := range []string{"/loop", "/notes", "https://app.localhost/cell-0/secure", "/cookie"} {
		old["GET "+paths[i]], next["GET "+paths[i]] = ListNotes, func(w http.ResponseWriter, r *http.Request) {
			if to == "/cookie" {
				http.SetCookie(w, &http.Cookie{Name: "seen", Value: "yes"})
			}
			http.Redirect(w, r, to, http.StatusFound)
		}
	}
	th := NewTheatre(t, Notebook(old))
	th.Fill(1)
	report := th.Sample(th.Start(2, Notebook(next)), false, len(paths), func(i int) { th.Must("GET", "cell-0", paths[i], "") })
	WantFailures(t, report, `error GET /loop in cell "cell-0": it redirects to itself`)
}
