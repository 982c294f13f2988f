package comparison_test

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"sluice.dev/sluice"
	. "sluice.dev/sluice/internal/node/nodetest"
)

// greeting answers with its cell's name, which some releases keep in the process while they run a statement.
func greeting(release string) func() App {
	return func() App {
		var mu sync.Mutex
		var current atomic.Value
		return answering(func(r *http.Request) string {
			if release == "locks" {
				mu.Lock()
				defer mu.Unlock()
			}
			name := sluice.Cell(r.Context())
			current.Store(name)
			var count int
			Check(sluice.Tx(r.Context()).QueryRow(`SELECT count(*) FROM t`).Scan(&count))
			if release != "" {
				name = current.Load().(string)
			}
			return fmt.Sprintf(`{"name":%q,"id":%q}`, name, rand.Text())
		})
	}
}

func TestARouteIsRunBesideAnotherCellsRequest(t *testing.T) {
	for _, c := range []struct {
		old, next string
		want      []string
	}{{"", "shares", []string{"GET /: body.name: race"}}, {"", "locks", nil}, {"", "", nil}} {
		t.Run(c.old+" to "+c.next, func(t *testing.T) {
			th := NewTheatre(t, greeting(c.old)(), keepingSamples)
			th.Must(http.MethodGet, "ada", "/?a", "")
			th.Must(http.MethodGet, "bob", "/?b", "")
			Eventually(t, "the requests are samples", func() bool { return len(th.Old.Comparison.SampledCells()) == 2 })
			order := supervised(th, greeting(c.old), greeting(c.next))
			found := await(th, order, ended)
			if got := spots(found); !slices.Equal(got, c.want) || found.Findings.Doubts() != nil || found.Broken {
				t.Errorf("it has found %q, and doubts %v", got, found.Findings.Doubts())
			}
		})
	}
}
