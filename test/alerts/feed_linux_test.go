package alerts

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync/atomic"

	"sluice.dev/sluice/internal/bench/testcluster"
)

// refuseFeed gives the notes fleet a consumer that fails, and an entry. mend looks for that in the status first.
func (s *site) refuseFeed() (mend func()) {
	var mended atomic.Bool
	consumer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if !mended.Load() {
			w.WriteHeader(http.StatusBadGateway)
		}
	}))
	s.t.Cleanup(consumer.Close)
	s.Apply(fmt.Sprintf("name: notes\nnodes: 3\nrollout: {watch: 0s}\nfeed: {url: %q}", consumer.URL))
	file := filepath.Join(s.t.TempDir(), "cell.db")
	s.Run("cell", "export", "notes", "cell-0", file)
	// The app emits nothing, so only a node that has heard of the URL tells of an import.
	testcluster.Await(s.Cluster, func() (string, error) {
		s.Run("cell", "import", "notes", "imported", file, "--replace")
		return s.Run("status", "notes", "--json"), nil
	}, func(status string) bool { return strings.Contains(status, "the consumer answers 502") })
	return func() {
		if status, _ := s.Rig.Run(s.Context(), "status", "notes"); !strings.Contains(string(status), "of the cells: the consumer answers 502 Bad Gateway") {
			s.t.Errorf("the status does not say why the feed is behind:\n%s", status)
		}
		mended.Store(true)
	}
}
