package admin

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/protocol/cluster"
)

func TestACommandOfAnotherProtocolIsRefusedAtEveryOtherPath(t *testing.T) {
	w := newWorld(t)
	api := NewServer(Config{Controller: fakeController{w, 0}, Cluster: w.config, Bucket: w.bucket})
	for path := range leastRole {
		for stated, other := range map[string]bool{"": false, rpc.Protocols(): false, "4-6": true, "4-99": true} {
			request, answer := httptest.NewRequestWithContext(t.Context(), http.MethodPost, path, strings.NewReader("not JSON")), httptest.NewRecorder()
			w.config.Credentials(cluster.Admin).Authorize(request.Header)
			request.Header.Set(rpc.ProtocolHeader, stated)
			api.ServeHTTP(answer, request)
			if refused := answer.Code == http.StatusUpgradeRequired; refused != (other && !slices.Contains(acrossVersions, path)) {
				t.Errorf("%s, from a caller of protocol %q, got %d %s", path, stated, answer.Code, answer.Body)
			}
		}
	}
}
