package admin

import (
	"fmt"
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
		for stated, other := range map[string]bool{"": false, rpc.Protocols(): false, "3-4": true, "4-5": true, "4-99": true} {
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

// A controller of 0.4.0 refuses a call that does not state its protocol, and knows neither leaderProtocol nor refuseOtherVersions.
func TestACommandPassesAnOlderStandbyButNoOlderLeader(t *testing.T) {
	for _, leaderIsOld := range []bool{false, true} {
		w := newWorld(t)
		api := NewServer(Config{Controller: fakeController{w, 0}, Cluster: w.config, Bucket: w.bucket})
		standby := httptest.NewServer(http.HandlerFunc(func(answer http.ResponseWriter, r *http.Request) {
			switch {
			case !strings.HasPrefix(r.Header.Get(rpc.ProtocolHeader), "4-"):
				http.Error(answer, "upgrade the older of the two", http.StatusUpgradeRequired)
			case r.URL.Path == string(Leader):
				fmt.Fprint(answer, `{"forwards": true}`)
			case leaderIsOld && r.URL.Path == "/v1/protocol":
				http.NotFound(answer, r)
			default:
				api.ServeHTTP(answer, r)
			}
		}))
		t.Cleanup(standby.Close)
		client := NewClient(cluster.Context{Admin: []string{standby.Listener.Addr().String()}, Credentials: rpc.Credentials{Token: w.config.Credentials(cluster.Admin).Token}})
		if _, err := ListTokens.Call(t.Context(), client, None{}); leaderIsOld && refusalStatus(err) != http.StatusUpgradeRequired || !leaderIsOld && err != nil {
			t.Errorf("under a leader that is old (%t), the command gets %v", leaderIsOld, err)
		}
	}
}
