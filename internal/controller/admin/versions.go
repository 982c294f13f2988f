package admin

import (
	"fmt"
	"net/http"
	"slices"

	"sluice.dev/sluice/internal/base/build"
	"sluice.dev/sluice/internal/base/rpc"
)

// acrossVersions are the calls with which an operator watches an upgrade, and stops harm in the middle of one.
// A field that is added to one of them must be safe for the other side to ignore.
var acrossVersions = []string{
	string(Leader), string(Processes), string(Hosts), string(Fleets), string(Status), string(Describe), string(Events),
	string(Drain), string(Pause), string(PlanRollback), string(Rollback), string(PlanUndo), string(Withdraw),
}

// needsOneVersion reports whether a call is refused unless the command and the leader have the same protocol.
// Either side ignores the fields that it does not know, and some commands, such as a backup, do half of the work themselves.
func needsOneVersion(path string) bool { return !slices.Contains(acrossVersions, path) }

// refuseOtherVersions lets through a caller that states no protocol, which is not a `sluice` command.
func refuseOtherVersions(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if stated := rpc.NewestProtocol(r.Header); stated != 0 && stated != rpc.Protocol && needsOneVersion(r.URL.Path) {
			rpc.Fail(w, &rpc.Error{Status: http.StatusUpgradeRequired, Message: fmt.Sprintf(
				"this command speaks Sluice protocol %d and the leader protocol %d: use the sluice command of version %s", stated, rpc.Protocol, build.Version)})
			return
		}
		next.ServeHTTP(w, r)
	})
}
